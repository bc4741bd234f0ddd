"""Selects the attempts that start next, their batches and the replicas that run them."""
