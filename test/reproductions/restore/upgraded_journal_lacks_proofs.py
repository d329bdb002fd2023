#!/usr/bin/env python3
# Under the release a884166, three signers are quarantined and the registry changes afterwards. After the upgrade the administrator runs
# `status`, `record` and `evidence list`, which copy the log's proofs to the journal. Whole machines then return to images from before the proofs.
# Expected: the signers do not count after `restore --all`. CONTROL=1 omits the registry change.
import harness
from storage.anchor_support import *


def run_test(work_directory):
    harness.QCMESH = build_release(work_directory, "a884166")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers]
    mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines + [build_epoch_line("eur", 1, signers)])))
    save_stopped_machines(mesh, NODES, "image")
    quarantine_signers(mesh, signers)
    if not IS_CONTROL:
        mesh.run_command("registry", "apply", "--yes", "-", input_text=json.dumps(build_epoch_line("eur", 2, signers)))
    mesh.run_command("status")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    harness.QCMESH = QCMESH
    mesh.start_with_resume(NODES)
    for arguments in (["status"], ["evidence", "list"], ["record", "eur", 1, 1]):
        print(arguments, mesh.run_command(*arguments, must_succeed=False).returncode)
    print("proof files in the journal:", len(glob.glob(f"{mesh.directory}/admin/journal/*.proofs")))
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    mesh.run_command("restore", "--all")
    return check_quarantine(mesh, signers)


run_rollback_variants(run_test, ROLLBACK_VARIANTS[1:])  # The images have no declaration.
