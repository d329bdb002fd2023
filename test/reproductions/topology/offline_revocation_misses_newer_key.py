#!/usr/bin/env python3
# While no node runs, node-3 and node-4 are replaced. Later, while no node runs, a backup of admin/ from before that replaces node-4, whose machine was stolen.
# Expected (docs/operations.md): the replacement "also revokes the keys from newer copies". CONTROL=1 makes the replacements while the mesh runs.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    replaced = [3, 4][-int(os.environ.get("REPLACEMENT_COUNT", 2)):]
    mesh.stop_nodes(replaced if IS_CONTROL else NODES)
    for node in replaced:
        mesh.run_command("topology", "replace", f"node-{node}", "--without-quorum")
    mesh.start_nodes([node for node in NODES if node not in mesh.processes])
    mesh.run_command("topology", "activate")
    require_condition(lambda: mesh.wait_until_ready(NODES, 1), "the nodes")
    stolen_context, generation = mesh.load_tls_context(f"{mesh.directory}/nodes/node-4"), mesh.get_status(4).get("keyGeneration")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    backup = f"{work_directory}/backup"
    replace_tree(f"{work_directory}/admin", f"{backup}/admin")
    replace_tree(f"{mesh.directory}/client", f"{backup}/client")

    def run_backup_command(*arguments):
        result = subprocess.run([QCMESH, *arguments, "--directory", backup], text=True, capture_output=True)
        print(arguments, result.returncode, result.stdout, result.stderr)
        return result

    if run_backup_command("topology", "replace", "node-4", "--without-quorum", "--yes").returncode != 0:
        return None
    path = f"{backup}/client/revoked-nodes.json"
    minimum = json.load(open(path))["minKeyGenerations"]["node-4"] if os.path.exists(path) else None
    print("generation of the stolen key:", generation, "revoked below:", minimum)
    mesh.start_nodes(NODES)  # node-4 is the stolen machine.
    time.sleep(3)
    if run_backup_command("topology", "activate", "--timeout", "5s").returncode != 0:
        return None  # The operator has been told.
    if mesh.wait_until_ready([4], 5) and "nodeId" in mesh.call_method(0, "GetStatus", {}, tls_context=stolen_context):
        return "`topology replace node-4` and `topology activate` exited 0, but node-4 is a ready owner with its stolen key"


run_scenario(run_test)
