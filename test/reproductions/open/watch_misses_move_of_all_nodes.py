#!/usr/bin/env python3
# All five nodes move to other hosts while `evidence watch` is paused on an auditor's machine.
# Expected: the watch prints a later proof, or exits. CONTROL=1 leaves two nodes at their addresses.
from pathlib import Path
from scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.run_command("identity", "issue", "auditor/risk", "--output", f"{work_directory}/auditor/client")
    output_path, resume_path = Path(work_directory, "watch.txt"), Path(work_directory, "watch.json")
    with output_path.open("w") as output:
        watch = mesh.processes["watch"] = subprocess.Popen(
            [QCMESH, "evidence", "watch", "--resume-file", resume_path, "--directory", f"{work_directory}/auditor"], stdout=output, stderr=subprocess.DEVNULL)
    require_condition(resume_path.exists, "the watch")
    watch.send_signal(signal.SIGSTOP)
    for node in NODES[:3] if IS_CONTROL else NODES:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}", "--host", f"127.0.0.1{node}")
        mesh.load_endpoints()
        mesh.start_until_ready([node])
    watch.send_signal(signal.SIGCONT)
    accept_first_digest(mesh, signers)
    mesh.require_verdict(0, sign_second_digest(signers), REFUSE)
    if not wait_until(lambda: signers[4].id in output_path.read_text() or watch.poll(), 15):
        return "the watch still runs without the proof after 15 s"


run_scenario(run_test)
