# For `promtool test rules`. The series are healthy for 60 minutes, apart from faults that must raise no alert, and
# faulty afterwards.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: up{job="gridse-2", instance="c"}
        values: "1x60 0+0x60"
      - series: up{job="gridse", instance="a"}
        values: "1x120"
      - series: gridse_snapshots_total{job="gridse", instance="a", outcome="published"}
        values: "0+30x60 1800x60"
      - series: gridse_snapshots_total{job="gridse", instance="a", outcome="skipped", reason="no_frames"}
        values: "7x60 8+30x60"
      - series: gridse_stale_zones_total{job="gridse", instance="a"}
        values: "7x60 8+1x60"
      - series: gridse_missing_streams_total{job="gridse", instance="a"}
        values: "0+0x58 1 1 2+30x60"
      - series: gridse_wait_seconds_bucket{job="gridse", instance="a", le="1"}
        values: "0+30x60 1829+29x60"
      - series: gridse_wait_seconds_bucket{job="gridse", instance="a", le="1.5"}
        values: "0+30x120"
      - series: gridse_wait_seconds_bucket{job="gridse", instance="a", le="+Inf"}
        values: "0+30x120"
      - series: gridse_ready{job="gridse", instance="a"}
        values: "1x120"
      - series: gridse_etcd_quorum{job="gridse", instance="a"}
        values: "1x60 0+0x60"
      - series: gridse_node_up{job="gridse", instance="a", node="worker-0"}
        values: "1x60 0+0x60"
      - series: gridse_node_up{job="gridse", instance="b", node="worker-0"}
        values: "0+0x120"
      - series: gridse_workers_per_feeder{job="gridse", instance="a"}
        values: "2x60 1x60"
      - series: gridse_etcd_voting{job="gridse", instance="a", node="consensus-0"}
        values: "1x60 0+0x60"
      - series: gridse_etcd_voting{job="gridse", instance="a", node="consensus-1"}
        values: "1x120"
      - series: gridse_etcd_ready{job="gridse", instance="a", node="consensus-1"}
        values: "1x60 0+0x60"
      - series: gridse_loss_risk{job="gridse", instance="a", domain="site", name="a", consequence="loses_data"}
        values: "0+0x60 1x60"
      - series: gridse_unreadable_estimate_ranges{job="gridse", instance="a"}
        values: "0+0x60 1x60"
      - series: gridse_unreadable_aggregate_ranges{job="gridse", instance="a"}
        values: "0+0x60 1x60"
      - series: gridse_aggregation_stopped_areas{job="gridse", instance="a"}
        values: "0+0x60 1x60"
      - series: gridse_store_synchronized{job="gridse", instance="a", node="store-0"}
        values: "1x50 0+0x70"
      - series: gridse_store_writable{job="gridse", instance="a", node="store-0"}
        values: "1x60 0+0x60"
      - series: gridse_store_corruptions_total{job="gridse", instance="a", node="store-0"}
        values: "0+0x60 1x60"
      - series: gridse_store_space_low{job="gridse", instance="a", node="store-0"}
        values: "0+0x60 1x60"
      - series: gridse_disk_available_bytes{job="gridse", instance="a", node="consensus-0"}
        values: "2e9x60 1e9x60"
      - series: gridse_certificate_expiry_timestamp_seconds{job="gridse", instance="a", node="store-0"}
        values: "2596000x120"
      - series: gridse_telemetry_source_up{job="gridse", instance="a", source="pdc"}
        values: "1x60 0+0x60"
      - series: gridse_telemetry_source_up{job="gridse", instance="a", source="meters"}
        values: "1x120"
      - series: gridse_telemetry_points{job="gridse", instance="a", source="meters"}
        values: "100x120"
      - series: gridse_telemetry_missing_points{job="gridse", instance="a", source="meters"}
        values: "8x60 30x60"
      - series: gridse_telemetry_unknown_switches{job="gridse", instance="a", source="meters"}
        values: "0+0x58 1x62"
      - series: gridse_telemetry_configuration_valid{job="gridse", instance="a", node="gateway-0"}
        values: "1x60 0+0x60"
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 60m, exp_samples: []}
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 100m
        exp_samples:
          - {value: 1, labels: '{alertname="GridseDown", job="gridse-2"}'}
          - {value: 1, labels: '{alertname="GridseNotPublishing", job="gridse"}'}
          - {value: 1, labels: '{alertname="GridseSnapshotsSkipped", job="gridse", reason="no_frames"}'}
          - {value: 1, labels: '{alertname="GridseStaleZones", job="gridse"}'}
          - {value: 1, labels: '{alertname="GridseStreamsMissing", job="gridse"}'}
          - {value: 1, labels: '{alertname="GridseTelemetryLost", job="gridse", source="pdc"}'}
          - {value: 1, labels: '{alertname="GridseTelemetryIncomplete", job="gridse", source="meters"}'}
          - {value: 1, labels: '{alertname="GridseSwitchStateUnknown", job="gridse", source="meters"}'}
          - {value: 1, labels: '{alertname="GridseTelemetryConfigurationInvalid", job="gridse", node="gateway-0"}'}
          - {value: 1, labels: '{alertname="GridseSlowPublication", job="gridse", instance="a"}'}
          - {value: 1, labels: '{alertname="GridseGatewayUnavailable", job="gridse", instance="a"}'}
          - {value: 1, labels: '{alertname="GridseGatewayUnavailable", job="gridse-2", instance="c"}'}
          - {value: 1, labels: '{alertname="GridseNodeDown", job="gridse", node="worker-0"}'}
          - {value: 1, labels: '{alertname="GridseFeederWithoutTwin", job="gridse"}'}
          - {value: 1, labels: '{alertname="GridseEtcdMemberNotVoting", job="gridse", node="consensus-0"}'}
          - {value: 1, labels: '{alertname="GridseEtcdMemberNotReady", job="gridse", node="consensus-1"}'}
          - {value: 1, labels: '{alertname="GridseRedundancyLost", job="gridse", consequence="loses_data"}'}
          - {value: 1, labels: '{alertname="GridseEstimatesUnreadable", job="gridse"}'}
          - {value: 1, labels: '{alertname="GridseAggregatesUnreadable", job="gridse"}'}
          - {value: 1, labels: '{alertname="GridseAggregationStopped", job="gridse"}'}
          - {value: 1, labels: '{alertname="GridseStoreNotSynchronized", job="gridse", node="store-0"}'}
          - {value: 1, labels: '{alertname="GridseStoreCannotWrite", job="gridse", node="store-0"}'}
          - {value: 1, labels: '{alertname="GridseStoreCorruption", job="gridse", node="store-0"}'}
          - {value: 1, labels: '{alertname="GridseDiskFilling", job="gridse", node="store-0"}'}
          - {value: 1, labels: '{alertname="GridseDiskFilling", job="gridse", node="consensus-0"}'}
          - {value: 1, labels: '{alertname="GridseCertificateExpiring", job="gridse"}'}
  - name: The cluster returns from a long outage without its sources, so it is ready and skips nothing
    interval: 15s
    input_series:
      - series: gridse_ready{job="gridse", instance="a"}
        values: "1x20"
      - series: gridse_snapshots_total{job="gridse", instance="a", outcome="published"}
        values: "0x20"
      - series: gridse_snapshots_total{job="gridse", instance="a", outcome="skipped", reason="no_frames"}
        values: "0x20"
    promql_expr_test:
      - expr: count(ALERTS{alertname="GridseNotPublishing"})
        eval_time: 1m
        exp_samples: []
      - expr: count(ALERTS{alertname="GridseNotPublishing"})
        eval_time: 3m
        exp_samples: [{value: 1, labels: "{}"}]
  - name: A store returns after 90 minutes, and has found corruption before its first sample
    interval: 1m
    input_series:
      - series: gridse_store_corruptions_total{job="gridse", instance="a", node="store-0"}
        values: "0x10 stale _x90 1x80"
    promql_expr_test:
      - expr: count(ALERTS{alertname="GridseStoreCorruption"})
        eval_time: 110m
        exp_samples: [{value: 1, labels: "{}"}]
      - {expr: 'ALERTS{alertname="GridseStoreCorruption"}', eval_time: 170m, exp_samples: []}
