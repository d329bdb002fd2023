#!/usr/bin/env python3
"""100 identities with 26 instances each open one connection and one idle stream at node-0: 2,600 streams, below the limit of 3,072.
Expected: another identity's 16 concurrent JSON callers get verdicts. CONTROL=1 opens 1,500 streams. STREAM=watch uses WatchEvidence, and is slow."""
from harness import *
import atexit, collections, concurrent.futures, re, urllib.request

def run_test(directory):
    program = f"{directory}/idle_streams"
    shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), "idle_streams.go.txt"), program + ".go")
    subprocess.run(["go", "build", "-o", program, program + ".go"], cwd=os.environ["QCMESH_SOURCE"], check=True)
    mesh = Mesh(f"{directory}/mesh", 10); mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    if "--assume-unused-epochs" not in mesh.run_command("registry", "apply", "--help").stdout:
        mesh.apply_registry = lambda lines, **_: mesh.run_command("registry", "apply", "--yes", "-", input_text="\n".join(map(json.dumps, lines)))
    mesh.register_committee("eur", 1, signers)
    signed = sign_certificate("eur", 1, mesh.find_round("eur", 1, 0), "a", signers)
    identities = [f"{directory}/service-{index}" for index in range(100)]
    for path in identities:
        mesh.run_command("identity", "issue", os.path.basename(path), "--output", path)
    executor, barrier = concurrent.futures.ThreadPoolExecutor(16), threading.Barrier(16)
    def send_calls(_):
        barrier.wait()
        return [mesh.verify_certificate(0, signed) for _ in range(20)]
    def count_outcomes():
        return collections.Counter(r.get("verdict") or r["code"] + ": " + re.sub(r"\d+", "N", r["message"][:70]) for rs in executor.map(send_calls, range(16)) for r in rs)
    print("before:", count_outcomes())
    process = subprocess.Popen([program, mesh.endpoints[0], "15" if os.environ.get("CONTROL") else "26", *identities], stdout=subprocess.PIPE, text=True)
    atexit.register(process.kill)
    print(process.stdout.readline().strip()); time.sleep(2)
    host, port = mesh.endpoints[0].split(":"); metrics = f"http://{host}:{int(port) + 2}"
    print(re.findall(r'qcmesh_limit_used\{resource="(\w+_bytes|streams)"\} (\S+)', urllib.request.urlopen(metrics + "/metrics").read().decode()))
    outcomes = count_outcomes(); print("beside the streams:", outcomes)
    print("one caller:", describe_response(mesh.verify_certificate(0, signed)), "| forwarded:", describe_response(mesh.verify_certificate(5, signed)))
    print("readyz", urllib.request.urlopen(metrics + "/readyz").status, "status", mesh.run_command("status", must_succeed=False).returncode,
          "verify", mesh.run_command("verify", "-", input_text=json.dumps(signed), must_succeed=False).returncode,
          re.search(r"VmHWM:\s+\d+", open(f"/proc/{mesh.processes[0].pid}/status").read())[0])
    if outcomes[ACCEPT] < 320:
        return f"{320 - outcomes[ACCEPT]} of 320 calls failed beside idle streams"

run_scenario(run_test)
