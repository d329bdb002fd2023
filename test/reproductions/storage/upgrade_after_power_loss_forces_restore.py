#!/usr/bin/env python3
# A group of a884166 is restarted, accepts a certificate and loses power. It then starts with this release, on intact disks.
# Expected (DUR-02, DUR-08): it needs only the upgrade's `resume`. CONTROL=1 kills the nodes without the power loss.
# RELEASE=d04990d restores the group instead of restarting it. STOP=term stops the nodes cleanly before the power loss.
import harness
from storage.anchor_support import *
from reports.volume import Volume

RELEASE, STOP_SIGNAL = os.environ.get("RELEASE", "a884166"), signal.SIGTERM if os.environ.get("STOP") == "term" else signal.SIGKILL


def run_test(work_directory):
    current_binary = harness.QCMESH
    harness.QCMESH = build_release(work_directory, RELEASE)
    volume = Volume(f"{work_directory}/anchors.img", f"{work_directory}/anchors", size_mib=32)
    mesh, signers, epoch = Mesh(f"{work_directory}/mesh"), create_signers("eur"), 1
    try:
        for node in NODES:
            edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorPath=f"{volume.mount_point}/node-{node}.bin"))
        mesh.start_until_ready(NODES)
        lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line("eur", 1, signers)]
        mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))
        mesh.stop_nodes(NODES, signal.SIGTERM)
        if RELEASE != "a884166":
            mesh.create_snapshot(NODES, "backup")
            mesh.start_until_ready(NODES)
            mesh.stop_nodes(NODES, signal.SIGTERM)
            mesh.restore_snapshot(NODES, "backup")
        subprocess.run(["sync", "--file-system", volume.mount_point], check=True)  # The earlier starts are over 30 s old.
        mesh.start_nodes(NODES)
        if RELEASE != "a884166":
            require_condition(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), "the request for a restore")
            epoch = int(json.loads(mesh.run_command("restore", "--all", "--yes", "--json").stdout)["unusedEpoch"])
            mesh.register_committee("eur", epoch, signers)
        require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
        accept_first_digest(mesh, signers, epoch=epoch)
        time.sleep(float(os.environ.get("DELAY_SECONDS", 0)))
        mesh.stop_nodes(NODES, STOP_SIGNAL)
        if not IS_CONTROL:
            volume.cut_power()
            volume.unmount_image()
            volume.mount_image()
        harness.QCMESH = current_binary
        mesh.start_nodes(NODES)
        mesh.resume_groups(must_succeed=False)
        if not mesh.wait_until_ready(NODES, 10):
            return f"after a power loss with intact disks, node-0 waits for {mesh.get_status(0).get('waitingFor')}"
        return check_refusal(mesh, signers, epoch=epoch)
    finally:
        mesh.stop_nodes(NODES)
        volume.unmount_image()


run_scenario(run_test)
