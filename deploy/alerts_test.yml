rule_files: [alerts.yml]
tests:
  - name: a new proof alerts for an hour, and a node that copies old proofs does not
    interval: 1m
    input_series:
      - {series: 'up{job="production", group="0", node="node-0"}', values: 1x90}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-0"}', values: 1x90}
      - {series: 'qcmesh_evidence_stored{job="production", group="0", node="node-0"}', values: 3x9 4x80}
      - {series: 'qcmesh_evidence_stored{job="production", group="0", node="node-1"}', values: 3 0 0 3x6 4x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="QcmeshNewEvidence"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: []

  - name: a group of three loses one node, then a second
    interval: 1m
    input_series:
      - {series: 'up{job="production", group="0", node="node-0"}', values: '0x10'}
      - {series: 'up{job="production", group="0", node="node-1"}', values: 1x10}
      - {series: 'up{job="production", group="0", node="node-2"}', values: 1x10}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-1"}', values: 1x6 0x3}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-2"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="QcmeshNodeNotReady"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="QcmeshNodeNotReady"}', value: 1}
          - {labels: '{alertname="QcmeshNoMajority"}', value: 1}

  - name: a group of six has no majority with three nodes, and asks for a statement until it gets one
    interval: 1m
    input_series:
      - {series: 'up{job="production", group="0", node="node-0"}', values: 1x9}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-0"}', values: 1x9}
      - {series: 'up{job="production", group="0", node="node-1"}', values: 1x9}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-1"}', values: 1x9}
      - {series: 'up{job="production", group="0", node="node-2"}', values: 1x9}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-2"}', values: 1x9}
      - {series: 'up{job="production", group="0", node="node-3"}', values: 1x9}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-3"}', values: 0x3 1x5}
      - {series: 'up{job="production", group="0", node="node-4"}', values: 1x9}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-4"}', values: 0x9}
      - {series: 'up{job="production", group="0", node="node-5"}', values: 1x9}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-5"}', values: 0x9}
      - {series: 'qcmesh_needs_resume{job="production", group="0", node="node-3"}', values: 1x3 0x5}
    alert_rule_test:
      - alertname: QcmeshNeedsResume
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: production, group: "0"}
            exp_annotations:
              summary: >-
                Group 0 waits for an operator. If no machine of it was rolled back or copied, run qcmesh resume.
                If one was, or if you do not know, run qcmesh backup import and then qcmesh restore --group 0.
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="QcmeshNoMajority"}', value: 1}
          - {labels: '{alertname="QcmeshNeedsResume"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []

  - name: a whole group is down
    interval: 1m
    input_series:
      - {series: 'up{job="production", group="0", node="node-0"}', values: '0x2'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="QcmeshNoMajority"}', value: 1}

  - name: a healthy node develops every other fault
    interval: 1m
    input_series:
      - {series: 'up{job="production", group="0", node="node-0"}', values: 1x90}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-0"}', values: 1x90}
      - {series: 'qcmesh_evidence_pending{job="production", group="0", node="node-0"}', values: 0 0 0 0 0 3x20}
      - {series: 'qcmesh_verdicts_total{job="production", group="0", node="node-0", reason="no_majority"}', values: 0x5 1+1x20}
      - {series: 'qcmesh_disk_known_stale{job="production", group="0", node="node-0"}', values: 0x5 1x20}
      - {series: 'qcmesh_needs_restore{job="production", group="0", node="node-0"}', values: 0x5 1x20}
      - {series: 'qcmesh_tls_certificate_usable{job="production", group="0", node="node-0"}', values: 1x5 0x20}
      - {series: 'qcmesh_archive_failing{job="production", group="0", node="node-0"}', values: 0x5 1x20}
      - {series: 'qcmesh_tls_files_usable{job="production", group="0", node="node-0"}', values: 1x5 0x20}
      - {series: 'qcmesh_split_view{job="production", group="0", node="node-0"}', values: 0x5 1x20}
      - {series: 'qcmesh_disk_free_bytes{job="production", group="0", node="node-0"}', values: 1e11x5 1e11-1e9x20}
      - {series: 'qcmesh_tls_certificate_expiry_timestamp_seconds{job="production", group="0", node="node-0"}', values: 2592600x25}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QcmeshEvidenceStuckPending"}', value: 1}
          - {labels: '{alertname="QcmeshRequestsOnHold"}', value: 1}
          - {labels: '{alertname="QcmeshStaleDisk"}', value: 1}
          - {labels: '{alertname="QcmeshNeedsRestore"}', value: 1}
          - {labels: '{alertname="QcmeshSplitView"}', value: 1}
          - {labels: '{alertname="QcmeshDiskSpace"}', value: 1}
          - {labels: '{alertname="QcmeshAnchorUnwritable"}', value: 1}
          - {labels: '{alertname="QcmeshCertificateExpiry"}', value: 1}
          - {labels: '{alertname="QcmeshCertificateUnusable"}', value: 1}
          - {labels: '{alertname="QcmeshCertificateFilesUnusable"}', value: 1}

  - name: the list of targets is empty
    interval: 1m
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="QcmeshNoTargets"}', value: 1}

  - name: a lost quorum alerts for an hour, and a disabled epoch until it is sealed
    interval: 1m
    input_series:
      - {series: 'qcmesh_verdicts_total{job="production", node="node-0", verdict="refuse", reason="quorum_lost"}', values: 0x9 1x80}
      - {series: 'qcmesh_votes_total{job="production", node="node-0", reason="quorum_lost"}', values: 0x90}
      - {series: 'qcmesh_committee_epochs_disabled{job="production", node="node-0"}', values: 0x9 1x9 0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname=~"QcmeshQuorumLost|QcmeshCommitteeDisabled", alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertname=~"QcmeshQuorumLost|QcmeshCommitteeDisabled", alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="QcmeshCommitteeDisabled"}', value: 1}
          - {labels: '{alertname="QcmeshQuorumLost"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertname=~"QcmeshQuorumLost|QcmeshCommitteeDisabled", alertstate="firing"})
        eval_time: 80m
        exp_samples: []

  - name: one node catches a forging client
    interval: 1m
    input_series:
      - {series: 'qcmesh_forging_clients{job="production", node="node-0"}', values: 0x9 1x9}
      - {series: 'qcmesh_forging_clients{job="production", node="node-1"}', values: 0x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="QcmeshForgingClient", alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertname="QcmeshForgingClient", alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="QcmeshForgingClient"}', value: 1}

  - name: one of two meshes loses its targets, and another job's target is down
    interval: 1m
    input_series:
      - {series: 'up{job="production", group="0", node="node-0"}', values: 1x20}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-0"}', values: 1x20}
      - {series: 'up{job="rehearsal", group="0", node="node-0"}', values: 1x9 stale}
      - {series: 'qcmesh_ready{job="rehearsal", group="0", node="node-0"}', values: 1x9 stale}
      - {series: 'up{job="database"}', values: 0x20}
      - {series: 'up{job="kubelet", node="node-1"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="QcmeshNoTargets", job="rehearsal"}', value: 1}

  - name: a missed epoch roll holds calls, and a short delay of one does not alert
    interval: 15s
    input_series:
      - {series: 'qcmesh_verdicts_total{job="production", node="node-0", verdict="hold", reason="unknown_committee"}', values: 0x80}
      - {series: 'qcmesh_votes_total{job="production", node="node-0", reason="unknown_committee"}', values: 0x9 9x29 10+1x40}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertname!="QcmeshNoTargets", alertstate="firing"}[9m]))
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertname!="QcmeshNoTargets", alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="QcmeshUnknownCommittee"}', value: 1}

  - name: a refused client alerts for five minutes
    interval: 1m
    input_series:
      - {series: 'qcmesh_client_refusals_total{job="production", node="node-0"}', values: 0x4 1x20}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="QcmeshClientsRefused", alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{node="node-0"}', value: 1}
      - expr: count by (node) (ALERTS{alertname="QcmeshClientsRefused", alertstate="firing"})
        eval_time: 12m
        exp_samples: []

  - name: a gateway alerts when one group of 100 holds, when it is not ready, and when it is down, but not for a short hold
    interval: 15s
    input_series:
      - {series: 'up{job="production", group="0", node="node-0"}', values: 1x100}
      - {series: 'qcmesh_ready{job="production", group="0", node="node-0"}', values: 1x100}
      - {series: 'up{job="another service", instance="database"}', values: 0x100}
      - {series: 'up{job="production", instance="second"}', values: 1x79 0x20}
      - {series: 'qcmesh_gateway_ready{job="production", instance="first"}', values: 1x79 0x20}
      - {series: 'qcmesh_client_calls_total{job="production", instance="first", verdict="accept", reason="quorum_met"}', values: 0+990x100}
      - {series: 'qcmesh_client_calls_total{job="production", instance="first", verdict="hold", reason="no_majority"}', values: 0x9 500x29 510+10x60}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[9m]))
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname, instance, reason) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="QcmeshClientCallsUndecided", instance="first", reason="no_majority"}', value: 1}
      - expr: count by (instance) (ALERTS{alertname="QcmeshGatewayNotReady", alertstate="firing"})
        eval_time: 22m
        exp_samples:
          - {labels: '{instance="first"}', value: 1}
          - {labels: '{instance="second"}', value: 1}
