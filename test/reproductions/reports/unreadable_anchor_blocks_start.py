#!/usr/bin/env python3
# The first sector of node-0's journal (or of the file that DAMAGED_FILE matches) becomes unreadable on a working device, and the node starts.
# Expected: a node whose anchor is damaged starts and recovers. CONTROL=1 zeroes the sector instead. Needs root, FUSE and a loop device.
import glob, os, shutil, signal
from faulty_disk import FaultyDisk
from harness import *


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", is_declared=False), create_signers("bank")
    directory = f"{mesh.directory}/nodes/node-0"
    os.rename(directory, f"{work_directory}/original")
    os.mkdir(directory)
    disk = FaultyDisk(f"{work_directory}/disk", directory)
    try:
        disk.mount_volume()
        shutil.copytree(f"{work_directory}/original", directory, dirs_exist_ok=True)
        mesh.start_until_ready(range(5))
        mesh.register_committee("eur", 1, signers)
        mesh.require_verdict(0, sign_certificate("eur", 1, 1, "A", signers[:7]), ACCEPT)
        mesh.stop_nodes([0], signal.SIGTERM)
        disk.damage_sector(glob.glob(f"{directory}/{os.environ.get('DAMAGED_FILE', 'anchor/*.journal')}")[0], 0)
        mesh.start_nodes([0])
        if not mesh.wait_until_ready([0], 20):
            with open(f"{mesh.directory}/node-0.log") as log:
                return f"node-0 is not ready after 20 s; its last log line: {log.readlines()[-1].replace(work_directory, '').strip()}"
    finally:
        mesh.close_mesh()
        disk.remove_disk()


run_scenario(scenario)
