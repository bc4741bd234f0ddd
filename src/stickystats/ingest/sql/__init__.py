"""Loading the result of a DuckDB query over the source files."""
