"""A dataset's declared columns, units and code systems."""
