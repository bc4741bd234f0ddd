"""The types and encodings that the entries and checkpoints of version 0.8.0 contain."""
