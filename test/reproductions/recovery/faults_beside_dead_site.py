#!/usr/bin/env python3
# Three groups, of five and then of six, span three sites and have declared anchors. One site is down. One node of another site restarts,
# two hosts pause for 3 s, and all nodes lose power. Expected: with no operator, every group decides within 5 s of each fault.
from harness import *

GROUP_COUNT, MAX_HOLD_SECONDS = 3, 5


class SiteMesh(Mesh):
    """A mesh on the hosts 127.0.0.SH, where S is the site and H the host."""

    def run_command(self, *arguments, **options):
        if arguments[0] == "init":
            with open(hosts_path := f"{self.directory}.hosts", "w") as file:
                file.writelines(f"127.0.0.{site}{host} site-{site}\n" for site in (1, 2, 3) for host in (1, 2))
            arguments += ("--hosts", hosts_path, "--anchor-directory", f"{self.directory}.anchors")
        return super().run_command(*arguments, **options)

    def list_site_nodes(self, site):
        return [node for node, endpoint in enumerate(self.endpoints) if endpoint.startswith(f"127.0.0.{site}")]


def check_group_size(work_directory, replica_count):
    nodes = range(GROUP_COUNT * replica_count)
    mesh, signers = SiteMesh(f"{work_directory}/mesh-{replica_count}", len(nodes), replica_count), create_signers("bank")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    survivors, second_site = mesh.list_site_nodes(2) + mesh.list_site_nodes(3), mesh.list_site_nodes(2)

    def restart_node():
        mesh.stop_nodes(second_site[:1], signal.SIGTERM)
        mesh.start_nodes(second_site[:1])

    def pause_site():
        for signal_number, delay_seconds in ((signal.SIGSTOP, 3), (signal.SIGCONT, 0)):
            for node in second_site:
                mesh.processes[node].send_signal(signal_number)
            time.sleep(delay_seconds)

    def cut_power():
        mesh.stop_nodes(survivors)
        mesh.start_nodes(survivors)

    faults = {"a restart": restart_node, "a pause": pause_site, "a power loss": cut_power}
    rounds = {name: [mesh.find_round("eur", 1, group, 1 + 1000 * index) for group in range(GROUP_COUNT)] for index, name in enumerate(faults)}
    mesh.stop_nodes(mesh.list_site_nodes(1))
    for name, inject_fault in faults.items():
        inject_fault()
        start_time = time.monotonic()
        for group, round_number in enumerate(rounds[name]):
            owner = max(node for node in survivors if node // replica_count == group)
            response = mesh.decide_certificate(owner, sign_certificate("eur", 1, round_number, "release", signers), MAX_HOLD_SECONDS)
            hold_seconds = time.monotonic() - start_time
            if response.get("verdict") != ACCEPT or hold_seconds > MAX_HOLD_SECONDS:
                return f"{hold_seconds:.1f} s after {name}, group {group} of {replica_count} gives {describe_response(response)}; {mesh.describe_nodes(survivors)}"
        print(f"groups of {replica_count} decide {hold_seconds:.1f} s after {name}")
    mesh.close_mesh()


run_scenario(lambda work_directory: check_group_size(work_directory, 5) or check_group_size(work_directory, 6))
