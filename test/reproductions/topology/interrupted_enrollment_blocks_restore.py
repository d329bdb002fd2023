#!/usr/bin/env python3
# `authority enroll` is killed after it has sent its update. Group 0 loses three disks before the command runs again.
# Expected: some sequence of restore, enroll and rotate reactivates the group. CONTROL=1 lets the enrollment finish.
from harness import *


def check_restore_possible(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    key_arguments = ["--recovery-key", f"{work_directory}/recovery.pem"]
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    pattern = f"{mesh.directory}/anchors/*/received-updates/*.update"
    file_count, checkpoint = len(glob.glob(pattern)), mesh.get_status(0)["checkpoint"]
    with subprocess.Popen([QCMESH, "authority", "enroll", *key_arguments, "--directory", mesh.directory]) as enrollment:
        while not os.environ.get("CONTROL") and enrollment.poll() is None:
            if len(glob.glob(pattern)) > file_count:
                enrollment.send_signal(signal.SIGSTOP)
                time.sleep(2)
                enrollment.kill()
                break
    if enrollment.returncode == 0 and not os.environ.get("CONTROL"):
        raise RuntimeError("setup: the enrollment finished before the kill")
    if mesh.get_status(0)["checkpoint"] == checkpoint:
        raise RuntimeError("setup: the log lacks the enrollment")
    mesh.stop_nodes(range(5))
    for node in (2, 3, 4):
        mesh.replace_data(node, None)
    mesh.start_nodes(range(5))
    wait_until(lambda: all("bootId" in mesh.get_status(node) for node in range(5)), 30)
    for arguments in (["restore", "--all"], ["authority", "enroll", *key_arguments], ["authority", "rotate", *key_arguments], ["restore", "--all"]):
        result = mesh.run_command(*arguments, "--timeout", "10s", must_succeed=False)
        print(arguments[:2], "exit status", result.returncode, result.stderr.strip().splitlines()[-1:])
        if arguments[0] == "restore" and result.returncode == 0:
            return None
    return "restore needs the enrollment to finish, and the enrollment needs the restore"


run_scenario(check_restore_possible)
