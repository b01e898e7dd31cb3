# The ROS bridge dropped messages silently

Found by the clients testers, both models, on real processes.

**How it showed.** 200 of a burst of 300 hazards were never stored, 230 of 400 during a restart of the node, and 75 of 80 at a clean stop, each with the status OK.
The next stored message erased the report of a refused one. A slow query starved the subscriptions, so that all messages were dropped for lack of a fix. A polygon of
1,500 vertices ended the bridge, and a best-effort publisher was ignored without a report.

**Cause.** Callbacks made blocking requests, and the middleware's queue of 100 overwrote what waited.

**Fix.** Subscriptions keep all messages. A callback only queues the message, and a thread per topic puts it, for as long as the node is down or full. Overflow, refusals and
the middleware's own lost messages are counted for good. A stop drains the queues. The mask's query leaves out the kinds that it does not need.

A deeper middleware queue would only move the limit, and still report nothing. A queue on disk would duplicate the node's store, so a killed bridge loses what waits; its last
diagnostics have the count.

**Tests.** In `tests/test_ros.py`: the tests of a burst during a pause, of a stop with unconfirmed messages, and of the report of a refused message.

**Cost.** Up to 256 MiB of memory per topic. A stop takes 0.5 s longer, and `cairn: reports` stays an error after a loss.
