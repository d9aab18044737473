# Run with: promtool test rules deploy/monitoring/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m

tests:
  - name: query nodes are absent, ready, partly ready, unready and down
    interval: 1m
    input_series:
      - series: stagedex_query_node_ready{instance="a"}
        values: _ _ _ 1 0 0 0 0 0 1 stale
      - series: stagedex_query_node_ready{instance="b"}
        values: _ _ _ 1 1 1 1 0 0 1 stale
    alert_rule_test:
      - alertname: StagedexNoQueryNode
        eval_time: 2m
        exp_alerts: &no_query_node
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No query node is up and ready. }
      - { alertname: StagedexNoQueryNode, eval_time: 6m, exp_alerts: [] }
      - { alertname: StagedexNoQueryNode, eval_time: 8m, exp_alerts: *no_query_node }
      - { alertname: StagedexNoQueryNode, eval_time: 10m, exp_alerts: [] }
      - { alertname: StagedexNoQueryNode, eval_time: 11m, exp_alerts: *no_query_node }

  - name: only a share that stays missing does not fit
    interval: 1m
    input_series:
      - series: stagedex_share_bytes{instance="a", table="large", state="missing"}
        values: 1073741824x20
      - series: stagedex_share_bytes{instance="b", table="large", state="missing"}
        values: 1073741824x20
      - series: stagedex_share_bytes{instance="a", table="small", state="missing"}
        values: 0x8 100x8 0x2
      - series: stagedex_share_bytes{instance="a", table="small", state="loading"}
        values: 100x20
    alert_rule_test:
      - { alertname: StagedexTableDoesNotFit, eval_time: 9m, exp_alerts: [] }
      - alertname: StagedexTableDoesNotFit
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, table: large }
            exp_annotations: { summary: The query nodes cannot load 2GiB of table large. }

  - name: a failure fires across a change of leader until the next commit
    interval: 1m
    input_series:
      - series: stagedex_last_build_failed{instance="a", table="products"}
        values: 0 1 stale
      - series: stagedex_last_build_failed{instance="b", table="products"}
        values: _ _ 1 0
      - series: stagedex_last_import_failed{instance="b", table="products"}
        values: _ _ 0 1
    alert_rule_test:
      - { alertname: StagedexBuildFailed, eval_time: 0m, exp_alerts: [] }
      - alertname: StagedexBuildFailed
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warning, table: products }
            exp_annotations: { summary: The last build of table products failed. }
      - { alertname: StagedexBuildFailed, eval_time: 3m, exp_alerts: [] }
      - { alertname: StagedexImportFailed, eval_time: 2m, exp_alerts: [] }
      - alertname: StagedexImportFailed
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, table: products }
            exp_annotations: { summary: The last import into table products failed. }

  - name: an index is old after a missed rebuild or a restore, across a change of leader
    interval: 1m
    input_series:
      - series: stagedex_index_build_number{instance="a", table="products", index="title"}
        values: 4x600 stale
      # It is rebuilt after 48 hours, and restored after 50.
      - series: stagedex_index_build_number{instance="b", table="products", index="title"}
        values: _x620 4x2259 9x119 4x60
    alert_rule_test:
      - { alertname: StagedexIndexOld, eval_time: 29h, exp_alerts: [] }
      - alertname: StagedexIndexOld
        eval_time: 31h
        exp_alerts: &old_index
          - exp_labels: { severity: warning, table: products, index: title }
            exp_annotations: { summary: Index title of table products was built over 30 hours ago. }
      - { alertname: StagedexIndexOld, eval_time: 40h10m, exp_alerts: *old_index }
      - { alertname: StagedexIndexOld, eval_time: 49h, exp_alerts: [] }
      - { alertname: StagedexIndexOld, eval_time: 51h, exp_alerts: *old_index }

  - name: only a recall below the index's own target is low
    interval: 1m
    input_series:
      - series: stagedex_index_target_recall{table="products", index="strict"}
        values: 0.95x2
      - series: stagedex_index_measured_recall{table="products", index="strict"}
        values: 0.97x2
      - series: stagedex_index_measured_query_recall{table="products", index="strict"}
        values: 0.9x2
      - series: stagedex_index_target_recall{table="products", index="fast"}
        values: 0.8x2
      - series: stagedex_index_measured_recall{table="products", index="fast"}
        values: 0.9x2
    alert_rule_test:
      - alertname: StagedexLowRecall
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warning, table: products, index: strict }
            exp_annotations:
              summary: Index strict of table products has a recall of 0.900, which is below its target.
