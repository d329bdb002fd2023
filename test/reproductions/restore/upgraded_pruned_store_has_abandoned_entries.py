#!/usr/bin/env python3
# Under the release a884166, the only surviving disk of a restore has a damaged registry entry, and an epoch is pruned afterwards. The mesh is then upgraded.
# Expected: the entries behind the damaged one reach no other node. That disk's node names the remedy, and the mesh runs after it. CONTROL=1 omits the damage.
import glob, harness, re
from open.scenario_support import *

SURVIVOR = 2


def get_log_size(mesh, node):
    return int(mesh.get_status(node).get("checkpoint", {}).get("size", 0))


def run_test(work_directory):
    current_release, harness.QCMESH = harness.QCMESH, build_release(work_directory, "a884166")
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
    mesh.restore_snapshot(set(NODES) - {SURVIVOR}, "backup")
    for path in [] if IS_CONTROL else glob.glob(f"{mesh.get_data_directory(SURVIVOR)}/*"):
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
    sizes, waiting_for = [get_log_size(mesh, node) for node in NODES], mesh.get_status(SURVIVOR).get("waitingFor", "")
    print(f"log size {size} -> {sizes}; node-{SURVIVOR} waits for {waiting_for!r}")
    if any(sizes[node] > size for node in NODES if node != SURVIVOR):
        return f"the upgrade added {sizes[0] - size} abandoned entries to the log of other nodes"
    if "empty this node's data directory" in waiting_for:
        mesh.stop_nodes([SURVIVOR])
        shutil.rmtree(mesh.get_data_directory(SURVIVOR))
        mesh.start_nodes([SURVIVOR])
    if not mesh.wait_until_ready(NODES, 30) or get_log_size(mesh, 0) != size:
        return "the mesh does not start with its own log"


run_scenario(run_test)
