"""Building a vocabulary file from an Athena download or a list of codes."""
