#!/usr/bin/env python3
# A Node.js program runs `evidence watch --json --resume-file R` with child_process.spawn's default stdio, "pipe", which is
# a Unix socket pair. It dies before it has read a byte. The watch has saved its token, so the next run skips every proof.
# Expected (docs/cli.md): "A crash or a restore can repeat proofs, but skips none." CONTROL=1 uses pipe(2) in place of socketpair(2).
from harness import *


def open_channel():
    return os.pipe() if os.environ.get("CONTROL") else [end.detach() for end in socket.socketpair()]


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "second", signers[4:]), REFUSE)
    if not wait_until(lambda: mesh.get_status(0).get("storedEvidenceCount") in (3, "3"), 20):
        raise RuntimeError("setup: expected 3 stored proofs")
    resume_path, output_path = f"{work_directory}/resume.json", f"{work_directory}/second-run.jsonl"
    command = [QCMESH, "evidence", "watch", "--json", "--resume-file", resume_path, "--directory", mesh.directory]

    read_descriptor, write_descriptor = open_channel()
    watch = subprocess.Popen(command, stdout=write_descriptor)
    os.close(write_descriptor)
    is_token_saved = wait_until(lambda: os.path.exists(resume_path), 8)
    os.close(read_descriptor)  # The reader ends without a read.
    watch.kill()
    watch.wait()

    with open(output_path, "w") as output:
        watch = subprocess.Popen(command, stdout=output)
    wait_until(lambda: len(open(output_path).readlines()) == 3, 10)
    watch.terminate()
    watch.wait()
    proof_count = len(open(output_path).readlines())
    if proof_count != 3:
        return f"the reader got {proof_count} of 3 proofs in two runs; token saved before any read: {is_token_saved}"


run_scenario(run_test)
