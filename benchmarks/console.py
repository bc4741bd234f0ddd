"""Times the console's releases and its cohort builder: `python -m benchmarks console`."""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.console.cohort_page import add_concept, open_builder, read_estimates, run_analysis
from tests.support.browser import EXECUTABLE_NAMES, download_file, sign_in, start_browser
from tests.support.cohorts import start_clinical_network
from tests.support.network import start_network
from tests.support.pooled import set_max_colluding

REPEAT_COUNT = 5
AXES = [
    {"column": "zip3", "edges": list(range(0, 1000, 5))},
    {"column": "age", "edges": list(range(101))},
]
RELEASES = {
    "one count": [{"kind": "count", "rho": "0.001"}],
    "20,000 counts": [{"kind": "histogram", "by": AXES, "rho": "0.001"}],
    "20,000 variances": [{"kind": "variance", "column": "bmi", "by": AXES, "rho": "0.001"}],
    "20,000 pooled variances": [{"kind": "variance", "column": "age", "by": AXES, "rho": "0.001"}],
    "50 x 400 means": [
        {
            "kind": "mean",
            "column": "bmi",
            "where": f"age >= {age}",
            "by": [{"column": "zip3", "edges": list(range(400))}],
            "rho": "0.001",
        }
        for age in range(50)
    ],
}
# A stall is a gap between two runs of a timer. The Long Tasks API misses the parse of a response.
OBSERVE_STALLS = """
window.longestStallMs = 0;
let previousMs = performance.now();
setInterval(() => {
  longestStallMs = Math.max(longestStallMs, performance.now() - previousMs);
  previousMs = performance.now();
}, 4);
"""
# Runs ACTION in the page, and resolves after the first frame in which CONDITION holds.
TIME_ACTION = """async () => {
  const find = (selector) => document.querySelector(selector);
  const waitForFrame = () => new Promise((done) => requestAnimationFrame(() => setTimeout(done)));
  const startMs = performance.now();
  longestStallMs = 0;
  ACTION;
  do await waitForFrame(); while (!(CONDITION));
  const durationMs = performance.now() - startMs;
  await waitForFrame();
  return [durationMs, longestStallMs];
}"""
CELL_ACTIONS = {
    "next page": "find('.pager button:last-child').click()",
    "filter": "find('input').value = '15'; find('input').dispatchEvent(new Event('input'))",
}


def time_action(page, action, condition="true"):
    return page.evaluate(TIME_ACTION.replace("ACTION", action).replace("CONDITION", condition))


def time_step(page, step):
    """Unlike `time_action`, this includes Playwright's calls and polling."""
    page.evaluate("longestStallMs = 0")
    start_s = time.perf_counter()
    step()
    return [1000 * (time.perf_counter() - start_s), page.evaluate("longestStallMs")]


def time_release(browser, url, token, release_id):
    """Return (duration, longest stall) in ms, by action."""
    with browser.new_context() as context:
        page = context.new_page()
        page.add_init_script(OBSERVE_STALLS)
        sign_in(page, url, token)
        page.locator(".cost").wait_for()
        action = f"location.hash = '#/releases/{release_id}'"
        timings = {"open": time_action(page, action, "find('.result table')")}
        if page.locator(".pager").count():
            timings |= {name: time_action(page, action) for name, action in CELL_ACTIONS.items()}
        if page.locator(".cells td button").count():
            action = "find('.cells td button').click()"
            timings["sites"] = time_action(page, action, "find('.sites table')")
        timings["CSV"] = time_step(page, lambda: download_file(page, "Download CSV"))
        return timings


def time_cohort_builder(browser, network, margin):
    """As `time_release`. A new `margin` makes the analyses first-time releases."""
    with browser.new_context() as context:
        page = context.new_page()
        page.add_init_script(OBSERVE_STALLS)

        def run_and_read(title):
            run_analysis(page, title)
            read_estimates(page, title)

        steps = {
            "sign in": lambda: open_builder(page, network, margin=margin),
            "search": lambda: add_concept(page, "diclofenac", "diclofenac"),
            "count": lambda: run_and_read("Count"),
            "baseline": lambda: run_and_read("Baseline table"),
        }
        return {name: time_step(page, step) for name, step in steps.items()}


def time_estimates(network):
    durations_ms = []
    for age in range(100):
        statistic = {"kind": "count", "where": f"age >= {age}", "margin": 100 + age}
        start_s = time.perf_counter()
        body = {"dataset": network.dataset, "statistics": [statistic]}
        assert network.call_api("POST", "/v1/estimates", body).status == 200
        durations_ms.append(1000 * (time.perf_counter() - start_s))
    print(f"estimate of a new count with a margin: {statistics.median(durations_ms):.1f} ms")


def print_timings(browser, network, name):
    output = "pooled" if "pooled" in name else "sites"
    body = {"dataset": network.dataset, "statistics": RELEASES[name], "output": output}
    response = network.call_api("POST", "/v1/releases?wait=300", body)
    assert response.status == 200, response.body
    url, release_id = next(iter(network.urls.values())), response.json()["id"]
    runs = [time_release(browser, url, network.token, release_id) for _ in range(REPEAT_COUNT)]
    print_runs(f"{name} ({len(response.body) / 1e6:.2f} MB)", runs)


def print_runs(title, runs):
    print(f"{title}: median (worst) ms, longest stall ms")
    for action in runs[0]:
        durations_ms, stalls_ms = zip(*(run[action] for run in runs), strict=True)
        median_ms = statistics.median(durations_ms)
        print(f"  {action:10} {median_ms:6.0f} ({max(durations_ms):.0f}), {max(stalls_ms):.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--browser", choices=EXECUTABLE_NAMES, default="chromium")
    arguments = parser.parse_args()
    options = {"site_count": arguments.sites, "replica_count": 1, "coordinator_count": 1}
    with tempfile.TemporaryDirectory() as directory, start_network(directory, **options) as network:
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(network.publish, network.sites))
        for site in network.sites:
            set_max_colluding(network.directory / site, network.dataset, 0)
        time_estimates(network)
        with start_browser(arguments.browser) as browser:
            for name in RELEASES:
                print_timings(browser, network, name)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_clinical_network(Path(directory)) as network,
        start_browser(arguments.browser) as browser,
    ):
        margins = [400 >> index for index in range(REPEAT_COUNT)]  # Close ones round to one cost.
        print_runs("cohort builder", [time_cohort_builder(browser, network, m) for m in margins])
