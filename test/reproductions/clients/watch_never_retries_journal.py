#!/usr/bin/env python3
# An administrator's `evidence watch` prints proofs, and the mesh restarts before the watch has copied them to admin/journal/.
# The watch warns once and keeps running beside the healthy mesh, but never repeats the copy. After a later rollback
# of whole machines and `restore --all`, the signers count again. CONTROL=1 restarts the mesh 3 s after the proofs.
import atexit
from leads.rollback_support import *


def run_test(work_directory):
    mesh, nodes, signers = Mesh(f"{work_directory}/mesh"), range(5), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, "image")
    mesh.start_until_ready(nodes)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    watch = subprocess.Popen([QCMESH, "evidence", "watch", "--directory", mesh.directory], stdout=subprocess.PIPE, text=True)
    atexit.register(watch.kill)
    time.sleep(3)
    watch.send_signal(signal.SIGSTOP)  # The proof is then stored before the watch reads it.
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "second", signers[:1]), REFUSE)
    if not wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 1, 20):
        raise RuntimeError("setup: expected 1 stored proof")
    watch.send_signal(signal.SIGCONT)
    print(watch.stdout.readline(), end="")
    if os.environ.get("CONTROL"):
        time.sleep(3)
    mesh.stop_nodes(nodes)
    time.sleep(3)
    mesh.start_until_ready(nodes)
    wait_until(lambda: glob.glob(f"{mesh.directory}/admin/journal/*.proofs"), 30)
    if watch.poll() is not None:
        raise RuntimeError(f"setup: the watch exited with status {watch.returncode}")
    watch.terminate()
    watch.wait()

    mesh.stop_nodes(nodes)
    roll_back_machines(mesh, nodes, "image")
    start_after_rollback(mesh, nodes)
    mesh.run_command("restore", "--all", "--yes")
    mesh.register_committee("eur", 2, signers)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "third", signers[:7]))
    if response.get("verdict") == ACCEPT:
        return f"a signer whose proof the administrator's watch had printed counts again: {describe_response(response)}"
    if response.get("verdict") != REFUSE:
        raise RuntimeError(f"setup: got {describe_response(response)}, expected a verdict")


run_with_both_anchor_settings(run_test)
