#!/usr/bin/env python3
"""One node of five has a rehearsal's received-updates/ in a restore. Its data/ is the real backup's, and the four other archives are real.
The rehearsal has declared the real signers clones. Expected: `restore` fails, or omits that update. MODE selects the rehearsal:
  killed: its nodes are killed during the `registry apply`.   first_release: it runs a884166, and the real mesh is upgraded later.
  upgrade: it runs this release, and the real mesh runs a884166 until the restore.
CONTROL=1 lets the rehearsal finish, with this release everywhere."""
import harness
from open.scenario_support import *

MODE = "control" if IS_CONTROL else os.environ.get("MODE", "killed")
PARENT = "rehearsed-parent"


def run_test(work_directory):
    current_release = first_release = harness.QCMESH
    if MODE in ("first_release", "upgrade"):
        harness.QCMESH = first_release = os.environ.get("RELEASE") or build_release(work_directory, "a884166")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line("eur", 1, signers)]
    mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))
    time.sleep(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "backup")
    real_directory, update_path = mesh.directory, f"{work_directory}/clones.jsonl"
    with open(update_path, "w") as file:
        file.write("\n".join(json.dumps({"lineage": line}) for line in [{"id": PARENT}] + [{"id": signer.id, "parents": [PARENT]} for signer in signers]))

    def get_archive_directory(node):
        parent = mesh.get_anchor_directory(node) if harness.QCMESH == current_release else f"{mesh.directory}/nodes/node-{node}"
        return f"{parent}/received-updates"

    def list_rehearsed_files(node):
        paths = glob.glob(f"{get_archive_directory(node)}/*.*")
        return sorted(path.rsplit(".", 1)[1] for path in paths if PARENT.encode() in open(path, "rb").read())

    harness.QCMESH = first_release if MODE == "first_release" else current_release
    for attempt in range(10):
        mesh.directory = shutil.copytree(real_directory, f"{work_directory}/rehearsal-{attempt}")
        mesh.start_with_resume(NODES)
        command = subprocess.Popen([harness.QCMESH, "registry", "apply", update_path, "--directory", mesh.directory] + ([] if MODE == "first_release" else ["--yes"]))
        while command.poll() is None and not (MODE == "killed" and any(map(list_rehearsed_files, NODES))):
            time.sleep(0.0005)
        time.sleep(0 if MODE == "killed" else 1)
        mesh.stop_nodes(NODES)
        command.kill()
        command.wait()
        files = {node: list_rehearsed_files(node) for node in NODES}
        print(f"rehearsal {attempt}: {files}")
        if holders := [node for node in NODES if files[node] and (MODE != "killed" or files[node] == ["update"])]:
            break
    else:
        raise RuntimeError("setup: no node has the rehearsal's update")
    rehearsed_archive, mesh.directory = get_archive_directory(holders[0]), real_directory

    harness.QCMESH = first_release if MODE == "upgrade" else current_release
    mesh.start_with_resume(NODES)
    accept_first_digest(mesh, signers)
    real_archive = get_archive_directory(holders[0])
    time.sleep(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    harness.QCMESH = current_release
    mesh.restore_snapshot(NODES, "backup")
    replace_tree(rehearsed_archive, real_archive)
    mesh.start_nodes(NODES)
    wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), 10)
    result = mesh.run_command("restore", "--all", must_succeed=False)
    print(result.returncode, result.stdout, result.stderr)
    if result.returncode:
        if "rehearsal" not in result.stderr:
            raise RuntimeError("the restore failed for another cause")
        return None
    mesh.apply_registry([build_epoch_line("eur", 2, signers)], must_succeed=False)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "head", signers))
    mesh.stop_nodes(NODES, signal.SIGTERM)  # Only a checkpoint copies the newest commits to data/.
    parents = [path for path in glob.glob(f"{mesh.get_data_directory((holders[0] + 1) % 5)}/*") if os.path.isfile(path) and PARENT.encode() in open(path, "rb").read()]
    if parents:
        return f"the rehearsal's parent is in the real registry; a certificate of the next epoch with 11 signers gets {describe_response(response)}"


run_scenario(run_test)
