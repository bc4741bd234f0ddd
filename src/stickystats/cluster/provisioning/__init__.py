"""Creates the directories, addresses and configuration of groups."""
