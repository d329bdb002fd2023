#!/usr/bin/env python3
# anchorPath is set only on the hosts. Two machines are lost, and replaced while no node with that setting runs.
# VARIANT=backup gives each replacement the backup of its data/, as step 3 of the restore procedure says.
# VARIANT=sequential starts each replacement before the next `topology replace`.
# Expected (docs/rollbacks.md, Anchor): no replacement becomes ready without an anchorPath. CONTROL=1 omits the variant's trigger.
from open.scenario_support import *

VARIANT, REPLACED = "" if IS_CONTROL else os.environ.get("VARIANT", "backup"), [3, 4]


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    for node in NODES:
        config_path = f"{mesh.directory}/nodes/node-{node}/config.json"
        edit_config(config_path, lambda config: config.update(anchorPath=f"{work_directory}/anchor-{node}.bin"))
        mesh.start_nodes([node], f"{work_directory}/hosts")
        edit_config(config_path, lambda config: config.pop("anchorPath"))
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    for node in REPLACED:
        result = mesh.run_command("topology", "replace", f"node-{node}", must_succeed=False)
        print(f"replace node-{node}: status {result.returncode}, names anchorPath: {'anchorPath' in result.stdout + result.stderr}", result.stderr[-300:])
        if VARIANT == "backup":
            mesh.replace_data(node, f"{work_directory}/hosts/nodes/node-{node}/data")
        if VARIANT == "sequential":
            mesh.start_nodes([node])
            require_condition(lambda: "waitingFor" in mesh.get_status(node), "the replacement's status")
    for node in set(NODES) - set(REPLACED):
        replace_tree(f"{work_directory}/hosts/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(set(NODES) - set(mesh.processes))
    require_condition(lambda: mesh.wait_until_ready(range(3)), "the ready peers")
    time.sleep(4)
    if ready := [node for node in REPLACED if mesh.get_status(node).get("ready")]:
        return f"the replacements {ready} are ready without the anchorPath that their peers use"


run_scenario(run_test)
