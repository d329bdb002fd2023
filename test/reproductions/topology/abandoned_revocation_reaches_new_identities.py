#!/usr/bin/env python3
# While no node runs, an old admin/ revokes node-2, which fails. The operator abandons that and puts the newest admin/ back, as docs/operations.md says.
# Expected: an identity from the current admin/ uses node-2, which the mesh never revoked. CONTROL=1 omits the revocation.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES)
    os.rename(f"{mesh.directory}/nodes", f"{work_directory}/nodes")  # They are on their hosts.
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    if not IS_CONTROL:
        print(mesh.run_command("identity", "revoke", "node-2", "--without-quorum", "--force", "--yes", must_succeed=False).stderr[-200:])
    replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    os.rename(f"{work_directory}/nodes", f"{mesh.directory}/nodes")
    mesh.start_until_ready(NODES)
    mesh.run_command("topology", "activate")
    mesh.run_command("identity", "issue", "bank/payments", "--output", f"{work_directory}/bank/client")
    mesh.stop_nodes([0, 1])
    accept_first_digest(mesh, signers, node=2)
    result = subprocess.run([QCMESH, "verify", "-", "--timeout", "5s", "--directory", f"{work_directory}/bank"], text=True, capture_output=True,
                            input=json.dumps(sign_certificate("eur", 1, 2, "first", signers[:7])))
    if result.returncode:
        return f"verify exits {result.returncode} although three nodes decide: {result.stdout[:80]!r} {result.stderr[-150:]!r}"


run_scenario(run_test)
