"""Copies from the sites what a rollback lost: lineages, schemas, network snapshots and decisions.

It changes no roster. What the sites know of those becomes a notice.

    scheduler   when the leader runs a repair, and the order of its steps
    run         the queries, log entries and report of one run
    tasks       overlaps the steps of a run
    datasets    lineages, schemas and rosters
    networks    finds the network snapshot of a release id
    commits     reads the commits that the log lacks
    charges     converts them to log entries
    releases    logs those entries
    cancellations  reads the cancellations that the log lacks, and applies their entry
    registry    applies the entries of datasets, schemas, rosters and network snapshots
    status      what a closed or outdated dataset waits for
"""
