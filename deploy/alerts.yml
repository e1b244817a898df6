# Prometheus alert rules. Scrape each cluster as a job of its own, whose name starts with "clickledger".
# Each alert has a section in docs/runbooks.md.
# One fault sends one page: a page counts the shards or nodes that it is about, which "clickledger status" names, and it is held back
# while its cause pages. It is never held back by a milder fault.
groups:
  - name: clickledger
    rules:
      # The other alerts need a node to report. Targets that have vanished from discovery count as down for a day.
      - alert: ClusterDown
        expr: (max by (job) (up{job=~"clickledger.*"}) or 0 * max by (job) (max_over_time(up{job=~"clickledger.*"}[1d]))) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node answers."
          runbook: docs/runbooks.md#clusterdown

      # Rules run in order, so a cause stands above a symptom that waits as long.
      - alert: DiskInDoubt
        expr: count by (job) (clickledger_replicas_in_doubt > 0)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes can't tell whether their disk is an old copy, and shards wait for them."
          runbook: docs/runbooks.md#diskindoubt

      - alert: ShardHasNoLeader
        expr: |
          count by (job) (max by (job, shard) (clickledger_shard_has_leader) == 0)
            unless on (job) ALERTS{alertname=~"DiskInDoubt", alertstate="firing"}
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no leader."
          runbook: docs/runbooks.md#shardhasnoleader

      - alert: WritesRefused
        expr: |
          sum by (job) (rate(clickledger_http_request_duration_seconds_count{method="POST", route="/v1/clicks", code!~"2..|422"}[2m]))
            / sum by (job) (rate(clickledger_http_request_duration_seconds_count{method="POST", route="/v1/clicks"}[2m])) > 0.05
            unless on (job) ALERTS{alertname=~"ShardHasNoLeader|DiskInDoubt", alertstate="firing"}
            unless on (job) abs(clickledger_clock_lag_seconds) > 300
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests with clicks are refused."
          runbook: docs/runbooks.md#writesrefused

      - alert: ConfirmationsSlow
        expr: |
          histogram_quantile(0.99,
            sum by (job, le) (rate(clickledger_http_request_duration_seconds_bucket{method="POST", route="/v1/clicks"}[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of confirmation is {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#confirmationsslow

      - alert: ClicksRejected
        expr: |
          sum by (job) (rate(clickledger_gateway_attempts_total{result=~"invalid|too_old|in_future"}[5m]))
            / sum by (job) (rate(clickledger_gateway_attempts_total[5m])) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the attempts are rejected, and will not be billed."
          runbook: docs/runbooks.md#clicksrejected

      - alert: MostClicksRejected
        expr: |
          sum by (job) (rate(clickledger_gateway_attempts_total{result=~"invalid|too_old|in_future"}[5m]))
            / sum by (job) (rate(clickledger_gateway_attempts_total[5m])) > 0.5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the attempts are rejected, and will not be billed."
          runbook: docs/runbooks.md#mostclicksrejected

      # A backlog's oldest items are rejected within seconds, and may be a tiny part of it.
      - alert: ItemsTooOld
        expr: |
          sum by (job) (increase(clickledger_gateway_attempts_total{result="too_old"}[10m]))
            > sum by (job) (increase(clickledger_gateway_attempts_total{result="too_old"}[1h])) / 2
          or sum by (job) (increase(clickledger_gateway_verdicts_total{result="too_old"}[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Clicks or verdicts have begun to come too late to count."
          runbook: docs/runbooks.md#itemstooold

      # With on_rejected=continue or a dead-letter topic, their sender carries on.
      - alert: VerdictsRefused
        expr: sum by (job) (increase(clickledger_gateway_verdicts_total{result="invalid"}[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Verdicts are refused as invalid, so clicks may stay billed or void."
          runbook: docs/runbooks.md#verdictsrefused

      - alert: NodeDown
        expr: up{job=~"clickledger.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down."
          runbook: docs/runbooks.md#nodedown

      - alert: NodeLost
        expr: max by (job) (max_over_time(clickledger_healing_lost_nodes[2m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes stayed down, so their replicas were given to others."
          runbook: docs/runbooks.md#nodelost

      - alert: HealingBlocked
        expr: max by (job) (max_over_time(clickledger_healing_blocked_nodes[2m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes stay down, and their replicas can't move to others."
          runbook: docs/runbooks.md#healingblocked

      # A scrape that adds a label named node, as is usual on Kubernetes, renames the metric's own.
      - alert: NodeSlow
        expr: max by (job, node) (label_replace(avg_over_time(clickledger_node_avoided{kind="slow"}[10m]), "node", "$1", "exported_node", "(.+)")) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.node }} is much slower than the others, so leads and clients avoid it."
          runbook: docs/runbooks.md#nodeslow

      - alert: LinkBad
        expr: max by (job, link) (avg_over_time(clickledger_link_detoured[5m])) > 0.5
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The link between {{ $labels.link }} is cut, lossy or too thin, so its traffic goes through other nodes."
          runbook: docs/runbooks.md#linkbad

      # The second line catches a voter that has gone. It compares with a number that held for an hour, as a move's doesn't.
      - alert: ShardLacksReplicas
        expr: |
          count by (job) (
            max by (job, shard) (clickledger_shard_serving_voters) < max by (job, shard) (clickledger_shard_voters)
              or max by (job, shard) (clickledger_shard_serving_voters)
                < max_over_time(min_over_time(max by (job, shard) (clickledger_shard_voters)[1h:1m])[1h:1m]))
            unless on (job) ALERTS{alertname=~"ShardHasNoLeader|DiskInDoubt|ReplicaFailing|ReplicaHalted", alertstate="firing"}
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards lack a replica."
          runbook: docs/runbooks.md#shardlacksreplicas

      - alert: OldDaysStuck
        expr: count by (job) (clickledger_old_days_left_bytes > 0 and delta(clickledger_old_days_left_bytes[10m]) >= 0)
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes get no further with their copies of the old days."
          runbook: docs/runbooks.md#olddaysstuck

      # The wait is longer than the range, so a planned restart or move passes.
      - alert: ElectionsFrequent
        expr: count by (job) (max by (job, shard) (changes(clickledger_replica_term[15m])) > 5)
        for: 20m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards keep holding elections."
          runbook: docs/runbooks.md#electionsfrequent

      - alert: ReplicaFailing
        expr: count by (job) (increase(clickledger_replica_failures_total[15m]) > 3)
        labels: {severity: page}
        annotations:
          summary: "Replicas keep stopping on {{ range printf `increase(clickledger_replica_failures_total{job=%q}[15m]) > 3` $labels.job | query | sortByLabel `instance` }}{{ .Labels.instance }} {{ end }}"
          runbook: docs/runbooks.md#replicafailing

      - alert: WatermarkLagging
        expr: |
          max by (job) (clickledger_cluster_timestamp_seconds)
            - min by (job) (max by (job, shard) (clickledger_ledger_watermark_timestamp_seconds)) > 90
            unless on (job) ALERTS{alertname=~"ShardHasNoLeader|DiskInDoubt", alertstate="firing"}
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Counts are up to {{ $value | humanizeDuration }} old."
          runbook: docs/runbooks.md#watermarklagging

      - alert: OutboxFilling
        expr: |
          max by (job) (clickledger_shard_outbox_bytes) > 2^30
            unless on (job) ALERTS{alertname=~"ShardHasNoLeader|DiskInDoubt", alertstate="firing"}
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A click shard holds {{ $value | humanize1024 }}B for ledger shards, and refuses clicks at 4 GiB."
          runbook: docs/runbooks.md#outboxfilling

      - alert: ArchiveBehind
        expr: |
          max by (job) (min by (job, shard) (clickledger_shard_unarchived_segments)) > 8
            unless on (job) ALERTS{alertname=~"ShardHasNoLeader|DiskInDoubt", alertstate="firing"}
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A click shard has {{ $value }} segments that are not archived."
          runbook: docs/runbooks.md#archivebehind

      - alert: SealLate
        expr: max by (job) (clickledger_seal_delay_seconds) > 1800
        labels: {severity: ticket}
        annotations:
          summary: "A period is {{ $value | humanizeDuration }} past its cut, and not sealed."
          runbook: docs/runbooks.md#seallate

      - alert: DiskFilling
        expr: |
          count by (job) (
            clickledger_disk_free_bytes < 2 * clickledger_disk_reserve_bytes
              or predict_linear(clickledger_disk_free_bytes[6h], 12 * 3600) < clickledger_disk_reserve_bytes)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disks of {{ $value }} nodes are near their reserve, or will be within 12 hours. {{ range printf `bottomk(1, clickledger_disk_free_bytes{job=%q})` $labels.job | query }}{{ .Labels.instance }} has the least room.{{ end }}"
          runbook: docs/runbooks.md#diskfilling

      - alert: SideDiskFull
        expr: count by (job) (clickledger_side_disk_low == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} cold or configuration disks are nearly full."
          runbook: docs/runbooks.md#sidediskfull

      - alert: ColdDiskAway
        expr: count by (job) (clickledger_cold_disk_absent == 1 or clickledger_cold_disk_hangs == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The cold disks of {{ $value }} nodes are not mounted, or hang."
          runbook: docs/runbooks.md#colddiskaway

      # A scrape that checks the certificate fails instead, which fires NodeDown or ClusterDown.
      - alert: CertificateInvalid
        expr: count by (job) (clickledger_certificate_invalid == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Clients refuse {{ $value }} nodes, whose certificates have expired or are not valid yet."
          runbook: docs/runbooks.md#certificateinvalid

      - alert: CertificateRefused
        expr: clickledger_certificate_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps its old certificates, because the new files would not work."
          runbook: docs/runbooks.md#certificaterefused

      - alert: OffloadCopiesMissing
        expr: max by (job) (clickledger_offload_copies_missing) == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Some offloaded files have fewer than two sound copies."
          runbook: docs/runbooks.md#offloadcopiesmissing

      - alert: OffloadFailing
        expr: clickledger_offload_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} can't use a bucket of old days, or can't offload."
          runbook: docs/runbooks.md#offloadfailing

      - alert: BackupBehind
        expr: |
          time() - max by (job) (clickledger_backup_complete_through_seconds) > 3 * max by (job) (clickledger_backup_interval_seconds > 0)
            unless on (job) ALERTS{alertname=~"ShardHasNoLeader|DiskInDoubt", alertstate="firing"}
            unless on (job) abs(clickledger_clock_lag_seconds) > 300
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The newest snapshot in the bucket is overdue, so losing the cluster would lose more clicks."
          runbook: docs/runbooks.md#backupbehind

      - alert: BackupFailing
        expr: clickledger_backup_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} can't use the bucket for backups, or a file there is lost."
          runbook: docs/runbooks.md#backupfailing

      - alert: FileRepaired
        expr: increase(clickledger_repaired_files_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} had a damaged file, and has repaired it."
          runbook: docs/runbooks.md#filerepaired

      - alert: StateMended
        expr: time() - clickledger_mend_timestamp_seconds{kind!="damaged_file"} < 3600
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found a wrong {{ $labels.kind }} in {{ $labels.shard }}, and has mended it."
          runbook: docs/runbooks.md#statemended

      - alert: RowsSetAside
        expr: count by (job) (clickledger_set_aside_histories > 0)
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes have set aside rows that the cluster may have confirmed, and lacks."
          runbook: docs/runbooks.md#rowssetaside

      - alert: ReplicaHalted
        expr: count by (job) (clickledger_halted_replicas > 0)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Replicas on {{ $value }} nodes can't run from their state, and have none to copy."
          runbook: docs/runbooks.md#replicahalted

      - alert: FileDamaged
        expr: count by (job) (clickledger_damaged_files > 0)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes have missing or damaged files that no other replica has given yet."
          runbook: docs/runbooks.md#filedamaged

      - alert: ClusterTimeApart
        expr: max by (job) (abs(clickledger_clock_lag_seconds)) > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The cluster time is {{ $value | humanizeDuration }} from the machines' clocks. For what to do, run: clickledger clock"
          runbook: docs/runbooks.md#clustertimeapart

      - alert: ClockWrong
        expr: clickledger_clock_agrees == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is more than 2 s from the others'."
          runbook: docs/runbooks.md#clockwrong

      # Its last two minutes are a wait, in which senders come back after an outage.
      - alert: ClicksStopped
        expr: |
          sum by (job) (increase(clickledger_gateway_attempts_total[8m])) == 0
            and sum by (job) (increase(clickledger_gateway_attempts_total[1d])) > 10000
            unless on (job) ALERTS{alertname=~"ShardHasNoLeader|DiskInDoubt|CertificateInvalid", alertstate="firing"}
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No click has arrived for ten minutes."
          runbook: docs/runbooks.md#clicksstopped

      - alert: CertificateEnding
        expr: clickledger_certificate_end_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within two weeks."
          runbook: docs/runbooks.md#certificateending

      - alert: TokenEnding
        expr: max by (job) (clickledger_tokens_ending) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} tokens of programs are about to expire, or just have."
          runbook: docs/runbooks.md#tokenending

      - alert: ClicksConflict
        expr: max by (job) (clickledger_seal_last_conflicts) > max by (job) (clickledger_seal_last_attempts) / 10000
        labels: {severity: ticket}
        annotations:
          summary: "In the last sealed period, {{ $value }} retries differed from their clicks."
          runbook: docs/runbooks.md#clicksconflict

      - alert: VerdictsUnmatched
        expr: max by (job) (clickledger_seal_last_unmatched_verdicts) > max by (job) (clickledger_seal_last_attempts) / 10000
        labels: {severity: ticket}
        annotations:
          summary: "In the last sealed period, {{ $value }} verdicts found no click or void."
          runbook: docs/runbooks.md#verdictsunmatched

      - alert: RuleFailed
        expr: max by (job) (clickledger_rules_failed) > min by (job) (min_over_time(clickledger_rules_failed[1d]))
        labels: {severity: ticket}
        annotations:
          summary: "A fraud rule has failed in the last day, and voids no more clicks."
          runbook: docs/runbooks.md#rulefailed

      - alert: RecountAdjusted
        expr: max by (job) (clickledger_seal_last_adjustments) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The recount of the last sealed period corrected the live count."
          runbook: docs/runbooks.md#recountadjusted
