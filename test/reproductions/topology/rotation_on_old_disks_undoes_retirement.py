#!/usr/bin/env python3
# Group 1 is retired and switched off. Group 0's data/ and admin/ then return to a backup from before the drain, and the authority key is rotated before the restore.
# Expected (docs/operations.md): the rotation keeps the group retired, and "`restore` works with the new key, and completes the rotation".
# CONTROL=1 omits the rotation. EMPTY=1 starts group 0 with empty disks. EARLY_BACKUP=1 takes the backup before group 1 is added. REPAIR=1 tries five new machines.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"

    def save_backup():
        for name in ("admin", "client"):
            replace_tree(f"{mesh.directory}/{name}", f"{backup}/{name}")
        mesh.create_snapshot(NODES, "snapshot")

    mesh.run_command("authority", "enroll", *key_arguments)
    save_backup()
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    if not os.environ.get("EARLY_BACKUP"):
        save_backup()
    mesh.run_command("topology", "drain", 1)
    mesh.run_command("topology", "retire", 1)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(range(10))
    mesh.restore_snapshot(NODES, "snapshot")
    if os.environ.get("EMPTY"):
        for node in NODES:
            mesh.replace_data(node, None)
    mesh.start_nodes(NODES)
    wait_for_answers(mesh, NODES)
    time.sleep(1)
    describe_nodes(mesh, NODES)
    if not IS_CONTROL:
        for _ in range(2):
            print(run_verbose(backup, "authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "2s", *os.environ.get("EXTRA", "").split()).stderr[:400])
            if not os.environ.get("REPEAT"):
                break
    result = run_verbose(backup, "restore", "--all", "--yes", "--timeout", "10s", *list_confirmation_flags(mesh))
    if result.returncode:
        run_verbose(backup, "restore", "--group", 0, "--yes", "--timeout", "10s")
    if result.returncode and os.environ.get("REPAIR"):
        for node in range(5, 10):
            run_verbose(backup, "topology", "replace", f"node-{node}", "--host", f"127.0.0.{10 + node}", "--yes", "--timeout", "3s")
            replace_tree(f"{backup}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
        mesh.start_nodes(range(5, 10))
        time.sleep(2)
        run_verbose(backup, "restore", "--all", "--yes", "--timeout", "15s", "--confirm-stopped", format_nodes(range(5, 10)))
        run_verbose(backup, "topology", "drain", 1, "--yes")
        run_verbose(backup, "topology", "retire", 1)
    is_ready = mesh.wait_until_ready(NODES, 5)
    if is_ready:
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_nodes(NODES)
        if mesh.wait_until_ready(NODES, 15):
            return None
    describe_nodes(mesh, NODES)
    run_verbose(backup, "status")
    return f"`restore --all` exited {result.returncode}, and group 0 is not ready {'after its next start' if is_ready else 'after the restore'}"


run_scenario(run_test)
