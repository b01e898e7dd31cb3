"""Operator procedures and faults for `fleet_support.Fleet`."""

import glob
import traceback

from fleet_support import *

IS_CONTROL = os.environ.get("CONTROL") == "1"


def report_setup_error(*exception):
    """Exit with status 2 on an uncaught exception, because status 1 means that the bug shows."""
    traceback.print_exception(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = report_setup_error


def get_base_port(default_port):
    return int(os.environ.get("BASE_PORT", default_port))


def replace_key(fleet, name, publishing_station):
    """Follow docs/operations.md, "A replaced key". The node must be stopped."""
    fleet.run_cairn("fleet", "replace-key", name)
    fleet.publish_manifest(publishing_station)
    for file_name in ("node.key", "node.crt", "manifest.records"):
        shutil.copy(f"{fleet.root}/fleet/bundles/{name}/{file_name}", fleet.get_bundle(name))


def open_link(fleet, node_a, node_b):
    fleet.unblock_link(node_a, node_b)
    require_setup(
        fleet.wait_until(lambda: node_b in fleet.get_status(node_a)["open_links"], 300),
        f"a link between {node_a} and {node_b}",
    )


def close_link(fleet, node_a, node_b):
    fleet.block_link(node_a, node_b)
    is_closed = lambda: (
        node_b not in fleet.get_status(node_a)["open_links"] and node_a not in fleet.get_status(node_b)["open_links"]
    )
    require_setup(fleet.wait_until(is_closed, 300), f"no link between {node_a} and {node_b}")


def run_pass(fleet, node_a, node_b, duration_s):
    open_link(fleet, node_a, node_b)
    fleet.sleep_for(duration_s)
    close_link(fleet, node_a, node_b)


def list_holders(fleet, names, observation_id):
    return [name for name in names if fleet.fetch_status(name, observation_id) == 200]


def corrupt_payload(fleet, name, payload):
    """Invert one byte of every copy of `payload` in the segment files of `name`. Return the number of copies."""
    copy_count = 0
    for path in glob.glob(f"{fleet.get_bundle(name)}/data/segments/*"):
        with open(path, "r+b") as file:
            offset = file.read(64 << 20).find(payload[:64])
            if offset >= 0:
                file.seek(offset + 10)
                file.write(bytes([payload[10] ^ 0xFF]))
                copy_count += 1
    return copy_count
