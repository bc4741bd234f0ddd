"""Replays the log entries of version 0.6.0 or earlier with their first results. No I/O.

Its behaviour is frozen. A leader's first entry converts the state, and later entries do not use it.
"""
