#!/usr/bin/env python3
# anchorDirectory is set only on the hosts. Machines are lost, and their replacements lack that setting. The group then accepts a release, and all machines are rolled back.
# Expected: the replacements report undeclared anchors, and the group holds after the rollback.
from storage.anchor_support import *
from topology.revoke_support import *

# The replaced nodes, whether the others run meanwhile, what the replacements get from a backup, and whether each starts before the next replacement.
CASES = [([4], False, [], False), ([3, 4], False, [], True), ([3, 4], False, ["data"], False),
         ([2, 3, 4], True, ["data"], False), ([2, 3, 4], False, ["data", "anchor"], False)]


def run_case(work_directory, replaced, has_running_peers, restored_names, is_sequential):
    mesh, signers = start_mesh(work_directory)
    operator, survivors = f"{work_directory}/operator", [node for node in NODES if node not in replaced]
    for name in ("admin", "client"):
        replace_tree(f"{mesh.directory}/{name}", f"{operator}/{name}")
    mesh.stop_nodes(replaced if has_running_peers else NODES, signal.SIGTERM)
    for node in replaced:
        node_directory, backup = f"{mesh.directory}/nodes/node-{node}", f"{work_directory}/backup-{node}"
        os.mkdir(backup)
        shutil.move(mesh.get_anchor_directory(node), f"{backup}/anchor")
        shutil.move(mesh.get_data_directory(node), f"{backup}/data")
        run_in_directory(operator, "topology", "replace", f"node-{node}", "--without-quorum", "--yes")
        replace_tree(f"{operator}/nodes/node-{node}", node_directory)
        set_anchor_directory(mesh, [node], None)
        for name in restored_names:
            replace_tree(f"{backup}/{name}", f"{node_directory}/{name}")
        if is_sequential:
            mesh.start_nodes([node])
            wait_for_answers(mesh, [node])
    replace_tree(f"{operator}/admin", f"{mesh.directory}/admin")
    mesh.start_nodes(set(NODES) - set(mesh.processes))
    epoch, arguments = 1, ["--confirm-stopped", format_nodes(replaced)] * (len(replaced) > len(survivors))
    if len(replaced) > len(survivors):
        if not mesh.wait_until_held(replaced):
            return f"a majority of replacements does not hold: {mesh.describe_nodes(NODES)}"
        if "anchor" in restored_names:
            mesh.resume_groups()
        else:
            epoch = int(json.loads(mesh.run_command("restore", "--all", "--json", *arguments).stdout)["unusedEpoch"])
            mesh.register_committee("eur", epoch, signers)
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    if (declared := [node for node in NODES if mesh.get_status(node).get("anchorDeclared")]) != survivors:
        return f"nodes {declared} report a declared anchor, expected {survivors}"
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "image")
    mesh.start_with_resume(NODES)
    accept_first_digest(mesh, signers, epoch=epoch)
    restart_from_machines(mesh, NODES, "image")
    return check_hold(mesh, signers, epoch=epoch, is_known_stale=not arguments) or check_restore(mesh, signers, epoch=epoch, arguments=arguments)


def run_test(work_directory):
    for index, case in enumerate(CASES):
        print("case", case)
        if violation := run_case(f"{work_directory}/{index}", *case):
            return f"in case {case}, {violation}"
        open_meshes.pop().close_mesh()


run_scenario(run_test)
