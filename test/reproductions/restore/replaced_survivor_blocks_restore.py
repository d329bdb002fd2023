#!/usr/bin/env python3
"""node-4 moves to another host after the images were taken, and another copy of admin/ then registers a committee. The four other machines return to their images.
Expected: `restore --all --confirm-log node-4` succeeds, and seals that committee. CONTROL=1 omits the replacement."""
from open.scenario_support import *

OLD_NODES = range(4)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    time.sleep(1)
    save_stopped_machines(mesh, NODES, "images")
    for node in [] if IS_CONTROL else NODES[len(OLD_NODES):]:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}", "--yes", "--host", "127.0.0.2")
        mesh.load_endpoints()
        mesh.start_until_ready([node])
    shutil.copytree(f"{mesh.directory}/admin", f"{work_directory}/other/admin")
    shutil.copytree(f"{mesh.directory}/client", f"{work_directory}/other/client")
    run_in_directory(f"{work_directory}/other", "registry", "apply", "--yes", "--assume-unused-epochs", "-", lines=[build_epoch_line("usd", 1, signers)])
    mesh.require_verdict(0, sign_certificate("usd", 1, 1, "first", signers[:7]), ACCEPT)
    time.sleep(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    roll_back_machines(mesh, OLD_NODES, "images")
    mesh.start_nodes(NODES)
    time.sleep(5)
    for node in NODES:
        print(node, {key: value for key, value in mesh.get_status(node).items() if key in ("ready", "knownStale", "logUnchecked", "waitingFor", "addressBookVersion")})
    if os.environ.get("ACTIVATE"):
        print(mesh.run_command("topology", "activate", "--timeout", "8s", must_succeed=False))
    result = mesh.run_command("restore", "--all", "--confirm-log", "node-4", "--timeout", "15s", must_succeed=False)
    print(result.stdout, result.stderr)
    if result.returncode:
        return f"restore exits with status {result.returncode}: {result.stderr.strip().splitlines()[-1]}"
    response = mesh.decide_certificate(0, sign_certificate("usd", 1, 1, "second", signers[4:]))
    return response.get("reason") != "REASON_SEALED" and f"usd/1 gets {describe_response(response)}, expected REASON_SEALED"


run_with_both_anchor_settings(run_test)
