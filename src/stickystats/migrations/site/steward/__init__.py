"""The steward's commands, and the offers that await them."""
