"""Reading exports in the OMOP common data model (CDM)."""
