#!/usr/bin/env python3
# A mesh of the fourth release has two groups. Half of group 1's owners are stopped cleanly while the first epoch is registered. All nodes are then
# stopped with SIGTERM, upgraded and started. No disk is lost, copied or rolled back.
# Expected: every node becomes ready, with `resume` at most, and group 1 accepts a certificate.
# CONTROL=1 starts the stopped owners once before the upgrade. STOPPED_COUNT sets their number. EARLIER_QCMESH may name the earlier binary.
import harness
from rollbacks.rollback_finds_support import *


def run_test(work_directory):
    harness.QCMESH = os.environ.get("EARLIER_QCMESH") or build_release(work_directory, "3cdeeb1f")
    (mesh, signers), nodes, owners = create_mesh(work_directory, 2), list_owners(0, 1), list_owners(1)
    stopped = owners[-int(os.environ.get("STOPPED_COUNT", 3)):]
    mesh.start_until_ready(nodes)
    def list_observed_nodes():
        return {observation["nodeId"] for observation in mesh.get_status(0).get("observations", [])}
    require_condition(lambda: list_observed_nodes() >= {f"node-{node}" for node in owners}, "the reports of group 1")
    mesh.stop_nodes(stopped, signal.SIGTERM)
    mesh.register_committee("eur", 1, signers)
    if IS_CONTROL:
        mesh.start_until_ready(stopped)
    wait_for_registry(mesh, list(mesh.processes))
    mesh.stop_nodes(nodes, signal.SIGTERM)

    harness.QCMESH = QCMESH
    mesh.start_nodes(nodes)
    def is_settled():
        statuses = [mesh.get_status(node) for node in nodes]
        if all("nodeId" in status for status in statuses) and any(status.get("needsResume") for status in statuses):
            mesh.resume_groups("--timeout", "3s", must_succeed=False)
        return all(status.get("ready") and int(status["checkpoint"]["size"]) for status in statuses)
    if not wait_until(is_settled, 25):
        print(describe_groups(mesh, nodes), mesh.describe_nodes(nodes), sep="\n")
        return f"expected every node to be ready after the upgrade, got {describe_groups(mesh, nodes)}"
    accept_first_digest(mesh, signers, mesh.find_round("eur", 1, 1))


run_scenario(run_test)
