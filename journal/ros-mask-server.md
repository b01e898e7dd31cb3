# One process publishes the ROS mask, under a lease

Supersedes the watchdog of [ros-open-mask](ros-open-mask.md), and ends what [late-subscriber-gets-open-mask](late-subscriber-gets-open-mask.md) and
[ros-stop-misses-paused-subscriber](ros-stop-misses-paused-subscriber.md) left open. The work is a model's, and all figures are from real processes on a loaded host.

**Problem.** Six bugs had two causes. Two processes published on one latched topic, which ROS does not order. And the watchdog exited, so it had to guess when every subscriber had its mask.

**Decision.** One server publishes, and never exits by itself. The bridge sends it masks over a Unix socket, each request with the end of a lease of 5 s. A disconnection or an expiry closes all ground.
That deletes the counting of subscribers, the waits for delivery, and the repeats after 0.2 s and 10 s.

| Question | Choice | Rejected |
| --- | --- | --- |
| Only one server | An abstract socket per domain and topic: the kernel admits one owner, and frees it at a kill. Both ends check the other's user. | A file, which needs a directory that both know, and cleaning |
| The lease's end | An absolute monotonic time, from the main thread's last activity. A hang of that thread then needs no code of its own. | A duration, which a request that waited in the socket would extend |
| A hung server | The bridge kills it after 5 s without a reply, and starts another | A second publisher, which is the old bug |
| Two bridges | The first keeps the lease, and the second reports an error | The newest wins: two live bridges would alternate |
| SIGTERM | It closes the mask, waits for acknowledgements, and exits | Ignoring it, which makes a service manager wait for its timeout |
| The heartbeat | The mask's header, so that a subscriber that reconnects does not trust its old mask | An empty message |

**Results.** A subscriber had the closed mask 0.1 s after a kill of the bridge. One that was paused from 25 s before a stop until 65 s after it had it 0.2 s after resuming. Each was measured once.

**Wrong guess.** The first test of a dropped subscriber also passed with the watchdog, which always waited for at least one subscriber. With a second, healthy subscriber it fails there.

**A later find.** If the server was killed within half a second before a stop, the bridge exited with 0 without starting another, and the subscriber kept its open mask. The server now confirms the end of each lease, and a bridge that stops
without that confirmation starts one. Starting one whenever none listens would leave a process behind after a service manager has signalled both.

**Cost and limits.** The server keeps 75 MB after the bridge has ended. A stopped bridge closes all ground with 100, also if `unverified_cost` is lower. While the server itself hangs, a new subscriber can get the last mask for about 5 s.
Nothing can reach a subscriber that is cut off, or whose bridge and server are killed together: it must enforce the heartbeat's timeout itself.

**Tests.** In tests/test_ros.py: the late and the dropped subscriber, which fail on 0.4.0, and those of the server and the heartbeat.

## A dropped subscriber that was never matched again

At a load average of 160, `test_the_mask_closes_for_a_subscriber_that_was_dropped_before_the_bridge_ended` failed once: the resumed subscriber still had the open mask after 90 s. It then passed 15 times.

**Cause.** It is in Fast DDS. A model reproduced it without Cairn, with one latched publisher, a subscriber that is paused for 28 s, and a third process that is killed meanwhile. In 31 of 126 pauses, the subscriber still listed the publisher
40 s later, and the publisher listed no subscriber. That never happened in a subscriber's first pause, and before the later ones the third process had just started. We did not trace it further into the middleware.

| Guess | Result |
| --- | --- |
| The known deadlock | The one subscriber whose stacks were read was idle, and none of eight waited for a mutex |
| Shared memory | With UDP alone, 9 of 29 failed |
| Unequal leases | With a lease of 3 s on one side or both, and no third process, none of 96 failed |

**Fix.** After any subscriber has left, the server creates a new participant, waits until that has matched the others, and publishes only from it. Then none of 60 pauses failed.
The previous participant lasts until the next replacement, because announcing its end can deadlock a paused subscriber. Restarting the server instead would interrupt every heartbeat.

**Cost.** Up to two idle participants, with about 20 threads each. **Test.** `test_the_server_publishes_from_a_new_participant_after_each_departure`; the race itself is too slow and rare for the suite.
