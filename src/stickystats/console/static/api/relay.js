// A page's CSP is fixed when it loads, so it calls a replica that it learns of later in a worker.

// The CSP allows this one policy, which can create no markup and no other script URL.
// It is created at first use, because a proxy's own CSP may forbid it.
let policy;

function getUrl() {
  return "/console/api/worker.js";
}

function fetchInWorker(worker, url, { signal, ...options }) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const { port1: port, port2: workerPort } = new MessageChannel();
    const abortCall = () => {
      port.postMessage("abort");
      reject(signal.reason);
    };
    signal.addEventListener("abort", abortCall);
    port.onmessage = ({ data }) => {
      signal.removeEventListener("abort", abortCall);
      port.close();
      if (data) resolve(data);
      else reject(new Error(`The call to ${url} failed.`));
    };
    worker.postMessage({ url, options }, [workerPort]);
  });
}

/** Resolves to `async (url, options) => ({status, blob})`. Rejects if the worker does not load. */
export function startRelay() {
  return new Promise((resolve, reject) => {
    policy ??= globalThis.trustedTypes?.createPolicy("worker-url", { createScriptURL: getUrl });
    const worker = new Worker(policy?.createScriptURL("") ?? getUrl());
    worker.onmessage = () => resolve((url, options) => fetchInWorker(worker, url, options));
    worker.onerror = reject;
  });
}
