# Prometheus rules. They expect the metrics of one cluster.
groups:
  - name: stagedex
    rules:
      - alert: StagedexNoLeader
        expr: (sum(stagedex_leader) or vector(0)) < 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No coordinator leads, so writes, builds and cleanup have stopped.

      # A failed scrape removes a node's series, so this also fires if no query node exists.
      - alert: StagedexNoQueryNode
        expr: (sum(stagedex_query_node_ready) or vector(0)) < 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No query node is up and ready.

      - alert: StagedexTableDoesNotFit
        expr: sum by (table) (stagedex_share_bytes{state="missing"}) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: >-
            The query nodes cannot load {{ $value | humanize1024 }}B of table {{ $labels.table }}.

      - alert: StagedexBuildFailed
        expr: max by (table) (stagedex_last_build_failed) > 0
        labels: { severity: warning }
        annotations:
          summary: The last build of table {{ $labels.table }} failed.

      - alert: StagedexImportFailed
        expr: max by (table) (stagedex_last_import_failed) > 0
        labels: { severity: warning }
        annotations:
          summary: The last import into table {{ $labels.table }} failed.

      # The offset is a day and a margin for the build. The range covers scrapes without a leader.
      - alert: StagedexIndexOld
        expr: >-
          max by (table, index) (stagedex_index_build_number)
          <= max by (table, index) (max_over_time(stagedex_index_build_number[1h] offset 30h))
        labels: { severity: warning }
        annotations:
          summary: Index {{ $labels.index }} of table {{ $labels.table }} was built over 30 hours ago.

      - alert: StagedexBuildStalled
        expr: max by (table) (stagedex_build_idle_seconds) > 900
        labels: { severity: warning }
        annotations:
          summary: >-
            A build of table {{ $labels.table }} has completed no task for
            {{ $value | humanizeDuration }}.

      # With the default timers, 30 minutes of --orphan-timeout and this leave a margin in the hour.
      - alert: StagedexOrphansNotReclaimed
        expr: max by (table) (stagedex_orphan_age_seconds) > 1200
        labels: { severity: warning }
        annotations:
          summary: >-
            No cleanup pass of table {{ $labels.table }} has completed for
            {{ $value | humanizeDuration }}.

      - alert: StagedexManyUnindexedRows
        expr: max by (table, index) (stagedex_unindexed_rows) > 1000000
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: >-
            Index {{ $labels.index }} of table {{ $labels.table }} lacks {{ $value | humanize }} rows.

      - alert: StagedexLowRecall
        expr: >-
          min by (table, index) (
            stagedex_index_measured_query_recall < stagedex_index_target_recall
            or stagedex_index_measured_recall < stagedex_index_target_recall
          )
        labels: { severity: warning }
        annotations:
          summary: >-
            Index {{ $labels.index }} of table {{ $labels.table }} has a recall of
            {{ $value | printf "%.3f" }}, which is below its target.

      - alert: StagedexStaleQueries
        expr: >-
          histogram_quantile(0.99,
            sum by (instance, le) (rate(stagedex_query_staleness_seconds_bucket[1m]))) > 2.5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $labels.instance }} cannot confirm the latest version. Its queries will fail after
            half of --pin-ttl.

      - alert: StagedexQueriesFailing
        expr: >-
          sum(rate(stagedex_http_requests_total{route="/v1/tables/{table}/query", status=~"429|5.."}[5m]))
          / sum(rate(stagedex_http_requests_total{route="/v1/tables/{table}/query"}[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the queries fail or are refused."

      - alert: StagedexCommitNotLoaded
        expr: sum(increase(stagedex_publish_timeouts_total[30m])) > 0
        labels: { severity: warning }
        annotations:
          summary: A commit went ahead after --max-publish-wait, before query nodes had loaded it.
