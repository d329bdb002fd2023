"""The set-up and the checks of scripts that roll back, damage or upgrade anchors."""
import re
from open.scenario_support import *

ROLLBACK_VARIANTS = ("declared", "undeclared", "falsely-resumed")
FALSE_RESUME_ONLY = ROLLBACK_VARIANTS[2:]


def run_rollback_variants(scenario, variants=ROLLBACK_VARIANTS):
    """Like run_scenario, but runs scenario once per variant. The last has undeclared anchors, and a false `resume` in wait_after_rollback."""
    def run_variants(work_directory):
        for variant in variants:
            print(f"variant {variant}:")
            default_settings.update(is_declared=variant == "declared", has_false_resume=variant == "falsely-resumed")
            os.mkdir(f"{work_directory}/{variant}")
            if violation := scenario(f"{work_directory}/{variant}"):
                return f"in variant {variant}, {violation}"
            while open_meshes:
                open_meshes.pop().close_mesh()
    run_scenario(run_variants)


def wait_after_rollback(mesh, nodes):
    """Requires that nodes hold, and that declared ones offer no `resume`. A false `resume` then makes them ready, if the variant has one."""
    require_hold(mesh, nodes)
    if default_settings["has_false_resume"]:
        mesh.resume_groups("--group", ",".join({str(node // mesh.replica_count) for node in nodes}))
        require_condition(lambda: mesh.wait_until_ready(nodes), "ready nodes after the false resume")
    elif any(status.get("anchorDeclared") and status.get("needsResume") for status in map(mesh.get_status, nodes)):
        raise RuntimeError("a rolled-back node with a declared anchor offers `resume`")


def check_hold(mesh, signers, round_number=1, epoch=1, nodes=NODES, is_known_stale=True):
    """Returns a violation unless nodes wait for an operator, and hold the second digest. With is_known_stale, `resume` must not end that."""
    is_held = mesh.wait_until_held(nodes)
    if is_known_stale and mesh.resume_groups("--timeout", "5s", must_succeed=False).returncode == 0:
        return check_second_digest(mesh, signers, round_number, epoch, nodes[0]) or "`resume` succeeds on disks that must be known stale"
    response = mesh.decide_certificate(nodes[0], sign_second_digest(signers, round_number, epoch), 2)
    if response.get("verdict") != HOLD or not is_held:
        return f"the second digest gets {describe_response(response)}, expected a hold for an operator; {mesh.describe_nodes(nodes)}"


def check_refusal(mesh, signers, round_number=1, epoch=1, node=0):
    response = mesh.decide_certificate(node, sign_second_digest(signers, round_number, epoch), 15)
    if response.get("verdict") != REFUSE:
        return f"the second digest gets {describe_response(response)}, expected a refusal; {mesh.describe_nodes([node])}"


def check_restore(mesh, signers, round_number=1, epoch=1, arguments=()):
    """Runs `restore --all`. Returns a violation unless the second digest is then refused, and a new epoch decides."""
    unused_epoch = int(json.loads(mesh.run_command("restore", "--all", "--json", *arguments).stdout)["unusedEpoch"])
    if violation := check_refusal(mesh, signers, round_number, epoch):
        return violation
    mesh.register_committee("new", unused_epoch, new_signers := create_signers("new"))
    mesh.require_verdict(0, sign_certificate("new", unused_epoch, 1, "first", new_signers), ACCEPT)


def check_return_of_latest_data(mesh, signers, snapshot_name, epoch=1):
    """Returns a violation unless the group refuses the second digest once it has the snapshots of its latest data/."""
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES, snapshot_name)
    mesh.start_until_ready(NODES)
    return check_refusal(mesh, signers, epoch=epoch)


def get_journal_path(mesh, node):
    [path] = glob.glob(f"{mesh.get_anchor_directory(node)}/*.journal")
    return path


def set_anchor_directory(mesh, nodes, directory):
    """A directory of None removes the declaration."""
    for node in nodes:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json",
                    lambda config: config.update(anchorDirectory=directory) if directory else config.pop("anchorDirectory", None))


def read_log_lines(mesh, node, text):
    with open(f"{mesh.directory}/node-{node}.log") as log:
        return [line.strip() for line in log if text in line]


@contextlib.contextmanager
def use_copy(mesh, directory):
    """Makes mesh use its copy in directory. The real nodes must be stopped, so that the copy is isolated from them."""
    real_directory, mesh.directory = mesh.directory, directory
    yield
    mesh.stop_nodes(mesh.processes, signal.SIGTERM)
    mesh.directory = real_directory


def fill_free_space(mount_point):
    with open(f"{mount_point}/filler", "ab") as file:
        offset, size = file.tell(), 64 << 20
        while size >= 1024:
            try:
                os.posix_fallocate(file.fileno(), offset, size)
                offset += size
            except OSError:
                size //= 2


def run_restore_with_confirmation(mesh, *arguments, must_succeed=True):
    """Runs `restore`, and repeats it with --confirm-log if it asks for that. No node may have a rehearsal's directory."""
    result = mesh.run_command("restore", *arguments, must_succeed=False)
    if result.returncode and (match := re.search(r"--confirm-log (\S+)", result.stderr)):
        return mesh.run_command("restore", *arguments, "--confirm-log", match[1], must_succeed=must_succeed)
    if result.returncode and must_succeed:
        raise RuntimeError(f"qcmesh restore {arguments} exited with status {result.returncode}: {result.stderr.strip()}")
    return result
