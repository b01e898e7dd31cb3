# Receipts counted while an upload hung

Found by a tester of the fix for receipts in an outage, a model, on real processes.

**How it showed.** An S3 server stopped responding during the upload of a 60 MB pack. The station's status reported the failure, but a minute later the origin
still counted its receipt, and called an observation saved that one station could read.

**Cause.** Only the thread that uploads also connects and announces an outage, and a large upload times out after minutes.

**Fix.** A fourth thread confirms the location once 12 s have passed without an attempt to connect. Two failures in a row are an outage until a probe or a connection succeeds.
Connecting from that thread could rebind the location during an adoption.

**Test.** `a_probe_announces_an_outage_and_its_end_without_an_attempt_to_connect` in `crates/cairn-archive/tests/archive/recovery.rs`.

**Cost.** One small request every 12 s while the station is busy with its archive.
