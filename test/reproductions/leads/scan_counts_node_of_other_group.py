#!/usr/bin/env python3
# The nodes of group 1 move to new hosts, one at a time, and their hosts are used again for added nodes, which get the freed ports.
# `evidence exposure` and the retention job then run from a copy of admin/ that predates the moves. No node is down.
# Expected (OPS-37, REG-14): they list every acceptance, or fail and prune nothing. CONTROL=1 puts the added nodes on other hosts.
from rollback_support import *

# With MOVED_COUNT=3 the result is a race, which the two real owners won with stores this small.
RELEASE_COUNT, MOVED_NODES = int(os.environ.get("RELEASE_COUNT", 20)), range(5, 5 + int(os.environ.get("MOVED_COUNT", 5)))


class HostMesh(Mesh):
    def run_command(self, *arguments, **options):
        if arguments[0] == "init":
            arguments, options = (*arguments, "--hosts", "-"), {"input_text": "\n".join(f"127.0.0.{11 + index}" for index in range(10))}
        return super().run_command(*arguments, **options)


def scenario(work_directory):
    mesh, old_directory, signers = HostMesh(f"{work_directory}/mesh", 10), f"{work_directory}/old", create_signers("eur")
    mesh.start_until_ready(range(10))
    mesh.register_committee("eur", 1, signers)
    for round_number in range(RELEASE_COUNT):
        mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "release", signers[:7]), ACCEPT)
    mesh.register_committee("eur", 2, signers)
    shutil.copytree(f"{mesh.directory}/admin", f"{old_directory}/admin")

    freed_hosts = [mesh.endpoints[node].split(":")[0] for node in MOVED_NODES]
    for node in MOVED_NODES:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}", "--host", f"127.0.0.{30 + node}")
        mesh.load_endpoints()
        mesh.start_until_ready([node])
    hosts = (([] if IS_CONTROL else freed_hosts) + [f"127.0.0.{41 + index}" for index in range(5)])[:5]
    mesh.run_command("topology", "add", "--nodes", 5, "--hosts", "-", input_text="\n".join(hosts))
    mesh.load_endpoints()
    mesh.start_until_ready(range(10, 15))
    time.sleep(2)

    def run_from_old_copy(*arguments):
        result = subprocess.run([QCMESH, *arguments, "--timeout", "3s", "--directory", old_directory], text=True, capture_output=True)
        print(*arguments[:2], "exits with", result.returncode, result.stderr.strip())
        return result

    exposure = run_from_old_copy("evidence", "exposure", "--signer", signers[0].id, "--json")
    listed_count = len(json.loads(exposure.stdout)["releases"]) if exposure.stdout else 0
    print(run_from_old_copy("registry", "prune", "--older-than", "0", "--export-directory", f"{work_directory}/exports").stdout)
    exported_count = sum(len(open(path).readlines()) for path in glob.glob(f"{work_directory}/exports/*.jsonl"))
    is_pruned = mesh.decide_certificate(0, sign_certificate("eur", 1, 0, "release", signers[:7]))["historyIncomplete"]
    if exposure.returncode == 0 and listed_count < RELEASE_COUNT or is_pruned and exported_count < RELEASE_COUNT:
        return f"of {RELEASE_COUNT} acceptances, exposure lists {listed_count} with exit status {exposure.returncode}; retention exported {exported_count}, pruned={is_pruned}"


run_scenario(scenario)
