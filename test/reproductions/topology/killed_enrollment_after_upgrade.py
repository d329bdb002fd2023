#!/usr/bin/env python3
# A mesh is upgraded from the first release, and the changelog's step `authority enroll` is killed once a node has its update. Needs Go and the Git history.
# Expected: the same command succeeds when it is run again, and the registry can be changed. CONTROL=1 creates the mesh with the current binary.
import harness
from harness import *


def check_enrollment(work_directory):
    if os.environ.get("CONTROL") != "1":
        harness.QCMESH = build_release(work_directory, os.environ.get("COMMIT", "bbf142f"))
    mesh, nodes = Mesh(f"{work_directory}/mesh"), range(5)
    mesh.start_until_ready(nodes)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    harness.QCMESH = QCMESH
    mesh.start_with_resume(nodes)
    key_arguments = ["--recovery-key", f"{work_directory}/recovery.pem"]
    command = subprocess.Popen([QCMESH, "authority", "enroll", *key_arguments, "--directory", mesh.directory], stdout=subprocess.DEVNULL)
    patterns = [f"{mesh.get_anchor_directory(node)}/received-updates/*.entry" for node in nodes]
    while not any(map(glob.glob, patterns)) and command.poll() is None:
        pass
    command.kill()
    if command.wait() == 0:
        raise RuntimeError("setup: the enrollment finished before the kill")
    time.sleep(1)
    results = [mesh.run_command("authority", "enroll", *key_arguments, must_succeed=False) for _ in range(2)]
    if results[-1].returncode != 0:
        results += [mesh.run_command(*arguments, must_succeed=False) for arguments in (
            ["authority", "rotate", "--yes", *key_arguments], ["topology", "activate"], ["restore", "--all"])]
    results.append(mesh.apply_registry([{"lineage": {"id": "bank-1/hsm"}}], must_succeed=False))
    for result in results:
        print(result.args[1:3], "exit status", result.returncode, result.stderr.strip())
    if results[0].returncode != 0 or results[-1].returncode != 0:
        return f"the second `authority enroll` exited with status {results[0].returncode}, and `registry apply` with {results[-1].returncode}; expected 0"


run_scenario(check_enrollment)
