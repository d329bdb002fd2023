#!/usr/bin/env python3
"""A rehearsal on a copy of the backup is killed during its `restore --group 0`, between the orders and the seal. The real mesh has started
four times since the backup. One witness of group 0 then starts on that rehearsal's data/, and is emptied 6 s later.
Expected (docs/recovery.md): the nine intact nodes go on deciding. CONTROL=1 lets the rehearsal's restore finish."""
from harness import *

NODES, REHEARSED, INTACT = range(10), 7, [0, 1, 2, 3, 4, 5, 6, 8, 9]


def run_test(directory):
    mesh, signers = Mesh(f"{directory}/mesh", 10), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    time.sleep(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    real_directory, mesh.directory = mesh.directory, shutil.copytree(mesh.directory, f"{directory}/rehearsal")
    mesh.start_nodes(NODES)
    mesh.run_command("resume", "--yes")
    mesh.wait_until_ready(NODES)
    command = subprocess.Popen([QCMESH, "restore", "--group", "0", "--directory", mesh.directory], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    for line in command.stderr:
        if line.startswith("Replaying") and not os.environ.get("CONTROL"):
            break
    command.kill()
    command.wait()
    time.sleep(1)
    print("rehearsal:", [mesh.get_status(node).get("waitingFor") for node in NODES])
    mesh.stop_nodes(NODES, signal.SIGTERM)
    rehearsed_data, mesh.directory = mesh.get_data_directory(REHEARSED), real_directory
    for _ in range(int(os.environ.get("START_COUNT", 4))):
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_until_ready(NODES)
        mesh.require_verdict(0, sign_certificate("eur", 1, 1, "head", signers), ACCEPT)
        time.sleep(1)
    for source_directory in (rehearsed_data, None):
        mesh.stop_nodes([REHEARSED])
        mesh.replace_data(REHEARSED, source_directory)
        mesh.start_nodes([REHEARSED])
        time.sleep(6)
        print([mesh.get_status(node).get("waitingFor", "")[:90] for node in NODES])
    if os.environ.get("VERBOSE"):
        os.system(f"tail -n 8 {mesh.directory}/node-[012].log | cut -c1-420")
    if not mesh.wait_until_ready(INTACT, 10):
        return f"intact nodes wait for {[mesh.get_status(node).get('waitingFor', '')[:90] for node in INTACT]}"


run_scenario(run_test)
