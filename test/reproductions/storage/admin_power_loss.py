#!/usr/bin/env python3
# The mesh directory is on a volume that loses power right after each command has exited 0. Expected: every file that the command wrote survives.
from harness import *
from reports.volume import Volume


def read_tree(root):
    return {path: hashlib.sha256(open(path, "rb").read()).hexdigest() for directory, _, names in os.walk(root) for name in names
            if not (path := f"{directory}/{name}").endswith(("lock", ".log")) and os.path.isfile(path)}


def run_test(work_directory):
    volume, losses = Volume(f"{work_directory}/image", f"{work_directory}/volume", os.environ.get("FILE_SYSTEM", "ext4")), []
    root, machines = volume.mount_point, f"{work_directory}/machines"
    def check_durability(label):
        before = read_tree(root)
        volume.cut_power(); volume.unmount_image(); volume.mount_image()
        after = read_tree(root)
        changed = sorted(path.removeprefix(root) for path in before.keys() | after.keys() if before.get(path) != after.get(path))
        print(label, "LOST" if changed else "ok", changed[:8])
        losses.extend([label] * bool(changed))
    def run(*arguments, **options):
        mesh.run_command(*arguments, **options)
        check_durability(" ".join(map(str, arguments[:2])))
    def start(nodes):
        for node in nodes:
            shutil.rmtree(f"{machines}/nodes/node-{node}", ignore_errors=True)
            shutil.copytree(f"{mesh.directory}/nodes/node-{node}", f"{machines}/nodes/node-{node}")
            mesh.processes[node] = subprocess.Popen([QCMESH, "node", "--directory", machines, "--id", f"node-{node}"], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        mesh.load_endpoints()
        if not mesh.wait_until_ready(nodes):
            raise RuntimeError(f"setup: nodes {list(nodes)} are not ready; {mesh.describe_nodes(nodes)}")
    def copy_certificates():
        for node in mesh.processes:
            for name in ("ca.pem", "cert.pem"):
                shutil.copy(f"{mesh.directory}/nodes/node-{node}/{name}", f"{machines}/nodes/node-{node}/{name}")
        mesh.tls_context = mesh.load_tls_context(f"{mesh.directory}/client")
    mesh, signers = Mesh(f"{root}/a/mesh", 10), create_signers("eur")
    check_durability("init")
    start(range(10))
    mesh.register_committee("eur", 1, signers); check_durability("apply")
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "a", signers), ACCEPT)
    mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "b", signers[:1])); time.sleep(1)
    run("status")
    run("evidence", "export", "--output", f"{root}/evidence.json")
    run("keygen", "--output", f"{root}/signer.pem")
    run("identity", "issue", "bank", "--output", f"{root}/x/y/bank")
    run("identity", "renew", f"{root}/x/y/bank")
    run("identity", "request", f"{root}/x/y/bank")
    run("identity", "revoke", "bank")
    run("authority", "enroll", "--recovery-key", f"{root}/recovery.pem")
    run("authority", "rotate", "--recovery-key", f"{root}/recovery.pem", "--next-recovery-key", f"{root}/recovery-2.pem")
    run("identity", "revoke", "node-3", "--force")
    mesh.stop_nodes([3])
    run("topology", "replace", "node-3", "--host", "127.0.0.9")
    start([3])
    run("topology", "add", "--nodes", 5)
    start(range(10, 15))
    run("topology", "activate")
    run("topology", "drain", 1)
    mesh.register_committee("eur", 2, signers)
    run("registry", "prune", "--older-than", 0, "--export-directory", f"{root}/e/f")
    run("topology", "retire", 1)
    mesh.stop_nodes(range(5, 10))
    for arguments in (["ca", "add"], ["ca", "activate"], ["identity", "renew"], ["ca", "retire"]):
        run(*arguments)
        copy_certificates()
    run("restore", "--all")
    volume.unmount_image()
    return losses and f"a power loss undid files of {losses}"


run_scenario(run_test)
