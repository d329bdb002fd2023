#!/usr/bin/env python3
# The authority key is rotated while node-0 is stopped. node-0 starts cut off from its peers, and the superseded key revokes node-2 to node-4 there.
# Expected (SEC-15, docs/operations.md): node-0 "trusts the old key until it hears from a peer", so afterwards a new gateway gets verdicts. CONTROL=1 omits the revocations.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    key_arguments, old_copy = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/old"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{old_copy}/admin")
    operator = f"{work_directory}/operator"
    for name in ("admin", "client"):
        replace_tree(f"{mesh.directory}/{name}", f"{operator}/{name}")
    mesh.stop_nodes([0], signal.SIGTERM)
    run_verbose(operator, "authority", "rotate", *key_arguments)
    mesh.isolate_nodes([0])
    mesh.start_nodes([0])
    wait_for_answers(mesh, [0])
    ports = ", ".join(mesh.endpoints[node].split(":")[1] for node in range(1, 5))
    subprocess.run(["nft", "-f", "-"], input=f"table ip t {{ chain c {{ type filter hook output priority 0; tcp dport {{ {ports} }} reject with tcp reset; }}; }}\n", text=True, check=True)
    for node in () if IS_CONTROL else (2, 3, 4):
        revoke_without_quorum(old_copy, node)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    mesh.isolate_nodes([])
    require_condition(lambda: int(mesh.get_status(0).get("addressBookVersion", 0)) >= 2_000_000, "the rotation at node-0")
    time.sleep(3)
    describe_nodes(mesh, NODES)

    def collect_verdicts(name, first_round):
        gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/{name}.sock")
        verdicts = [gateway.verify_certificate(sign_certificate("eur", 1, first_round + index, "first", signers[:7])).get("verdict") for index in range(4)]
        print(name, verdicts)
        return verdicts

    verdicts = collect_verdicts("first", 1)
    run_verbose(operator, "status")
    run_verbose(operator, "identity", "revoke", "bank/x", "--force", "--timeout", "5s")
    if ACCEPT not in verdicts[1:]:
        run_verbose(operator, "authority", "rotate", *key_arguments, "--reinstate", format_nodes([2, 3, 4]), "--timeout", "10s")
        describe_nodes(mesh, NODES)
        run_verbose(operator, "authority", "rotate", *key_arguments, "--reinstate", format_nodes(NODES), "--timeout", "10s")
        time.sleep(3)
        describe_nodes(mesh, NODES)
        collect_verdicts("second", 10)
        return f"after node-0 has the rotation, a new gateway still gets {verdicts} from four ready nodes"


run_scenario(run_test)
