// Sends the calls of relay.js. Its CSP names the replicas that were known when it started.

addEventListener("message", async ({ data: { url, options }, ports: [port] }) => {
  const controller = new AbortController();
  port.onmessage = () => controller.abort();
  try {
    const response = await fetch(url, { ...options, signal: controller.signal });
    const missingSites = response.headers.get("Missing-Sites");
    port.postMessage({ status: response.status, missingSites, blob: await response.blob() });
  } catch {
    port.postMessage(null);
  }
});

postMessage("ready");
