#!/usr/bin/env python3
"""During an outage, one HTTP/2 connection sends a burst of JSON Verify calls with Content-Length, within the server's limit on streams.
TARGET=verifier bypasses the gateway. CONTROL=1 omits Content-Length."""
import json, os, subprocess, time
from harness import *

CALL_COUNT = int(os.environ.get("CALL_COUNT", 8000))
CALLER = """
const [url, path, identity] = process.argv.slice(1), fs = require('fs'), counts = {}, readFile = name => fs.readFileSync(`${identity}/${name}.pem`);
const bodies = JSON.parse(fs.readFileSync(path)).map(certificate => JSON.stringify({certificate}));
const session = require('http2').connect(url, {ca: readFile('ca'), cert: readFile('cert'), key: readFile('key'), maxSessionMemory: 1000});
const sendCall = body => new Promise(resolve => {
  let text = '';
  session.request({':method': 'POST', ':path': '/qcmesh.v1.VerifierService/Verify', 'content-type': 'application/json', ...process.env.CONTROL ? {} : {'content-length': body.length}})
    .on('data', data => text += data).on('error', () => {}).on('close', () => {
      const response = JSON.parse(text || '{"message":"reset"}'), outcome = response.verdict || response.message;
      resolve(counts[outcome] = (counts[outcome] || 0) + 1);
    }).end(body);
});
session.once('remoteSettings', () => Promise.all(bodies.map(sendCall)).then(() => { console.log(JSON.stringify(counts)); session.close(); }));
"""


def run_burst(directory):
    mesh, signers = Mesh(f"{directory}/mesh", 3, 3), create_signers("bank")
    mesh.start_until_ready(range(3))
    mesh.register_committee("bank", 1, signers)
    address = f"127.0.0.1:{BASE_PORT + 190}"
    mesh.processes["gateway"] = subprocess.Popen([os.environ.get("GATEWAY", QCMESH), "gateway", "--directory", mesh.directory, "--trust-local-users", "--listen", address], stderr=subprocess.DEVNULL)
    with open(f"{directory}/bodies.json", "w") as file:
        json.dump([sign_certificate("bank", 1, number + 1, "head", signers[:7]) for number in range(CALL_COUNT)], file)
    mesh.stop_nodes([1, 2])
    url = f"https://{mesh.endpoints[0]}" if os.environ.get("TARGET") == "verifier" else f"http://{address}"
    counts = json.loads(subprocess.check_output(["node", "-e", CALLER, url, f"{directory}/bodies.json", f"{mesh.directory}/client"]))
    print(counts)
    if set(counts) - {ACCEPT, HOLD}:
        return f"{CALL_COUNT} calls got {counts}, expected only verdicts"


run_scenario(run_burst)
