#!/usr/bin/env python3
# Opens WatchEvidence through Client.Service, and calls Client.Close. CONTROL=1 also cancels the stream's context.
# Expected: Close closes the connections, and the open call ends with an error.
import os, subprocess
from harness import Mesh, run_scenario


def run_test(directory):
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "client_probe.go")
    subprocess.run(["go", "build", "-o", f"{directory}/probe", source], cwd=os.environ["QCMESH_SOURCE"], check=True, env={**os.environ, "CGO_ENABLED": "0"})
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    output = subprocess.check_output([f"{directory}/probe", "close", f"{mesh.directory}/client"], text=True, timeout=60).strip()
    return None if output == "ended" else output


run_scenario(run_test)
