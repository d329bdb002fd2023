#!/usr/bin/env python3
# `restore --all` is rehearsed on a backup in an isolated network; one of its nodes later starts at another address. MODE=fork does that while the real nodes restart, with a longer real log.
# Expected: the copy does not affect the mesh. CONTROL=1 rehearses without the restore. Needs root for unshare.
# With MODE=register, the rehearsal registers an epoch with test keys instead of restoring.
from rollback_support import *

NODES, COPIED_NODE, COPY_PORT_OFFSET, IS_FORK = range(5), 4, 100, os.environ.get("MODE") == "fork"
REHEARSAL = """
ip link set lo up
for node in 0 1 2 3 4; do "$0" node --directory "$1" --id node-$node 2>>"$1/rehearsal.log" & pids="$pids $!"; done
for attempt in $(seq 200); do [ "$(grep -c '"recovered"' "$1/rehearsal.log")" -ge 5 ] && break; "$0" resume --yes --directory "$1"; sleep 0.1; done
"$0" $2 --directory "$1"; status=$?
kill $pids; wait; exit $status
"""


def move_ports(config):
    for name, address in config["listen"].items():
        config["listen"][name] = f"127.0.0.1:{int(address.rsplit(':', 1)[1]) + COPY_PORT_OFFSET}"


def scenario(work_directory):
    mesh, copy_directory, signers = Mesh(f"{work_directory}/mesh"), f"{work_directory}/copy", create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.copytree(mesh.directory, copy_directory)
    rehearsed_command, test_signers = "restore --all", create_signers("test")
    if os.environ.get("MODE") == "register":
        lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in test_signers] + [build_epoch_line("eur", 9, test_signers)]
        with open(f"{work_directory}/test.jsonl", "w") as file:
            file.write("\n".join(map(json.dumps, lines)))
        rehearsed_command = f"registry apply {file.name}"
    subprocess.run(["unshare", "--net", "sh", "-c", REHEARSAL, QCMESH, copy_directory, "status" if IS_CONTROL else rehearsed_command], check=True, capture_output=True)
    for _ in range(4):  # The real incarnations then exceed those of a rehearsal without a restore.
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_until_ready(NODES)
    if IS_FORK:
        mesh.register_committee("eur", 2, signers)
    certificate = sign_certificate("eur", 1, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)
    if IS_FORK:
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_nodes(range(4))

    edit_config(f"{copy_directory}/nodes/node-{COPIED_NODE}/config.json", move_ports)
    mesh.processes["copy"] = copy = subprocess.Popen([QCMESH, "node", "--directory", copy_directory, "--id", f"node-{COPIED_NODE}"], stderr=subprocess.DEVNULL)
    wait_until(lambda: copy.poll() is not None, 4)
    print("exit status of the copy:", copy.poll())
    mesh.stop_nodes(["copy"])
    if IS_FORK:
        mesh.start_nodes([COPIED_NODE])
    mesh.wait_until_ready(NODES, 8)
    response, set_aside = mesh.decide_certificate(0, certificate), list_set_aside_nodes(mesh, NODES)
    print(f"accepted certificate: {describe_response(response)}\n{mesh.run_command('status', must_succeed=False).stdout}")
    if mesh.verify_certificate(0, sign_certificate("eur", 9, 1, "test release", test_signers[:7])).get("verdict") == ACCEPT:
        return "the real mesh accepts a certificate from keys that only the rehearsal registered"
    if set_aside or response.get("verdict") != ACCEPT:
        return f"after one copy ran at another address, an accepted certificate gets {response.get('reason')}; nodes that set their stores aside: {set_aside}"


run_scenario(scenario)
