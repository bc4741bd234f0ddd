"""Costs, keystream, samplers and intervals."""
