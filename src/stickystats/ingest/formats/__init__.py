"""Readers of source file formats."""
