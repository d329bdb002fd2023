#!/usr/bin/env python3
# A backup of admin/, which lacks a replacement of node-4, replaces node-3 on the same host while no node runs. The mesh is then started several times.
# Expected: it becomes ready, at the latest after `topology activate`. CONTROL=1 replaces node-3 from the current admin/.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.run_command("authority", "enroll", "--recovery-key", f"{work_directory}/recovery.pem")
    for copy in ("backup", "current"):
        replace_tree(f"{mesh.directory}/admin", f"{work_directory}/{copy}/admin")

    def replace_node(copy, node):
        subprocess.run([QCMESH, "topology", "replace", f"node-{node}", "--without-quorum", "--directory", f"{work_directory}/{copy}"], check=True, capture_output=True)
        replace_tree(f"{work_directory}/{copy}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
        shutil.rmtree(f"{work_directory}/{copy}/nodes")

    mesh.stop_nodes([4])
    replace_node("current", 4)
    mesh.start_until_ready([4])
    accept_first_digest(mesh, signers)
    for attempt in range(int(os.environ.get("START_COUNT", 1))):
        mesh.stop_nodes(NODES)
        replace_node("current" if IS_CONTROL else "backup", 3)
        for node in random.sample(NODES, 5):
            mesh.start_nodes([node])
            time.sleep(random.choice([0, 0, 0.05, 0.4]))
        if not mesh.wait_until_ready(NODES, 15):
            print(f"start {attempt}:", mesh.get_exit_statuses(), [(status.get("addressBookVersion"), status.get("waitingFor", status)) for status in map(mesh.get_status, NODES)])
            print(open(f"{mesh.directory}/node-3.log").read()[-1200:])
            result = subprocess.run([QCMESH, "topology", "activate", "--timeout", "8s", "--directory", f"{work_directory}/current"], text=True, capture_output=True)
            print("activate:", result.returncode, result.stderr[-300:])
            return None if mesh.wait_until_ready(NODES, 10) else "the group holds after `topology activate`"


run_scenario(run_test)
