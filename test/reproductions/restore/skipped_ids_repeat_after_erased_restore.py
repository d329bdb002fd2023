#!/usr/bin/env python3
# As restore/orphans_set_active_stores_aside.py, but the backup is from after one restore, and the rollback erases a second one.
# Expected: a release that is accepted after the last restore stays accepted when another epoch is registered. CONTROL=1 omits the first restore.
from storage.anchor_support import *

NODES, DAMAGED_NODES = range(5), range(5 - int(os.environ.get("DAMAGED_COUNT", 3)), 5)


def run_test(work_directory):
    mesh, signers, usd_signers = Mesh(f"{work_directory}/mesh"), create_signers("eur"), create_signers("usd")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    if not IS_CONTROL:
        run_restore_with_confirmation(mesh, "--all")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "backup")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin-backup")
    mesh.start_until_ready(NODES)
    mesh.register_committee("usd", 1, usd_signers)
    run_restore_with_confirmation(mesh, "--all")
    gbp_signers = create_signers("gbp")
    mesh.register_committee("gbp", 1, gbp_signers)
    mesh.require_verdict(0, sign_certificate("gbp", 1, 1, "lost", gbp_signers[:7]), ACCEPT)
    time.sleep(6)  # anti-entropy
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(DAMAGED_NODES, "newer")
    for node in DAMAGED_NODES:
        with contextlib.suppress(RuntimeError):  # raised once neither the entry nor a Paxos value has the ID
            while True:
                flip_bit(f"{mesh.directory}/newer-{node}", usd_signers[0].id.encode())
    roll_back_machines(mesh, NODES, "backup")
    replace_tree(f"{work_directory}/admin-backup", f"{mesh.directory}/admin")
    mesh.restore_snapshot(DAMAGED_NODES, "newer")
    mesh.start_nodes(NODES)
    wait_until(lambda: all("nodeId" in mesh.get_status(node) for node in NODES), 30)
    run_restore_with_confirmation(mesh, "--all")
    mesh.register_committee("eur", 2, signers)
    certificate = sign_certificate("eur", 2, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)
    try:
        for name in ("chf", "jpy", "sek"):
            mesh.register_committee(name, 1, create_signers(name))
    except Exception as error:
        print("the registration failed:", error)
    time.sleep(3)
    response = mesh.decide_certificate(0, certificate, 4)
    set_aside_nodes = list_set_aside_nodes(mesh, NODES)
    print(set_aside_nodes, mesh.run_command("status", must_succeed=False).stdout)
    if response.get("verdict") != ACCEPT:
        return f"nodes {set_aside_nodes} set their stores aside, and an accepted certificate gets {describe_response(response)}"


run_with_both_anchor_settings(run_test)
