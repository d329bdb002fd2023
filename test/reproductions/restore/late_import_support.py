"""Set-up for a restore that runs while the backup is not at hand."""
import os, sys
sys.path.insert(0, os.environ["HARNESS_DIRECTORY"])
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"


def save_image(mesh, nodes):
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(mesh.directory, f"{mesh.directory}.image")
    mesh.start_until_ready(nodes)


def revert_to_image(mesh, nodes):
    """Returns the machines and admin/ to the image, and starts nodes."""
    mesh.stop_nodes(mesh.processes)
    shutil.rmtree(mesh.directory)
    shutil.copytree(f"{mesh.directory}.image", mesh.directory)
    mesh.load_endpoints()
    mesh.start_nodes(nodes)
    if not mesh.wait_until_held(nodes):
        raise RuntimeError(f"setup: the nodes do not wait for an operator: {mesh.describe_nodes(nodes)}")


def run_printed_command(mesh, *arguments):
    result = mesh.run_command(*arguments, must_succeed=False)
    print(f"`{' '.join(map(str, arguments[:2]))}` exits {result.returncode}: {(result.stdout + result.stderr).strip()[-700:]}")
    return result


def import_backup(mesh, backup):
    """Runs `backup import`, and passes --adopt if it asks: the operator has made all changes in the backup's address book."""
    result = run_printed_command(mesh, "backup", "import", backup)
    if "pass --adopt " in result.stderr:
        result = run_printed_command(mesh, "backup", "import", backup, "--adopt", result.stderr.split("pass --adopt ")[1].split(";")[0])
    return result


def apply_successors(mesh):
    """Registers the file that the restore names, and returns each committee's new epoch."""
    path = f"{mesh.directory}/admin/successor-epochs.jsonl"
    mesh.run_command("registry", "apply", path)
    with open(path) as file:
        return {line["committee"]["name"]: int(line["committee"]["epoch"]) for line in map(json.loads, file)}
