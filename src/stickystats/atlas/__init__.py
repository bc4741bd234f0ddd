"""Translates ATLAS cohort definitions to the event language, with the meaning of Circe's SQL."""
