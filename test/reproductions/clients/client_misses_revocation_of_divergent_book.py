#!/usr/bin/env python3
"""During a partition, one copy of admin/ revokes node-4 at node-0 and node-1, and another revokes node-9 at the others, so two address books
diverge. The partition ends, except for node-4. Node-2 and node-3 then report both revocations. Node-0 and node-1 stop.
Expected (SEC-09, P2): a Go client holds, as node-2 does. CONTROL=1 omits the second copy's revocation."""
from client_support import *

ADMINISTRATOR_GROUP_ID, COMMAND_COUNT = 4242, 20


def run_test(directory):
    mesh = Mesh(f"{directory}/mesh", 10, use_proxy=True)
    mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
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

    set_partition({0: "first", 1: "first", 4: "revoked"})
    revoke_node(mesh.directory, 4, [0, 1])
    if not IS_CONTROL:
        revoke_node(f"{directory}/second", 9, [2, 3, 5, 6, 7, 8])
    set_partition({4: "revoked"})
    if not wait_until(lambda: all("node-4" in str(mesh.get_status(node).get("keyRevocations")) for node in range(4)), 30):
        raise RuntimeError("setup: node-0 to node-3 do not report the revocation")
    time.sleep(3)
    print("rejections in node-2's log:", open(f"{mesh.directory}/node-2.log").read().count("rejected an address book"))
    time.sleep(int(os.environ.get("WAIT_SECONDS", 0)))
    print("rejections in node-2's log:", open(f"{mesh.directory}/node-2.log").read().count("rejected an address book"))
    mesh.stop_nodes([0, 1])
    sign_round = lambda number: sign_certificate("eur", 1, number, "release", signers)
    if (response := mesh.verify_certificate(2, sign_round(rounds[1]))).get("verdict") != HOLD:
        raise RuntimeError(f"setup: node-2 gave {describe_response(response)}, expected a hold")
    statuses = [subprocess.run([QCMESH, "verify", "-", "--timeout", "500ms", "--client-directory", f"{directory}/service"],
                               input=json.dumps(sign_round(number)), text=True, capture_output=True).returncode for number in rounds[2:]]
    print(statuses)
    if 0 in statuses:
        return f"{statuses.count(0)} of {COMMAND_COUNT} `verify` commands accepted with the vote of node-4, which both other voters report as revoked"


run_scenario(run_test)
