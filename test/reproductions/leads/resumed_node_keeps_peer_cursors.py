#!/usr/bin/env python3
# Node-2 is reverted to a snapshot of its memory, data/ and undeclared anchor (ptrace, x86-64), votes for a new key, notices the revert and recovers. Two other nodes then start on old disks and refill from it.
# Expected: they copy that acceptance, so no second digest is accepted. CONTROL=1 omits the revert.
# With MODE=empty their disks are empty, and so have no cursors.
from process_snapshot import *
from rollback_support import *


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", use_proxy=True, is_declared=False), create_signers("eur")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)

    def accept_rounds(rounds, settle_seconds=4):
        for round_number in rounds:
            mesh.require_verdict(round_number % 5, sign_certificate("eur", 1, round_number, "release", signers), ACCEPT)
        time.sleep(settle_seconds)

    accept_rounds(range(1000, 1030))
    process_id = mesh.processes[2].pid
    is_isolated = mesh.is_blocked
    # The bug needs a vote of the reverted node, which gives none if the lost period took over 2 s.
    for attempt in range(1, 9):
        snapshot = save_process(mesh, 2, includes_anchor=not mesh.is_declared)
        accept_rounds(range(2000 * attempt, 2000 * attempt + 10), 0.8)  # After 2 s, the clocks would keep the reverted node from voting.
        mesh.create_snapshot([3, 4], "backup")

        mesh.is_blocked = lambda source, destination: is_isolated(source, destination) or bool({source, destination} & {0, 1} and {source, destination} & {3, 4})
        thread_ids = None if IS_CONTROL else stop_threads(process_id)
        mesh.isolate_nodes([2])
        if not IS_CONTROL:
            restore_process(process_id, thread_ids, snapshot)
        for node in (0, 1):
            mesh.processes[node].send_signal(signal.SIGSTOP)
        first = sign_certificate("eur", 1, attempt, "first", signers[:7])
        has_voted = mesh.run_command("verify", "-", "--timeout", "15s", input_text=json.dumps(first), must_succeed=False).returncode == 0
        print("node-2 voted before it recovered:", has_voted)
        for node in (0, 1):
            mesh.processes[node].send_signal(signal.SIGCONT)
        boot_id = mesh.get_status(2).get("bootId") or mesh.get_status(2).get("bootId")
        mesh.isolate_nodes([])
        if not has_voted:
            mesh.is_blocked = is_isolated  # Nodes 0 and 1 were paused for so long that they need every peer to recover.
        if not (IS_CONTROL or not has_voted or wait_until(lambda: mesh.get_status(2).get("bootId", boot_id) != boot_id, 30)) or not mesh.wait_until_ready(range(5)):
            raise RuntimeError(f"node-2 did not recover; exit statuses {mesh.get_exit_statuses()}")
        if has_voted:
            break
    else:
        raise RuntimeError("setup: the reverted node never voted")
    time.sleep(10)  # anti-entropy

    mesh.stop_nodes([3, 4])
    for node in (3, 4):
        mesh.replace_data(node, None if os.environ.get("MODE") == "empty" else f"{mesh.directory}/backup-{node}")
    mesh.is_blocked = is_isolated
    mesh.start_until_ready([3, 4])
    time.sleep(10)
    print(mesh.run_command("status").stdout)
    mesh.stop_nodes([2])
    second = mesh.decide_certificate(0, sign_certificate("eur", 1, attempt, "second", signers[:7]))
    print("second digest:", describe_response(second))
    if second.get("verdict") == ACCEPT:
        return "a second digest was accepted: neither anti-entropy nor two refills copied the acceptance from the recovered node-2"


run_scenario(scenario)
