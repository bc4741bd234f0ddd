"""A replica's stores: their uploads, copies and erasure."""
