"""File operations that the runtime and the store share."""
