#!/usr/bin/env python3
# One sector of one file in node-0's received-updates/ is unreadable; admin/journal/ has the same update. All five data directories go back to a backup, and `restore` runs.
# Expected: the restore succeeds, perhaps with a warning. CONTROL=1 zeroes the sector instead. Needs root, FUSE and a loop device.
import glob, os, shutil, signal
from faulty_disk import FaultyDisk
from harness import *


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("bank")
    directory = f"{mesh.get_anchor_directory(0)}/received-updates"
    os.makedirs(directory)
    disk = FaultyDisk(f"{work_directory}/disk", directory)
    try:
        disk.mount_volume()
        mesh.start_until_ready(range(5))
        mesh.register_committee("eur", 1, signers)
        mesh.create_snapshot(range(5), "backup")
        mesh.require_verdict(0, sign_certificate("eur", 1, 1, "A", signers[:7]), ACCEPT)
        mesh.stop_nodes(range(5), signal.SIGTERM)
        disk.damage_sector(glob.glob(f"{directory}/*.update")[0])
        mesh.restore_snapshot(range(5), "backup")
        mesh.start_nodes(range(5))
        if not wait_until(lambda: mesh.get_status(0).get("needsRestore"), 20):
            raise RuntimeError("setup: the group does not wait for a restore")
        result = mesh.run_command("restore", "--all", must_succeed=False)
        return result.returncode and f"`restore --all` exits {result.returncode}: {result.stderr.replace(work_directory, '').splitlines()[-1]}"
    finally:
        mesh.close_mesh()
        disk.remove_disk()


run_scenario(scenario)
