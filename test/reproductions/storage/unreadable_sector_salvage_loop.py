#!/usr/bin/env python3
# The data/ of node-0 is on its own volume. While the node is stopped, three 4,096-byte sectors of its log become unreadable.
# Expected: one salvage repairs the node, and later reads of its intact records succeed. Needs root and /dev/fuse.
# The bug needs a kernel that caches the file in large folios. One sector (SECTOR_INDEXES=700) suffices if readahead covers it.
# FILE_SYSTEM selects ext4 (default) or xfs. CONTROL=1 overwrites the sectors with zeros instead, which gives a checksum mismatch.
import glob, os, shutil, signal, sys, time
from harness import *

sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from faulty_volume import SECTOR_SIZE, FaultyVolume


def read_log(mesh, text):
    with open(f"{mesh.directory}/node-0.log") as log:
        return [line.strip() for line in log if text in line]


def run_on_volume(mesh, volume):
    mesh.start_until_ready(range(5))
    mesh.run_command("load", "--yes", "--committees", 20, "--signers", 220, "--rate", 1500, "--duration", "8s", "--conflict-rate", 0)
    mesh.stop_nodes([0], signal.SIGTERM)
    segment = glob.glob(f"{volume.mount_point}/*.log")[0]
    for offset in (int(index) * SECTOR_SIZE for index in os.environ.get("SECTOR_INDEXES", "700 1029 1500").split()):
        if os.environ.get("CONTROL") == "1":
            with open(segment, "r+b") as file:
                os.pwrite(file.fileno(), bytes(SECTOR_SIZE), offset)
        else:
            volume.add_bad_sector(segment, offset)
    volume.remount_volume()
    mesh.start_nodes([0])
    is_ready = mesh.wait_until_ready([0], 30)
    print(f"after the first start: ready={is_ready}, salvages={len(read_log(mesh, 'was corrupt'))}")
    ready_samples = []
    for _ in range(150):
        ready_samples.append(bool(mesh.get_status(0).get("ready")))
        time.sleep(0.1)
        if len(read_log(mesh, "was corrupt")) >= 4:
            break
    salvage_count = len(read_log(mesh, "was corrupt"))
    print(f"idle mesh: salvages={salvage_count}, ready in {sum(ready_samples)} of {len(ready_samples)} samples")
    print(*read_log(mesh, "ERROR")[:2], sep="\n")

    mesh.stop_nodes(range(5), signal.SIGTERM)
    volume.remount_volume()
    mesh.start_nodes(range(5))
    mesh.wait_until_ready(range(1, 5), 40)
    statuses = {node: mesh.get_status(node) for node in range(1, 5)}
    waiting = {node: status.get("waitingFor") for node, status in statuses.items() if not status.get("ready")}
    salvage_count = len(read_log(mesh, "was corrupt"))
    print(f"after a restart of the group: salvages={salvage_count}, waiting={waiting}")
    if salvage_count > 1 or waiting or not is_ready:
        return f"the unreadable sectors caused {salvage_count} salvages; 40 s after a restart of the group, {len(waiting)} of the 4 intact nodes are not ready"


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    os.rename(mesh.get_data_directory(0), f"{work_directory}/initial")
    with FaultyVolume(f"{work_directory}/volume.img", mesh.get_data_directory(0), os.environ.get("FILE_SYSTEM", "ext4")) as volume:
        try:
            shutil.copytree(f"{work_directory}/initial", volume.mount_point, dirs_exist_ok=True)
            return run_on_volume(mesh, volume)
        finally:
            mesh.close_mesh()


run_scenario(run_test)
