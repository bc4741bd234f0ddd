"""Phases of the benchmark. Each module here is available by name in --phases.

A module has a docstring, `add_arguments(parser)` and `run_scenario(session)`. Requests that it
sends through `session.run_load` or `session.run_poisson_load` are checked after the last phase.
"""
