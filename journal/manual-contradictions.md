# The manual contradicted itself in seventeen places

Found by a model that listed the promises, by reading. Where two pages differed on data or answers, the stronger promise had to stand unless it is impossible.
Otherwise the wrong page was corrected.

**A wrong first attempt.** 1ea3b4d made five sentences follow the code without showing that the stronger one is impossible. Each was judged again:

| Contradiction | Result | Why |
| --- | --- | --- |
| An answer "says how old it is", but `complete_through` can be null | Restored | Every answer has its entries' ages and the last contact. No node can know what it lacks before a station has told it, so a null there is the true statement. |
| Clocks "affect only efficiency", but can postdate `complete_through` | Restored, with that exception | A node whose clock and all its peers' are ahead by the same amount sees exactly what it would see at that later time. Receipts and an origin's custody depend on no clock since [the ancestry errs towards void](old-backup-with-slow-clock.md). |
| Copies that are no longer saved return to custody, but a robot may evict them | Restored for the origin's copy and for possible last copies | After one station's loss, a robot's whole cache can be copies that another station still holds. Custody of all of them would refuse new captures, which have no copy at all, so both promises cannot hold on a full disk. |
| A station that catches up "still signs receipts", but not before it has met a peer | The rule that withholds receipts stands | It is the one that protects data. A receipt can only leave over a link, so waiting for one costs nothing. |
| The order is class and score, or class, deadline and score | The page without deadlines was wrong | It concerns neither data nor answers. A deadline is how a payload that an intent names, or a last copy, gets the highest rank in its class. |

A reviewer, a model, confirmed these by reading, with two limits. A copy with one valid receipt may be the last too, and a capture can displace it, so I8 names the copies that no station is known to hold.
And a holder's clock does decide how long a station's loss counts for others' cached copies, and which captures it includes. Nobody has shown that this is unavoidable, or that it loses one, so I9 stands.

The other twelve were wrong or incomplete statements of behaviour that no promise opposes:

| Subject | The manual says |
| --- | --- |
| How long a listed payload stays | 3 s, and two minutes against ordinary cache. A download survives its eviction. |
| When `complete_through` can be too late | The guarantee stands. The checker's page says that its rule is looser, and why. |
| What "saved" means | Two stations have synced it. Nodes report that once they have the receipts. |
| How many seeds of the fault search fail | Only the benchmarks give a count. |
| Clusters that missed the 20 s | They are among the README's limits and known issues, to which the guarantees refer. |
| Figures for late replication, and two workloads | The replication page promises no figures. The generator lists `slow-backbone`, and cannot make `stranded`. |
| A lost index | It needs nothing; only a new disk needs `init-disk`. |
| When a correction clears the ROS mask | As soon as the node has its header |
| When a robot may be shut down | Once a report from after its last capture shows nothing unsaved |
| How long alerts wait | As deploy/alerts.yml does |
| Control traffic above a download budget | It is never refused, so a scenario needs a budget well above it. |
| How soon receipts return | Rounds take seconds in a small fleet, and 2 minutes in a large one. |

**Following the pages.** For 0.4.0, a developer, a model, ran the tutorial and the how-tos in a fresh clone, on a development build, and sent about 50 requests at the API's stated limits.
The ROS page's installation lacked `pyproj`, so the bridge did not start; the tests install the package with pip, which hid that.
The API page did not say that the OpenAPI document needs a token, and the formats lacked `archive.json`. The systemd steps, S3, `ros2 run`, the fuzzers and the release packages were not run.

**Test.** None for the sentences. `tests/test_tutorial.py` runs the tutorial.

## A fresh clone of 0.5.0

A model followed the README and the tutorial in a new clone of ac7f3717, with Rust 1.95, Python 3.11 and an empty virtual environment. These are real processes, one run each,
on 32 cores with a load average of 90 to 240. The tutorial ran unchanged, in a network namespace of its own so that its ports were free.

| Step | Result | Time |
| --- | --- | --- |
| `cargo install --locked --path crates/cairn`, with 6 jobs and `--root` | Installed | 12 minutes, and 27 CPU minutes |
| `pip install './clients/python[terrain]'` | Installed its three commands | 48 s |
| `cairn demo` | Kept every promise, with an entry recall of 0.82 | 53 s |
| The tutorial's blocks, in one shell | All succeeded. `cairn-map` refused once for lack of a claim, as the page says. | 23 s |
| The README's `put`, `query` and `cairn-ingest --watch`, and `examples/robot.py`, on the tutorial's `rover-2` | Succeeded once `CAIRN_URL` and `CAIRN_TOKEN` were set | |

The README named neither the token, without which its query failed, nor the package that has `cairn-ingest`. The table of scripts described `.ci/run` as the two timing tools, because a row had been inserted above it.
All three are corrected. A script found no broken link or anchor among the 1,400 in the Markdown files. `scripts/test` was not part of this run.
