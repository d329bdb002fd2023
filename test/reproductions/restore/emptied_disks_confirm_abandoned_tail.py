#!/usr/bin/env python3
# As remedy_confirms_abandoned_tail.py, with one salvaged disk. Two other nodes are then emptied.
# Expected: the abandoned entries reach no other node. CONTROL=1 empties only one.
import glob, harness, re
from open.scenario_support import *

SURVIVORS = [2]


def get_log_size(mesh, node):
    return int(mesh.get_status(node).get("checkpoint", {}).get("size", 0))


def run_test(work_directory):
    current_release, harness.QCMESH = harness.QCMESH, os.environ.get("RELEASE") or build_release(work_directory, "a884166")
    mesh = Mesh(f"{work_directory}/mesh")

    def apply_lines(lines):
        mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))

    def register_committee(name):
        signers = create_signers(name)
        apply_lines([{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line(name, 1, signers)])
        return signers

    mesh.start_until_ready(NODES)
    register_committee("eur")
    mesh.create_snapshot(NODES, "backup")
    usd_signers = register_committee("usd")
    for signer in usd_signers:  # Each equivocation adds a proof and a marker to the log.
        for text in ("first", "second"):
            mesh.require_verdict(0, sign_certificate("usd", 1, 1, text, [signer]), REFUSE)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(set(NODES) - set(SURVIVORS), "backup")
    for path in [path for node in SURVIVORS for path in glob.glob(f"{mesh.get_data_directory(node)}/*")]:
        with open(path, "r+b") as file:
            for match in re.finditer(re.escape(usd_signers[0].id.encode()), file.read()):  # An acceptor has the entry twice.
                file.seek(match.start())
                file.write(b"?")
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all("restore" in mesh.get_status(node).get("waitingFor", "") for node in NODES), 30):
        raise RuntimeError("the nodes do not wait for a restore")
    mesh.run_command("restore", "--all")
    apply_lines([{kind: {"committee": "eur", "epoch": 1, "throughRound": 2**64 - 1}} for kind in ("seal", "prune")])
    wait_for_registry(mesh, NODES)
    time.sleep(3)  # The prune runs in the background.
    size = get_log_size(mesh, 0)
    mesh.stop_nodes(NODES, signal.SIGTERM)

    harness.QCMESH = current_release
    mesh.start_nodes(NODES)
    mesh.wait_until_ready(NODES, 10)
    print(f"log size {size} -> {[get_log_size(mesh, node) for node in NODES]}")
    if get_log_size(mesh, 0) != size or not all("empty this node's" in mesh.get_status(node).get("waitingFor", "") for node in SURVIVORS):
        raise RuntimeError(f"setup: {[mesh.get_status(node).get('waitingFor') for node in NODES]}")
    nodes = [4] if os.environ.get("CONTROL") else [3, 4]
    mesh.stop_nodes(nodes)
    for node in nodes:
        mesh.replace_data(node, None)
    mesh.start_nodes(nodes)
    mesh.wait_until_ready(NODES, 8)
    print(f"emptied {nodes}: {[get_log_size(mesh, node) for node in NODES]}")
    if get_log_size(mesh, 0) != size:
        return f"two emptied disks added {get_log_size(mesh, 0) - size} abandoned entries to the log of the intact nodes"
    if not os.environ.get("CONTROL"):
        if not wait_until(lambda: "restore --group 0" in mesh.get_status(SURVIVORS[0]).get("waitingFor", ""), 30):
            return f"the salvaged node waits for {mesh.get_status(SURVIVORS[0]).get('waitingFor')!r}, expected a restore"
        mesh.run_command("restore", "--group", "0")


run_scenario(run_test)
