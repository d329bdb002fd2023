#!/usr/bin/env python3
# `restore --group 3` is killed after its seal, while groups 1 and 2 are down. Group 2 returns, and accepts a certificate while its witnesses are down.
# Its machines then return to images. The operator runs `restore`, and `restore --all` if that fails.
# Expected: the plain run fails, so no second digest is accepted. CONTROL=1 keeps all groups running during the first restore.
from storage.anchor_support import *

ALL_NODES, PREVIOUS_NODES, OWNERS, WITNESSES = range(20), range(5, 10), range(10, 15), range(15, 20)


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 20), create_signers("eur")
    mesh.start_until_ready(ALL_NODES)
    mesh.run_command("topology", "drain", "0", "1", "3", "--yes")
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, ALL_NODES)
    if not IS_CONTROL:
        mesh.stop_nodes([*PREVIOUS_NODES, *OWNERS], signal.SIGTERM)
    reader, writer = os.pipe()  # A full pipe blocks the report, so the kill is between the seal and the report.
    os.write(writer, bytes(65536))
    command = subprocess.Popen([QCMESH, "restore", "--group", "3", "--yes", "--directory", mesh.directory], stdout=writer)
    require_condition(lambda: all((status := mesh.get_status(node)).get("ready") and int(status.get("restoreId", 0)) for node in WITNESSES), "the seal")
    command.kill()
    command.wait()
    mesh.stop_nodes([*PREVIOUS_NODES, *OWNERS], signal.SIGTERM)
    mesh.start_until_ready(OWNERS)
    mesh.stop_nodes(WITNESSES, signal.SIGTERM)
    for node in OWNERS:
        mesh.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    save_machines(mesh, OWNERS, "image")
    for node in OWNERS:
        mesh.processes[node].send_signal(signal.SIGCONT)
    accept_first_digest(mesh, signers, node=OWNERS[0])
    restart_from_machines(mesh, OWNERS, "image")
    mesh.start_nodes([*PREVIOUS_NODES, *WITNESSES])
    mesh.resume_groups("--group", "1,3")
    wait_after_rollback(mesh, OWNERS)
    result = mesh.run_command("restore", must_succeed=False)
    print("restore: exit status", result.returncode, result.stdout, result.stderr)
    if result.returncode != 0:
        mesh.run_command("restore", "--all", "--yes")
    return check_second_digest(mesh, signers, node=OWNERS[0])


run_rollback_variants(run_test)
