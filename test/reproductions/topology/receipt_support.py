"""Shared set-up for the scripts that check receipts after a node's removal."""
from capacity.process_clock import set_clock_offset
from topology.revoke_support import *

# How long after its key's removal one vote of a receipt may be dated.
LATE_VOTE_TOLERANCE_SECONDS = 60


def save_receipt(mesh, signers, voters):
    """Returns the path of a receipt with the votes of voters, which must be the only running nodes."""
    request, responses = {"certificate": sign_certificate("eur", 1, 1, "release", signers), "includeReceipt": True}, []
    require_condition(lambda: responses.append(mesh.call_method(voters[0], "Verify", request)) or responses[-1].get("verdict") == ACCEPT, "an acceptance")
    with open(path := f"{mesh.directory}/receipt.json", "w") as file:
        json.dump(responses[-1]["receipt"], file)
    return path


def check_receipt(mesh, path):
    result = mesh.run_command("receipt", "verify", path, "--ca", f"{mesh.directory}/client/ca.pem", must_succeed=False)
    if result.returncode != 0:
        print((result.stdout + result.stderr).strip())
        return f"`receipt verify` exits {result.returncode} for a receipt from before the removal"


def write_unpublished_change(mesh, *arguments):
    """Leaves a change that only admin/ has, as an interrupted command does, and then starts the nodes from their earlier directories."""
    mesh.stop_nodes(range(6), signal.SIGTERM)
    os.rename(f"{mesh.directory}/nodes", f"{mesh.directory}/machines")
    os.mkdir(f"{mesh.directory}/nodes")
    run_verbose(mesh.directory, *arguments, "--yes", "--without-quorum")
    shutil.rmtree(f"{mesh.directory}/nodes")
    os.rename(f"{mesh.directory}/machines", f"{mesh.directory}/nodes")
    if "node-0" not in read_revoked_nodes(f"{mesh.directory}/client"):
        raise RuntimeError("setup: the command has not recorded the removal of node-0")
    mesh.start_until_ready(range(6))


def check_late_publication(work_directory, remove_nodes, publish_removal):
    """node-0 and node-1 vote between remove_nodes, which reaches no node, and publish_removal."""
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    mesh.register_committee("eur", 1, signers := create_signers("bank"))
    if not IS_CONTROL:
        remove_nodes(mesh)
    mesh.stop_nodes([4, 5], signal.SIGTERM)
    path = save_receipt(mesh, signers, range(4))
    mesh.start_until_ready([4, 5])
    mesh.stop_nodes([0], signal.SIGTERM)
    publish_removal(mesh)
    return check_receipt(mesh, path)


def replace_node_offline(mesh):
    write_unpublished_change(mesh, "topology", "replace", "node-0")
    time.sleep(LATE_VOTE_TOLERANCE_SECONDS + 2)


def has_clock_samples(mesh):
    def is_ahead(status, node):
        return any(clock["nodeId"] == f"node-{node}" and int(clock["unixTimeMs"]) > (time.time() + 3000) * 1000 for clock in status.get("peerClocks", []))
    return all(is_ahead(mesh.get_status(peer), node) for peer in range(2, 6) for node in (0, 1))


def check_removal_of_fast_clocks(work_directory, before_replacement=lambda mesh: None):
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    mesh.register_committee("eur", 1, signers := create_signers("bank"))
    mesh.stop_nodes([4, 5], signal.SIGTERM)
    for node in () if IS_CONTROL else (0, 1):
        set_clock_offset(mesh.processes[node], 3600)
    path = save_receipt(mesh, signers, range(4))
    mesh.start_until_ready([4, 5])
    if not IS_CONTROL and not wait_until(lambda: has_clock_samples(mesh), 20):
        print("the peers report no samples of the clocks")
    mesh.stop_nodes([0, 1])
    before_replacement(mesh)
    for node in ("node-0", "node-1"):
        mesh.run_command("topology", "replace", node, "--yes")
    return check_receipt(mesh, path)
