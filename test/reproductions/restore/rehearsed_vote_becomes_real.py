#!/usr/bin/env python3
"""In a rehearsal on a copy of the backup, the nodes are killed during a `registry apply` that makes the real signers clones.
A disk that has voted for that entry, but has not learned it, then reaches the real mesh. Expected: the real registry never has that update. MODE selects the use of the disk:
  restore: all data/ directories are rolled back, and `restore --all` runs.   cold: the four other disks are intact, and all nodes start.
  warm: that node alone restarts, and a rolling restart follows.
PRUNE=1 adds a seal and a prune of the real epoch to the update.
CONTROL=1 kills them a second after the command. AFTER_EXIT=1 kills them as soon as it has succeeded."""
from harness import *

NODES, MODE = range(5), os.environ.get("MODE", "restore")
PARENT, IS_CONTROL = "rehearsed-parent", os.environ.get("CONTROL")


def run_test(directory):
    mesh, signers = Mesh(f"{directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    time.sleep(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "backup")
    shutil.copytree(mesh.directory, f"{directory}/rehearsal")
    for _ in range(3):
        mesh.start_until_ready(NODES)
        mesh.require_verdict(0, sign_certificate("eur", 1, 1, "paid", signers), ACCEPT)
        time.sleep(0.5)
        mesh.stop_nodes(NODES, signal.SIGTERM)

    real_directory, update_path = mesh.directory, f"{directory}/clones.jsonl"
    with open(update_path, "w") as file:
        file.write("\n".join(json.dumps({"lineage": line}) for line in [{"id": PARENT}] + [{"id": signer.id, "parents": [PARENT]} for signer in signers]))
        for kind in ("seal", "prune") if os.environ.get("PRUNE") else ():
            file.write("\n" + json.dumps({kind: {"committee": "eur", "epoch": 1, "throughRound": 1000}}))

    def count_names(pattern):
        return sum(open(path, "rb").read().count(PARENT.encode()) for path in glob.glob(pattern) if "RESERVE" not in path)

    base_count = len(glob.glob(f"{directory}/rehearsal/anchors/node-4/received-updates/*"))
    for attempt in range(40):
        mesh.directory = shutil.copytree(f"{directory}/rehearsal", f"{directory}/rehearsal-{attempt}")
        mesh.start_with_resume(NODES)
        command = subprocess.Popen([QCMESH, "registry", "apply", "--yes", update_path, "--directory", mesh.directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if IS_CONTROL or os.environ.get("AFTER_EXIT"):
            command.wait()
        while command.poll() is None and not glob.glob(f"{mesh.directory}/anchors/node-4/received-updates/*")[base_count:]:
            time.sleep(0.0005)
        time.sleep(1 if IS_CONTROL else 0)
        mesh.stop_nodes(NODES)
        command.kill()
        command.wait()
        mesh.checkpoint_nodes(NODES)
        # One copy of the update has 12 names. A node that has learned the entry has a second one.
        counts = {node: count_names(f"{mesh.get_data_directory(node)}/*") for node in NODES}
        print(f"rehearsal {attempt}: {counts}")
        if voters := [node for node in NODES if counts[node] == 12 or IS_CONTROL]:
            break
    else:
        raise RuntimeError("no kill fell between a vote and its entry")
    node = voters[0]
    rehearsed_data, mesh.directory = mesh.get_data_directory(node), real_directory

    if MODE == "restore":
        mesh.restore_snapshot(NODES, "backup")
    if MODE == "warm":
        mesh.start_until_ready(NODES)
        mesh.stop_nodes([node])
    mesh.replace_data(node, rehearsed_data)
    mesh.start_nodes([node] if MODE == "warm" else NODES)
    if MODE == "restore":
        wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), 30)
        result = mesh.run_command("restore", "--all", must_succeed=False)
        print(result.returncode, result.stdout, result.stderr)
        if result.returncode:
            return None
    if not mesh.wait_until_ready(NODES):
        raise RuntimeError("the nodes are not ready")
    if MODE == "warm":  # A restart of the proposer makes it run phase 1 again.
        for other in NODES:
            mesh.stop_nodes([other], signal.SIGTERM)
            mesh.start_until_ready([other])
    mesh.apply_registry([{"committee": {"name": "eur", "epoch": 2, "threshold": 7, "members": [signer.id for signer in signers]}}], must_succeed=False)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "head", signers))
    print("the accepted release:", describe_response(mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "paid", signers))))
    if any(signer["status"] == "SIGNER_STATUS_SHARED_LINEAGE" for signer in response["signers"]):
        return f"the rehearsal's parent is in the real registry; a certificate with 11 signers gets {describe_response(response)}"


run_scenario(run_test)
