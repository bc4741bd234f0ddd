"""The event language. `compiler` turns text into the canonical form that `operations` defines."""
