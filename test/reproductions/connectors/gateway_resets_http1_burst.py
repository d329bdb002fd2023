#!/usr/bin/env python3
"""Node.js sends a burst of Verify calls to a gateway with fetch, which opens a connection for each. CONTROL=1 sends 900."""
import json, os, subprocess, time
from harness import *

CALL_COUNT = 900 if os.environ.get("CONTROL") else int(os.environ.get("CALL_COUNT", 1500))
CALLER = """
const [url, path] = process.argv.slice(1), counts = {};
Promise.all(JSON.parse(require('fs').readFileSync(path)).map(certificate =>
  fetch(url, {method: 'POST', headers: {'content-type': 'application/json'}, body: JSON.stringify({certificate}), signal: AbortSignal.timeout(30000)})
    .then(response => response.json()).then(response => response.verdict || response.code, error => error.cause?.code || error.name)
    .then(outcome => counts[outcome] = (counts[outcome] || 0) + 1))).then(() => { console.log(JSON.stringify(counts)); process.exit(); });
setTimeout(() => {}, 40000);
"""


def run_burst(directory):
    mesh, signers = Mesh(f"{directory}/mesh", 3, 3), create_signers("bank")
    mesh.start_until_ready(range(3))
    mesh.register_committee("bank", 1, signers)
    address = f"127.0.0.1:{BASE_PORT + 190}"
    mesh.processes["gateway"] = subprocess.Popen([os.environ.get("GATEWAY", QCMESH), "gateway", "--directory", mesh.directory, "--trust-local-users", "--listen", address])
    with open(f"{directory}/bodies.json", "w") as file:
        json.dump([sign_certificate("bank", 1, number + 1, "head", signers[:7]) for number in range(CALL_COUNT)], file)
    time.sleep(2)
    counts = json.loads(subprocess.check_output(["node", "-e", CALLER, f"http://{address}/qcmesh.v1.VerifierService/Verify", f"{directory}/bodies.json"]))
    print(counts)
    if set(counts) - {ACCEPT, HOLD}:
        return f"{CALL_COUNT} calls got {counts}, expected only verdicts"


run_scenario(run_burst)
