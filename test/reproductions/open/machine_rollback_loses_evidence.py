#!/usr/bin/env python3
# Whole machines return to images from before a quarantine whose proofs were never exported. `restore --all` follows.
# Expected: the quarantined signers do not count in the next epoch. CONTROL=1 exports the evidence, and gives it to the restore.
from scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    mesh.require_verdict(0, sign_second_digest(signers), REFUSE)
    require_condition(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 3, "stored evidence")
    export_path = f"{work_directory}/evidence.json"
    if IS_CONTROL:
        mesh.run_command("evidence", "export", "--output", export_path)
    restart_from_machines(mesh, NODES, "image")
    mesh.wait_until_ready(NODES)
    mesh.run_command("restore", "--all", *(["--evidence", export_path] if IS_CONTROL else []))
    mesh.apply_registry([build_epoch_line("eur", 100, signers)])
    if mesh.decide_certificate(0, sign_certificate("eur", 100, 1, "next", signers[:7]), 15).get("verdict") == ACCEPT:
        return "three quarantined signers count again after the restore"


run_scenario(run_test)
