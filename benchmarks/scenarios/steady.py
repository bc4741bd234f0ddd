"""First-time releases at fixed rates: latency, and CPU time by role."""

from argparse import ArgumentParser

from benchmarks.session import Session


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--steady-rates", type=float, nargs="+", default=[10, 100], help="a second")
    parser.add_argument("--steady-seconds", type=float, default=10, help="duration of each rate")
    add = parser.add_mutually_exclusive_group().add_argument
    add("--steady-client", action="store_true", help="use the Python client")
    add("--steady-totals", action="store_true", help="request view=totals")


def run_scenario(session: Session) -> None:
    options = session.options
    rates_per_s = options.steady_rates
    for index, rate_per_s in enumerate(rates_per_s):
        name = f"steady.{rate_per_s:g}"
        if rates_per_s.count(rate_per_s) > 1:
            name += f".run{rates_per_s[: index + 1].count(rate_per_s)}"
        initial_metrics = session.deployment.read_coordinator_metrics()
        load = session.run_poisson_load(
            name,
            rate_per_s,
            options.steady_seconds,
            uses_client=options.steady_client,
            uses_totals_view=options.steady_totals,
        )
        session.report_shapes(name, load)
        session.report.add_line(name, **load.summarize(), **load.get_cpu_fields())
        if metrics := session.deployment.read_coordinator_metrics():
            pair_count = len(load.requests) * session.report.get_field("network", "sites")
            calls, resends = (
                metrics[key] - initial_metrics[key]
                for key in ("site_calls_total", "site_call_resends_total")
            )
            session.report.add_line(
                f"{name}.calls",
                rounds_per_release=calls / pair_count,
                resend_percent=100 * resends / max(calls, 1),
                max_commit_round_trip_ms=1000 * metrics["site_commit_round_trip_seconds"],
            )
