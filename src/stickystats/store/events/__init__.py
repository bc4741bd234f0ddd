"""Event tables in a store: their layout, their writer and their evaluation."""
