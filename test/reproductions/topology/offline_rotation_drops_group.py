#!/usr/bin/env python3
# Group 1 is added and accepts a release. While no node runs, a backup of admin/ from before that rotates with --reinstate, as docs/operations.md says,
# and address-book.bin is copied to the nodes that the warnings name. Expected: group 1 decides again. CONTROL=1 uses a current backup.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments = ["--recovery-key", f"{work_directory}/recovery.pem"]
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    round_number = mesh.find_round("eur", 2, 1)
    accept_first_digest(mesh, signers, round_number, 2, 5)
    mesh.stop_nodes(range(10), signal.SIGTERM)
    backup = f"{work_directory}/backup"
    replace_tree(f"{mesh.directory if IS_CONTROL else work_directory}/admin", f"{backup}/admin")
    replace_tree(f"{mesh.directory}/client", f"{backup}/client")

    def run_backup_command(*arguments):
        result = subprocess.run([QCMESH, *arguments, "--timeout", "4s", "--directory", backup], text=True, capture_output=True)
        print(arguments[:2], result.returncode, result.stdout[-1500:], result.stderr[-500:])

    known = range(10 if IS_CONTROL else 5)
    run_backup_command("authority", "rotate", *key_arguments, "--yes", "--without-quorum", "--reinstate", format_nodes(known))
    copy_keys(mesh, backup, known)
    for node in known:
        shutil.copy(f"{backup}/admin/address-book.bin", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(range(10))
    is_ready = mesh.wait_until_ready(range(10), 15)
    print(mesh.get_exit_statuses(), [(node, status.get("addressBookVersion"), status.get("waitingFor", status)) for node in (0, 5) for status in [mesh.get_status(node)]])
    if not is_ready:
        print(open(f"{mesh.directory}/node-5.log").read()[-900:])
        for arguments in (["status"], ["topology", "activate"], ["authority", "rotate", *key_arguments, "--discard-address-book", "--yes"], ["restore", "--all", "--yes"], ["status"]):
            run_backup_command(*arguments)
        print("current admin/:", mesh.run_command("authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "4s", must_succeed=False).stderr[-500:])
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, round_number, "first", signers[:7]), 10)
    if response.get("verdict") != ACCEPT:
        return f"the release of group 1 gets {describe_response(response)}"


run_scenario(run_test)
