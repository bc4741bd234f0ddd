"""Loading event tables: read and partition by patient, then sort, check and hash."""
