#!/usr/bin/env python3
# An administrator's watch is stopped with SIGTERM as soon as it has printed a proof. Whole machines are then rolled back and restored.
# Expected (docs/operations.md): the journal has the proof, or the watch has warned. CONTROL=1 waits 2 s before the signal.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "images")
    watch = subprocess.Popen([QCMESH, "evidence", "watch", "--resume-file", f"{work_directory}/resume.json", "--directory", mesh.directory], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    time.sleep(1)
    accept_first_digest(mesh, signers)
    threading.Thread(target=mesh.decide_certificate, args=(0, sign_second_digest(signers))).start()
    for _ in range(3):
        print(watch.stdout.readline().strip()[:70])
    time.sleep(2 if IS_CONTROL else 0)
    watch.terminate()
    warnings = watch.communicate()[1]
    print("exit status", watch.returncode, repr(warnings))
    restart_from_machines(mesh, NODES, "images")
    require_hold(mesh, NODES)
    mesh.run_command("restore", "--all", "--yes")
    if not warnings:
        return check_quarantine(mesh, signers)


run_with_both_anchor_settings(run_test)
