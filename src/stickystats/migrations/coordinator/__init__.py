"""The frozen state machine of the coordinator, for versions 0.1.0 to 0.8.0."""
