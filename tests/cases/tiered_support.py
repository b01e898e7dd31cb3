"""Directory archives for `fleet_support.Fleet`."""

import ctypes

from custody_support import *

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2


def add_archive(fleet, name, **settings):
    """Append an [archive] table for a new directory to the node.toml of `name`. Return the directory."""
    directory = f"{fleet.root}/{name}.archive"
    os.makedirs(f"{directory}/packs")
    settings = {"location": directory, "pack_delay_s": 1, "local_share": 0.0, **settings}
    fleet.append_config(
        name, "\n[archive]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
    )
    return directory


def start_fleet(fleet):
    for name in fleet.names:
        require_setup(fleet.start_node(name), f"{name} to start")
    stations = [name for name in fleet.names if name.startswith("station")]
    require_setup(
        fleet.wait_until(lambda: not any(fleet.get_status(name)["catching_up"] for name in stations), 900),
        "stations that are not catching up",
    )


def get_archive_status(fleet, name):
    return fleet.get_status(name)["archive"]


def wait_until_packed(fleet, name, packed_count):
    require_setup(
        fleet.wait_until(lambda: get_archive_status(fleet, name)["packed_count"] == packed_count, 60 * fleet.speed),
        f"packed_count {packed_count} at {name}",
    )


def start_outage(fleet, name):
    os.rename(f"{fleet.root}/{name}.archive", f"{fleet.root}/{name}.unmounted")
    require_setup(
        fleet.wait_until(lambda: get_archive_status(fleet, name)["error"], 40 * fleet.speed),
        f"{name} to report the outage",
    )


def enforce_file_modes():
    """Make later child processes obey file modes although they run as root."""
    for capability in (CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH):
        require_setup(ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0) == 0, "a dropped capability")
