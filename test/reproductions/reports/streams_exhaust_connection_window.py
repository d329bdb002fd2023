#!/usr/bin/env python3
# A stock gRPC-Go client sends certificates on 8 VerifyStreams, and calls GetRecord for each response, all on one connection to a healthy verifier.
# Expected: all calls finish, since one HTTP/2 connection can carry all of an identity's calls and streams. CONTROL=1 gives GetRecord its own connection.
import json, os, subprocess
from harness import *

STREAM_COUNT, REQUEST_COUNT = os.environ.get("STREAM_COUNT", "8"), os.environ.get("REQUEST_COUNT", "10000")


def scenario(work_directory):
    source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "stream_window_client.go")
    subprocess.run(["go", "build", "-o", f"{work_directory}/client", source_path], cwd=os.environ["QCMESH_SOURCE"], env=os.environ | {"CGO_ENABLED": "0"}, check=True)
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("bank")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    with open(f"{work_directory}/certificates.jsonl", "w") as file:
        for round_number in range(2000):
            print(json.dumps(sign_certificate("eur", 1, round_number, "release", signers[:7])), file=file)
    result = subprocess.run([f"{work_directory}/client", f"{mesh.directory}/client", file.name, STREAM_COUNT, REQUEST_COUNT,
                             "separate" if os.environ.get("CONTROL") else "shared"], capture_output=True, text=True, timeout=200)
    print(result.stdout + result.stderr, end="")
    if result.returncode not in (0, 1):
        raise RuntimeError(f"the client exited with status {result.returncode}")
    return result.returncode and f"the connection stalled: {result.stdout.splitlines()[0]}"


run_scenario(scenario)
