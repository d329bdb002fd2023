#!/usr/bin/env python3
# Copies the directories of three running nodes of an idle group. Each copy starts without a network, and then at another address.
# Expected: the copies exit 78, no real node marks its disk stale, and the group keeps deciding. Needs root for unshare.
# MODE=single starts one copy twice with a network. MODE=busy starts three copies once, directly after copying, under load.
# CONTROL=1 leaves out the first start of each copy; with MODE=busy it waits 1 s after copying.
import json, os, shutil, signal, subprocess, threading, time
from harness import *

MODE, IS_CONTROL = os.environ.get("MODE", "group"), os.environ.get("CONTROL") == "1"
COPY_PORT_OFFSET = 100


def copy_node(mesh, node, copy_directory):
    """Copies the node and anchor directories like a machine snapshot, and moves the copy's listeners to other ports."""
    destination = f"{copy_directory}/nodes/node-{node}"
    mesh.processes[node].send_signal(signal.SIGSTOP)
    shutil.copytree(f"{mesh.directory}/nodes/node-{node}", destination)
    shutil.copytree(mesh.get_anchor_directory(node), mesh.get_anchor_directory(node, copy_directory))
    mesh.processes[node].send_signal(signal.SIGCONT)
    with open(f"{destination}/config.json") as file:
        config = json.load(file)
    for name, address in config["listen"].items():
        config["listen"][name] = f"127.0.0.1:{int(address.rsplit(':', 1)[1]) + COPY_PORT_OFFSET}"
    with open(f"{destination}/config.json", "w") as file:
        json.dump(config, file)


def run_copies(nodes, copy_directory, has_network):
    prefix = [] if has_network else ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    processes = [subprocess.Popen([*prefix, QCMESH, "node", "--directory", copy_directory, "--id", f"node-{node}"],
                                  stderr=subprocess.DEVNULL) for node in nodes]
    wait_until(lambda: all(process.poll() is not None for process in processes), 4 if has_network else 1)
    for process in processes:
        process.terminate()
    exit_statuses = [process.wait() for process in processes]
    print(f"copies of nodes {nodes}, network={has_network}: exit statuses {exit_statuses}")
    if not has_network and any(exit_statuses):
        raise RuntimeError(f"setup: the copies without a network exited with {exit_statuses}, expected 0 after SIGTERM")


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", node_count=10)
    mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    round_number = mesh.find_round("eur", 1, 0)
    certificate = sign_certificate("eur", 1, round_number, "release", signers[:7])
    mesh.require_verdict(4, certificate, ACCEPT)
    time.sleep(3)

    is_finished = threading.Event()

    def send_load():
        for load_round in range(1000, 20000):
            if is_finished.is_set():
                return
            mesh.verify_certificate(4, sign_certificate("eur", 1, load_round, "release", signers[:7]))

    if MODE == "busy":
        threading.Thread(target=send_load, daemon=True).start()
        time.sleep(1)
    nodes, copy_directory = [0] if MODE == "single" else [0, 1, 2], f"{work_directory}/copy"
    for _ in range(8 if MODE == "busy" else 4):  # A real node's next report can win the race against its copy.
        shutil.rmtree(copy_directory, ignore_errors=True)
        for node in nodes:
            copy_node(mesh, node, copy_directory)
        if MODE == "busy":
            time.sleep(1 if IS_CONTROL else 0)
        elif not IS_CONTROL:
            run_copies(nodes, copy_directory, has_network=MODE == "single")
        run_copies(nodes, copy_directory, has_network=True)
        if not all(mesh.get_status(node).get("ready") for node in nodes):
            break
        time.sleep(2)
    is_finished.set()
    time.sleep(5)

    stopped_nodes = []
    for node in range(10):
        with open(f"{mesh.directory}/node-{node}.log") as log:
            lines = [line.strip() for line in log if "resumed from a memory snapshot" in line or "the disk is stale" in line]
        if lines:
            stopped_nodes.append(node)
            print(f"node-{node}: {lines[0]}")
    response = mesh.decide_certificate(4, certificate, 15)
    print(f"after all copies have exited: {describe_response(response)}")
    if response.get("verdict") != ACCEPT:
        mesh.stop_nodes(range(10), signal.SIGTERM)
        mesh.start_nodes(range(10))
        mesh.wait_until_ready(range(10), 8)
        status = mesh.get_status(0)
        return (f"real nodes {stopped_nodes} marked their intact disks stale and the group holds; after a restart of all nodes, "
                f"ready={status.get('ready')}, waiting for {status.get('waitingFor', '')[:90]}")
    if stopped_nodes:
        return f"real nodes {stopped_nodes} stopped voting and marked their intact disks stale"


run_scenario(run_test)
