#!/usr/bin/env python3
# A rotation or an enrollment drops the revocations that its address book lacks, so it asks if only stopped nodes may have one.
# Case "group": `identity revoke --without-quorum` reaches only group 1, which then stops.
# Case "images": a revocation succeeds, four nodes of group 0 return to earlier images of their directories, and the other two stop.
# A copy of admin/ from before the revocation then runs the command. It must fail and change nothing, and keep the revocation once all nodes run.
# CONTROL=1 starts the stopped nodes before the command.
from topology.revoke_support import *


def has_revocation(mesh, nodes, revoked):
    return all(f'"node-{revoked}"' in json.dumps(mesh.get_status(node).get("keyRevocations")) for node in nodes)


def revoke_at_other_group(mesh, current):
    mesh.stop_nodes([*range(6), 11], signal.SIGTERM)
    revoke_without_quorum(current, 11)
    require_condition(lambda: has_revocation(mesh, range(6, 11), 11), "the revocation in group 1")
    mesh.stop_nodes(range(6, 11), signal.SIGTERM)
    return 11, range(6), range(6, 11)


def revoke_and_restore_images(mesh, current):
    mesh.stop_nodes(range(6), signal.SIGTERM)
    for node in range(4):
        replace_tree(f"{mesh.directory}/nodes/node-{node}", f"{current}-image-{node}")
    mesh.start_until_ready(range(5))
    run_verbose(current, "identity", "revoke", "node-5", "--force", "--yes").check_returncode()
    require_condition(lambda: has_revocation(mesh, range(5), 5), "the revocation in group 0")
    mesh.stop_nodes(range(5), signal.SIGTERM)
    for node in range(4):
        replace_tree(f"{current}-image-{node}", f"{mesh.directory}/nodes/node-{node}")
    return 5, range(4), [4]


def check_command(directory, verb, revoke_node, node_count):
    mesh, current, backup = Mesh(f"{directory}/mesh", node_count, 6), f"{directory}/current", f"{directory}/backup"
    mesh.start_until_ready(range(node_count))
    shutil.copy(f"{mesh.directory}/recovery-key.pem", key_path := f"{directory}/recovery.pem")
    for copy in (current, backup):
        replace_tree(f"{mesh.directory}/admin", f"{copy}/admin")
    revoked, running, stopped = revoke_node(mesh, current)
    started = [*running, *stopped] if IS_CONTROL else running
    mesh.start_nodes(started)
    wait_for_answers(mesh, started)
    arguments = ["authority", verb, "--recovery-key", key_path, "--timeout", "5s"]
    result = run_verbose(backup, *arguments)
    if not IS_CONTROL:
        mesh.start_nodes(stopped)
        wait_for_answers(mesh, stopped)
    nodes = [*running, *stopped]
    # The nodes end with one address book: the command's, or the one with the revocation.
    require_condition(lambda: len({mesh.get_status(node).get("addressBookVersion") for node in nodes}) == 1, "one address book")
    if not has_revocation(mesh, nodes, revoked):
        return f"`authority {verb}` exited {result.returncode} without a question, and the key of node-{revoked} is valid again"
    run_verbose(backup, "authority", "rotate", "--recovery-key", key_path, "--timeout", "5s", "--discard-address-book", "--yes")
    require_condition(lambda: all(int(mesh.get_status(node).get("addressBookVersion", 0)) > 1000 for node in nodes), "the rotation's address book")
    if not has_revocation(mesh, nodes, revoked):
        return f"the rotation with all nodes lost the revocation of node-{revoked}"
    mesh.close_mesh()


def run_test(work_directory):
    violations = []
    for name, verb, revoke_node, node_count in (("group", "rotate", revoke_at_other_group, 12), ("group", "enroll", revoke_at_other_group, 12), ("images", "rotate", revoke_and_restore_images, 6)):
        os.mkdir(directory := f"{work_directory}/{name}-{verb}")
        if violation := check_command(directory, verb, revoke_node, node_count):
            violations.append(f"{name}: {violation}")
        while open_meshes:
            open_meshes.pop().close_mesh()
    return "; ".join(violations)


run_scenario(run_test)
