"""The canonical form of a predicate."""
