#!/usr/bin/env python3
"""Approvers sign with the history that QCMESH_SIGNING_HISTORY names. A later job sets that variable from an unset one, so it is empty,
and signs another digest for the same round. Expected: `sign` fails, as it does for an empty --history, and no key is quarantined.
CONTROL=1 keeps its value.
"""
import json, os, subprocess
from harness import *


def scenario(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    key_paths = [f"{work_directory}/{name}.pem" for name in "abc"]
    lines = [json.loads(mesh.run_command("keygen", "--output", path, "--id", f"approver-{index}").stdout) for index, path in enumerate(key_paths)]
    mesh.apply_registry(lines + [{"committee": {"name": "eur", "epoch": 1, "threshold": 3, "members": [line["lineage"]["id"] for line in lines]}}])
    os.mkdir(home := f"{work_directory}/home")

    def sign_message(text, history, *flags):
        environment = {"HOME": home, "QCMESH_SIGNING_HISTORY": history}
        return subprocess.run([QCMESH, "sign", "--directory", mesh.directory, "--committee", "eur", "--epoch", "1", "--round", "1", "--message", text,
                               *flags, *key_paths], env=environment, text=True, capture_output=True)

    history = f"{work_directory}/history"
    mesh.require_verdict(0, json.loads(sign_message("release A", history, "--create-history").stdout), ACCEPT)
    second = sign_message("release B", history if os.environ.get("CONTROL") else "")
    print(f"second sign: exit status {second.returncode}: {second.stderr.strip()}")
    if second.returncode == 0:
        return f"expected `sign` to fail; it signed a second digest: {describe_response(mesh.decide_certificate(0, json.loads(second.stdout)))}"


run_scenario(scenario)
