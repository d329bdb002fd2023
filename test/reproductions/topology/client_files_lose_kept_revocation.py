#!/usr/bin/env python3
# node-4 is revoked while only node-0 and node-1 run. admin/ is then restored from an older backup, and rotates the authority key while they are stopped.
# Expected: client/ keeps the revocation, and `identity issue` writes it once node-0 and node-1 answer and report it.
# CONTROL=1 omits the rotation.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    operator = f"{work_directory}/operator"  # The administrator's machine has no node directories.
    for name in ("admin", "client"):
        replace_tree(f"{mesh.directory}/{name}", f"{operator}/{name}")
    mesh.stop_nodes([2, 3, 4], signal.SIGTERM)
    revoke_without_quorum(operator, 4)
    mesh.stop_nodes([0, 1], signal.SIGTERM)
    replace_tree(f"{backup}/admin", f"{operator}/admin")
    print("client/ before:", read_revoked_nodes(f"{operator}/client"))
    mesh.start_nodes([2, 3, 4])
    if not IS_CONTROL:
        wait_for_answers(mesh, [2, 3, 4])
        run_verbose(operator, "authority", "rotate", *key_arguments, "--adopt", "node-4", "--timeout", "3s", "--yes")
        copy_book(mesh, operator, [0, 1])
    kept = read_revoked_nodes(f"{operator}/client")
    mesh.start_nodes([0, 1])
    wait_for_answers(mesh, [0, 1])
    time.sleep(3)
    describe_nodes(mesh, NODES)
    run_in_directory(operator, "identity", "issue", "bank/payments", "--output", f"{work_directory}/bank")
    issued = read_revoked_nodes(f"{work_directory}/bank")
    print("client/ after:", kept, "issued:", issued)
    if not IS_CONTROL:
        run_verbose(operator, "status")
        mesh.stop_nodes([4])
        run_verbose(operator, "topology", "replace", "node-4", "--host", "127.0.0.9")
        mesh.endpoints = json.load(open(f"{operator}/client/config.json"))["endpoints"]
        mesh.start_nodes([4], None if not replace_tree(f"{operator}/nodes/node-4", f"{mesh.directory}/nodes/node-4") else None)
        if not mesh.is_declared:
            run_verbose(operator, "resume", "--yes", "--timeout", "10s")
        print("ready after the replacement:", mesh.wait_until_ready(NODES))
    if "node-4" not in kept or "node-4" not in issued:
        return f"node-0 and node-1 report the revocation of node-4, but client/ has {kept!r} and the new identity has {issued!r}"


run_with_both_anchor_settings(run_test)
