#!/usr/bin/env python3
"""One HTTP/2 connection to a gateway sends 200 Verify calls a second, alternating between two groups.
Group 1 is paused (FAULT=pause) or slow (FAULT=slow). Group 0's calls must not wait for it. CONTROL=1 uses one connection per group."""
import json, os, signal, subprocess, threading, time
from harness import *

CALL_COUNT, FAULT = int(os.environ.get("CALL_COUNT", 3000)), os.environ.get("FAULT", "slow")
CALLER = """
const http2 = require('http2'), [url, path, connectionCount, intervalMs] = process.argv.slice(1), bodies = JSON.parse(require('fs').readFileSync(path));
const sessions = Array.from({length: connectionCount}, () => http2.connect(url));
const sendCall = index => new Promise(resolve => {
  const start = Date.now(); let text = '';
  const call = sessions[index % connectionCount].request({':method': 'POST', ':path': '/qcmesh.v1.VerifierService/Verify', 'content-type': 'application/json'});
  call.on('data', data => text += data).on('error', () => {}).on('close', () => {
    const response = JSON.parse(text || '{"code":"reset"}');
    resolve([response.verdict == 'VERDICT_HOLD' ? response.reason : response.verdict || response.code, Date.now() - start]);
  }).end(JSON.stringify({certificate: bodies[index]}));
});
Promise.all(bodies.map((_, index) => new Promise(resolve => setTimeout(resolve, index * intervalMs)).then(() => sendCall(index))))
  .then(results => { console.log(JSON.stringify(results)); sessions.forEach(session => session.close()); });
"""


def run_calls(directory):
    mesh, signers = Mesh(f"{directory}/mesh", 6, 3), create_signers("bank")
    mesh.start_until_ready(range(6))
    mesh.register_committee("bank", 1, signers)
    rounds, round_number = ([], []), 0
    while min(map(len, rounds)) < CALL_COUNT // 2:
        round_number += 1
        owners = mesh.call_method(0, "GetRecord", {"committee": "bank", "epoch": 1, "round": round_number})["owners"]
        rounds["node-0" not in owners].append(round_number)
    with open(f"{directory}/bodies.json", "w") as file:
        json.dump([sign_certificate("bank", 1, number, "head", signers[:7]) for pair in zip(*rounds) for number in pair], file)
    address = f"127.0.0.1:{BASE_PORT + 190}"
    gateway = subprocess.Popen([os.environ.get("GATEWAY", QCMESH), "gateway", "--directory", mesh.directory, "--trust-local-users", "--listen", address], stderr=subprocess.DEVNULL)
    mesh.processes["gateway"] = gateway
    time.sleep(2)
    is_finished = threading.Event()

    def signal_group(number):
        for node in (3, 4, 5):
            mesh.processes[node].send_signal(number)

    def inject_fault():
        is_finished.wait(2)
        while not is_finished.is_set():
            signal_group(signal.SIGSTOP)
            is_finished.wait(float(os.environ.get("PAUSE_SECONDS", 0.8)) if FAULT == "slow" else None)
            signal_group(signal.SIGCONT)
            is_finished.wait(float(os.environ.get("RUN_SECONDS", 0.01)))

    fault = threading.Thread(target=inject_fault, daemon=True)
    fault.start()
    output = subprocess.check_output(["node", "-e", CALLER, f"http://{address}", f"{directory}/bodies.json",
                                      "2" if os.environ.get("CONTROL") else "1", os.environ.get("INTERVAL_MS", "5")])
    is_finished.set()
    fault.join()
    results = json.loads(output)
    for group in (1, 0):
        outcomes, latencies = zip(*results[group::2])
        counts, latencies = {outcome: outcomes.count(outcome) for outcome in set(outcomes)}, sorted(latencies)
        summary = f"group {group}: {counts}, median {latencies[len(latencies) // 2]} ms, maximum {latencies[-1]} ms, {sum(value > 1000 for value in latencies)} over 1 s"
        print(summary)
    if latencies[-1] > 1000 or set(counts) != {ACCEPT}:
        return f"the healthy {summary}"


run_scenario(run_calls)
