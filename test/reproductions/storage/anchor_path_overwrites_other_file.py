#!/usr/bin/env python3
# Sets a node's anchorPath to a 1 MiB file whose first 1,024 bytes are zero, like those of a volume image or a block device.
# Expected: the node exits 2 and leaves the file unchanged. CONTROL=1 makes the file's first byte nonzero.
import json, os
from harness import *


def run_test(work_directory):
    mesh, path = Mesh(f"{work_directory}/mesh"), f"{work_directory}/volume.img"
    content = bytes([os.environ.get("CONTROL") == "1"]) + bytes(1023) + os.urandom((1 << 20) - 1024)
    with open(path, "wb") as file:
        file.write(content)
    config_path = f"{mesh.directory}/nodes/node-0/config.json"
    with open(config_path) as file:
        config = json.load(file)
    with open(config_path, "w") as file:
        json.dump({**config, "anchorPath": path}, file)
    mesh.start_nodes([0])
    if not wait_until(lambda: mesh.get_exit_statuses() or "nodeId" in mesh.get_status(0), 15):
        raise RuntimeError("node-0 has neither exited nor answered")
    with open(path, "rb") as file:
        if file.read() != content:
            return "the node started, and overwrote the beginning of a 1 MiB file that is not an anchor"


run_scenario(run_test)
