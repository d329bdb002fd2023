#!/usr/bin/env python3
# `restore --all` runs twice; machines and admin/ then return to the backup and are restored again. In a later restart of the mesh, one node has its abandoned data/.
# Expected: only that node sets its store aside, and no acceptance is lost. CONTROL=1 runs the first restore once.
from rollback_support import *

OLD_NODE = 4


def scenario(work_directory):
    mesh, nodes, signers = Mesh(f"{work_directory}/mesh"), range(5), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, "backup")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin-backup")
    mesh.start_until_ready(nodes)
    for _ in range(1 if IS_CONTROL else 2):  # A rerun takes a restore ID 73 minutes in the future.
        mesh.run_command("restore", "--all")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.create_snapshot([OLD_NODE], "abandoned")

    roll_back_machines(mesh, nodes, "backup")
    replace_tree(f"{work_directory}/admin-backup", f"{mesh.directory}/admin")
    start_after_rollback(mesh, nodes)
    mesh.run_command("restore", "--all", *list_confirmation_flags(mesh))
    mesh.register_committee("eur", 2, signers)
    certificate = sign_certificate("eur", 2, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)

    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.restore_snapshot([OLD_NODE], "abandoned")
    mesh.start_nodes(nodes)
    mesh.wait_until_ready(nodes, 10)
    response, set_aside = mesh.decide_certificate(0, certificate), list_set_aside_nodes(mesh, range(4))
    print(f"set aside: {list_set_aside_nodes(mesh, nodes)}; accepted certificate: {describe_response(response)}; node-0 waits for {mesh.get_status(0).get('waitingFor')}")
    if set_aside or response.get("verdict") != ACCEPT:
        result = mesh.run_command("restore", "--all", must_succeed=False)
        print(f"restore exits {result.returncode}; another digest:", describe_response(mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "second", signers[7:]))))
        return f"one abandoned disk made nodes {set_aside} set their current stores aside; the accepted certificate gets {response.get('reason')}"


run_with_both_anchor_settings(scenario)
