#!/usr/bin/env python3
# Group 1 is retired and switched off. After a power loss node-4 is dead, so node-0 to node-3 run, and are not ready unless their anchors are declared. A backup of admin/
# from before the retirement rotates the authority key with --discard-address-book, and replaces node-4.
# Expected (docs/operations.md: "Retires a drained group without records: keeps it retired"): group 0 decides again.
# CONTROL=1 lets node-4 run during the rotation. EARLY_BACKUP=1 takes the backup before group 1 is added. REPAIR=1 then tries five new machines.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"

    def save_backup():
        for name in ("admin", "client"):
            replace_tree(f"{mesh.directory}/{name}", f"{backup}/{name}")

    def replace_node(node):
        run_verbose(backup, "topology", "replace", f"node-{node}", "--host", f"127.0.0.{10 + node}", "--yes", "--timeout", "4s").check_returncode()
        replace_tree(f"{backup}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
        mesh.endpoints = json.load(open(f"{backup}/client/config.json"))["endpoints"]

    mesh.run_command("authority", "enroll", *key_arguments)
    accept_first_digest(mesh, signers)
    save_backup()
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    if not os.environ.get("EARLY_BACKUP"):
        save_backup()
    mesh.run_command("topology", "drain", 1)
    mesh.run_command("topology", "retire", 1)
    mesh.stop_nodes(range(10))
    if IS_CONTROL:
        mesh.start_until_ready(NODES)
    else:
        mesh.start_nodes(range(4))
        wait_for_answers(mesh, range(4))
    print(run_verbose(backup, "authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "4s").stderr[:500])
    mesh.stop_nodes([4])
    replace_node(4)
    mesh.start_nodes([4])
    wait_for_answers(mesh, NODES)
    if not mesh.is_declared:
        run_verbose(backup, "resume", "--yes")
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "first", signers[:7]), 20)
    if response.get("verdict") == ACCEPT:
        return None
    describe_nodes(mesh, NODES)
    if os.environ.get("REPAIR"):
        for node in range(5, 10):
            replace_node(node)
        mesh.stop_nodes(NODES)
        mesh.start_nodes(range(10))
        print("ready with five new machines and a restart:", mesh.wait_until_ready(NODES, 15))
        describe_nodes(mesh, range(10))
        run_verbose(backup, "restore", "--group", 1, "--yes", "--timeout", "10s", "--confirm-stopped", format_nodes(range(4, 10)))
        describe_nodes(mesh, range(10))
        run_verbose(backup, "status")
    return f"all five nodes run, and the accepted release gets {describe_response(response)}"


run_with_both_anchor_settings(run_test)
