#!/usr/bin/env python3
# A release is accepted in a superseded epoch after the last check of `registry prune`, and before its seal reaches that group.
# Expected: an epoch with an acceptance that is seconds old stays open. CONTROL=1 accepts the release before the command starts.
from open.scenario_support import *

AGE_SECONDS = 8


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 10, use_proxy=True)
    mesh.register_committee("eur", 2, signers)
    accept_first_digest(mesh, signers, epoch=2)
    time.sleep(AGE_SECONDS + 1)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 1), "first", signers)
    if IS_CONTROL:
        mesh.require_verdict(5, certificate, ACCEPT)
    checkpoint = mesh.get_status(0)["checkpoint"]
    mesh.isolate_nodes(NODES)
    with subprocess.Popen([QCMESH, "registry", "prune", "--directory", mesh.directory, "--older-than", f"{AGE_SECONDS}s",
                           "--export-directory", f"{work_directory}/exports"]) as prune:
        require_condition(lambda: prune.poll() is not None or mesh.get_status(0)["checkpoint"] != checkpoint, "the seal")
        mesh.require_verdict(5, certificate, ACCEPT)
        mesh.isolate_nodes([])
    if mesh.decide_certificate(5, certificate, 15).get("verdict") == REFUSE:
        return "retention sealed an epoch whose last acceptance was seconds old"


run_scenario(run_test)
