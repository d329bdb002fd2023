# Example alert rules for the targets of prometheus.yml. Each job is one mesh, under any name.
# Test them with: promtool test rules alerts_test.yml
groups:
  - name: qcmesh
    rules:
      - alert: QcmeshNewEvidence
        # Every node counts all proofs. The maximum ignores nodes that are catching up.
        expr: max by (job) (qcmesh_evidence_stored) > min_over_time(max by (job) (max_over_time(qcmesh_evidence_stored[5m]))[1h:1m])
        labels: {severity: critical}
        annotations:
          summary: A signer was quarantined in the last hour. Follow "After an equivocation" in docs/operations.md.

      - alert: QcmeshQuorumLost
        expr: sum by (job) (increase(qcmesh_verdicts_total{reason="quorum_lost"}[1h]) + ignoring (verdict) increase(qcmesh_votes_total{reason="quorum_lost"}[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: A release that may have been paid was refused in the last hour. Run qcmesh evidence exposure --all --quorum-lost.

      - alert: QcmeshForgingClient
        expr: max by (job) (qcmesh_forging_clients) > 0
        labels: {severity: warning}
        annotations:
          summary: A client has sent an invalid signature as prechecked, so it is faulty or compromised. The nodes' logs name its identity.

      - alert: QcmeshCommitteeDisabled
        expr: max by (job) (qcmesh_committee_epochs_disabled) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} unsealed committee epochs cannot reach their thresholds. qcmesh committee names them."

      - alert: QcmeshEvidenceStuckPending
        expr: max by (job) (qcmesh_evidence_pending) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Evidence cannot be stored. Run qcmesh status to find the group without a majority.

      - alert: QcmeshNoMajority
        # A node that is down has no qcmesh_ready sample, so it counts as 0.
        expr: 2 * sum by (job, group) (qcmesh_ready or 0 * up{node=~"node-[0-9]+", group!=""}) <= count by (job, group) (up{node=~"node-[0-9]+", group!=""})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} has no ready majority, so its keys are on hold.

      - alert: QcmeshNeedsResume
        # A node with a ready majority of peers recovers within the delay.
        expr: max by (job, group) (qcmesh_needs_resume) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            Group {{ $labels.group }} waits for an operator. If no machine of it was rolled back or copied, run qcmesh resume.
            If one was, or if you do not know, run qcmesh backup import and then qcmesh restore --group {{ $labels.group }}.

      - alert: QcmeshNeedsRestore
        expr: max by (job, group) (qcmesh_needs_restore) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} has lost too many disks, or its registry log takes no entry. Run qcmesh status, which says how to restore it.

      - alert: QcmeshRequestsOnHold
        # Nodes stay ready during a partition, which QcmeshNoMajority therefore misses.
        # One recovering owner abstains with no_majority while its group decides, so that reason is not taken from votes.
        expr: >-
          sum by (job, group, reason) (rate(qcmesh_verdicts_total{reason=~"no_majority|overloaded|rollback_detected"}[1m])) > 0
          or sum by (job, group, reason) (rate(qcmesh_votes_total{reason="overloaded"}[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} keeps answering hold for reason {{ $labels.reason }}.

      - alert: QcmeshClientCallsUndecided
        # Owners that have voted do not know that too few others have, so only the client's side counts these holds.
        expr: >-
          sum by (job, instance, reason) (rate(qcmesh_client_calls_total{verdict=~"hold|error"}[1m]))
          / ignoring (reason) group_left sum by (job, instance) (rate(qcmesh_client_calls_total[1m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the calls of {{ $labels.instance }} end without a verdict, for reason {{ $labels.reason }}.
            A gateway's log names the keys and groups.

      - alert: QcmeshGatewayNotReady
        expr: qcmesh_gateway_ready == 0 or (up{node=""} == 0 and on (job) up{node=~"node-[0-9]+", group!=""})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway {{ $labels.instance }} is down, or reaches no group's majority. Its /readyz says why.

      - alert: QcmeshUnknownCommittee
        # A Go client's lookup of the epoch counts as a vote.
        expr: sum by (job) (rate(qcmesh_verdicts_total{reason="unknown_committee"}[1m]) + ignoring (verdict) rate(qcmesh_votes_total{reason="unknown_committee"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Certificates are on hold because their epoch is not registered. Check the daily epoch roll with qcmesh committee.

      - alert: QcmeshNodeNotReady
        expr: up{node=~"node-[0-9]+", group!=""} unless qcmesh_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down or recovering."

      - alert: QcmeshStaleDisk
        expr: qcmesh_disk_known_stale == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has an old, empty or corrupt disk. Stop no other node of its group."

      - alert: QcmeshAnchorUnwritable
        expr: qcmesh_archive_failing == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot write to its anchor directory, so it votes for no revocation or quarantine. Add space there."

      - alert: QcmeshSplitView
        expr: max by (job) (qcmesh_split_view) == 1
        labels: {severity: critical}
        annotations:
          summary: Nodes have different registry logs and hold all traffic.

      - alert: QcmeshDiskSpace
        expr: qcmesh_disk_free_bytes < 5 * 2^30 or predict_linear(qcmesh_disk_free_bytes[6h], 3 * 86400) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has under 5 GiB free, or will fill its disk within 3 days."

      - alert: QcmeshClientsRefused
        expr: increase(qcmesh_client_refusals_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} refuses clients at its connection limit. qcmesh status says whether it needs more file descriptors or memory."

      - alert: QcmeshCertificateExpiry
        expr: qcmesh_tls_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The TLS certificate of {{ $labels.node }} expires within 30 days. Run qcmesh identity renew.

      - alert: QcmeshCertificateUnusable
        expr: qcmesh_tls_certificate_usable == 0
        labels: {severity: critical}
        annotations:
          summary: Nobody can connect to {{ $labels.node }}. Check its clock, or run qcmesh identity renew.

      - alert: QcmeshCertificateFilesUnusable
        # The delay covers the time between the copies of cert.pem and key.pem.
        expr: qcmesh_tls_files_usable == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} did not adopt its TLS files, and would not work after a restart. qcmesh status says why."

      - alert: QcmeshNoTargets
        # No other rule fires without targets. The second part finds one mesh among several.
        expr: >-
          absent(up{node=~"node-[0-9]+", group!=""})
          or (group by (job) (last_over_time(up{node=~"node-[0-9]+", group!=""}[1d])) unless on (job) up{node=~"node-[0-9]+", group!=""})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Prometheus monitors no node of a mesh. Write targets.json again, as docs/operations.md shows.
