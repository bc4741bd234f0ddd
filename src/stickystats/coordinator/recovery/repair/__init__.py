"""Copies from the sites what a rollback lost: lineages, schemas, charges and documents.

It changes no roster and adds no redirect. What the sites know of those becomes a notice.

    scheduler   when the leader runs a repair, and the order of its steps
    run         the queries, log entries and report of one run
    tasks       overlaps the steps of a run
    datasets    lineages, schemas and rosters
    networks    finds the network snapshot of a release id
    commits     reads the commits that the archive lacks, with the payer of each draw
    successors  finds the attempts that a lost drop superseded, which get no document
    charges     converts them to log entries
    releases    reassembles their documents, and logs those entries
    cancellations  reads the cancellations that the log lacks, and applies their entry
    entries     applies the entries of releases, and records which sites are repaired
    registry    applies the entries of datasets, schemas, rosters and network snapshots
    status      what a closed or outdated dataset waits for
"""
