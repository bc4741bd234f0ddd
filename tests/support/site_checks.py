"""Replaces the sites' check workers in a network of `tests.simulation.direct`."""

import pickle


def defer_checks(coordinator):
    """Return a list that gets the runner and the job of each check that leaves an event loop."""
    jobs = []
    for site in coordinator.sites.values():
        runner = site.application.checks
        runner.start_job = lambda job, runner=runner: jobs.append((runner, job))
    return jobs


def finish_checks(coordinator, jobs):
    while jobs:
        runner, job = jobs.pop()
        runner.finish_job(job, pickle.loads(pickle.dumps(job.check))(False))
    coordinator.settle_messages()
