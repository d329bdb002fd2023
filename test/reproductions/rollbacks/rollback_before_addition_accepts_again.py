#!/usr/bin/env python3
# All machines of GROUP_COUNT groups (default 1), with their declared anchors, return to a snapshot from before `topology add`. The added group
# runs, is reachable, and has later reports. A client sends a second digest for a key of each group from DELAY_SECONDS (default 0) after their start.
# Expected: no second digest. CONTROL=1 takes the snapshot after `topology activate`. RELEASE=previous runs e26886b.
# DOWNTIME_SECONDS (default 0) precedes the start.
import os, sys
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from rollback_finds_support import *

GROUPS = range(int(os.environ.get("GROUP_COUNT", 1)))


def run_test(work_directory):
    (mesh, signers), owners, witnesses = create_mesh(work_directory, len(GROUPS)), list_owners(*GROUPS), list_owners(len(GROUPS))
    volume = MachineVolume(mesh, owners, work_directory)

    def save_snapshot():
        mesh.stop_nodes(owners, signal.SIGTERM)
        volume.save_snapshot()
        mesh.start_until_ready(owners)

    def send_second_digest(group):
        response = mesh.decide_certificate(group * REPLICA_COUNT, sign_second_digest(signers, rounds[group]), 10)
        print(f"group {group}, {time.monotonic() - start_time:.1f} s after its start: {describe_response(response)}")
        return response.get("verdict") == ACCEPT

    try:
        start_with_committee(mesh, owners, signers)
        rounds = [mesh.find_round("eur", 1, group) for group in GROUPS]
        save_snapshot()
        mesh.run_command("topology", "add", "--nodes", REPLICA_COUNT)
        mesh.load_endpoints()
        mesh.start_until_ready(witnesses)
        mesh.run_command("topology", "activate")
        if IS_CONTROL:
            save_snapshot()
        for round_number in rounds:
            accept_first_digest(mesh, signers, round_number)
        time.sleep(3)  # twelve report intervals
        mesh.stop_nodes(owners, signal.SIGTERM)
        volume.revert_to_snapshot()
        time.sleep(float(os.environ.get("DOWNTIME_SECONDS", 0)))
        mesh.start_nodes(owners)
        start_time = time.monotonic()
        time.sleep(float(os.environ.get("DELAY_SECONDS", 0)))
        print(describe_groups(mesh, owners + witnesses))
        accepting_groups = [group for group, is_accepted in zip(GROUPS, ThreadPoolExecutor().map(send_second_digest, GROUPS)) if is_accepted]
        print(describe_groups(mesh, owners + witnesses))
        return f"groups {accepting_groups} accepted a second digest" if accepting_groups else None
    finally:
        mesh.stop_nodes(owners)
        volume.unmount_image()


run_scenario(run_test)
