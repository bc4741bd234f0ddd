"""Cohort designs: their model, and their translation to definitions, text and statistics."""
