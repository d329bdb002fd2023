#!/usr/bin/env python3
# Under an earlier release, each anchor.bin returns to a copy from before three starts or a refill of every disk. Every data/ is intact, and this release starts.
# Expected: the upgrade's `resume` suffices, and a second digest is refused.
import harness
from storage.anchor_support import *


def restart_group(mesh):
    for _ in range(3):
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_until_ready(NODES)


def refill_disks(mesh):
    for node in NODES:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.replace_data(node, None)
        mesh.start_until_ready([node])


def check_upgrade(directory, earlier_binary, disturb):
    harness.QCMESH = earlier_binary
    mesh, signers = Mesh(f"{directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line("eur", 1, signers)]
    mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "image")
    mesh.start_until_ready(NODES)
    disturb(mesh)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "intact")
    roll_back_machines(mesh, NODES, "image")
    mesh.restore_snapshot(NODES, "intact")
    install_current_release(mesh, NODES)
    mesh.start_nodes(NODES)
    require_hold(mesh, NODES)
    if mesh.resume_groups(must_succeed=False).returncode:
        violation = f"`resume` fails: {mesh.describe_nodes(NODES)}"
    else:
        violation = check_refusal(mesh, signers)
    open_meshes.pop().close_mesh()
    return violation


def run_test(work_directory):
    violations = []
    # A refill by a884166 left no trace of the earlier incarnations, so its old anchors need a restore, as they did under e26886b.
    for release, disturbances in {"a884166": [restart_group], "e26886b": [restart_group, refill_disks]}.items():
        os.mkdir(directory := f"{work_directory}/{release}")
        earlier_binary = build_release(directory, release)
        for disturb in disturbances:
            if violation := check_upgrade(f"{directory}/{disturb.__name__}", earlier_binary, disturb):
                violations.append(f"after {disturb.__name__} under {release}, {violation}")
    return "; ".join(violations)


run_scenario(run_test)
