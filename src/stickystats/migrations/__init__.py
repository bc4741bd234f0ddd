"""Opens the logs and checkpoints of versions 0.1.0 to 0.8.0. Active code never imports it.

    replay                  applies old entries with the frozen rules, until a `Migrate` entry
    coordinator_conversion  what `Migrate` does at the coordinator
    decided_attempts        its charges for attempts that were decided
    site_conversion         what it does at a site
    fields                  copies a frozen state into the active types, by field name
    checkpoints             reads a checkpoint of any version without a replica

`coordinator`, `site` and `protocol` are the frozen rules. An old entry must keep its first result,
so never change what they do.
"""
