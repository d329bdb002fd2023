#!/usr/bin/env python3
# A procedure is rehearsed on a backup in an isolated network; one node of that copy later starts at another address, without data/.
# MODE=replace (default) rehearses `topology replace` of three nodes, MODE=rotate `authority rotate --next-recovery-key`, and MODE=retire the retirement of group 1.
# MODE=add rehearses `topology add` twice, while the real mesh revokes node-1.
# Expected (DUR-15): the copy does not affect the mesh. CONTROL=1 rehearses only `status`. Needs root for unshare.
from rollback_support import *

MODE, COPIED_NODE, COPY_PORT_OFFSET = os.environ.get("MODE", "replace"), 4, 100
NODES = range(10 if MODE == "retire" else 5)
REHEARSAL = """
set -e; ip link set lo up; cd "$1"
run_qcmesh() { "$0" "$@" --directory .; }
start_mesh() { "$0" up --directory . >/dev/null 2>&1 & trap "kill $!; wait" EXIT; for attempt in $(seq 100); do run_qcmesh resume --yes && run_qcmesh status && break; sleep 0.1; done; }
"""
PROCEDURES = {
    "control": "start_mesh",
    "replace": "for node in 0 1 2; do run_qcmesh topology replace node-$node --yes --without-quorum; done",
    "add": "run_qcmesh topology add --nodes 5 --without-quorum; run_qcmesh topology add --nodes 5 --without-quorum",
    "rotate": "start_mesh; run_qcmesh authority rotate --recovery-key ../recovery.pem --next-recovery-key ../rehearsal.pem",
    "retire": """start_mesh; run_qcmesh topology drain 1
printf '{"%s": {"committee": "eur", "epoch": 1}}\\n' seal prune | run_qcmesh registry apply -; run_qcmesh topology retire 1""",
}


def move_ports(config):
    for name, address in config["listen"].items():
        config["listen"][name] = f"127.0.0.1:{int(address.rsplit(':', 1)[1]) + COPY_PORT_OFFSET}"


def scenario(work_directory):
    mesh, copy_directory, signers = Mesh(f"{work_directory}/mesh", len(NODES)), f"{work_directory}/copy", create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.run_command("authority", "enroll", "--recovery-key", f"{work_directory}/recovery.pem")
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, len(NODES) // 5 - 1), "first", signers[:7])
    mesh.require_verdict(3, certificate, ACCEPT)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.copytree(mesh.directory, copy_directory)
    mesh.start_until_ready(NODES)
    subprocess.run(["unshare", "--net", "bash", "-c", REHEARSAL + PROCEDURES["control" if IS_CONTROL else MODE], QCMESH, copy_directory], check=True, stdout=subprocess.DEVNULL)
    if MODE == "add":
        mesh.stop_nodes([1])
        shutil.copytree(f"{mesh.directory}/nodes/node-1", f"{work_directory}/revoked/nodes/node-1")
        mesh.run_command("identity", "revoke", "node-1", "--force")

    # Without data/, the copy has no registry entry and no incarnation: only its address book differs.
    shutil.rmtree(f"{copy_directory}/nodes/node-{COPIED_NODE}/data")
    shutil.rmtree(mesh.get_anchor_directory(COPIED_NODE, copy_directory))
    edit_config(f"{copy_directory}/nodes/node-{COPIED_NODE}/config.json", move_ports)
    mesh.processes["copy"] = copy = subprocess.Popen([QCMESH, "node", "--directory", copy_directory, "--id", f"node-{COPIED_NODE}"], stderr=subprocess.DEVNULL)
    wait_until(lambda: copy.poll() is not None, 5)
    print("exit status of the copy:", copy.poll())
    mesh.stop_nodes(["copy"])
    time.sleep(3)
    if MODE == "add":
        for node in 0, 2, 3, 4:  # A running process remembers the revocation until its next restart.
            mesh.stop_nodes([node], signal.SIGTERM)
            mesh.start_until_ready([node])
        mesh.processes[1] = subprocess.Popen([QCMESH, "node", "--directory", f"{work_directory}/revoked", "--id", "node-1"], stderr=subprocess.DEVNULL)
        return "after one copy ran at another address, the revoked key of node-1 is a ready owner again" if mesh.wait_until_ready([1], 5) else None
    response, exit_statuses = mesh.decide_certificate(3, certificate, 3), mesh.get_exit_statuses()
    print(f"accepted certificate: {describe_response(response)}\nexit statuses of the real nodes: {exit_statuses}")
    applied = mesh.register_committee("eur", 2, signers, "--timeout", "3s", must_succeed=False)
    print("registry apply:", applied.returncode, applied.stderr.strip())
    if exit_statuses or response.get("verdict") != ACCEPT or applied.returncode != 0:
        repair = ("authority", "rotate", "--recovery-key", f"{work_directory}/recovery.pem", "--discard-address-book") if MODE == "rotate" else ("restore", "--all")
        result = mesh.run_command(*repair, "--timeout", "3s", must_succeed=False)
        print(*repair[:2], "exits with", result.returncode, result.stderr.strip())
        return f"after one copy ran at another address: real nodes exited {exit_statuses}, an accepted certificate gets {response.get('reason')}, registry apply exits {applied.returncode}"


run_scenario(scenario)
