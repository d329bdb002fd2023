#!/usr/bin/env python3
# A mesh of the fourth release, with declared anchors, is upgraded, and accepts a digest. Groups 0 and 2 then lose all disks while group 1
# has only lost power. They boot from their installation images, which have the fourth release, and are upgraded again. Group 1 starts last.
# Expected: group 2 accepts no second digest. The operator makes no statement, and admin/ is current.
# CONTROL=1 installs the current release before the images boot. FOURTH_QCMESH may name a binary of 3cdeeb1f.
import harness
from rollbacks.rollback_finds_support import *


def run_test(work_directory):
    fourth_command = os.environ.get("FOURTH_QCMESH") or build_release(work_directory, "3cdeeb1f")
    harness.QCMESH = fourth_command
    (mesh, signers), nodes, lost, surviving = create_mesh(work_directory, 3), list_owners(0, 1, 2), list_owners(0, 2), list_owners(1)
    copy_node_directories(mesh, lost, images := f"{work_directory}/images")
    start_with_committee(mesh, nodes, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    harness.QCMESH = QCMESH
    mesh.start_until_ready(nodes)
    accept_first_digest(mesh, signers, round_number := mesh.find_round("eur", 1, 2))
    time.sleep(2)  # eight report intervals
    mesh.stop_nodes(nodes)

    reinstall_machines(mesh, lost, images)
    harness.QCMESH = QCMESH if IS_CONTROL else fourth_command
    mesh.start_nodes(lost)
    wait_until(lambda: all(mesh.get_status(node).get("ready") for node in list_owners(2)), 10)
    print(f"on the images: {describe_groups(mesh, nodes)}")
    mesh.stop_nodes(lost, signal.SIGTERM)
    harness.QCMESH = QCMESH
    mesh.start_nodes(lost)
    wait_until(lambda: all(mesh.get_status(node).get("ready") for node in list_owners(2)), 10)
    print(f"after their upgrade: {describe_groups(mesh, nodes)}")
    mesh.start_nodes(surviving)
    require_condition(lambda: all(mesh.get_status(node).get("ready") for node in surviving), "group 1")
    mesh.wait_until_held(list_owners(0), 10)
    print(f"with group 1: {describe_groups(mesh, nodes)}")
    print(*[line[:130] for line in mesh.run_command("status", must_succeed=False).stdout.splitlines() if line.startswith("Group ")], sep="\n")
    return find_second_acceptance(mesh, signers, round_number, list_owners(2)[0])


run_scenario(run_test)
