#!/usr/bin/env python3
# A backup of admin/ is from before group 1. node-9 is revoked while group 0 is stopped, so node-5 to node-8 and client/ have the revocation.
# Group 1 stops, group 0 starts (and is not ready unless its anchors are declared), and the backup rotates the key with --discard-address-book.
# Expected (docs/operations.md): the command keeps the revocation of client/.
# CONTROL=1 lets node-5 to node-8 run during the rotation. CONTROL=late takes the backup after the activation.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup, operator = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup", f"{work_directory}/operator"
    control, survivors = os.environ.get("CONTROL"), [5, 6, 7, 8]
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    if control == "late":
        replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    for name in ("admin", "client"):
        replace_tree(f"{mesh.directory}/{name}", f"{operator}/{name}")
    mesh.stop_nodes([*NODES, 9], signal.SIGTERM)
    revoke_without_quorum(operator, 9)
    require_condition(lambda: all("node-9" in str(mesh.get_status(node).get("keyRevocations")) for node in survivors), "the revocation in group 1")
    if control != "1":
        mesh.stop_nodes(survivors, signal.SIGTERM)
    replace_tree(f"{backup}/admin", f"{operator}/admin")
    print("client/ before:", read_revoked_nodes(f"{operator}/client"))
    mesh.start_nodes(NODES)
    wait_for_answers(mesh, NODES)
    time.sleep(2)
    run_verbose(operator, "authority", "rotate", *key_arguments, "--discard-address-book", "--adopt", format_nodes(range(5, 10)), "--yes", "--timeout", "3s")
    print("client/ after:", read_revoked_nodes(f"{operator}/client"))
    if control != "1":
        mesh.start_nodes(survivors)
    wait_for_answers(mesh, survivors)
    time.sleep(2)
    if os.environ.get("RESTART"):  # d04990d admits a reinstated key only after a restart.
        mesh.stop_nodes(range(9), signal.SIGTERM)
        mesh.start_nodes(range(9))
    mesh.start_nodes([9])
    if not mesh.is_declared:
        run_verbose(operator, "resume", "--yes", "--timeout", "10s")
    is_ready = mesh.wait_until_ready([9], 10)
    describe_nodes(mesh, range(10))
    if is_ready:
        return f"the revoked key of node-9 is active again, and client/ has {read_revoked_nodes(operator + '/client')!r}"


run_with_both_anchor_settings(run_test)
