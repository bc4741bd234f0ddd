"""The status and the metrics of running replicas."""
