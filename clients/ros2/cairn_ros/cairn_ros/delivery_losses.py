"""Counts the messages of one topic that the middleware has not delivered."""


class DeliveryLosses:
    """The middleware reports no loss from a time in which it had unmatched a publisher. Sequence numbers show those."""

    def __init__(self) -> None:
        self._sequence_numbers: dict[bytes, int] = {}
        self._reported_count = self._skipped_count = 0

    def add_report(self, count: int) -> int:
        """Record the middleware's report of `count` lost messages, and return how many of them are new."""
        previous_count = self._count_losses()
        self._reported_count += count
        return self._count_losses() - previous_count

    def add_message(self, publisher_id: bytes, sequence_number: int) -> int:
        """Record a delivered message, and return the number of new losses before it."""
        previous_count = self._count_losses()
        last_number = self._sequence_numbers.get(publisher_id, sequence_number)
        self._skipped_count += max(sequence_number - last_number - 1, 0)
        self._sequence_numbers[publisher_id] = max(sequence_number, last_number)
        return self._count_losses() - previous_count

    def _count_losses(self) -> int:
        """Most losses appear in both counts."""
        return max(self._reported_count, self._skipped_count)
