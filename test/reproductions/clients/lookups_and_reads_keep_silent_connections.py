#!/usr/bin/env python3
"""A firewall forgets a gateway's open connections, and passes new ones. Each kind of call must work again within 5 s. CONTROL=1 resets the connections instead."""
from client_support import *


def run_probe(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    checks = {"known epoch": lambda g: g.verify_certificate(sign_certificate("eur", 1, 1, "a", signers)).get("verdict") == ACCEPT,
              "new epoch": lambda g: g.verify_certificate(sign_certificate("eur", 2, 1, "a", signers)).get("verdict") == ACCEPT,
              "health": lambda g: "NOT" not in g.get_health(), "ListEvidence": lambda g: "code" not in g.call_method("ListEvidence", {})}
    gateways = {name: Gateway(f"{mesh.directory}/client", f"{directory}/{index}.sock") for index, name in enumerate(checks)}
    for gateway in gateways.values():
        assert wait_until(lambda: checks["known epoch"](gateway) and checks["health"](gateway), 10)
    time.sleep(1)
    mesh.register_committee("eur", 2, signers)
    sockets = subprocess.check_output(["ss", "-tnpH"], text=True).splitlines()
    ports = ",".join(line.split()[3].split(":")[1] for line in sockets if any(f"pid={g.process.pid}," in line for g in gateways.values()))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"table ip t {{ chain c {{ type filter hook input priority 0; tcp sport {{ {ports} }} {'reject with tcp reset' if IS_CONTROL else 'drop'}; {'' if IS_CONTROL else f'tcp dport {{ {ports} }} drop;'} }}; }}\n")
    start_time = time.time()
    durations = {}

    def measure_recovery(name):
        wait_until(lambda: checks[name](gateways[name]), 70)
        durations[name] = round(time.time() - start_time, 1)

    threads = [threading.Thread(target=measure_recovery, args=(name,)) for name in checks]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    print(durations)
    if max(durations.values()) > 5:
        return f"seconds until each kind of call worked again: {durations}"


run_scenario(run_probe)
