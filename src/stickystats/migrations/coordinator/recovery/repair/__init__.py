"""Applies the entries by which a repair copied what a rollback had lost."""
