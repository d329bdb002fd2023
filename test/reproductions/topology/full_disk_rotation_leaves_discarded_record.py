#!/usr/bin/env python3
# A backup of admin/ lacks the operator's own new, activated group 1. Its rotation with --discard-address-book cannot write the address book (a file size limit), and rotates nothing.
# The operator lets the backup adopt the mesh's address book instead, and rotates without that flag and without --yes.
# Expected: a plain rotation keeps group 1. CONTROL=1 omits the failed run.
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
    if not IS_CONTROL:
        rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--directory", backup]
        result = subprocess.run(["prlimit", "--fsize=300", QCMESH, *rotation], capture_output=True, text=True)
        print(result.stderr, os.listdir(f"{backup}/admin"))
        if result.returncode == 0:
            raise RuntimeError("setup: the rotation wrote its address book")
    run_verbose(backup, "topology", "activate", "--adopt", format_nodes(range(5, 10)))
    if run_verbose(backup, "authority", "rotate", *key_arguments).returncode:
        raise RuntimeError("setup: the plain rotation failed")
    if retired := mesh.call_method(0, "GetTopology", {})["retiredGroups"]:
        return f"a rotation without --discard-address-book retired groups {retired} without a question"


run_scenario(run_test)
