"""Why a file is not stored."""


class IngestError(Exception):
    """The file cannot be stored until it, its sidecar or the options change. The message says how."""


class PostponedError(Exception):
    """The file is unfinished, or the node has no space for it yet."""
