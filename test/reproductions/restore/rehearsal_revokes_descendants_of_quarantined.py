#!/usr/bin/env python3
"""Trigger: a member's parent is a signer that is quarantined. A quarantine does not pass to descendants, so the committee works.
Expected: the committee has the same attainable weight in a rehearsal.
CONTROL=1 omits the equivocation.
"""
import json, os, subprocess
from harness import ACCEPT, QCMESH, Mesh, create_signers, run_scenario, sign_certificate, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"


def rehearse_quarantine(work_directory):
    mesh, old_signers, signers = Mesh(f"{work_directory}/mesh", 6, 6), create_signers("old"), create_signers("new")
    mesh.start_until_ready(range(6))
    mesh.register_committee("eur", 1, old_signers)
    mesh.register_committee("eur", 2, signers)
    mesh.apply_registry([{"lineage": {"id": child.id, "parents": [parent.id]}} for child, parent in zip(signers, old_signers)])
    for text in ["first"] if IS_CONTROL else ["first", "second"]:
        mesh.decide_certificate(0, sign_certificate("eur", 1, 1, text, old_signers[:7]))
    if not IS_CONTROL and not wait_until(lambda: mesh.run_command("evidence", "list").stdout.count("stored") == 7, 10):
        raise RuntimeError("setup: the proofs are not stored")
    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "release", signers), ACCEPT)
    mesh.run_command("backup", "create", f"{work_directory}/backup")
    mesh.run_command("rehearse", f"{work_directory}/backup", "--output", rehearsal := f"{work_directory}/rehearsal")
    supervisor = subprocess.Popen([QCMESH, "--directory", rehearsal, "up"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        def get_weight(directory):
            output = subprocess.check_output([QCMESH, "--directory", directory, "signer", "show", signers[0].id, "--json"])
            return json.loads(output)["epochs"][-1]["attainableWeight"]
        expected, actual = get_weight(mesh.directory), get_weight(rehearsal)
    finally:
        supervisor.terminate()
        supervisor.wait()
    if actual != expected:
        return f"expected the attainable weight {expected} of the source in the rehearsal, but got {actual} with threshold 7"


run_scenario(rehearse_quarantine)
