#!/usr/bin/env python3
# `acceptances` reports a period with a pruned release as incomplete, also if no disk that had the release remains.
# A release is accepted, and its epoch is pruned. Four owners of six are then reinstalled from the directories that `init` wrote, one after
# another, and each is ready before the next stops. VARIANT=image instead returns each machine, with undeclared anchors, to an image from before the release.
# CONTROL=1 gives the four owners an empty data/ instead.
from harness import *

NODES, REINSTALLED_NODES = range(6), range(4)
IS_CONTROL, USES_IMAGES = bool(os.environ.get("CONTROL")), os.environ.get("VARIANT") == "image"


def copy_node_directory(source_mesh_directory, mesh_directory, node):
    shutil.rmtree(f"{mesh_directory}/nodes/node-{node}", ignore_errors=True)
    shutil.copytree(f"{source_mesh_directory}/nodes/node-{node}", f"{mesh_directory}/nodes/node-{node}")


def list_releases(mesh, since):
    result = mesh.run_command("acceptances", "--since", since, must_succeed=False)
    return result.returncode, sorted((int(line["epoch"]), int(line["round"])) for line in map(json.loads, result.stdout.splitlines()))


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6, is_declared=not USES_IMAGES), create_signers("eur")
    for node in REINSTALLED_NODES:
        copy_node_directory(mesh.directory, f"{work_directory}/saved", node)
    mesh.start_nodes(NODES)
    mesh.register_committee("eur", 1, signers)
    for node in REINSTALLED_NODES if USES_IMAGES else []:
        if not mesh.wait_until_ready(NODES):
            raise RuntimeError(f"setup: the nodes are not ready: {mesh.describe_nodes(NODES)}")
        mesh.stop_nodes([node], signal.SIGTERM)
        copy_node_directory(mesh.directory, f"{work_directory}/saved", node)
        mesh.start_until_ready([node])
    time.sleep(2)  # `--since` has whole seconds, and must follow the starts.
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "pruned", signers[:7]), ACCEPT)
    mesh.register_committee("eur", 2, signers)
    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "retained", signers[:7]), ACCEPT)
    mesh.apply_registry([{kind: {"committee": "eur", "epoch": 1}} for kind in ("seal", "prune")])
    if not wait_until(lambda: list_releases(mesh, since) == (4, [(2, 1)]), 20):
        raise RuntimeError(f"setup: `acceptances` gives {list_releases(mesh, since)}, expected status 4 and only the release of epoch 2")

    for node in REINSTALLED_NODES:
        mesh.stop_nodes([node], signal.SIGTERM)
        if IS_CONTROL:
            mesh.replace_data(node, None)
        else:
            shutil.rmtree(mesh.get_anchor_directory(node))
            copy_node_directory(f"{work_directory}/saved", mesh.directory, node)
        mesh.rolled_back_nodes.add(node)  # The harness must not run `resume`.
        mesh.start_until_ready([node])
        exit_status, releases = list_releases(mesh, since)
        print(f"after node-{node}, `acceptances` exits with status {exit_status}, and lists {releases}")
    if exit_status == 0:
        return f"expected a nonzero exit status from `acceptances`, because the period has a pruned release; got status 0 and only {releases}"


run_scenario(run_test)
