#!/usr/bin/env python3
"""A verifier pauses for 4 s while Client.Service streams send it 800 requests a second. CONTROL=1 pauses it for 1 s."""
from harness import *

def scenario(work):
    shutil.copy(os.path.dirname(os.path.abspath(__file__)) + "/pause_probe.go.txt", f"{work}/main.go")
    subprocess.run(["go", "build", "-C", os.environ["QCMESH_SOURCE"], "-o", f"{work}/probe", f"{work}/main.go"], check=True, env={**os.environ, "CGO_ENABLED": "0"})
    mesh = Mesh(f"{work}/mesh")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, create_signers("eur"))
    probe = subprocess.Popen([f"{work}/probe", f"{mesh.directory}/client"], stdout=subprocess.PIPE, text=True)
    time.sleep(2)
    mesh.processes[0].send_signal(signal.SIGSTOP)
    time.sleep(1 if os.environ.get("CONTROL") else 4)
    mesh.processes[0].send_signal(signal.SIGCONT)
    if errors := probe.communicate()[0].splitlines():
        return f"{len(errors)} of 8 streams ended: {errors[0]}"

run_scenario(scenario)
