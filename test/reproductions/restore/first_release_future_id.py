#!/usr/bin/env python3
# unused_epoch_is_named_twice.py without a wrong clock: a884166 runs `restore --all` twice, which takes an ID in the future. CONTROL=1 runs it once.
import harness
from storage.anchor_support import *


def run_test(work_directory):
    harness.QCMESH = build_release(work_directory, "a884166")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers]
    mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines + [build_epoch_line("eur", 1, signers)])))
    for _ in range(1 if IS_CONTROL else 2):
        mesh.run_command("restore", "--all")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    install_current_release(mesh, NODES)
    save_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    epochs = []
    for attempt in range(2):
        if attempt == 0:
            mesh.start_with_resume(NODES)
        else:
            replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
            restart_from_machines(mesh, NODES, "image")
            wait_after_rollback(mesh, NODES)
        epochs.append(int(json.loads(run_restore_with_confirmation(mesh, "--all", "--json").stdout)["unusedEpoch"]))
        mesh.run_command("registry", "apply", "-", input_text=json.dumps(build_epoch_line("eur", epochs[-1], signers)))
        if attempt == 0:
            accept_first_digest(mesh, signers, epoch=epochs[0])
    print("unusedEpoch:", epochs)
    return check_second_digest(mesh, signers, epoch=epochs[0])


run_rollback_variants(run_test)
