# Prometheus alert rules, for a site or the coordinator. List this file under `rule_files`, and scrape
# the exporter of every replica's machine with `job_name: stickystats`.
# The threshold of StickystatsReplicaSlow suits a LAN. Add the round trip between distant replicas.
groups:
  - name: stickystats
    rules:
      - alert: StickystatsExporterDown
        expr: up{job="stickystats"} == 0 or absent(up{job="stickystats"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The exporter {{ $labels.instance }} is not scraped, so no other alert can fire."

      - alert: StickystatsReplicaDown
        expr: max by (group, replica) (stickystats_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} answers no exporter."

      - alert: StickystatsNoLeader
        expr: group by (group) (stickystats_up) unless on (group) stickystats_has_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader, so releases wait."

      - alert: StickystatsProblem
        expr: max by (group) (stickystats_problems) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "`stickystats cluster status` lists a problem of {{ $labels.group }}."

      - alert: StickystatsSiteExcluded
        expr: max by (dataset) (stickystats_roster_excluded_sites) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A site could serve {{ $labels.dataset }}, but is in no roster; see `stickystats cluster status`."

      - alert: StickystatsSiteNotServing
        expr: group by (dataset, site, state) (stickystats_site_state{state!="serving"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} does not serve {{ $labels.dataset }}: {{ $labels.state }}."

      - alert: StickystatsStoreMissing
        expr: max by (group, replica) (stickystats_missing_stores) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} lacks a store, so its site has fewer copies of the rows."

      - alert: StickystatsSourceSkipped
        expr: max by (group, dataset) (stickystats_skipped_source_hosts) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} serves {{ $labels.dataset }} without checking an export."

      - alert: StickystatsDiskLow
        expr: max by (group, replica) (stickystats_disk_free_bytes / stickystats_disk_size_bytes) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Less than 10% of the disk of {{ $labels.replica }} is free."

      - alert: StickystatsDiskFilling
        expr: max by (group, replica) (predict_linear(stickystats_disk_free_bytes[6h], 2 * 86400)) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At its recent rate, the disk of {{ $labels.replica }} is full within two days."

      - alert: StickystatsGroupDiskFull
        expr: max by (group) (stickystats_is_group_disk_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No majority of {{ $labels.group }} has disk space, so it accepts no new release."

      - alert: StickystatsReplicaSlow
        expr: min by (group, scored_replica) (stickystats_replica_score_seconds) > 0.04
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The machine of {{ $labels.scored_replica }} is slow."

      - alert: StickystatsBudgetLow
        expr: max by (group, dataset, site) (stickystats_budget_charged / stickystats_budget_total) > 0.9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 90% of a site's budget for {{ $labels.dataset }} is spent."

      - alert: StickystatsSiteOutdated
        expr: max by (group, site) (stickystats_site_protocol_version)
          < on (group) group_left max by (group) (stickystats_protocol_version)
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "New kinds of statistic are refused until {{ $labels.site }} upgrades."

      - alert: StickystatsBackupOld
        expr: time() - max by (group) (stickystats_last_backup_time_seconds) > 2 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has no backup from the last two days."
