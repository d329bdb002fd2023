"""Shared set-up for the revocation scripts."""
from open.scenario_support import *
from clients.client_support import Gateway


def run_verbose(directory, *arguments, binary=None):
    result = subprocess.run([binary or QCMESH, *map(str, arguments), "--directory", directory], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    print("$", *arguments, "->", result.returncode, (result.stdout[-900:] + result.stderr[-700:]).strip())
    return result


def describe_nodes(mesh, nodes):
    for node in nodes:
        status = mesh.get_status(node)
        print(" ", node, status.get("ready"), status.get("addressBookVersion"), [entry["nodeId"] for entry in status.get("keyRevocations", [])], status.get("waitingFor"))
    print("  exit statuses", mesh.get_exit_statuses())


def format_nodes(nodes):
    return ",".join(f"node-{node}" for node in nodes)


def wait_for_answers(mesh, nodes):
    require_condition(lambda: all("nodeId" in mesh.get_status(node) for node in nodes), f"answers of {nodes}")


def copy_book(mesh, source, nodes):
    for node in nodes:
        shutil.copy(f"{source}/admin/address-book.bin", f"{mesh.directory}/nodes/node-{node}")


def copy_keys(mesh, source, nodes):
    """Gives nodes the keys that a rotation in source has issued for --reinstate."""
    for node in nodes:
        for name in ("key.pem", "cert.pem"):
            shutil.copy(f"{source}/nodes/node-{node}/{name}", f"{mesh.directory}/nodes/node-{node}")


def revoke_without_quorum(directory, node):
    """The revocation reaches the running nodes, and the command must not report success."""
    result = run_verbose(directory, "identity", "revoke", f"node-{node}", "--force", "--yes", "--timeout", "3s", "--without-quorum")
    if result.returncode == 0 or "is not confirmed" not in result.stderr:
        raise RuntimeError(f"the revocation exited with status {result.returncode}, expected an unconfirmed one")


def read_revoked_nodes(directory):
    path = f"{directory}/revoked-nodes.json"
    return open(path).read().replace("\n", "") if os.path.exists(path) else ""
