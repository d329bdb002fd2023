"""Gateways, Go probes and an external CA for the scripts of this directory."""
import atexit, datetime, http.client, json, os, shutil, socket, subprocess, time
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from harness import QCMESH, wait_until, is_listening


def start_process(arguments, **options):
    process = subprocess.Popen(arguments, **options)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


def build_probe(directory):
    shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), "rotation_probe.go.txt"), f"{directory}/probe.go")
    subprocess.run(["go", "build", "-o", f"{directory}/probe", f"{directory}/probe.go"], cwd=os.environ["QCMESH_SOURCE"],
                   check=True, env={**os.environ, "CGO_ENABLED": "0"})
    return f"{directory}/probe"


class Gateway:
    def __init__(self, client_directory, socket_path):
        self.socket_path, self.log_path = socket_path, socket_path + ".log"
        with open(self.log_path, "a") as log:
            self.process = start_process([QCMESH, "gateway", "--client-directory", client_directory, "--listen", f"unix:{socket_path}"], stderr=log)
        if not wait_until(lambda: is_listening(socket_path), 10):
            raise RuntimeError("setup: the gateway did not start")

    def call_method(self, method, request):
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(12)
        try:
            connection.sock.connect(self.socket_path)
            connection.request("POST", f"/qcmesh.v1.VerifierService/{method}", json.dumps(request), {"Content-Type": "application/json"})
            return json.loads(connection.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return {"code": "connection_error", "message": str(error)}
        finally:
            connection.close()


class ExternalCA:
    """A root and an issuing CA. chain_path is the argument of `ca add --certificate`."""

    def __init__(self, directory, name, validity_seconds=10**8):
        root_key, self.key = ec.generate_private_key(ec.SECP256R1()), ec.generate_private_key(ec.SECP256R1())
        root_name, self.name = (x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, f"{name} {kind}")]) for kind in ("Root", "Issuing"))
        constraints = [(x509.BasicConstraints(True, None), True)]
        self.chain_path, self.expiry_time = f"{directory}/{name}.pem", time.time() + validity_seconds
        with open(self.chain_path, "wb") as file:
            file.write(self.sign_x509(self.name, self.key.public_key(), root_name, root_key, constraints, validity_seconds))
            file.write(self.sign_x509(root_name, root_key.public_key(), root_name, root_key, constraints, 10**8))

    @staticmethod
    def sign_x509(subject, public_key, issuer, issuer_key, extensions, validity_seconds):
        now = datetime.datetime.now(datetime.timezone.utc)
        builder = (x509.CertificateBuilder().subject_name(subject).issuer_name(issuer).public_key(public_key)
                   .serial_number(x509.random_serial_number()).not_valid_before(now).not_valid_after(now + datetime.timedelta(seconds=validity_seconds))
                   .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), False)
                   .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), False))
        for value, is_critical in extensions:
            builder = builder.add_extension(value, is_critical)
        return builder.sign(issuer_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    def install_certificate(self, mesh, identity_directory):
        mesh.run_command("identity", "request", identity_directory)
        with open(f"{identity_directory}/request.pem", "rb") as file:
            request = x509.load_pem_x509_csr(file.read())
        with open(f"{self.chain_path}.signed", "wb") as file:
            file.write(self.sign_x509(request.subject, request.public_key(), self.name, self.key,
                                      [(extension.value, extension.critical) for extension in request.extensions], 365 * 86400))
        mesh.run_command("identity", "install", f"{self.chain_path}.signed", identity_directory)


class Probe:
    def __init__(self, directory):
        self.process = start_process([build_probe(directory)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def run_command(self, command, client_directory):
        """Returns "ok" or the error's text."""
        print(command, client_directory, file=self.process.stdin, flush=True)
        return self.process.stdout.readline().strip()
