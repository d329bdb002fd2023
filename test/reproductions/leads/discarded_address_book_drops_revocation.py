#!/usr/bin/env python3
# Node-4's key is revoked and replaced. admin/ is stolen and signs an address book; `authority rotate --discard-address-book` runs from a backup that predates the revocation.
# Expected: the revoked key stays invalid, or the command fails or names the revocation. CONTROL=1 takes the backup after the revocation.
from rollback_support import *


def scenario(work_directory):
    mesh, nodes, recovery_key = Mesh(f"{work_directory}/mesh"), range(5), f"{work_directory}/recovery.pem"
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers := create_signers("eur"))
    mesh.run_command("authority", "enroll", "--recovery-key", recovery_key)
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/backup/admin")
    mesh.stop_nodes([4], signal.SIGTERM)
    save_machines(mesh, [4], "revoked")
    mesh.run_command("identity", "revoke", "node-4", "--force")
    mesh.run_command("topology", "replace", "node-4")
    mesh.start_until_ready([4])
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{work_directory}/backup/admin")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/stolen/admin")
    run_in_directory(f"{work_directory}/stolen", "topology", "add", "--nodes", 5)

    result = subprocess.run([QCMESH, "authority", "rotate", "--recovery-key", recovery_key, "--discard-address-book", "--directory", f"{work_directory}/backup"],
                            text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=IS_CONTROL)
    print(f"exit status {result.returncode}: {result.stdout}")
    if result.returncode != 0 or "node-4" in result.stdout:
        return None
    mesh.stop_nodes(nodes, signal.SIGTERM)
    roll_back_machines(mesh, [4], "revoked")
    mesh.start_nodes(nodes)
    if mesh.wait_until_ready(nodes, 6):
        mesh.stop_nodes([2, 3])
        response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "first", signers[:7]))
        return f"the rotation exited 0 without a warning; the revoked key is a ready owner again, and with two other nodes gives {response.get('verdict')}"


run_scenario(scenario)
