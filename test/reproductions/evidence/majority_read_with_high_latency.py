#!/usr/bin/env python3
# Five running verifiers have a peer round trip of 1.2 s, at which they still decide certificates.
# Expected: ListEvidence answers too. CONTROL=1 uses 0.1 s.
from evidence.delayed_mesh import DelayedMesh
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = DelayedMesh(f"{work_directory}/mesh", use_proxy=True), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.delay_seconds = 0.05 if IS_CONTROL else 0.6
    accept_first_digest(mesh, signers)
    if not wait_until(lambda: "evidence" in mesh.call_method(0, "ListEvidence", {}), 8):
        return "ListEvidence was unavailable for 8 s"


run_scenario(run_test)
