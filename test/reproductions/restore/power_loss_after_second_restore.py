#!/usr/bin/env python3
# The anchors are on a volume of their own, as docs/recovery.md advises. A group is restored twice within minutes, and loses power just after the second restore.
# Expected (DUR-02): it starts without a command. CONTROL=1 kills the nodes without the power loss. CONTROL=2 omits the first restore.
from storage.anchor_support import *
from reports.volume import Volume

CONTROL = os.environ.get("CONTROL")


def run_test(work_directory):
    volume = Volume(f"{work_directory}/anchors.img", f"{work_directory}/anchors", size_mib=64)
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    try:
        set_anchor_directory(mesh, NODES, volume.mount_point)
        mesh.start_until_ready(NODES)
        mesh.register_committee("eur", 1, signers)
        if CONTROL != "2":
            mesh.run_command("restore", "--all", "--yes")
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.create_snapshot(NODES, "backup")
        mesh.start_until_ready(NODES)
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.restore_snapshot(NODES, "backup")
        mesh.start_nodes(NODES)
        require_condition(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), "the request for a restore")
        subprocess.run(["sync", "--file-system", volume.mount_point], check=True)  # The operator takes over 5 s to react.
        epoch = int(json.loads(mesh.run_command("restore", "--all", "--yes", "--json").stdout)["unusedEpoch"])
        mesh.register_committee("eur", epoch, signers)
        accept_first_digest(mesh, signers, epoch=epoch)
        mesh.stop_nodes(NODES)
        if CONTROL != "1":
            volume.cut_power()
            volume.unmount_image()
            volume.mount_image()
        mesh.start_nodes(NODES)
        if not mesh.wait_until_ready(NODES, 15):
            return f"after a power loss with intact disks, node-0 waits for {mesh.get_status(0).get('waitingFor')}"
        return check_refusal(mesh, signers, epoch=epoch)
    finally:
        mesh.stop_nodes(NODES)
        volume.unmount_image()


run_scenario(run_test)
