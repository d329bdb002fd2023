#!/usr/bin/env python3
# A group starts without one of its volumes, and holds. The operator then puts that volume back, as the hold's message says. Needs root.
# Expected (docs/storage.md, "Comparison at a start"): the group decides with no restore, and keeps its acceptance.
from open.scenario_support import *

OWNERS = range(5)


def hide_directories(directories):
    for directory in directories:
        os.rename(directory, f"{directory}.latest")


def mount_directories(directories):
    for directory in directories:
        subprocess.run(["mount", "--bind", f"{directory}.latest", directory], check=True)


def start_until_held(mesh, nodes):
    mesh.start_nodes(nodes)
    require_hold(mesh, nodes)


def mount_anchors_under_running_nodes(mesh):
    directories = [mesh.get_anchor_directory(node) for node in OWNERS]
    mesh.stop_nodes(OWNERS)
    hide_directories(directories)
    start_until_held(mesh, OWNERS)
    mount_directories(directories)
    mesh.stop_nodes(OWNERS, signal.SIGTERM)
    return OWNERS


def start_twice_without_anchors(mesh):
    directories = [mesh.get_anchor_directory(node) for node in OWNERS]
    mesh.stop_nodes(OWNERS)
    hide_directories(directories)
    for _ in range(2):
        start_until_held(mesh, OWNERS)
        mesh.stop_nodes(OWNERS, signal.SIGTERM)
    mount_directories(directories)
    return OWNERS


def pull_registry_into_empty_data(mesh):
    mesh.apply_registry([{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in create_signers("bank", 20000)])
    owners, log_size = range(5, 10), mesh.get_status(0)["checkpoint"]["size"]
    directories = [mesh.get_data_directory(node) for node in owners]
    mesh.stop_nodes(range(10), signal.SIGTERM)
    hide_directories(directories)
    mesh.start_nodes(owners)
    time.sleep(4)  # A journal that fills within 2 s grows instead of reusing its space.
    mesh.start_until_ready(OWNERS)
    require_condition(lambda: all(mesh.get_status(node).get("checkpoint", {}).get("size") == log_size for node in owners), "the registry at group 1")
    mesh.stop_nodes(owners, signal.SIGTERM)
    mount_directories(directories)
    return owners


def run_test(work_directory):
    violations = []
    for cause_fault, node_count in ((mount_anchors_under_running_nodes, 5), (start_twice_without_anchors, 5), (pull_registry_into_empty_data, 10)):
        os.mkdir(directory := f"{work_directory}/{cause_fault.__name__}")
        mesh, signers = start_mesh(directory, node_count)
        round_number = mesh.find_round("eur", 1, node_count // 5 - 1)
        accept_first_digest(mesh, signers, round_number)
        mesh.start_nodes(owners := cause_fault(mesh))
        if not mesh.wait_until_ready(owners, 20):
            violations.append(f"{cause_fault.__name__}: {mesh.describe_nodes(owners)}")
        elif not mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "second", signers[7:]), REFUSE)["possiblyAcceptedDigests"]:
            violations.append(f"{cause_fault.__name__}: a refusal omits the accepted digest")
        open_meshes.pop().close_mesh()
    return "; ".join(violations)


run_scenario(run_test)
