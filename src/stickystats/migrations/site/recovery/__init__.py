"""What a site's state needs only after a rollback."""
