"""Arrays on disk, so that the size of a file does not bound memory."""

import tempfile
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray


class Spool:
    """Records of one type in groups. The file, which is in `TMPDIR`, has no name, so that a crash leaves nothing."""

    def __init__(self, dtype: np.dtype[Any]) -> None:
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        self._dtype, self._size_bytes = dtype, 0
        self._extents: dict[int, list[tuple[int, int]]] = defaultdict(list)

    def __del__(self) -> None:
        self._file.close()

    def append_records(self, key: int, records: NDArray[Any]) -> None:
        self._file.seek(self._size_bytes)
        self._file.write(np.ascontiguousarray(records).view(np.uint8).data)
        self._extents[key].append((self._size_bytes, records.nbytes))
        self._size_bytes += records.nbytes

    def distribute_records(self, keys: NDArray[np.int64], records: NDArray[Any]) -> None:
        """Append each record to the group of its key, and keep their order."""
        order = np.argsort(keys, kind="stable")
        for indexes in np.split(order, np.flatnonzero(np.diff(keys[order])) + 1) if len(keys) else []:
            self.append_records(int(keys[indexes[0]]), records.take(indexes))

    def list_keys(self) -> list[int]:
        return sorted(self._extents)

    def iter_records(self, key: int) -> Iterator[NDArray[Any]]:
        for offset, size_bytes in self._extents[key]:
            self._file.seek(offset)
            yield np.frombuffer(self._file.read(size_bytes), self._dtype)
