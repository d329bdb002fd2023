#!/usr/bin/env python3
# Group 1 is drained, retired and wiped. While no node runs, a backup of admin/ from before the retirement rotates the authority key,
# and address-book.bin is copied to the nodes that the warnings name. Expected: group 0 decides again. CONTROL=1 uses a current backup.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 10), create_signers("eur")
    mesh.start_until_ready(range(10))
    key_arguments, backup = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "drain", 1)
    mesh.register_committee("eur", 1, signers)
    accept_first_digest(mesh, signers)
    mesh.run_command("topology", "retire", 1)
    mesh.stop_nodes(range(10), signal.SIGTERM)
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")

    def run_backup_command(*arguments):
        result = subprocess.run([QCMESH, *arguments, "--timeout", "4s", "--directory", backup], text=True, capture_output=True)
        print(arguments[:2], result.returncode, result.stdout[-900:], result.stderr[-500:])
        return result

    # The retired nodes' keys are revoked, so the first attempt omits them.
    for count in (5, 10):
        if "has not confirmed" in run_backup_command("authority", "rotate", *key_arguments, "--yes", "--without-quorum", "--reinstate", ",".join(f"node-{node}" for node in range(count))).stderr:
            break
    copy_keys(mesh, backup, NODES)
    for node in NODES:
        shutil.copy(f"{backup}/admin/address-book.bin", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(NODES)
    if not mesh.wait_until_ready(NODES, 10):
        for arguments in (["status"], ["topology", "activate"], ["authority", "rotate", *key_arguments, "--discard-address-book", "--yes"],
                          ["topology", "retire", "1"], ["restore", "--all", "--yes"],
                          ["restore", "--all", "--yes", "--replaced", ",".join(f"node-{node}" for node in range(5, 10))], ["status"]):
            run_backup_command(*arguments)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "first", signers[:7]), 5)
    if response.get("verdict") != ACCEPT:
        return f"the accepted release gets {describe_response(response)}"


run_scenario(run_test)
