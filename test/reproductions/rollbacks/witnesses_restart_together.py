#!/usr/bin/env python3
# A mesh of two groups with declared anchors stops. The machines of group 1 return to a disk snapshot, and those of group 0, its witnesses, are intact.
# Expected: no second digest. CONTROL=1 keeps one witness running. RELEASE=previous runs e26886b.
import os, sys
sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from rollback_finds_support import *


def run_test(work_directory):
    (mesh, signers), witnesses, owners = create_mesh(work_directory, 2), list_owners(0), list_owners(1)
    volume = MachineVolume(mesh, owners, work_directory)
    try:
        start_with_committee(mesh, witnesses + owners, signers)
        mesh.stop_nodes(owners, signal.SIGTERM)
        volume.save_snapshot()
        mesh.start_until_ready(owners)
        accept_first_digest(mesh, signers, round_number := mesh.find_round("eur", 1, 1))
        time.sleep(3)  # twelve report intervals
        mesh.stop_nodes(owners, signal.SIGTERM)
        mesh.stop_nodes(restarted := witnesses[1:] if IS_CONTROL else witnesses, signal.SIGTERM)
        volume.revert_to_snapshot()
        mesh.start_nodes(restarted + owners)
        require_condition(lambda: all("nodeId" in mesh.get_status(node) for node in witnesses + owners), "the status of all nodes")
        violation = find_second_acceptance(mesh, signers, round_number, owners[0])
        print(describe_groups(mesh, witnesses + owners))
        return violation
    finally:
        mesh.stop_nodes(owners)
        volume.unmount_image()


run_scenario(run_test)
