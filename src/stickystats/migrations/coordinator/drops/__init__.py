"""What the drop of a site from a roster does to the open requests. No I/O."""
