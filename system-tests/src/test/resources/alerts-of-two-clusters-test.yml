# One Prometheus scrapes two clusters, of which only staging is backed up.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'clickledger_backup_complete_through_seconds{job="production"}', values: 0x30}
      - {series: 'clickledger_backup_interval_seconds{job="production"}', values: 90x30}
      - {series: 'clickledger_backup_complete_through_seconds{job="staging"}', values: 0+60x30}
      - {series: 'clickledger_backup_interval_seconds{job="staging"}', values: 90x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="BackupBehind", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]
