"""The web console: static files that a coordinator serves beside its API."""
