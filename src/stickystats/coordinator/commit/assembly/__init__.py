"""Collects a batch's sealed replies, and assembles them into documents."""
