#!/usr/bin/env python3
# Two nodes each get one unreadable sector on a real FILE_SYSTEM volume, one after the other; each is salvaged, refilled and ready again. Later a third node starts on an empty disk.
# Expected: the third node is refilled, each sector causes one salvage, and the group accepts. CONTROL=1 zeroes the sectors instead. Needs root, FUSE and loop devices.
import glob, os, shutil, signal, time
from concurrent.futures import ThreadPoolExecutor
from faulty_disk import FaultyDisk
from harness import *

DAMAGED_NODES, DECISION_COUNT, IDLE_SECONDS = range(2), 4000, int(os.environ.get("IDLE_SECONDS", 20))


def scenario(work_directory):
    mesh, signers, disks, violations = Mesh(f"{work_directory}/mesh"), create_signers("bank"), [], []

    def read_log_lines(node, text):
        with open(f"{mesh.directory}/node-{node}.log") as log:
            return [line.replace(work_directory, "") for line in log if text in line]

    def count_salvages():
        return [len(read_log_lines(node, "the data directory was corrupt")) for node in DAMAGED_NODES]

    try:
        for node in DAMAGED_NODES:
            directory = mesh.get_data_directory(node)
            os.rename(directory, f"{work_directory}/formatted-{node}")
            os.mkdir(directory)
            disks.append(FaultyDisk(f"{work_directory}/disk-{node}", directory))
            disks[node].mount_volume()
            shutil.copytree(f"{work_directory}/formatted-{node}", directory, dirs_exist_ok=True)
        mesh.start_until_ready(range(5))
        mesh.register_committee("eur", 1, signers)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda number: mesh.require_verdict(4, sign_certificate("eur", 1, number, "A", signers[:7]), ACCEPT), range(DECISION_COUNT)))
        time.sleep(3)

        for node in DAMAGED_NODES:
            mesh.stop_nodes([node], signal.SIGTERM)
            disks[node].damage_sector(glob.glob(f"{mesh.get_data_directory(node)}/*.log")[0])
            mesh.start_nodes([node])
            time.sleep(IDLE_SECONDS)
            print(f"{IDLE_SECONDS} idle seconds after the damage at node-{node}: salvages {count_salvages()}")
            if count_salvages()[node] > 1:
                violations.append(f"one sector caused {count_salvages()[node]} salvages of node-{node} in {IDLE_SECONDS} s")
        mesh.require_verdict(4, sign_certificate("eur", 1, DECISION_COUNT, "A", signers[:7]), ACCEPT)
        salvage_counts = count_salvages()

        if not mesh.wait_until_ready(range(5)):
            return "; ".join([*violations, "the five nodes are never ready together"])
        mesh.stop_nodes([2], signal.SIGTERM)
        mesh.replace_data(2, None)
        mesh.start_nodes([2])
        time.sleep(6)
        response = mesh.decide_certificate(4, sign_certificate("eur", 1, DECISION_COUNT + 1, "A", signers[:7]), 20)
        print(f"after node-2 got an empty disk: salvages {count_salvages()}; {describe_response(response)}")
        print(*read_log_lines(0, "storage failed")[-1:], end="")
        if response.get("verdict") != ACCEPT:
            violations.append(f"the group holds, and node-0 waits for {mesh.get_status(0).get('waitingFor')}")
        elif count_salvages() != salvage_counts:
            violations.append(f"repaired nodes were salvaged again: {salvage_counts} became {count_salvages()}")
        return "; ".join(violations)
    finally:
        mesh.close_mesh()
        for disk in disks:
            disk.remove_disk()


run_scenario(scenario)
