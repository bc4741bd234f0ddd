"""Reading and validating sources."""
