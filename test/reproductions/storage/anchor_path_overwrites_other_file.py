#!/usr/bin/env python3
# A node's anchorPath names a 1 MiB file whose first 1,024 bytes are zero, like those of a volume image. Its anchor directory has a copy of that file.
# Expected: both are unchanged after the node's first recovery, which retires the anchor of an earlier release. CONTROL=1 makes the first byte nonzero.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, content = Mesh(f"{work_directory}/mesh"), bytes([IS_CONTROL]) + bytes(1023) + os.urandom((1 << 20) - 1024)
    paths = [f"{directory}/volume.img" for directory in (work_directory, mesh.get_anchor_directory(0))]
    os.makedirs(mesh.get_anchor_directory(0))
    for path in paths:
        with open(path, "wb") as file:
            file.write(content)
    edit_config(f"{mesh.directory}/nodes/node-0/config.json", lambda config: config.update(anchorPath=paths[0]))
    mesh.start_until_ready(NODES)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    for path in paths:
        with open(path, "rb") as file:
            if file.read() != content:
                return f"the node overwrote {path}, which is not an anchor"


run_scenario(run_test)
