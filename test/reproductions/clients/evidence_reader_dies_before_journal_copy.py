#!/usr/bin/env python3
# An administrator pipes an evidence command into `head` while the mesh has 220 proofs. SIGPIPE ends the command before it has copied them to admin/journal/,
# with no warning. After a rollback of whole machines and `restore --all`, the signer whose proof it printed counts again.
# COMMAND is "export" (default), "watch --json" or "list --json". CONTROL=1 reads all of the output.
from open.scenario_support import *

COMMITTEE_COUNT = 20


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    committees = {f"bank-{index}": create_signers(f"bank-{index}") for index in range(COMMITTEE_COUNT)}
    for name, signers in committees.items():
        mesh.register_committee(name, 1, signers)
    save_stopped_machines(mesh, NODES, "image")
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "first", signers), ACCEPT)
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "second", signers), REFUSE)
    require_condition(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 11 * COMMITTEE_COUNT, "stored evidence")
    reader = subprocess.Popen(["cat"] if IS_CONTROL else ["head", "-c", "2000"], stdin=subprocess.PIPE, stdout=open(f"{work_directory}/output", "w"))
    command = subprocess.Popen([QCMESH, "evidence", *os.environ.get("COMMAND", "export").split(), "--directory", mesh.directory], stdout=reader.stdin)
    reader.stdin.close()
    if not wait_until(lambda: command.poll() is not None, 5):
        command.terminate()
    print("exit status", command.wait(), "journal", glob.glob(f"{mesh.directory}/admin/journal/*.proofs"))
    reader.wait()
    output = open(f"{work_directory}/output").read()
    name = next(name for name in committees if f"{name}/signer" in output)
    restart_from_machines(mesh, NODES, "image")
    require_hold(mesh, NODES)
    mesh.run_command("restore", "--all", "--yes")
    mesh.apply_registry([build_epoch_line(name, 2, committees[name])])
    response = mesh.decide_certificate(0, sign_certificate(name, 2, 1, "third", committees[name]), 15)
    if response.get("verdict") == ACCEPT:
        return f"the signers of {name}, whose proofs an administrator's command had printed, count again: {describe_response(response)}"
    if response.get("verdict") != REFUSE:
        raise RuntimeError(f"setup: got {describe_response(response)}, expected a verdict")


run_with_both_anchor_settings(run_test)
