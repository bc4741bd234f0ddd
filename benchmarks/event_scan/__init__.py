"""The CPU time of event queries, and the time that one patient adds to them."""
