#!/usr/bin/env python3
# The anchors' directory becomes read-only after the first start, and the anchors stay writable. The group then restarts 258 times.
# Expected (DUR-02): intact disks are never known stale. CONTROL=1 leaves the directory writable.
from open.scenario_support import *


def run_test(work_directory):
    os.mkdir(anchor_directory := f"{work_directory}/anchors")
    mesh = Mesh(f"{work_directory}/mesh")
    anchor_paths = [f"{anchor_directory}/node-{node}.bin" for node in NODES]
    for node in NODES:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorPath=anchor_paths[node]))
    mesh.start_until_ready(NODES)
    mesh.stop_nodes(NODES)
    try:
        for path in [anchor_directory, *anchor_paths]:
            subprocess.run(["mount", "--bind", path, path], check=True)
        if not IS_CONTROL:
            subprocess.run(["mount", "-o", "remount,bind,ro", anchor_directory], check=True)
        for index in range(258):
            mesh.start_nodes(NODES)
            require_condition(lambda: all((status := mesh.get_status(node)).get("ready") or status.get("needsRestore") for node in NODES), "the start")
            if mesh.get_status(0).get("needsRestore"):
                return f"restart {index + 1} asks for a restore of intact disks"
            mesh.stop_nodes(NODES)
    finally:
        mesh.stop_nodes(NODES)
        subprocess.run(["umount", "--recursive", "--lazy", anchor_directory])


run_scenario(run_test)
