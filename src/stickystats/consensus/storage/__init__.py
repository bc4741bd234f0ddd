"""What a replica stores: log segments, checkpoints, records and the witness."""
