# Prometheus alert rules. They expect a job called "varve" that scrapes each node's
# /metrics. docs/operations.md says what to do for each alert.
groups:
  - name: varve-availability
    rules:
      - alert: VarveNodeDown
        expr: up{job="varve"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: VarveNoNodeReady
        expr: absent(varve_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node is taking clients

      - alert: VarveStoreUnreachable
        # A request that was given up leaves an idle node silent too, so it must still be trying.
        expr: varve_store_silence_seconds > 10 and on (instance) sum by (instance) (rate(varve_store_requests_total[1m])) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The store has not answered {{ $labels.instance }} for {{ $value | humanizeDuration }}"

      - alert: VarveStoreNotAtomic
        expr: varve_store_not_atomic == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped committing, because the store let two creates of one name win"

      - alert: VarveLogStoreFailing
        # Commits go on without it, so nothing else shows that the next failure would matter.
        expr: max by (store) (varve_log_store_failing) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The log store {{ $labels.store }} is failing"

      - alert: VarveLogStoresOut
        expr: 2 * sum by (instance) (varve_log_store_failing) > count by (instance) (varve_log_store_failing)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Most of the log stores are failing for {{ $labels.instance }}"

      - alert: VarveLogStoresIgnored
        expr: varve_log_stores_ignored == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster does not use the log stores that {{ $labels.instance }} expects"

      - alert: VarveCommitsFailing
        # A failover fails a moment's commits, which this lets pass.
        expr: sum by (instance) (rate(varve_commit_failures_total[1m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Commits keep failing on {{ $labels.instance }}"

      - alert: VarveOwnersChanging
        expr: sum(changes(varve_replacements_total[15m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: Nodes keep taking databases from others that are still running

      - alert: VarveEtcdLost
        expr: varve_etcd_lost == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is out of touch with etcd"

      - alert: VarveClockSkew
        expr: varve_clock_corrected == 1 or abs(varve_clock_skew_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the store's"

      - alert: VarveClockDisputed
        expr: varve_clock_disputed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot tell whether its clock or the store's is right, and refuses commits"

  - name: varve-speed
    rules:
      - alert: VarveCommitsSlow
        expr: |
          histogram_quantile(0.99, sum by (database, le) (rate(varve_database_commit_wait_seconds_bucket[5m]))) > 1
          and sum by (database) (rate(varve_database_commit_wait_seconds_count[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit wait of {{ $labels.database }} is {{ $value | humanizeDuration }}"

      - alert: VarveCheckpointsBehind
        expr: varve_checkpoint_lag_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A checkpoint on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"

      - alert: VarveNoBackup
        expr: max by (job) (varve_backup_missing) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The cluster has no backup policy"

      - alert: VarveBackupFailing
        expr: increase(varve_backup_failures_total[15m]) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Backups on {{ $labels.instance }} keep failing"

      - alert: VarveBackupBehind
        expr: varve_backup_lag_seconds > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A backup on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"

      - alert: VarveStoreThrottling
        expr: rate(varve_store_throttles_total[5m]) > 1 and rate(varve_store_throttles_total[5m]) / sum without (kind) (rate(varve_store_requests_total[5m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The store throttles over 5% of the requests of {{ $labels.instance }}"

      - alert: VarveCacheMissing
        expr: |
          rate(varve_database_cache_reads_total{source="store"}[10m]) > 50
          and ignoring (source) rate(varve_database_cache_reads_total{source="store"}[10m]) / ignoring (source) sum without (source) (rate(varve_database_cache_reads_total[10m])) > 0.05
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the reads of {{ $labels.database }} go to the store"

      - alert: VarveWarmupSlow
        expr: varve_database_warm == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.database }} is still warming the cache of {{ $labels.instance }}"

  - name: varve-resources
    rules:
      - alert: VarveDamagedReads
        expr: increase(varve_store_bad_bodies_total[15m]) > 10
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is reading damaged or short objects"

      - alert: VarveDiskCacheFailing
        expr: varve_cache_disk_failing == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its disk cache"

      - alert: VarveMemoryHigh
        expr: process_resident_memory_bytes > on (job, instance) varve_memory_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than its --memory"

      - alert: VarveConnectionsNearLimit
        expr: varve_connections / varve_connections_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near its --max-connections"

      - alert: VarveAccountSuspended
        expr: max(varve_suspended_accounts) > 0
        labels: {severity: critical}
        annotations:
          summary: "An account is held off, because nodes died while running its statements"

      - alert: VarveCertificateExpiring
        expr: varve_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate that {{ $labels.instance }} shows to {{ $labels.use }} expires within a week"

      - alert: VarveLoginsFailing
        expr: rate(varve_login_failures_total[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps being sent wrong passwords"

      - alert: VarveCollectorFailing
        expr: increase(varve_collection_failures_total[30m]) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot delete expired history"

      - alert: VarveCostHigh
        # A log at the default pace is at most $1,314 a month. Set this to your budget.
        expr: sum by (database) (rate(varve_database_store_dollars_total[1h])) * 730 * 3600 > 2500
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.database }} is spending ${{ $value | humanize }} a month on requests"
