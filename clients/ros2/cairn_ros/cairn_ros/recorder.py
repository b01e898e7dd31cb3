"""Subscribes to one topic, and passes its messages to a `CaptureQueue`."""

import importlib
import math
import threading
import time

from rclpy.node import Node, SubscriptionEventCallbacks
from rclpy.qos import HistoryPolicy, QoSProfile, ReliabilityPolicy
from rclpy.serialization import serialize_message

from .capture_queue import Capture, CaptureQueue, RecordingContext
from .delivery_losses import DeliveryLosses
from .messages import MessageInfo, adapt_callback, get_header, get_publication_time_s, get_stamp_s, read_vertices
from .settings import ObservationTopic

LOG_INTERVAL_S = 1


class TopicRecorder:
    """The subscription's callback only queues a message. A thread of its own puts it."""

    def __init__(self, node: Node, context: RecordingContext, topic: ObservationTopic) -> None:
        logger = node.get_logger()
        self.queue = CaptureQueue(context, topic, lambda text: logger.error(text, throttle_duration_sec=LOG_INTERVAL_S))
        self._pauses = context.pauses
        self._losses = DeliveryLosses()
        self.received_at_s = -math.inf
        self._subscription_failure: str | None = None
        package, _, type_name = topic.type.split("/")
        message_type = getattr(importlib.import_module(f"{package}.msg"), type_name)
        reliability = ReliabilityPolicy.BEST_EFFORT if topic.best_effort else ReliabilityPolicy.RELIABLE
        events = SubscriptionEventCallbacks(
            message_lost=lambda info: self._record_undelivered(self._losses.add_report(info.total_count_change)),
            incompatible_qos=lambda _: self._record_mismatch("its QoS does not match; check best_effort"),
        )
        # The constructor of ROS 2 Humble lacks this event.
        events.incompatible_type = lambda _: self._record_mismatch(f"its type is not {topic.type}")
        # With KEEP_LAST, the middleware would overwrite the messages of a burst without a report.
        qos = QoSProfile(history=HistoryPolicy.KEEP_ALL, reliability=reliability)
        callback = adapt_callback(self._handle_message)
        self._subscription = node.create_subscription(message_type, topic.topic, callback, qos, event_callbacks=events)
        threading.Thread(target=self.queue.put_captures, daemon=True).start()

    def list_failures(self) -> list[str]:
        return ([self._subscription_failure] if self._subscription_failure else []) + self.queue.list_failures()

    def take_message(self) -> bool:
        """Queue one message that the middleware holds. Unlike the executor, it returns whether there was one."""
        with self._subscription.handle:
            taken = self._subscription.handle.take_message(self._subscription.msg_type, False)
        if taken:
            self._handle_message(*taken)
        return bool(taken)

    def _record_undelivered(self, count: int) -> None:
        if count:
            self.queue.record_loss("ROS did not deliver it", count)

    def _record_mismatch(self, cause: str) -> None:
        self._subscription_failure = f"the messages of a publisher of {self.queue.topic.topic} are not stored: {cause}"

    def _handle_message(self, message: object, info: MessageInfo) -> None:
        self.received_at_s = time.monotonic()
        published_at_s = get_publication_time_s(info)
        arrival = self._pauses.estimate_arrival(published_at_s)
        # Older releases of ROS, and some middlewares, pass neither.
        publisher_id = bytes(publisher["data"]) if (publisher := info.get("publisher_gid")) else b""
        if publisher_id and (number := info.get("publication_sequence_number")):
            self._record_undelivered(self._losses.add_message(publisher_id, number))
        try:
            stamp_s, frame_name = get_stamp_s(message), get_header(message).frame_id
            if self.queue.admit_message(stamp_s, published_at_s or arrival.uptime_s):
                payload, vertices = serialize_message(message), read_vertices(message)
                self.queue.add_capture(Capture(payload, stamp_s, frame_name, arrival, vertices, publisher_id))
        except Exception as error:  # No message may end the bridge.
            self.queue.record_loss(str(error))
