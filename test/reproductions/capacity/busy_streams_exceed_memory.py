#!/usr/bin/env python3
"""100 identities with 30 instances each open one connection and one VerifyStream at node-0, below the limit of 3,072. Each then sends batches, and reads every response.
Expected (docs/operations.md): the verifier stays within 512 MiB. CONTROL=1 sends no batch."""
from harness import *
import atexit, re, urllib.request


def run_test(directory):
    program = f"{directory}/busy_streams"
    shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), "busy_streams.go.txt"), program + ".go")
    subprocess.run(["go", "build", "-o", program, program + ".go"], cwd=os.environ["QCMESH_SOURCE"], check=True)
    mesh, signers = Mesh(f"{directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    if "--assume-unused-epochs" not in mesh.run_command("registry", "apply", "--help").stdout:
        mesh.apply_registry = lambda lines, **_: mesh.run_command("registry", "apply", "--yes", "-", input_text="\n".join(map(json.dumps, lines)))
    mesh.register_committee("eur", 1, signers)
    signed = sign_certificate("eur", 1, 1, "a", signers[:7])
    identities = [f"{directory}/service-{index}" for index in range(100)]
    for path in identities:
        mesh.run_command("identity", "issue", os.path.basename(path), "--output", path)
    process = subprocess.Popen([program, mesh.endpoints[0], os.environ.get("INSTANCE_COUNT", "30"), json.dumps(signed), *identities], stdout=subprocess.PIPE, text=True,
                               env={**os.environ, **({"BATCH_COUNT": "0"} if os.environ.get("CONTROL") else {})})
    atexit.register(process.kill)
    for _ in range(2):
        line = process.stdout.readline().strip()
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{mesh.processes[0].pid}/status").read())[1]) >> 10
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 2}/metrics").read().decode()
        print(line, f"| peak {peak_mib} MiB |", re.findall(r'qcmesh_limit_used\{resource="(\w+_bytes|streams)"\} (\S+)', metrics))
    print("another identity:", describe_response(mesh.verify_certificate(0, signed)))
    if peak_mib > 512:
        return f"node-0 reached {peak_mib} MiB"


run_scenario(run_test)
