# docs/runbook.md has an entry for each alert. Use one job per cluster, with a name that starts with "gridse".
groups:
  - name: gridse
    rules:
      - alert: GridseDown
        expr: max by (job) (up{job=~"gridse.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Prometheus cannot scrape any gateway."}
      - alert: GridseNotPublishing
        # After a long outage, nothing is skipped either until a frame arrives.
        expr: >-
          max by (job) (increase(gridse_snapshots_total{outcome="published"}[2m])) == 0
          and (max by (job) (increase(gridse_snapshots_total{outcome="skipped"}[2m])) > 0
          or max by (job) (gridse_ready) == 0 or max by (job) (gridse_ready offset 2m))
        labels: {severity: critical}
        annotations: {summary: "No estimate was published for 2 minutes."}
      - alert: GridseSnapshotsSkipped
        expr: max by (job, reason) (increase(gridse_snapshots_total{outcome="skipped"}[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Snapshots were skipped with the reason {{ $labels.reason }}."}
      - alert: GridseStaleZones
        expr: max by (job) (increase(gridse_stale_zones_total[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Estimates were published with stale zones."}
      - alert: GridseStreamsMissing
        expr: max by (job) (increase(gridse_missing_streams_total[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A stream keeps missing its frames."}
      - alert: GridseTelemetryLost
        expr: max by (job, source) (gridse_telemetry_source_up) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No gateway receives current values from {{ $labels.source }}."}
      - alert: GridseTelemetryIncomplete
        expr: >-
          min by (job, source) (gridse_telemetry_source_up * gridse_telemetry_missing_points / gridse_telemetry_points) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 20% of the points of {{ $labels.source }} have no current value."}
      - alert: GridseSwitchStateUnknown
        expr: min by (job, source) (gridse_telemetry_source_up * gridse_telemetry_unknown_switches) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.source }} reports no valid state for a switch or a tap."}
      - alert: GridseTelemetryConfigurationInvalid
        expr: max by (job, node) (gridse_telemetry_configuration_valid) == 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} cannot use its telemetry files."}
      - alert: GridseSlowPublication
        expr: histogram_quantile(0.99, rate(gridse_wait_seconds_bucket[10m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the estimates reach {{ $labels.instance }} later than 1 s."}
      - alert: GridseGatewayUnavailable
        expr: up{job=~"gridse.*"} == 0 or gridse_ready * gridse_etcd_quorum == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The gateway {{ $labels.instance }} cannot serve its clients."}
      - alert: GridseNodeDown
        expr: max by (job, node) (gridse_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} does not report to any coordinator."}
      - alert: GridseFeederWithoutTwin
        expr: max by (job) (gridse_workers_per_feeder) < 2
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A feeder has fewer than two workers."}
      - alert: GridseEtcdMemberNotVoting
        expr: max by (job, node) (gridse_etcd_voting) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The etcd member of {{ $labels.node }} does not vote."}
      - alert: GridseEtcdMemberNotReady
        expr: max by (job, node) (gridse_etcd_ready) < max by (job, node) (gridse_etcd_voting)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The etcd member of {{ $labels.node }} may have lost records; see gridse status."}
      - alert: GridseRedundancyLost
        expr: max by (job, consequence) (gridse_loss_risk) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "One more failure has the consequence {{ $labels.consequence }}; see gridse status."}
      - alert: GridseEstimatesUnreadable
        expr: max by (job) (gridse_unreadable_estimate_ranges) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Acknowledged estimates cannot be read; gridse status has their times."}
      - alert: GridseAggregatesUnreadable
        expr: max by (job) (gridse_unreadable_aggregate_ranges) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Saved aggregates cannot be read; gridse status has their times."}
      - alert: GridseAggregationStopped
        expr: max by (job) (gridse_aggregation_stopped_areas) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The aggregation fails, so no estimate expires and the disks fill."}
      - alert: GridseStoreNotSynchronized
        expr: max by (job, node) (gridse_store_synchronized) == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} may lack copies of blobs."}
      - alert: GridseStoreCannotWrite
        expr: max by (job, node) (gridse_store_writable) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} cannot write to its disk."}
      - alert: GridseStoreCorruption
        # increase() misses the count of a store that returns after more than an hour.
        expr: >-
          max by (job, node) (increase(gridse_store_corruptions_total[1h])) > 0
          or (max by (job, node) (gridse_store_corruptions_total) > 0
          unless max by (job, node) (gridse_store_corruptions_total offset 1h))
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} found corrupt or missing data on its disk."}
      - alert: GridseDiskFilling
        expr: max by (job, node) (gridse_store_space_low == 1 or gridse_disk_available_bytes < 2^30)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.node }} is filling up."}
      - alert: GridseCertificateExpiring
        expr: min by (job) (gridse_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate expires within 30 days."}
