#!/usr/bin/env python3
# admin/ adopts and activates group 1, which then accepts a certificate. Group 0's machines return to images from before the addition while group 1 is stopped.
# The journal of admin/ shows the rollback. The key is rotated with --discard-address-book before the restore, as docs/operations.md advises after a theft.
# Expected (docs/operations.md): a group that may have records stays, and the restore keeps its record.
from storage.anchor_support import *
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, other, added = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/other", range(5, 10)
    mesh.run_command("authority", "enroll", *key_arguments)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{other}/admin")
    run_in_directory(other, "topology", "add", "--nodes", 5)
    for node in added:
        replace_tree(f"{other}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(added)
    mesh.run_command("topology", "activate", "--adopt", format_nodes(range(5, 10)))
    mesh.load_endpoints()
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    round_number = mesh.find_round("eur", 2, 1)
    accept_first_digest(mesh, signers, round_number, 2)
    mesh.stop_nodes(range(10))
    roll_back_machines(mesh, NODES, "image")
    mesh.start_nodes(NODES)
    wait_after_rollback(mesh, NODES)
    print(run_verbose(mesh.directory, "authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s").stderr[:300])
    mesh.start_nodes(added)
    time.sleep(4)
    describe_nodes(mesh, range(10))
    result = run_verbose(mesh.directory, "restore", "--all", "--yes", "--timeout", "10s")
    if result.returncode:
        run_verbose(mesh.directory, "topology", "activate", "--timeout", "3s")
        mesh.stop_nodes(added)  # The status of group 0 asks for this.
        mesh.wait_until_ready(NODES, 30)
        result = run_verbose(mesh.directory, "restore", "--all", "--yes", "--timeout", "10s")
    mesh.wait_until_ready(list(mesh.processes), 10)
    describe_nodes(mesh, range(10))
    response = mesh.decide_certificate(0, sign_second_digest(signers, round_number, 2), 8)
    record = mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 2, "round": round_number})
    print(describe_response(response), str(record)[:600])
    if result.returncode or response.get("verdict") != REFUSE or not response["possiblyAcceptedDigests"]:
        return f"`restore --all` exited {result.returncode}, and the second digest gets {describe_response(response)}"


run_rollback_variants(run_test)
