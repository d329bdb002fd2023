#!/usr/bin/env python3
"""One copy of admin/ revokes node-4 at node-0 only, and a running Go client learns it. Another copy revokes node-9 with the same version.
Node-0 then is installed again from its original directory, and refills with the second book. Node-1 and node-2 stop.
Expected (SEC-09): the client, which has known the revocation, holds. CONTROL=1 restarts node-0 with its disk."""
from clients.client_support import *

ADMINISTRATOR_GROUP_ID, CLIENT_GROUP_ID, COMMAND_COUNT = 4242, 4243, 2


def run_test(directory):
    mesh = Mesh(f"{directory}/mesh", 10, use_proxy=True)
    mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.apply_registry([{"committee": {"name": "eur", "epoch": epoch, "threshold": 7, "members": [signer.id for signer in signers]}} for epoch in range(2, 100)])
    rounds = [0]
    for _ in range(COMMAND_COUNT + 1):
        rounds.append(mesh.find_round("eur", 1, 0, rounds[-1] + 1))
    mesh.run_command("identity", "issue", "service", "--output", f"{directory}/service")
    shutil.copytree(mesh.directory, f"{directory}/second", ignore=shutil.ignore_patterns("data", "anchor*"))

    def set_partition(sides):
        mesh.is_blocked = lambda source, destination: source is None or sides.get(source) != sides.get(destination)
        mesh.isolate_nodes([])

    def revoke_node(admin_directory, node, reachable_nodes):
        ports = ", ".join(mesh.endpoints[other].split(":")[1] for other in range(10) if other not in reachable_nodes)
        rule = f"tcp dport {{ {ports} }} meta skgid {ADMINISTRATOR_GROUP_ID} reject with tcp reset"
        subprocess.run(["nft", "-f", "-"], input=f"flush ruleset\ntable ip t {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}\n", text=True, check=True)
        result = subprocess.run([QCMESH, "identity", "revoke", f"node-{node}", "--without-quorum", "--force", "--yes", "--timeout", "3s", "--directory", admin_directory],
                                group=ADMINISTRATOR_GROUP_ID, capture_output=True, text=True)
        print(f"revoke node-{node}: exit status {result.returncode}", result.stderr[-300:])

    program = f"{directory}/verify_loop"
    shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), "verify_loop.go.txt"), program + ".go")
    subprocess.run(["go", "build", "-o", program, program + ".go"], cwd=os.environ.get("CLIENT_SOURCE", os.environ["QCMESH_SOURCE"]), check=True)
    client = start_process([program, f"{directory}/service"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, group=CLIENT_GROUP_ID)

    def verify_round(number, epoch=1):
        print(json.dumps(sign_certificate("eur", epoch, number, "release", signers)), file=client.stdin, flush=True)
        return client.stdout.readline().strip().lower()

    verify_round(rounds[1])
    set_partition({0: "first", 4: "revoked"})
    revoke_node(mesh.directory, 4, [0])
    for _ in range(8):
        verify_round(rounds[1])
        time.sleep(0.3)
    revoke_node(f"{directory}/second", 9, [1])
    time.sleep(2)
    print([mesh.get_status(node).get("addressBookVersion") for node in range(9)])
    set_partition({4: "revoked"})
    if not wait_until(lambda: all("node-4" in str(mesh.get_status(node).get("keyRevocations")) for node in range(4)), 30):
        raise RuntimeError("setup: node-0 to node-3 do not report the revocation")
    mesh.stop_nodes([0])
    if not IS_CONTROL:
        shutil.rmtree(f"{mesh.directory}/nodes/node-0")
        shutil.copytree(f"{directory}/second/nodes/node-0", f"{mesh.directory}/nodes/node-0")
    mesh.start_until_ready([0])
    # For a few seconds the client reaches only node-0, so its lookups go there.
    ports = ", ".join(mesh.endpoints[node].split(":")[1] for node in range(1, 10))
    rule = f"tcp dport {{ {ports} }} meta skgid {CLIENT_GROUP_ID} reject with tcp reset"
    subprocess.run(["nft", "-f", "-"], input=f"table ip u {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}\n", text=True, check=True)
    for epoch in range(2, 12):
        verify_round(rounds[2], epoch)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    mesh.stop_nodes([1, 2])
    verdicts = []
    while len(verdicts) < 10 and "accept" not in verdicts:
        verdicts.append(verify_round(rounds[2]))
    print(verdicts, "node-3 knows the revocation:", "node-4" in str(mesh.get_status(3).get("keyRevocations")))
    if "accept" in verdicts:
        return f"after {len(verdicts) - 1} holds the client accepted with the vote of node-4, whose revocation it had known"


run_scenario(run_test)
