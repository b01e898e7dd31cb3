"""Why a file is not stored."""


class IngestError(Exception):
    """The file cannot be stored until it, its sidecar or the options change. The message says how."""


class PostponedError(Exception):
    """The file is unfinished, or the node has no space for it yet."""


class CopyConflictError(IngestError):
    """Whether the file can be stored depends on a copy of it, so storing another file may resolve this."""
