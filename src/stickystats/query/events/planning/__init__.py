"""Translates canonical forms into programs for the kernels of store/events."""
