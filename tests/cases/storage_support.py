"""Helpers for the storage cases."""

import ctypes
import glob
import traceback

from archive_support import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
LIBC = ctypes.CDLL(None, use_errno=True)
MS_BIND, MNT_DETACH = 4096, 2


def report_setup_failure(*exception_info):
    traceback.print_exception(*exception_info)
    print("setup failed: unexpected exception")
    sys.stdout.flush()
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = report_setup_failure


def get_base_port(default_port):
    return int(os.environ.get("BASE_PORT", default_port))


def require_setup(condition, description):
    """Exits with status 2 if a precondition of the case is false."""
    if not condition:
        print(f"setup failed: expected {description}")
        sys.exit(2)


def finish_case(is_fault, figure):
    print(figure)
    sys.exit(int(bool(is_fault)))


def run_command(*arguments, prefix=(), **options):
    """Runs the executable under test, and returns the CompletedProcess whatever its exit status."""
    return subprocess.run([*prefix, node_support.BINARY, *arguments], capture_output=True, text=True, **options)


def list_packs(archive_directory):
    return sorted(glob.glob(f"{archive_directory}/packs/*/*.pack"), key=os.path.getmtime)


def bind_mount(source_directory, mount_point):
    require_setup(
        LIBC.mount(source_directory.encode(), mount_point.encode(), None, MS_BIND, None) == 0,
        "a bind mount (needs root)",
    )


def unmount(mount_point, flags=0):
    """Returns whether umount2(2) succeeded."""
    return LIBC.umount2(mount_point.encode(), flags) == 0


def start_with_prefix(node, prefix, timeout_s=60):
    """Starts the node under the command `prefix`. Returns whether it reported readiness within timeout_s."""
    command = [*prefix, node_support.BINARY, "node", node.bundle, "--exit-on-stdin-close"]
    node.process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(node.log_path, "a")
    )
    line = select.select([node.process.stdout], [], [], timeout_s)[0] and node.process.stdout.readline()
    if line:
        node.port = int(json.loads(line)["api_url"].rsplit(":", 1)[1])
    return bool(line)


class Minio:
    """One MinIO process on loopback, with the empty bucket "north". Sets the AWS_* variables to its dummy credentials."""

    def __init__(self, directory, port):
        require_setup(os.environ.get("MINIO_BINARY"), "MINIO_BINARY to name a MinIO executable")
        self.directory, self.port, self.process = f"{directory}/minio", port, None
        os.makedirs(f"{self.directory}/north")
        os.environ.pop("AWS_SESSION_TOKEN", None)
        os.environ.update(
            AWS_ACCESS_KEY_ID="dummy-access-key",
            AWS_SECRET_ACCESS_KEY="dummy-secret-key",
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}",
        )
        atexit.register(self.stop)

    def start(self):
        environment = {
            "MINIO_ROOT_USER": "dummy-access-key",
            "MINIO_ROOT_PASSWORD": "dummy-secret-key",
            "HOME": self.directory,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
        }
        command = [
            os.environ["MINIO_BINARY"],
            "server",
            "--quiet",
            "--certs-dir",
            f"{self.directory}-certs",
            "--address",
            f"127.0.0.1:{self.port}",
        ]
        self.process = subprocess.Popen(
            [*command, self.directory], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        require_setup(wait_until(self.is_ready, 60), "MinIO to start")
        return self

    def is_ready(self):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=5)
        try:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        except OSError:
            return False
        finally:
            connection.close()

    def stop(self):
        if self.process and self.process.poll() is None:
            self.process.kill()
            self.process.wait()
