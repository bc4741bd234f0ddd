"""Vocabulary files: their format, look-ups and search, and a replica's directory of them."""
