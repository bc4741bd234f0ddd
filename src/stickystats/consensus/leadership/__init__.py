"""The choice of leader: measures the replicas, and replaces a leader that is slow or silent."""
