#!/usr/bin/env python3
"""With deploy/haproxy.cfg, a verifier that is cut off from its peers stays in the backend, because its /readyz passes. Callers
that reconnect after a hold, as docs/integration.md says, make it the server with the fewest connections, so `balance leastconn`
returns them to it each time. CONTROL=1 keeps the partition, and uses `balance roundrobin`."""
import atexit
from harness import *

CALLER_COUNT, PARTITION_SECONDS, BIND_ADDRESS = 20, 30, "10.9.0.1:7443"

def run_shell(command):
    subprocess.run(command, shell=True, check=True)

def start_process(arguments, **options):
    process = subprocess.Popen(arguments, **options)
    atexit.register(process.kill)
    return process

def create_host(index):
    """Returns the command prefix for a network namespace with the address 10.9.0.1INDEX."""
    holder = start_process(["unshare", "--net", "sleep", "300"])
    wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    prefix = f"nsenter --net --target {holder.pid}"
    run_shell(f"ip link add v{index} type veth peer name eth0 netns {holder.pid} && ip link set v{index} master br0 up && "
              f"{prefix} sh -c 'ip link set lo up && ip address add 10.9.0.1{index}/24 dev eth0 && ip link set eth0 up'")
    return prefix

def scenario(work):
    run_shell("ip link add br0 type bridge && ip address add 10.9.0.1/24 dev br0 && ip link set br0 up")
    prefixes = [create_host(index) for index in range(5)]
    with open(f"{work}/hosts", "w") as file:
        file.writelines(f"10.9.0.1{index}\n" for index in range(5))
    mesh = Mesh.__new__(Mesh)
    mesh.directory, mesh.processes, mesh.thread_state = f"{work}/mesh", {}, threading.local()
    mesh.is_declared, mesh.rolled_back_nodes = False, set()
    mesh.run_command("init", "--hosts", f"{work}/hosts", "--nodes", 5, "--replicas", 5)
    mesh.run_command("identity", "renew", "--extra-host", "10.9.0.1")
    mesh.tls_context = mesh.load_tls_context(f"{mesh.directory}/client")
    mesh.load_endpoints()
    for node, endpoint in enumerate(mesh.endpoints):
        start_process([*prefixes[int(endpoint.split(":")[0][-1])].split(), QCMESH, "node", "--directory", mesh.directory, "--id", f"node-{node}"], stderr=subprocess.DEVNULL)
    if not mesh.wait_until_ready(range(5)):
        raise RuntimeError("setup: the nodes are not ready")
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    with open(f"{work}/servers.cfg", "w") as file:
        file.write("backend verifiers from verifiers\n" + "    balance roundrobin\n" * bool(os.environ.get("CONTROL")))
        for node in json.loads(mesh.run_command("topology", "--json").stdout)["groups"][0]["nodes"]:
            file.write(f"    server {node['id']} {node['api']} port {node['metrics'].split(':')[-1]}\n")
    start_process(["haproxy", "-f", os.environ["QCMESH_SOURCE"] + "/deploy/haproxy.cfg", "-f", f"{work}/servers.cfg"], env={**os.environ, "QCMESH_BIND": BIND_ADDRESS})
    time.sleep(2)
    accepted_at, hold_counts, is_done = {}, {}, threading.Event()

    def run_caller(index):
        round_number = index << 20
        while not is_done.is_set():
            response = mesh.verify_certificate(BIND_ADDRESS, sign_certificate("eur", 1, round_number, "release", signers[:7]))
            if response.get("verdict") == ACCEPT:
                accepted_at[index], round_number = time.monotonic(), round_number + 1
            else:
                hold_counts[index] = hold_counts.get(index, 0) + 1
                for connection in mesh.thread_state.__dict__.pop("connections").values():
                    connection.close()
            time.sleep(0.2)

    for index in range(CALLER_COUNT):
        threading.Thread(target=run_caller, args=(index,), daemon=True).start()
    if not wait_until(lambda: len(accepted_at) == CALLER_COUNT, 20):
        raise RuntimeError("setup: not every caller got an acceptance")
    for index in range(4):
        run_shell(f"{prefixes[4]} ip route add blackhole 10.9.0.1{index}/32")
    time.sleep(PARTITION_SECONDS)
    is_done.set()
    stuck = [index for index in accepted_at if time.monotonic() - accepted_at[index] > PARTITION_SECONDS - 5]
    print("holds by caller:", hold_counts, "; ready:", [mesh.get_status(node).get("ready") for node in range(5)])
    if stuck:
        return f"{len(stuck)} of {CALLER_COUNT} callers got only holds for {PARTITION_SECONDS} s, each on a new connection, with 4 of 5 verifiers healthy"

run_scenario(scenario)
