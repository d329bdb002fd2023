#!/usr/bin/env python3
# `restore --group 2` is killed after its seal, while three owners of group 1 are down and two run throughout. The three return, are cut off, accept a
# certificate, and return to images. The operator runs `restore`, and `restore --all` if that fails.
# Expected (admin-directory.md: the run fails "once a majority of another group has restarted"): no second digest. CONTROL=1 keeps them running during the first restore.
from storage.anchor_support import *

ALL_NODES, ROLLED_BACK, RESTORED = range(15), [5, 6, 7], range(10, 15)


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 15, use_proxy=True), create_signers("eur")
    mesh.start_until_ready(ALL_NODES)
    mesh.run_command("topology", "drain", "0", "2", "--yes")
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, ALL_NODES)
    stopped = [] if IS_CONTROL else ROLLED_BACK
    mesh.stop_nodes(stopped, signal.SIGTERM)
    reader, writer = os.pipe()  # A full pipe blocks the report, so the kill is between the seal and the report.
    os.write(writer, bytes(65536))
    command = subprocess.Popen([QCMESH, "restore", "--group", "2", "--yes", "--directory", mesh.directory], stdout=writer)
    try:
        require_condition(lambda: all((status := mesh.get_status(node)).get("ready") and int(status.get("restoreId", 0)) for node in RESTORED), "the seal")
    finally:
        command.kill()
        command.wait()
    mesh.start_until_ready(stopped)
    wait_for_registry(mesh, ALL_NODES)
    mesh.isolate_nodes(ROLLED_BACK)
    for node in ROLLED_BACK:
        mesh.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    save_machines(mesh, ROLLED_BACK, "image")
    for node in ROLLED_BACK:
        mesh.processes[node].send_signal(signal.SIGCONT)
    accept_first_digest(mesh, signers, node=ROLLED_BACK[0])
    restart_from_machines(mesh, ROLLED_BACK, "image")
    mesh.isolate_nodes([])
    wait_after_rollback(mesh, ROLLED_BACK)
    result = mesh.run_command("restore", must_succeed=False)
    print("restore: exit status", result.returncode, result.stdout, result.stderr)
    if result.returncode != 0:
        mesh.run_command("restore", "--all", "--yes")
    return check_second_digest(mesh, signers, node=ROLLED_BACK[0])


run_rollback_variants(run_test)
