#!/usr/bin/env python3
"""An administrator's `evidence watch` prints proofs but, unlike the other read commands, does not copy them to admin/journal/.
After a rollback of whole machines and `restore --all`, the signers count again. CONTROL=1 reads them with `evidence list` instead."""
import atexit
from leads.rollback_support import *

def scenario(work):
    mesh = Mesh(f"{work}/mesh"); nodes = range(5)
    mesh.start_until_ready(nodes)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, "image")
    mesh.start_until_ready(nodes)
    is_control = bool(os.environ.get("CONTROL"))
    if not is_control:
        watch = subprocess.Popen([QCMESH, "evidence", "watch", "--directory", mesh.directory], stdout=subprocess.PIPE, text=True)
        atexit.register(watch.kill)
        time.sleep(3)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "a", signers[:7]), ACCEPT)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "b", signers[:7]), REFUSE)
    if is_control:
        print(mesh.run_command("evidence", "list").stdout)
    else:
        print("".join(watch.stdout.readline() for _ in range(7)))
        time.sleep(5)
        watch.terminate(); watch.wait()
    mesh.stop_nodes(nodes)
    roll_back_machines(mesh, nodes, "image")
    start_after_rollback(mesh, nodes)
    print(mesh.run_command("restore", "--all", "--yes").stdout)
    mesh.register_committee("eur", 2, signers, must_succeed=False)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "c", signers[:7]))
    print(describe_response(response))
    if response.get("verdict") == ACCEPT:
        return "7 signers whose proofs an administrator's `evidence watch` had printed count again after the restore"
    if response.get("verdict") != REFUSE:
        raise RuntimeError("setup: no verdict")

run_with_both_anchor_settings(scenario)
