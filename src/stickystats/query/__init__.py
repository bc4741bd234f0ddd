"""Schema, parser, canonical form and identities."""
