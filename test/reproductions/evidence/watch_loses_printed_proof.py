#!/usr/bin/env python3
# An administrator's watch prints a proof, and all machines fail before its second read, which copies the proof to admin/journal/. They return from older images.
# The watch still runs, but does not save the proof that it has. After `restore --all` the signer counts again. CONTROL=1 stops the machines 3 s later.
from open.scenario_support import *
from clients.client_support import start_process


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    watch = start_process([QCMESH, "evidence", "watch", "--directory", mesh.directory], stdout=subprocess.PIPE, text=True)
    time.sleep(3)
    watch.send_signal(signal.SIGSTOP)  # The proof is then stored before the watch reads it.
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "second", signers[:1]), REFUSE)
    require_condition(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 1, "stored evidence")
    watch.send_signal(signal.SIGCONT)
    line = watch.stdout.readline()
    if IS_CONTROL:
        time.sleep(3)
    restart_from_machines(mesh, NODES, "image")
    print(line, end="")
    require_hold(mesh, NODES)
    time.sleep(5)
    mesh.run_command("restore", "--all", "--yes")
    return check_quarantine(mesh, signers) and "a signer whose proof the administrator's watch had printed counts again"


run_with_both_anchor_settings(run_test)
