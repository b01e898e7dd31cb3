"""Helpers of the cases that run `cairn simulate`."""

import atexit

from answers_support import *

DIRECTORY = tempfile.mkdtemp(prefix="cairn-case-")
atexit.register(shutil.rmtree, DIRECTORY)


def run_cairn(arguments):
    """Run `cairn` in DIRECTORY, on one thread. Its exit status does not say whether it has written a run."""
    subprocess.run(
        [BINARY, *arguments.split()], cwd=DIRECTORY, env={"RAYON_NUM_THREADS": "1"}, stdout=subprocess.DEVNULL
    )
