"""A mesh whose nodes have DNS names, and two name servers in the script's own namespaces."""
from client_support import *

BOTH_SERVERS, SECOND_SERVER = "nameserver 127.0.0.53\nnameserver 127.0.0.54\n", "nameserver 127.0.0.54\n"


def serve_names(address, is_silent):
    """Answers vN.mesh.test with 127.0.0.(11 + N)."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, caller = server.recvfrom(512)
        end = query.index(b"\0", 12) + 5
        is_address_query = query[end - 4:end - 2] == b"\0\1"
        record = b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 60, 4, 127, 0, 0, 11 + int(query[14:13 + query[12]])) if is_address_query else b""
        if not is_silent.is_set():
            server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, is_address_query, 0, 0) + query[12:end] + record, caller)


class NamedMesh(Mesh):
    def run_command(self, *arguments, **options):
        if arguments[0] == "init":
            arguments += ("--hosts", "-")
            options["input_text"] = "".join(f"v{node}.mesh.test\n" for node in range(arguments[2]))
        return super().run_command(*arguments, **options)


def start_named_mesh(directory, resolver_configuration, node_count=5, replica_count=5):
    """Returns the mesh, and an event that silences the first name server."""
    is_primary_silent = threading.Event()
    for address, event in (("127.0.0.53", is_primary_silent), ("127.0.0.54", threading.Event())):
        threading.Thread(target=serve_names, args=(address, event), daemon=True).start()
    with open(f"{directory}/resolv.conf", "w") as file:
        file.write(resolver_configuration)
    subprocess.run(["mount", "--bind", f"{directory}/resolv.conf", "/etc/resolv.conf"], check=True)
    mesh = NamedMesh(f"{directory}/mesh", node_count, replica_count)
    for node in range(node_count):  # The nodes share a machine, so none may bind all interfaces.
        with open(path := f"{mesh.directory}/nodes/node-{node}/config.json") as file:
            config = json.load(file)
        config["listen"] = {name: f"127.0.0.{11 + node}:{address.rsplit(':')[-1]}" for name, address in config["listen"].items()}
        with open(path, "w") as file:
            json.dump(config, file)
    mesh.start_until_ready(range(node_count))
    return mesh, is_primary_silent
