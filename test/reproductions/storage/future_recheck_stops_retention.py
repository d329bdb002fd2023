#!/usr/bin/env python3
# The clock of one node of five is 20 days ahead for a moment, during one re-check in the superseded epoch 1. Its clock is corrected and its disk is replaced.
# Expected: once epochs 1 and 2 have been idle for the age, retention prunes them. CONTROL=1 changes no clock. Only that process's clock is offset.
from harness import *

sys.path.insert(0, f"{os.environ['HARNESS_DIRECTORY']}/capacity")
from process_clock import set_clock_offset

AGE_SECONDS = 3


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    for epoch in (1, 2):
        mesh.register_committee("eur", epoch, signers)
        mesh.require_verdict(0, sign_certificate("eur", epoch, 1, "first", signers[:7]), ACCEPT)
    time.sleep(1)
    if os.environ.get("CONTROL") != "1":
        set_clock_offset(mesh.processes[4], 20 * 86400)
    time.sleep(3)
    if not mesh.wait_until_ready([4]):
        raise RuntimeError("setup: node-4 is not ready after its clock step")
    mesh.require_verdict(4, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    time.sleep(12)  # Anti-entropy copies the record.
    mesh.stop_nodes([4])
    mesh.replace_data(4, None)
    mesh.start_until_ready([4])
    mesh.register_committee("eur", 3, signers)
    mesh.require_verdict(0, sign_certificate("eur", 3, 1, "first", signers[:7]), ACCEPT)
    time.sleep(AGE_SECONDS + 2)
    result = mesh.run_command("registry", "prune", "--older-than", f"{AGE_SECONDS}s", "--json")
    print(result.stderr + result.stdout)
    if kept := json.loads(result.stdout)["inUseEpochs"]:
        return f"retention exited 0 and keeps the idle epochs {[epoch['epoch'] for epoch in kept]} as in use, although the node with the wrong clock was replaced"


run_scenario(scenario)
