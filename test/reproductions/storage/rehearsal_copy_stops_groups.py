#!/usr/bin/env python3
# Rehearses a recovery: a backup of the mesh runs in an isolated network. One of its nodes then starts at another address beside the real mesh.
# Expected: that copy exits 78 and does not affect the mesh. CONTROL=1 leaves out the rehearsal. Needs root for unshare.
import json, os, shutil, signal, subprocess, time
from harness import *

NODES, COPIED_NODE, COPY_PORT_OFFSET = range(10), 7, 100
REHEARSAL = """
ip link set lo up
for start in 1 2 3; do
  pids=
  for node in 0 1 2 3 4 5 6 7 8 9; do "$0" node --directory "$1" --id node-$node 2>>"$1/rehearsal.log" & pids="$pids $!"; done
  "$0" resume --yes --directory "$1"
  for attempt in $(seq 200); do [ "$(grep -c '"recovered"' "$1/rehearsal.log")" -ge $((start * 10)) ] && break; sleep 0.1; done
  sleep 5; kill $pids; wait
done 2>/dev/null
[ "$(grep -c '"recovered"' "$1/rehearsal.log")" -ge 30 ]
"""


def run_test(work_directory):
    mesh, copy_directory = Mesh(f"{work_directory}/mesh", node_count=len(NODES)), f"{work_directory}/copy"
    mesh.start_until_ready(NODES)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    certificates = [sign_certificate("eur", 1, mesh.find_round("eur", 1, group), "release", signers[:7]) for group in (0, 1)]
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.copytree(mesh.directory, copy_directory)
    mesh.start_until_ready(NODES)
    if os.environ.get("CONTROL") != "1":
        subprocess.run(["unshare", "--net", "sh", "-c", REHEARSAL, QCMESH, copy_directory], check=True)
    for certificate in certificates:
        mesh.require_verdict(0, certificate, ACCEPT)

    config_path = f"{copy_directory}/nodes/node-{COPIED_NODE}/config.json"
    with open(config_path) as file:
        config = json.load(file)
    for name, address in config["listen"].items():
        config["listen"][name] = f"127.0.0.1:{int(address.rsplit(':', 1)[1]) + COPY_PORT_OFFSET}"
    with open(config_path, "w") as file:
        json.dump(config, file)
    copy = subprocess.Popen([QCMESH, "node", "--directory", copy_directory, "--id", f"node-{COPIED_NODE}"], stderr=subprocess.DEVNULL)
    has_exited = wait_until(lambda: copy.poll() is not None, 8)
    copy.kill()
    print(f"the copy {'exited with status ' + str(copy.wait()) if has_exited else 'did not exit within 8 s, and was killed'}")
    copy.wait()
    time.sleep(3)

    responses = [mesh.decide_certificate(0, certificate, 6) for certificate in certificates]
    print(*(f"group {group}: {describe_response(response)}" for group, response in enumerate(responses)), sep="\n")
    if any(response.get("verdict") != ACCEPT for response in responses):
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_nodes(NODES)
        mesh.wait_until_ready(NODES, 8)
        print(*(f"node-{node} waits for: {mesh.get_status(node).get('waitingFor')}" for node in (0, 5)), sep="\n")
        waiting = [node for node in NODES if mesh.get_status(node).get("needsRestore")]
        return f"one copy at another address made the mesh hold; after a restart, nodes {waiting} need a restore, although no disk is stale"


run_scenario(run_test)
