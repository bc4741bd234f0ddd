"""Messages, roster, seal and release document."""
