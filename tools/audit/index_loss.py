"""Destroys the index of one stopped node of each role. The station rebuilds it in the background."""

from pathlib import Path
from random import Random

from .clients import Clients
from .record import DISK_FAULTS, INDEX_LOSS, Fault
from .scenario import BUDGET_ROBOT, CYCLE_S, END_S, ROBOTS, SATELLITES, SPEED, STATIONS

STOP_S = 3 * SPEED
BLOCKED_S = 13 * SPEED
"""A station retries a failed rebuild 15 real seconds after its start."""
PAGE_BYTES = 4096
REBUILD_WARNING = "is rebuilding its index"


def draw_index_faults(random: Random, faults: list[Fault]) -> list[Fault]:
    """Returns a kill and a loss for each node. Its `value` is the share of the pages that are overwritten.

    By then the station's store is large enough for a background rebuild. The launcher must not copy or replace a
    directory while it is altered here, so the nodes have no later wipe or rollback.
    """
    losses = []
    for nodes in ([robot for robot in ROBOTS if robot != BUDGET_ROBOT], SATELLITES, STATIONS):
        start_s = round(random.uniform(5.6, 7.5) * CYCLE_S)
        busy_nodes = {fault.node for fault in faults if fault.kind in DISK_FAULTS and fault.end_s >= start_s}
        node = random.choice([node for node in nodes if node not in busy_nodes])
        losses.append(Fault(start_s, start_s + STOP_S, INDEX_LOSS, node, random.choice((None, 0.3))))
    return losses + [Fault(loss.start_s, loss.end_s, "kill", loss.node) for loss in losses]


def damage_index(data_directory: Path, page_share: float | None, random: Random) -> None:
    """Deletes the index if `page_share` is None."""
    if page_share is None:
        for path in data_directory.glob("index.sqlite*"):
            path.unlink()
        return
    path = data_directory / "index.sqlite"
    page_count = path.stat().st_size // PAGE_BYTES
    with path.open("r+b") as file:
        for page_index in random.sample(range(page_count), round(page_share * page_count)):
            file.seek(page_index * PAGE_BYTES)
            file.write(random.randbytes(PAGE_BYTES))


def lose_index(clients: Clients, loss: Fault, random: Random) -> None:
    data_directory = clients.bundles_directory / loss.node / "data"
    clients.sleep_until(loss.start_s + SPEED)
    damage_index(data_directory, loss.value, random)
    if loss.node not in STATIONS:
        return
    # A rebuild of this size would end before the start does. It fails while a file has the name of its directory.
    blocking_path = data_directory / "rebuilt"
    blocking_path.touch()
    clients.sleep_until(loss.end_s + BLOCKED_S)
    blocking_path.unlink()
    rebuilding_s = clients.get_time_s()
    for _ in clients.iterate_until(END_S, 2):
        reply = clients.send_request(loss.node, "status", "GET /v1/status")
        if any(REBUILD_WARNING in warning for warning in reply.response.get("warnings", [])):
            rebuilding_s = reply.start_s
        elif reply.status == 200:
            # The station has restarted to change to the new index.
            clients.record.faults.append(Fault(loss.start_s, reply.start_s, INDEX_LOSS, loss.node))
            clients.record.faults.append(Fault(rebuilding_s, reply.start_s, "kill", loss.node))
            return
