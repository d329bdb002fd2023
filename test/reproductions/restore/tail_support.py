"""A group of a884166 whose salvaged stores end with registry entries that a restore has abandoned."""
import harness, re
from storage.anchor_support import *


def get_log_size(mesh, node):
    return int(mesh.get_status(node).get("checkpoint", {}).get("size", 0))


def upgrade_mesh_with_abandoned_tails(work_directory, survivors, has_damage=True, must_withhold=True):
    """Returns the upgraded mesh, which waits for `resume`, and the size of its log. Only survivors kept their disks in the restore."""
    harness.QCMESH = os.environ.get("RELEASE") or build_release(work_directory, "a884166")
    mesh = Mesh(f"{work_directory}/mesh")

    def apply_lines(lines):
        mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))

    def register_committee(name):
        signers = create_signers(name)
        apply_lines([{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line(name, 1, signers)])
        return signers

    mesh.start_until_ready(NODES)
    register_committee("eur")
    mesh.create_snapshot(NODES, "backup")
    usd_signers = register_committee("usd")
    for signer in usd_signers:  # Each equivocation adds a proof and a marker to the log.
        for text in ("first", "second"):
            mesh.require_verdict(0, sign_certificate("usd", 1, 1, text, [signer]), REFUSE)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(set(NODES) - set(survivors), "backup")
    for path in [path for node in survivors if has_damage for path in glob.glob(f"{mesh.get_data_directory(node)}/*")]:
        with open(path, "r+b") as file:
            for match in re.finditer(re.escape(usd_signers[0].id.encode()), file.read()):  # An acceptor has the entry twice.
                file.seek(match.start())
                file.write(b"?")
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all("restore" in mesh.get_status(node).get("waitingFor", "") for node in NODES), 30):
        raise RuntimeError("the nodes do not wait for a restore")
    mesh.run_command("restore", "--all")
    apply_lines([{kind: {"committee": "eur", "epoch": 1, "throughRound": 2**64 - 1}} for kind in ("seal", "prune")])
    wait_for_registry(mesh, NODES)
    time.sleep(3)  # The prune runs in the background.
    size = get_log_size(mesh, 0)
    mesh.stop_nodes(NODES, signal.SIGTERM)

    install_current_release(mesh, NODES)
    mesh.start_nodes(NODES)
    require_condition(lambda: mesh.wait_until_held(NODES), "the request for a statement")
    if has_damage and must_withhold and any(get_log_size(mesh, node) >= size for node in survivors):
        raise RuntimeError(f"nodes {survivors} withhold no entry: log sizes {[get_log_size(mesh, node) for node in NODES]}, and {size} before the upgrade")
    return mesh, size


def start_with_empty_data(mesh, nodes):
    mesh.stop_nodes(nodes)
    for node in nodes:
        mesh.replace_data(node, None)
    mesh.start_nodes(nodes)
    require_condition(lambda: all("nodeId" in mesh.get_status(node) for node in nodes), "the emptied nodes' status")
    require_hold(mesh, [0, 1])
    time.sleep(2)  # gossip


def check_log_sizes(mesh, expected_size):
    if not mesh.wait_until_ready(NODES):
        return f"the nodes are not ready: {mesh.describe_nodes(NODES)}"
    time.sleep(2)  # gossip
    if (sizes := [get_log_size(mesh, node) for node in NODES]) != [expected_size] * len(NODES):
        return f"the log sizes are {sizes}, expected {expected_size}"
