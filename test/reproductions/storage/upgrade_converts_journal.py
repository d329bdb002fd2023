#!/usr/bin/env python3
# Release 3cdeeb1f is killed under load, so only its journals have the last commits. This release then starts on the same files, twice.
# Expected: the group returns with no command, and has every acceptance.
import harness
from storage.journal_support import *


def run_test(work_directory):
    harness.QCMESH = build_release(work_directory, "3cdeeb1f")
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6), create_signers("eur")
    mesh.start_until_ready(OWNERS)
    mesh.register_committee("eur", 1, signers)
    load = Load(mesh, signers)
    for _ in range(2):
        with load:
            load.wait_for_acceptances(200)
            mesh.stop_nodes(OWNERS)
        harness.QCMESH = QCMESH
        mesh.start_nodes(OWNERS)
        if violation := load.check_acceptances():
            return violation


run_scenario(run_test)
