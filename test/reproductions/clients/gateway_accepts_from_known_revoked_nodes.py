#!/usr/bin/env python3
"""Three nodes of group 1 are cut off from the mesh and the administrator, and are revoked. The other two stop. A gateway learns
the revocations from group 0, as its GetTopology shows. It must not take the revoked votes. CONTROL=1 restarts the gateway while the three are paused."""
from client_support import *

REVOKED_NODES, ADMINISTRATOR_GROUP_ID = [5, 6, 7], 4242


def run_revocation(directory):
    mesh = Mesh(f"{directory}/mesh", 10, use_proxy=True)
    mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    rounds = [0]
    for _ in range(41):
        rounds.append(mesh.find_round("eur", 1, 1, rounds[-1] + 1))
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock")
    if gateway.verify_certificate(sign_certificate("eur", 1, rounds[1], "a", signers)).get("verdict") != ACCEPT:
        raise RuntimeError("setup: the gateway gave no acceptance")
    start_time = time.time()
    mesh.isolate_nodes(REVOKED_NODES)
    ports = ", ".join(mesh.endpoints[node].split(":")[1] for node in REVOKED_NODES)
    rule = f"tcp dport {{ {ports} }} meta skgid {ADMINISTRATOR_GROUP_ID} reject with tcp reset"
    subprocess.run(["nft", "-f", "-"], input=f"table ip t {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}\n", text=True, check=True)
    for node in REVOKED_NODES:
        subprocess.run([QCMESH, "identity", "revoke", f"node-{node}", "--force", "--yes", "--directory", mesh.directory], group=ADMINISTRATOR_GROUP_ID, check=True, capture_output=True)
    if not os.environ.get("KEEP_OTHER_OWNERS"):
        mesh.stop_nodes([8, 9])
    if IS_CONTROL:  # Its Go client then reads the topology from group 0.
        [mesh.processes[node].send_signal(signal.SIGSTOP) for node in REVOKED_NODES]
        gateway = Gateway(f"{mesh.directory}/client", f"{directory}/second.sock")
        time.sleep(1.5)
        [mesh.processes[node].send_signal(signal.SIGCONT) for node in REVOKED_NODES]
    else:
        time.sleep(max(start_time + 65 - time.time(), 0))  # The gateway reads the topology each minute.
    list_generations = lambda: [node["minKeyGeneration"] for node in gateway.call_method("GetTopology", {}).get("nodes", [])]
    if not wait_until(lambda: list_generations().count("0") == 7, 70):
        raise RuntimeError("setup: the gateway did not learn the revocations")
    print("minKeyGeneration at the gateway:", list_generations())
    verdicts = [gateway.verify_certificate(sign_certificate("eur", 1, number, "a", signers)).get("verdict") for number in rounds[2:12]]
    print(verdicts)
    if ACCEPT in verdicts:
        return f"the gateway lists node-5 to node-7 as revoked, but accepted {verdicts.count(ACCEPT)} of {len(verdicts)} certificates on their votes"


run_scenario(run_revocation)
