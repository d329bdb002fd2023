#!/usr/bin/env python3
# node-4 is revoked. While no node runs, `authority rotate` is run from an older backup of admin/, and again, as it advises, once they run.
# Expected: the revoked key never serves again. CONTROL=1 omits the first run.
# VARIANT=replace rotates only while the nodes run; the backup first reaches a higher version by replacing node-9 twice while none runs.
from harness import *


def check_revocation_stays(work_directory):
    mesh, nodes = Mesh(f"{work_directory}/mesh", 10), range(10)
    key_arguments, backup_directory = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"
    other_nodes = [node for node in nodes if node != 4]

    def run_from_backup(*arguments):
        result = subprocess.run([QCMESH, *arguments, "--timeout", "4s", "--directory", backup_directory], text=True, capture_output=True)
        print(arguments[:2], "exit status", result.returncode, [line[:200] for line in result.stderr.splitlines()[-1:]])

    mesh.start_until_ready(nodes)
    mesh.run_command("authority", "enroll", *key_arguments)
    shutil.copytree(f"{mesh.directory}/admin", f"{backup_directory}/admin")
    mesh.stop_nodes([4])
    node_directory, machine_directory = f"{mesh.directory}/nodes/node-4", f"{work_directory}/stolen-machine"
    os.rename(node_directory, machine_directory)
    mesh.run_command("identity", "revoke", "node-4", "--force")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    if os.environ.get("VARIANT") == "replace":
        for _ in range(2):
            run_from_backup("topology", "replace", "node-9", "--without-quorum")
    elif not os.environ.get("CONTROL"):
        run_from_backup("authority", "rotate", *key_arguments, "--yes")
    mesh.start_nodes(other_nodes)
    wait_until(lambda: all("bootId" in mesh.get_status(node) for node in other_nodes), 30)
    run_from_backup("authority", "rotate", *key_arguments)
    run_from_backup("authority", "rotate", *key_arguments, "--discard-address-book", "--yes")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    os.rename(machine_directory, node_directory)
    mesh.start_nodes(nodes)
    is_ready = mesh.wait_until_ready([4], 15)
    print("exit statuses:", mesh.get_exit_statuses())
    print("revocations at node-0:", mesh.get_status(0).get("keyRevocations"))
    return "node-4 is a ready owner again with its revoked key" if is_ready else None


run_scenario(check_revocation_stays)
