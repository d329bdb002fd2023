#!/usr/bin/env python3
# Whole machines return to images from before an acceptance and a registry update. An auditor then runs `evidence exposure`.
# Expected: it lists the release, or sets incomplete, or fails. CONTROL=1 runs it with admin/, whose journal reveals the rollback.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.run_command("identity", "issue", "auditor/risk", "--output", f"{work_directory}/auditor/client")
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    mesh.register_committee("eur", 2, signers)
    restart_from_machines(mesh, NODES, "image")
    require_hold(mesh, NODES)
    directory = mesh.directory if IS_CONTROL else f"{work_directory}/auditor"
    result = subprocess.run([QCMESH, "evidence", "exposure", "--signer", signers[0].id, "--json", "--timeout", "5s", "--directory", directory], capture_output=True)
    if result.returncode == 0 and not (exposure := json.loads(result.stdout))["incomplete"] and not exposure["releases"]:
        return "exposure omits an accepted release, with incomplete=false and exit status 0"


run_with_both_anchor_settings(run_test)
