#!/usr/bin/env python3
# The data/ of three nodes is on thin ext4 volumes. Under load their pool is full until fdatasync has failed at each, and is then extended.
# Expected: no acknowledged byte is damaged, so the group decides again within seconds. Needs root and /dev/fuse.
# CONTROL=1 fills the file systems instead of the pool, so that write fails instead of fdatasync.
import contextlib, os, shutil, subprocess, sys, time
from storage.anchor_support import *

sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from faulty_volume import FaultyVolume

THIN_NODES = range(3)


def fill_volume(volume):
    if os.environ.get("CONTROL") != "1":
        volume.is_pool_full.value = True
    else:
        fill_free_space(volume.mount_point)


def free_volume(volume):
    volume.is_pool_full.value = False
    with contextlib.suppress(FileNotFoundError):
        os.unlink(f"{volume.mount_point}/filler")


def run_test(work_directory):
    mesh, volumes = Mesh(f"{work_directory}/mesh"), []
    with contextlib.ExitStack() as stack:
        for node in THIN_NODES:
            os.rename(mesh.get_data_directory(node), f"{work_directory}/initial-{node}")
            volumes.append(stack.enter_context(
                FaultyVolume(f"{work_directory}/{node}.img", mesh.get_data_directory(node), os.environ.get("FILE_SYSTEM", "ext4"))))
            shutil.copytree(f"{work_directory}/initial-{node}", mesh.get_data_directory(node), dirs_exist_ok=True)
        stack.callback(mesh.close_mesh)
        mesh.start_until_ready(range(5))
        load = subprocess.Popen([QCMESH, "load", "--yes", "--directory", mesh.directory, "--committees", "20", "--signers", "220", "--clients", "1", "--rate", "200",
                                 "--duration", "90s", "--conflict-rate", "0"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        stack.callback(load.kill)
        if not wait_until(lambda: int(mesh.get_status(0).get("usedDiskBytes", 0)) > 1_500_000, 40):
            raise RuntimeError("setup: the load has not started")
        for attempt in range(1, 4):
            for volume in volumes:
                fill_volume(volume)
            if not wait_until(lambda: all(len(read_log_lines(mesh, node, "storage failed")) >= attempt for node in THIN_NODES), 30):
                raise RuntimeError("setup: the nodes have not all failed")
            for volume in volumes:
                free_volume(volume)
            start_time = time.monotonic()
            is_ready = mesh.wait_until_ready(range(5), 60)
            corrupt_nodes = [node for node in THIN_NODES if read_log_lines(mesh, node, "was corrupt") or any(name.endswith("CORRUPT") for name in os.listdir(mesh.get_data_directory(node)))]
            print(f"attempt {attempt}: ready={is_ready} after {time.monotonic() - start_time:.0f} s; marked corrupt: {corrupt_nodes}")
            if corrupt_nodes or not is_ready:
                print(*read_log_lines(mesh, 0, "ERROR")[:2], sep="\n")
                waiting = {mesh.get_status(node).get("waitingFor", "an answer to GetStatus")[:80] for node in THIN_NODES}
                return f"after a failed sync, nodes {corrupt_nodes} declared their disks corrupt; ready={is_ready}, waiting for {sorted(waiting)}"


run_scenario(run_test)
