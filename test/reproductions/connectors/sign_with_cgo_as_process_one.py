#!/usr/bin/env python3
# qcmesh is built as the README says, which enables cgo where a C compiler exists. `sign --payload` runs as PID 1, as in a container. Needs root.
# Expected: a certificate. CONTROL=1 omits the PID namespace.
import os, subprocess
from harness import *


def run_test(work_directory):
    subprocess.run(["go", "install", "./cmd/qcmesh"], cwd=os.environ["QCMESH_SOURCE"], env={**os.environ, "GOBIN": work_directory, "CGO_ENABLED": "1"}, check=True)
    program = f"{work_directory}/qcmesh"
    subprocess.run([program, "keygen", "--output", "a.pem"], cwd=work_directory, check=True, capture_output=True)
    result = subprocess.run(["unshare", "--fork", *([] if os.environ.get("CONTROL") else ["--pid"]), program, "sign", "--committee", "eur", "--epoch", "1",
                             "--round", "1", "--payload", "-", "a.pem"], cwd=work_directory, input="release", text=True, capture_output=True)
    if result.returncode != 0:
        return f"sign exited with status {result.returncode}: {result.stderr.strip()}"


run_scenario(run_test)
