#!/usr/bin/env python3
# Three groups, of five and then of six, span three sites and have declared anchors. One site is down. One node of another site restarts,
# two hosts pause for 3 s, and all nodes lose power. Expected: with no operator, every group decides within 5 s of each fault.
# The exception is the pause in a group of five that has lost two owners: it holds, asks for `resume`, and decides within 5 s of that.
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

    def list_running_owners(group):
        return [node for node in survivors if node // replica_count == group]

    def check_decisions(name, groups):
        start_time = time.monotonic()
        for group in groups:
            response = mesh.decide_certificate(max(list_running_owners(group)), sign_certificate("eur", 1, rounds[name][group], "release", signers), MAX_HOLD_SECONDS)
            hold_seconds = time.monotonic() - start_time
            if response.get("verdict") != ACCEPT or hold_seconds > MAX_HOLD_SECONDS:
                return f"{hold_seconds:.1f} s after {name}, group {group} of {replica_count} gives {describe_response(response)}; {mesh.describe_nodes(survivors)}"
            print(f"group {group} of {replica_count} decides {hold_seconds:.1f} s after {name}")

    faults = {"a restart": restart_node, "a pause": pause_site, "a power loss": cut_power}
    rounds = {name: [mesh.find_round("eur", 1, group, 1 + 1000 * index) for group in range(GROUP_COUNT)] for index, name in enumerate(faults)}
    mesh.stop_nodes(mesh.list_site_nodes(1))
    for name, inject_fault in faults.items():
        inject_fault()
        held_groups = [group for group in range(GROUP_COUNT) if inject_fault is pause_site and len(list_running_owners(group)) == 3]
        if violation := check_decisions(name, [group for group in range(GROUP_COUNT) if group not in held_groups]):
            return violation
        for group in held_groups:
            owners = list_running_owners(group)
            if not wait_until(lambda: all(mesh.get_status(node).get("needsResume") for node in owners if node in second_site), 30):
                return f"after {name}, group {group} of {replica_count} does not ask for `resume`; {mesh.describe_nodes(owners)}"
            mesh.resume_groups("--group", group)
            if violation := check_decisions(name, [group]):
                return violation
    mesh.close_mesh()


run_scenario(lambda work_directory: check_group_size(work_directory, 5) or check_group_size(work_directory, 6))
