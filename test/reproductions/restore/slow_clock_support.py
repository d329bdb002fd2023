"""A restore whose clock is behind the verifiers', and a list of the acceptances that it has lost."""
from capacity.process_clock import set_clock_offset
from harness import *

NODES = range(6)
CLOCK_OFFSET_SECONDS = 0 if os.environ.get("CONTROL") else 2 * 3600


def start_with_clock_offset(mesh):
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all("nodeId" in mesh.get_status(node) for node in NODES), 30):
        raise RuntimeError("setup: the nodes do not answer")
    for node in NODES:
        set_clock_offset(mesh.processes[node], CLOCK_OFFSET_SECONDS)


def list_rounds(reader_directory, since):
    result = subprocess.run([QCMESH, "acceptances", "--since", since, "--directory", reader_directory], text=True, capture_output=True)
    return result.returncode, sorted(int(json.loads(line)["round"]) for line in result.stdout.splitlines())


def check_acceptances(work_directory, is_auditor):
    """With is_auditor, `acceptances` runs in a directory that has an auditor's identity and no admin/."""
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6), create_signers("eur")
    start_with_clock_offset(mesh)
    mesh.register_committee("eur", 1, signers)
    reader_directory = f"{work_directory}/auditor" if is_auditor else mesh.directory
    if is_auditor:
        mesh.run_command("identity", "issue", "auditor/reports", "--output", f"{reader_directory}/client")
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + CLOCK_OFFSET_SECONDS - 600))
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "before the backup", signers[:7]), ACCEPT)
    mesh.create_snapshot(NODES, "backup")
    mesh.require_verdict(0, sign_certificate("eur", 1, 2, "after the backup", signers[:7]), ACCEPT)
    if not wait_until(lambda: list_rounds(reader_directory, since) == (0, [1, 2]), 20):
        raise RuntimeError(f"setup: `acceptances` gives {list_rounds(reader_directory, since)}, expected status 0 and rounds 1 and 2")

    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES, "backup")
    start_with_clock_offset(mesh)
    if not mesh.wait_until_held(NODES):
        raise RuntimeError(f"setup: the group does not ask for a restore: {mesh.describe_nodes(NODES)}")
    result = mesh.run_command("restore", must_succeed=False)
    if result.returncode != 0 and "clock" in result.stderr:
        return None
    if result.returncode != 0 or not mesh.wait_until_ready(NODES):
        raise RuntimeError(f"setup: `restore` exited with status {result.returncode}: {result.stderr}")

    exit_status, rounds = list_rounds(reader_directory, since)
    print(f"`acceptances` exits with status {exit_status}, and lists rounds {rounds}")
    if exit_status == 0 and rounds != [1, 2]:
        return f"expected rounds [1, 2] or a nonzero exit status from `acceptances`; got rounds {rounds} and status 0"
