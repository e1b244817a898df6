# For "promtool test rules". Each series has one value a minute.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: ordinary noise fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="clickledger"}', values: 1x30}
      - {series: 'clickledger_shard_has_leader{shard="s", instance="a"}', values: 0x30}
      - {series: 'clickledger_shard_has_leader{shard="s", instance="b"}', values: 1x30}
      - {series: 'clickledger_http_request_duration_seconds_count{method="POST", route="/v1/clicks", code="200"}', values: 0+1000x30}
      - {series: 'clickledger_http_request_duration_seconds_count{method="POST", route="/v1/clicks", code="429"}', values: 0+10x30}
      - {series: 'clickledger_http_request_duration_seconds_bucket{method="POST", route="/v1/clicks", le="0.25"}', values: 0+999x30}
      - {series: 'clickledger_http_request_duration_seconds_bucket{method="POST", route="/v1/clicks", le="0.5"}', values: 0+1000x30}
      - {series: 'clickledger_http_request_duration_seconds_bucket{method="POST", route="/v1/clicks", le="+Inf"}', values: 0+1000x30}
      - {series: 'clickledger_gateway_attempts_total{result="accepted"}', values: 0+1000x30}
      - {series: 'clickledger_gateway_attempts_total{result="too_old"}', values: 0+1x30}
      - {series: 'clickledger_shard_voters{shard="s"}', values: 3x30}
      - {series: 'clickledger_shard_serving_voters{shard="s"}', values: 3x20 2x9}
      - {series: 'clickledger_replica_term{shard="s"}', values: 1x20 2x9}
      - {series: 'clickledger_replica_failures_total', values: 0x20 1x9}
      - {series: 'clickledger_cluster_timestamp_seconds', values: 100+60x30}
      - {series: 'clickledger_ledger_watermark_timestamp_seconds{shard="s"}', values: 30+60x30}
      - {series: 'clickledger_shard_outbox_bytes{shard="s"}', values: 1000x30}
      - {series: 'clickledger_shard_unarchived_segments{shard="s"}', values: 2x30}
      - {series: 'clickledger_seal_delay_seconds', values: 0+30x30}
      - {series: 'clickledger_disk_reserve_bytes', values: 1000x30}
      - {series: 'clickledger_disk_free_bytes', values: 90000-10x30}
      - {series: 'clickledger_repaired_files_total', values: 1x30}
      - {series: 'clickledger_damaged_files', values: 0x30}
      - {series: 'clickledger_mend_timestamp_seconds{shard="s", kind="id_index"}', values: -3000x30}
      - {series: 'clickledger_halted_replicas', values: 0x27 1x2}
      - {series: 'clickledger_set_aside_histories', values: 0x30}
      - {series: 'clickledger_replicas_in_doubt', values: 0x29 1}
      - {series: 'clickledger_side_disk_low{disk="cold"}', values: 0x30}
      - {series: 'clickledger_cold_disk_absent{instance="a"}', values: 0x30}
      - {series: 'clickledger_cold_disk_hangs{instance="b"}', values: 0x30}
      - {series: 'clickledger_old_days_left_bytes{instance="b"}', values: 900-10x30}
      - {series: 'clickledger_certificate_invalid', values: 0x30}
      - {series: 'clickledger_certificate_refused', values: 0x27 1x2}
      - {series: 'clickledger_certificate_end_timestamp_seconds', values: 2000000x30}
      - {series: 'clickledger_tokens_ending', values: 0x30}
      - {series: 'clickledger_seal_last_attempts', values: 100000x30}
      - {series: 'clickledger_seal_last_conflicts', values: 10x30}
      - {series: 'clickledger_seal_last_unmatched_verdicts', values: 10x30}
      - {series: 'clickledger_seal_last_adjustments', values: 0x30}
      - {series: 'clickledger_rules_failed', values: 1x30}
      - {series: 'clickledger_backup_complete_through_seconds', values: 0+60x30}
      - {series: 'clickledger_backup_interval_seconds', values: 90x30}
      - {series: 'clickledger_backup_failing', values: 0x30}
      - {series: 'clickledger_offload_failing', values: 0x30}
      - {series: 'clickledger_offload_copies_missing', values: 0x30}
      - {series: 'clickledger_clock_agrees', values: 1x30}
      - {series: 'clickledger_clock_lag_seconds', values: 4x20 900 4x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
  - name: each fault fires its alert
    interval: 1m
    input_series:
      - {series: 'up{job="clickledger"}', values: 0x30}
      - {series: 'clickledger_shard_has_leader{job="leaderless", shard="s", instance="a"}', values: 0x30}
      - {series: 'clickledger_shard_has_leader{job="leaderless", shard="s", instance="b"}', values: 0x30}
      - {series: 'clickledger_http_request_duration_seconds_count{method="POST", route="/v1/clicks", code="200"}', values: 0+1000x30}
      - {series: 'clickledger_http_request_duration_seconds_count{method="POST", route="/v1/clicks", code="429"}', values: 0+100x30}
      - {series: 'clickledger_http_request_duration_seconds_bucket{method="POST", route="/v1/clicks", le="0.25"}', values: 0+900x30}
      - {series: 'clickledger_http_request_duration_seconds_bucket{method="POST", route="/v1/clicks", le="0.5"}', values: 0+1000x30}
      - {series: 'clickledger_http_request_duration_seconds_bucket{method="POST", route="/v1/clicks", le="+Inf"}', values: 0+1000x30}
      - {series: 'clickledger_gateway_attempts_total{result="accepted"}', values: 0+1000x30}
      - {series: 'clickledger_gateway_attempts_total{result="too_old"}', values: 0+50x30}
      - {series: 'clickledger_shard_voters{shard="s"}', values: 3x5 2x24}
      - {series: 'clickledger_shard_serving_voters{shard="s"}', values: 2x30}
      - {series: 'clickledger_replica_term{shard="s"}', values: 1+1x30}
      - {series: 'clickledger_replica_failures_total{job="failing"}', values: 0+1x30}
      - {series: 'clickledger_cluster_timestamp_seconds', values: 100+60x30}
      - {series: 'clickledger_ledger_watermark_timestamp_seconds{shard="s"}', values: 100x30}
      - {series: 'clickledger_shard_outbox_bytes{shard="s"}', values: 2000000000x30}
      - {series: 'clickledger_shard_unarchived_segments{shard="s"}', values: 9x30}
      - {series: 'clickledger_seal_delay_seconds', values: 600+60x30}
      - {series: 'clickledger_disk_reserve_bytes', values: 1000x30}
      - {series: 'clickledger_disk_free_bytes', values: 90000-200x30}
      - {series: 'clickledger_repaired_files_total', values: 0x20 1x9}
      - {series: 'clickledger_damaged_files', values: 1x30}
      - {series: 'clickledger_mend_timestamp_seconds{shard="s", kind="id_index"}', values: _x20 1200x9}
      - {series: 'clickledger_halted_replicas{job="halted"}', values: 1x30}
      - {series: 'clickledger_set_aside_histories', values: 1x30}
      - {series: 'clickledger_replicas_in_doubt{job="doubt"}', values: 1x30}
      - {series: 'clickledger_side_disk_low{disk="cold"}', values: 1x30}
      - {series: 'clickledger_cold_disk_absent{instance="a"}', values: 1x30}
      - {series: 'clickledger_cold_disk_hangs{instance="b"}', values: 1x30}
      - {series: 'clickledger_old_days_left_bytes{instance="b"}', values: 900x30}
      - {series: 'clickledger_certificate_invalid', values: 1x30}
      - {series: 'clickledger_certificate_refused', values: 1x30}
      - {series: 'clickledger_backup_complete_through_seconds', values: 0x30}
      - {series: 'clickledger_backup_interval_seconds', values: 90x30}
      - {series: 'clickledger_backup_failing', values: 1x30}
      - {series: 'clickledger_offload_failing', values: 1x30}
      - {series: 'clickledger_offload_copies_missing', values: 1x30}
      - {series: 'clickledger_clock_agrees', values: 0x30}
      - {series: 'clickledger_healing_lost_nodes', values: 1x30}
      - {series: 'clickledger_healing_blocked_nodes', values: 1x30}
      - {series: 'clickledger_node_avoided{node="3",kind="slow"}', values: 1x30}
      - {series: 'clickledger_link_detoured{instance="a",to="2",link="east and west"}', values: 1x30}
      - {series: 'clickledger_link_detoured{instance="b",to="1",link="east and west"}', values: 1x30}
      - {series: 'clickledger_link_detoured{instance="b",to="3",link="north and west"}', values: 0x30}
      - {series: 'clickledger_clock_lag_seconds{job="time"}', values: 259200x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ClusterDown"}', value: 1}
          - {labels: '{alertname="ShardHasNoLeader"}', value: 1}
          - {labels: '{alertname="WritesRefused"}', value: 1}
          - {labels: '{alertname="ConfirmationsSlow"}', value: 1}
          - {labels: '{alertname="ClicksRejected"}', value: 1}
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="NodeLost"}', value: 1}
          - {labels: '{alertname="HealingBlocked"}', value: 1}
          - {labels: '{alertname="OffloadFailing"}', value: 1}
          - {labels: '{alertname="OffloadCopiesMissing"}', value: 1}
          - {labels: '{alertname="NodeSlow"}', value: 1}
          - {labels: '{alertname="LinkBad"}', value: 1}
          - {labels: '{alertname="ShardLacksReplicas"}', value: 1}
          - {labels: '{alertname="OldDaysStuck"}', value: 1}
          - {labels: '{alertname="ElectionsFrequent"}', value: 1}
          - {labels: '{alertname="ReplicaFailing"}', value: 1}
          - {labels: '{alertname="WatermarkLagging"}', value: 1}
          - {labels: '{alertname="OutboxFilling"}', value: 1}
          - {labels: '{alertname="ArchiveBehind"}', value: 1}
          - {labels: '{alertname="SealLate"}', value: 1}
          - {labels: '{alertname="DiskFilling"}', value: 1}
          - {labels: '{alertname="SideDiskFull"}', value: 1}
          - {labels: '{alertname="ColdDiskAway"}', value: 1}
          - {labels: '{alertname="CertificateInvalid"}', value: 1}
          - {labels: '{alertname="CertificateRefused"}', value: 1}
          - {labels: '{alertname="BackupBehind"}', value: 1}
          - {labels: '{alertname="BackupFailing"}', value: 1}
          - {labels: '{alertname="FileRepaired"}', value: 1}
          - {labels: '{alertname="StateMended"}', value: 1}
          - {labels: '{alertname="ReplicaHalted"}', value: 1}
          - {labels: '{alertname="RowsSetAside"}', value: 1}
          - {labels: '{alertname="DiskInDoubt"}', value: 1}
          - {labels: '{alertname="FileDamaged"}', value: 1}
          - {labels: '{alertname="ClockWrong"}', value: 1}
          - {labels: '{alertname="ClusterTimeApart"}', value: 1}
  - name: a dead node sends one page, however many shards it has
    interval: 1m
    input_series:
      - {series: 'clickledger_shard_voters{job="clickledger", shard="a"}', values: 3x30}
      - {series: 'clickledger_shard_serving_voters{job="clickledger", shard="a"}', values: 2x30}
      - {series: 'clickledger_shard_voters{job="clickledger", shard="b"}', values: 3x30}
      - {series: 'clickledger_shard_serving_voters{job="clickledger", shard="b"}', values: 2x30}
      - {series: 'clickledger_shard_voters{job="clickledger", shard="c"}', values: 3x30}
      - {series: 'clickledger_shard_serving_voters{job="clickledger", shard="c"}', values: 2x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="ShardLacksReplicas"}', value: 1}]
  - name: a lost majority sends one page, and a symptom that outlasts it sends its own
    interval: 1m
    input_series:
      - {series: 'clickledger_shard_has_leader{job="clickledger", shard="a"}', values: 0x30 1x10}
      - {series: 'clickledger_shard_voters{job="clickledger", shard="a"}', values: 3x41}
      - {series: 'clickledger_shard_serving_voters{job="clickledger", shard="a"}', values: 1x30 3x10}
      - {series: 'clickledger_ledger_watermark_timestamp_seconds{job="clickledger", shard="a"}', values: 100x41}
      - {series: 'clickledger_shard_outbox_bytes{job="clickledger", shard="a"}', values: 2000000000x30 0x10}
      - {series: 'clickledger_shard_has_leader{job="clickledger", shard="b"}', values: 0x30 1x10}
      - {series: 'clickledger_shard_voters{job="clickledger", shard="b"}', values: 3x41}
      - {series: 'clickledger_shard_serving_voters{job="clickledger", shard="b"}', values: 1x30 3x10}
      - {series: 'clickledger_ledger_watermark_timestamp_seconds{job="clickledger", shard="b"}', values: 100x41}
      - {series: 'clickledger_shard_outbox_bytes{job="clickledger", shard="b"}', values: 2000000000x30 0x10}
      - {series: 'clickledger_cluster_timestamp_seconds{job="clickledger"}', values: 100+60x41}
      - {series: 'clickledger_http_request_duration_seconds_count{job="clickledger", method="POST", route="/v1/clicks", code="503"}', values: 0+100x30 3000x10}
      - {series: 'clickledger_backup_complete_through_seconds{job="clickledger"}', values: 0x30 1860+60x10}
      - {series: 'clickledger_backup_interval_seconds{job="clickledger"}', values: 90x41}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="ShardHasNoLeader"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="WatermarkLagging"}', value: 1}]
  - name: a disk in doubt sends no second page at its start, nor an outage at its end
    interval: 1m
    input_series:
      - {series: 'clickledger_shard_has_leader{job="clickledger", shard="a"}', values: 1x20 0x20 1x10}
      - {series: 'clickledger_replicas_in_doubt{job="clickledger"}', values: 0x20 3x20 0x10}
      - {series: 'clickledger_gateway_attempts_total{job="clickledger", result="accepted"}', values: 0+1000x20 20000x21 21000+1000x9}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing", severity="page"}[50m]))
        eval_time: 50m
        exp_samples: [{labels: '{alertname="DiskInDoubt"}', value: 1}]
  - name: a fault of every node sends one page, which names the nodes if status can't
    interval: 1m
    input_series:
      - {series: 'clickledger_replica_failures_total{job="clickledger", instance="a"}', values: 0+1x30}
      - {series: 'clickledger_certificate_invalid{job="clickledger", instance="a"}', values: 1x30}
      - {series: 'clickledger_disk_reserve_bytes{job="clickledger", instance="a"}', values: 1000x30}
      - {series: 'clickledger_disk_free_bytes{job="clickledger", instance="a"}', values: 1500x30}
      - {series: 'clickledger_replica_failures_total{job="clickledger", instance="b"}', values: 0+1x30}
      - {series: 'clickledger_certificate_invalid{job="clickledger", instance="b"}', values: 1x30}
      - {series: 'clickledger_disk_reserve_bytes{job="clickledger", instance="b"}', values: 1000x30}
      - {series: 'clickledger_disk_free_bytes{job="clickledger", instance="b"}', values: 1500x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="ReplicaFailing"}', value: 1}, {labels: '{alertname="CertificateInvalid"}', value: 1}, {labels: '{alertname="DiskFilling"}', value: 1}]
    alert_rule_test:
      - alertname: ReplicaFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: clickledger, severity: page}
            exp_annotations: {summary: "Replicas keep stopping on a b ", runbook: "docs/runbooks.md#replicafailing"}
  - name: the elections of a planned restart open no ticket
    interval: 1m
    input_series:
      - {series: 'clickledger_replica_term{shard="s"}', values: 1+2x8 17x40}
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[45m])
        eval_time: 45m
        exp_samples: []
  - name: one node down pages nobody; all down does, also once they have left discovery
    interval: 1m
    input_series:
      - {series: 'up{job="clickledger", instance="a"}', values: 0x30 stale}
      - {series: 'up{job="clickledger", instance="b"}', values: 1x10 0x19 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="ClusterDown"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 90m
        exp_samples: [{labels: '{alertname="ClusterDown"}', value: 1}]
  - name: a finished move pages nobody, though its new node first saw four voters
    interval: 1m
    input_series:
      - {series: 'clickledger_shard_voters{shard="s", instance="a"}', values: 3x4 4x9 3x45}
      - {series: 'clickledger_shard_serving_voters{shard="s", instance="a"}', values: 3x4 4x9 3x45}
      - {series: 'clickledger_shard_voters{shard="s", instance="new"}', values: _x5 4x9 3x45}
      - {series: 'clickledger_shard_serving_voters{shard="s", instance="new"}', values: _x5 4x9 3x45}
    alert_rule_test:
      - {alertname: ShardLacksReplicas, eval_time: 45m, exp_alerts: []}
  - name: a few items that are too old are noticed in a large backlog
    interval: 1m
    input_series:
      - {series: 'clickledger_gateway_attempts_total{job="a", result="accepted"}', values: 0x24 0+9000000x5}
      - {series: 'clickledger_gateway_attempts_total{job="a", result="too_old"}', values: 0x25 1x4}
      - {series: 'clickledger_gateway_verdicts_total{job="b", result="too_old"}', values: 0x25 1x4}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="ticket"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ItemsTooOld", job="a"}', value: 1}
          - {labels: '{alertname="ItemsTooOld", job="b"}', value: 1}
  - name: one refused verdict among many is noticed
    interval: 1m
    input_series:
      - {series: 'clickledger_gateway_verdicts_total{job="a", result="accepted"}', values: 0+90000x30}
      - {series: 'clickledger_gateway_verdicts_total{job="a", result="invalid"}', values: 0x25 1x4}
      - {series: 'clickledger_gateway_verdicts_total{job="b", result="invalid"}', values: 7x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="ticket"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="VerdictsRefused", job="a"}', value: 1}
  - name: a healthy second cluster hides nothing
    interval: 1m
    input_series:
      - {series: 'up{job="clickledger"}', values: 1x30}
      - {series: 'up{job="clickledger-eu"}', values: 0x30}
      - {series: 'clickledger_shard_has_leader{job="clickledger", shard="s"}', values: 0x30}
      - {series: 'clickledger_shard_has_leader{job="staging", shard="s"}', values: 1x30}
      - {series: 'clickledger_gateway_attempts_total{job="clickledger", result="invalid"}', values: 0+10x30}
      - {series: 'clickledger_gateway_attempts_total{job="staging", result="accepted"}', values: 0+9000x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ClusterDown", job="clickledger-eu"}', value: 1}
          - {labels: '{alertname="ShardHasNoLeader", job="clickledger"}', value: 1}
          - {labels: '{alertname="MostClicksRejected", job="clickledger"}', value: 1}
  - name: writes that are refused for the sender's own fault page too
    interval: 1m
    input_series:
      - {series: 'clickledger_http_request_duration_seconds_count{job="a", method="POST", route="/v1/clicks", code="401"}', values: 0+10x30}
      - {series: 'clickledger_http_request_duration_seconds_count{job="b", method="POST", route="/v1/clicks", code="413"}', values: 0+10x30}
      - {series: 'clickledger_http_request_duration_seconds_count{job="c", method="POST", route="/v1/clicks", code="422"}', values: 0+10x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="WritesRefused", job="a"}', value: 1}
          - {labels: '{alertname="WritesRefused", job="b"}', value: 1}
  - name: a slow node is named even if the scrape has a label for the machine
    interval: 1m
    input_series:
      - {series: 'clickledger_node_avoided{exported_node="3",node="worker-a",instance="a",kind="slow"}', values: 1x30}
      - {series: 'clickledger_node_avoided{exported_node="3",node="worker-b",instance="b",kind="slow"}', values: 1x30}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="NodeSlow",alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{node="3"}', value: 1}

  - name: faults of senders, rules and bills fire their alerts
    interval: 1m
    input_series:
      - {series: 'clickledger_gateway_attempts_total{result="accepted"}', values: 0+2000x10 20000x20}
      - {series: 'clickledger_certificate_end_timestamp_seconds', values: 1000000x30}
      - {series: 'clickledger_tokens_ending', values: 1x30}
      - {series: 'clickledger_seal_last_conflicts', values: 11x30}
      - {series: 'clickledger_seal_last_attempts', values: 100000x30}
      - {series: 'clickledger_seal_last_unmatched_verdicts', values: 11x30}
      - {series: 'clickledger_rules_failed', values: 1x20 2x9}
      - {series: 'clickledger_seal_last_adjustments', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ClicksStopped"}', value: 1}
          - {labels: '{alertname="CertificateEnding"}', value: 1}
          - {labels: '{alertname="TokenEnding"}', value: 1}
          - {labels: '{alertname="ClicksConflict"}', value: 1}
          - {labels: '{alertname="VerdictsUnmatched"}', value: 1}
          - {labels: '{alertname="RuleFailed"}', value: 1}
          - {labels: '{alertname="RecountAdjusted"}', value: 1}
