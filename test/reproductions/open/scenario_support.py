"""Set-up and checks for scripts with one committee."""
import contextlib
import harness
from leads.rollback_support import *

NODES = range(5)


def start_mesh(work_directory, node_count=5, **options):
    """Returns a ready mesh, and the signers of its committee "eur", epoch 1."""
    mesh, signers = Mesh(f"{work_directory}/mesh", node_count, **options), create_signers("eur")
    mesh.start_until_ready(range(node_count))
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, range(node_count))
    return mesh, signers


def require_condition(condition, description):
    if not wait_until(condition, 30):
        raise RuntimeError(f"setup: timed out waiting for {description}")


def wait_for_registry(mesh, nodes):
    require_condition(lambda: len({str(mesh.get_status(node).get("checkpoint")) for node in nodes}) == 1, "equal registry checkpoints")


def declare_clones(mesh, signers):
    mesh.apply_registry([{"lineage": {"id": "snapshot"}}] + [{"lineage": {"id": signer.id, "parents": ["snapshot"]}} for signer in signers])


def accept_first_digest(mesh, signers, round_number=1, epoch=1, node=0):
    mesh.require_verdict(node, sign_certificate("eur", epoch, round_number, "first", signers[:7]), ACCEPT)


def sign_second_digest(signers, round_number=1, epoch=1):
    """The certificate has three signers in common with that of accept_first_digest."""
    return sign_certificate("eur", epoch, round_number, "second", signers[4:])


def check_second_digest(mesh, signers, round_number=1, epoch=1, node=0):
    if mesh.decide_certificate(node, sign_second_digest(signers, round_number, epoch), 15).get("verdict") == ACCEPT:
        return f"two digests were accepted for eur/{epoch}/{round_number}"


def restore_mesh(mesh, signers, *flags):
    """Runs `restore --all`, and returns the unused epoch that it then registers."""
    epoch = int(json.loads(mesh.run_command("restore", "--all", "--yes", "--json", *flags).stdout)["unusedEpoch"])
    mesh.register_committee("eur", epoch, signers)
    return epoch


def check_hold_and_restore(mesh, signers, round_number=1):
    """Group 0 has lost the first digest of round_number. It must hold, and after `restore --all` refuse a second digest and accept a new release."""
    require_hold(mesh, NODES)
    second = sign_second_digest(signers, round_number)
    if (response := mesh.decide_certificate(0, second, 3)).get("verdict") in (ACCEPT, REFUSE):
        return f"the second digest gets {describe_response(response)} before the restore"
    mesh.start_nodes(set(range(len(mesh.endpoints))) - set(mesh.processes))
    require_condition(lambda: all("nodeId" in mesh.get_status(node) for node in mesh.processes), "the status of all nodes")
    accept_first_digest(mesh, signers, epoch=restore_mesh(mesh, signers))
    if (response := mesh.decide_certificate(0, second, 15)).get("verdict") != REFUSE:
        return f"the second digest gets {describe_response(response)} after the restore"


def install_current_release(mesh, nodes):
    """Selects this release for stopped nodes of an earlier one, and declares their anchors if mesh.is_declared."""
    harness.QCMESH = QCMESH
    for node in nodes if mesh.is_declared else []:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorDirectory=DECLARED_ANCHOR_DIRECTORY))


def quarantine_signers(mesh, signers):
    accept_first_digest(mesh, signers)
    mesh.require_verdict(0, sign_second_digest(signers), REFUSE)
    require_condition(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 3, "stored evidence")


def check_quarantine(mesh, signers):
    mesh.apply_registry([build_epoch_line("eur", 100, signers)])
    if mesh.decide_certificate(0, sign_certificate("eur", 100, 1, "next", signers[:7]), 15).get("verdict") == ACCEPT:
        return "three quarantined signers count again after the restore"


def save_stopped_machines(mesh, nodes, name):
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, name)
    mesh.start_until_ready(nodes)


def restart_from_machines(mesh, nodes, name):
    mesh.stop_nodes(nodes)
    roll_back_machines(mesh, nodes, name)
    mesh.start_nodes(nodes)


@contextlib.contextmanager
def mount_small_volume(mesh, node, size="32m"):
    """Moves the data directory of a stopped node to a tmpfs, and yields its path."""
    volume = mesh.get_data_directory(node)
    mesh.create_snapshot([node], "volume")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", volume], check=True)
    try:
        shutil.copytree(f"{mesh.directory}/volume-{node}", volume, dirs_exist_ok=True)
        yield volume
    finally:
        subprocess.run(["umount", "--lazy", volume])


def fill_volume(volume):
    subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler", "bs=4096", "count=65536"], capture_output=True)
