#!/usr/bin/env python3
# A backup of admin/ is from before group 1, whose node-8 and node-9 were replaced since and run. node-5 dies, and node-6 and node-7 are paused.
# The backup rotates, if necessary with the list of docs/operations.md: the nodes of group 1 "that were never revoked or replaced".
# Expected: group 1 decides again once node-6 and node-7 continue and node-5 is replaced. CONTROL=1 pauses no node.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--adopt", format_nodes(range(5, 10)), "--yes", "--timeout", "3s"]
    round_number = mesh.find_round("eur", 2, 1)
    accept_first_digest(mesh, signers, round_number, 2)
    for node in (8, 9):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        mesh.start_until_ready([node])
    mesh.stop_nodes([5])
    for node in () if IS_CONTROL else (6, 7):
        mesh.processes[node].send_signal(signal.SIGSTOP)
    if run_verbose(backup, *rotation).returncode and run_verbose(backup, *rotation, "--reinstate", format_nodes([5, 6, 7])).returncode:
        raise RuntimeError("setup: the rotation failed")
    for node in (6, 7):
        mesh.processes[node].send_signal(signal.SIGCONT)
    time.sleep(3)
    certificate = sign_certificate("eur", 2, round_number, "first", signers[:7])
    describe_nodes(mesh, range(10))
    exited = sorted(mesh.get_exit_statuses())
    for node in (5, *exited):
        mesh.stop_nodes([node])
        run_verbose(backup, "topology", "replace", f"node-{node}", "--yes", "--timeout", "3s")
        replace_tree(f"{backup}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
        mesh.start_nodes([node])
    response = mesh.decide_certificate(0, certificate, 15)
    describe_nodes(mesh, range(5, 10))
    if response.get("verdict") != ACCEPT:
        return f"the rotation revoked the running {format_nodes(exited)}; after their replacement group 1 answers {describe_response(response)}"


run_scenario(run_test)
