#!/usr/bin/env python3
# anchor.bin* is deleted under idle nodes, which write the anchor again but not its marker. They stop cleanly 3 s later, and a backup of the whole directory is copied over each.
# Expected (rollbacks.md: a deleted anchor is written again, and an overwritten one is compared with its marker): no second digest. CONTROL=1 deletes only anchor.bin.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "backup")
    accept_first_digest(mesh, signers)
    time.sleep(3)
    for path in glob.glob(f"{mesh.directory}/nodes/node-*/anchor.bin{'' if IS_CONTROL else '*'}"):
        os.remove(path)
    time.sleep(3)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    print([os.path.basename(path) for path in glob.glob(f"{mesh.directory}/nodes/node-0/anchor.bin*")])
    for node in NODES:
        mesh.replace_data(node, None)
        shutil.copytree(f"{mesh.directory}/backup/node-{node}", f"{mesh.directory}/nodes/node-{node}", dirs_exist_ok=True)
    mesh.start_nodes(NODES)
    return check_second_digest(mesh, signers)


run_scenario(run_test)
