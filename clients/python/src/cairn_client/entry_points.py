"""The entry points of the commands that use numpy and SciPy.

OpenBLAS starts a thread per core when it is loaded, and those spin between its calls, which here are all tiny. On busy
cores that takes twenty times the CPU time of the work. So each command limits them before it imports anything.
"""

import os
from importlib import import_module


def run_command(module_name: str) -> None:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    import_module(module_name, __package__).main()


def run_ingest() -> None:
    run_command(".ingest.command")


def run_map() -> None:
    run_command(".terrain.map_command")
