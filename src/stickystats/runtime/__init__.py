"""Event loop, TLS transport, disk and metrics: hosts a replicated state machine."""
