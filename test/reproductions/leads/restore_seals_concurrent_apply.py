#!/usr/bin/env python3
# `registry apply` is paused between writing its journal file and sending it, while `restore --group 1` runs. Its epoch lies only on the intact group 0.
# Expected: after `registry apply` exits 0 the epoch accepts. CONTROL=1 lets it finish first.
from rollback_support import *


def scenario(work_directory):
    mesh, signers, path = Mesh(f"{work_directory}/mesh", 10), create_signers("eur"), f"{work_directory}/epoch.jsonl"
    mesh.start_until_ready(range(10))
    mesh.register_committee("eur", 1, signers)
    mesh.run_command("topology", "drain", 1)
    arguments, journal_directory = [QCMESH, "registry", "apply", path, "--directory", mesh.directory], f"{mesh.directory}/admin/journal"
    for epoch in range(2, 32):
        with open(path, "w") as file:
            json.dump(build_epoch_line("eur", epoch, signers), file)
        known_paths, log_size = set(glob.glob(f"{journal_directory}/*")), mesh.get_status(0)["checkpoint"]["size"]
        suffixes = tuple({os.path.splitext(known)[1] for known in known_paths})
        mesh.processes["apply"] = command = subprocess.Popen(arguments, stdin=subprocess.DEVNULL)
        while command.poll() is None and (IS_CONTROL or not any(new.endswith(suffixes) for new in set(glob.glob(f"{journal_directory}/*")) - known_paths)):
            pass
        command.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        if IS_CONTROL or mesh.get_status(0)["checkpoint"]["size"] == log_size:
            break
        command.send_signal(signal.SIGCONT)
        command.wait()
    else:
        raise RuntimeError("no attempt paused the command before it sent the update")
    print(mesh.run_command("restore", "--group", 1).stdout)
    command.send_signal(signal.SIGCONT)
    exit_status = command.wait()
    response = mesh.decide_certificate(0, sign_certificate("eur", epoch, 1, "first", signers[:7]))
    if exit_status == 0 and response.get("verdict") != ACCEPT:
        return f"`registry apply` exited 0, and its new epoch on the intact group gives {describe_response(response)}"


run_scenario(scenario)
