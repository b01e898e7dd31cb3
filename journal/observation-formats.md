# Header, envelope and frame

## Problem

An id must mean the same bytes for ever, any range of a payload must be verifiable by a node that holds nothing else of
it, and scaled clusters send payloads of 10 KB on average, where every 100 bytes of framing cost 1% of a link.

## Choices

These were settled by arithmetic; only the chosen forms were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Header encoding | Fixed-width fields: 66 bytes plus text. A second implementation in Python produced the test vectors. | Protobuf has many encodings of one message, so it would need canonicalisation rules anyway. |
| Source | The name, so that an exported header explains itself. | The node number saves about 8 bytes, and means nothing without the manifest. |
| Default media type | Encoded as empty: 24 bytes less. | |
| Chunk proofs | The flat table of BLAKE3 chaining values, in the frame and in the record: 0.05%, and nothing for one chunk. | Bao's interleaved parents take twice the bytes at the same chunk size, and the holder of a range must also track which parents it has. |
| Two aliases of one id | Two records. It happens only after a rollback, and the accounting counts both anyway. | Shared bytes need reference counts in deletion, quarantine and rebuild. |

Every range repeats the whole table. That is 32 KiB for a payload of 64 MiB, against about 45 MB in the shortest pass.
A frame for `robot-0` and `terrain_scan` has 174 bytes before the table, and 182 with a stamp; 64 are the signature.

Empty payloads are refused, because scores are per byte and a transfer is a non-empty range.
