# For "promtool test rules". Each rule that joins series could be wrong in a way that never fires.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a node in trouble, beside one that is idle
    interval: 30s
    input_series:
      - {series: 'varve_ready{job="varve",instance="a"}', values: 1x20 0x200}
      - {series: 'varve_store_silence_seconds{job="varve",instance="a"}', values: 0+30x200}
      - {series: 'varve_store_silence_seconds{job="varve",instance="idle"}', values: 0+30x200}
      - {series: 'varve_store_requests_total{job="varve",instance="a",kind="create"}', values: 0+600x200}
      - {series: 'varve_store_requests_total{job="varve",instance="idle",kind="create"}', values: 7x200}
      - {series: 'varve_store_throttles_total{job="varve",instance="a"}', values: 0+60x200}
      - {series: 'process_resident_memory_bytes{job="varve",instance="a"}', values: 9x200}
      - {series: 'varve_memory_limit_bytes{job="varve",instance="a"}', values: 8x200}
      - {series: 'varve_suspended_accounts{job="varve",instance="a"}', values: 0x30 1x170}
      - {series: 'varve_login_failures_total{job="varve",instance="a"}', values: 0x30 0+60x170}
      # The last tenth is reserved, so one account is refused at 18 of 20.
      - {series: 'varve_connections{job="varve",instance="a"}', values: 18x200}
      - {series: 'varve_connections_limit{job="varve",instance="a"}', values: 20x200}
      - {series: 'varve_commit_failures_total{job="varve",instance="idle",outcome="unknown"}', values: 0x5 500x200}
      - {series: 'varve_database_cache_reads_total{instance="a",database="shop",source="store"}', values: 0+3000x200}
      - {series: 'varve_database_cache_reads_total{instance="a",database="shop",source="memory"}', values: 0+9000x200}
      - {series: 'varve_database_commit_wait_seconds_bucket{instance="a",database="shop",le="1"}', values: 0+50x200}
      - {series: 'varve_database_commit_wait_seconds_bucket{instance="a",database="shop",le="2"}', values: 0+100x200}
      - {series: 'varve_database_commit_wait_seconds_bucket{instance="a",database="shop",le="+Inf"}', values: 0+100x200}
      - {series: 'varve_database_commit_wait_seconds_count{instance="a",database="shop"}', values: 0+100x200}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="VarveStoreUnreachable",instance="a"}', value: 1}
          - {labels: '{alertname="VarveConnectionsNearLimit",instance="a"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="VarveNoNodeReady"}', value: 1}
          - {labels: '{alertname="VarveStoreUnreachable"}', value: 1}
          - {labels: '{alertname="VarveStoreThrottling"}', value: 1}
          - {labels: '{alertname="VarveMemoryHigh"}', value: 1}
          - {labels: '{alertname="VarveAccountSuspended"}', value: 1}
          - {labels: '{alertname="VarveLoginsFailing"}', value: 1}
          - {labels: '{alertname="VarveConnectionsNearLimit"}', value: 1}
          - {labels: '{alertname="VarveCacheMissing"}', value: 1}
          - {labels: '{alertname="VarveCommitsSlow"}', value: 1}
  - name: one log store is out for every node, and another for one of them
    interval: 30s
    input_series:
      - {series: 'varve_ready{job="varve",instance="a"}', values: 1x20}
      - {series: 'varve_log_store_failing{instance="a",store="one"}', values: 1x20}
      - {series: 'varve_log_store_failing{instance="a",store="two"}', values: 1x20}
      - {series: 'varve_log_store_failing{instance="a",store="three"}', values: 0x20}
      - {series: 'varve_log_store_failing{instance="b",store="one"}', values: 1x20}
      - {series: 'varve_log_store_failing{instance="b",store="two"}', values: 0x20}
      - {series: 'varve_log_store_failing{instance="b",store="three"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, instance, store) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="VarveLogStoreFailing",store="one"}', value: 1}
          - {labels: '{alertname="VarveLogStoreFailing",store="two"}', value: 1}
          - {labels: '{alertname="VarveLogStoresOut",instance="a"}', value: 1}
