#!/usr/bin/env python3
# A backup of the node directories is test-booted twice, and later unpacked over the real ones, whose data/ was removed. The backup omits
# anchor.bin, as docs/failures.md says, so the real anchors and markers stay in place.
# Expected: they reveal the rollback. CONTROL=1 does not boot the backup.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    real_directory, backup_directory = mesh.directory, f"{work_directory}/backup"
    shutil.copytree(real_directory, backup_directory)
    mesh.directory = backup_directory  # The real nodes are stopped, so the copy is isolated from them.
    for _ in range(0 if IS_CONTROL else 2):
        mesh.start_until_ready(NODES)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.directory = real_directory
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    for node in NODES:
        mesh.replace_data(node, None)
    shutil.copytree(f"{backup_directory}/nodes", f"{real_directory}/nodes", dirs_exist_ok=True, ignore=shutil.ignore_patterns("anchor.bin"))
    print("markers:", [os.path.basename(path) for path in glob.glob(f"{real_directory}/nodes/node-0/anchor.bin.*")])
    mesh.start_nodes(NODES)
    return check_second_digest(mesh, signers)


run_scenario(run_test)
