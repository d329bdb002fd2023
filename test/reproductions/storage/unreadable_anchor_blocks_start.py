#!/usr/bin/env python3
# The anchor of node-0 is on its own volume. While the mesh is stopped, the anchor's sector becomes unreadable. Needs root and /dev/fuse.
# Expected: a node with a damaged anchor starts and writes it again. CONTROL=1 overwrites the anchor with zeros instead.
import json, os, signal, sys
from harness import *

sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from faulty_volume import FaultyVolume


def run_on_volume(mesh, volume):
    anchor, config_path = f"{volume.mount_point}/node-0.bin", f"{mesh.directory}/nodes/node-0/config.json"
    with open(config_path) as file:
        config = json.load(file)
    with open(config_path, "w") as file:
        json.dump({**config, "anchorPath": anchor}, file)
    mesh.start_until_ready(range(5))
    mesh.stop_nodes(range(5), signal.SIGTERM)
    if os.environ.get("CONTROL") == "1":
        with open(anchor, "r+b") as file:
            file.write(bytes(os.path.getsize(anchor)))
    else:
        volume.add_bad_sector(anchor, 0)
    volume.remount_volume()
    mesh.start_nodes(range(5))
    if not mesh.wait_until_ready(range(5), 20):
        with open(f"{mesh.directory}/node-0.log") as log:
            print(log.readlines()[-1].strip())
        return f"node-0 has not started after 20 s, and node-1 waits for {mesh.get_status(1).get('waitingFor')}"


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    with FaultyVolume(f"{work_directory}/volume.img", f"{work_directory}/anchors", size=64 << 20) as volume:
        try:
            return run_on_volume(mesh, volume)
        finally:
            mesh.close_mesh()


run_scenario(run_test)
