"""Sans-IO Raft with recovery from old and empty disks."""
