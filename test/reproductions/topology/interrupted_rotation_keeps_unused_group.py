#!/usr/bin/env python3
# A thief of admin/ adds and activates group 1, which has no records. The operator's rotation with --discard-address-book is interrupted
# while it waits for one paused node, and is run again, as docs/operations.md says. Expected: "Drops the group or, if it was activated, retires it."
# CONTROL=1 does not interrupt the first run.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, owner = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/owner"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{owner}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "5s"]
    version = mesh.get_status(0)["addressBookVersion"]
    mesh.processes[9].send_signal(signal.SIGSTOP)
    command = subprocess.Popen([QCMESH, *rotation, "--directory", owner], stdin=subprocess.DEVNULL)
    require_condition(lambda: mesh.get_status(0)["addressBookVersion"] != version, "the new address book")
    if not IS_CONTROL:
        command.send_signal(signal.SIGINT)
    print("first run:", command.wait())
    mesh.processes[9].send_signal(signal.SIGCONT)
    if run_verbose(owner, *rotation).returncode != 0:
        return "the second run failed"
    run_in_directory(owner, "registry", "apply", "--yes", "-", lines=[build_epoch_line("eur", 2, signers)])
    topology = mesh.call_method(0, "GetTopology", {})
    print(topology["retiredGroups"], topology["placements"])
    if not topology["retiredGroups"]:
        accept_first_digest(mesh, signers, mesh.find_round("eur", 2, 1), 2)
        return "the second run exited 0, but the thief's group 1 is not retired, and decides keys of a new epoch"


run_scenario(run_test)
