#!/usr/bin/env python3
# Nodes 0 to 2 accept, and then store clones. Node-2 loses that record to damage, while nodes 3 and 4 dispute the mark.
# Expected: the acceptance stays listed. FAULT is flip, wipe or machine.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    fault = os.environ.get("FAULT", "flip")
    save_stopped_machines(mesh, [2], "image")
    mesh.isolate_nodes([3, 4])
    certificate = sign_certificate("eur", 1, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)
    declare_clones(mesh, signers[:7])
    wait_for_registry(mesh, range(3))
    mesh.stop_nodes([2], signal.SIGTERM)
    if fault == "flip":
        flip_bit(mesh.get_data_directory(2), base64.b64decode(certificate["signatures"][0]["signature"]))
    elif fault == "wipe":
        mesh.replace_data(2, None)
    else:
        roll_back_machines(mesh, [2], "image")
    mesh.isolate_nodes([])
    time.sleep(4)
    mesh.start_until_ready([2])
    time.sleep(6)
    response = mesh.require_verdict(0, certificate, REFUSE)
    if not response["possiblyAcceptedDigests"]:
        return f"an accepted certificate gets {describe_response(response)}"


run_scenario(run_test)
