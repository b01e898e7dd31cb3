-- The packs that a check has found missing, altered or unreadable. One that is intact again is indexed again.
CREATE TABLE damaged_packs (hash BLOB PRIMARY KEY) WITHOUT ROWID;
-- The packs that have a further record of the payload `arrival`, beside the one or two that its row and `packed_copies` name.
CREATE TABLE spare_copies (arrival INTEGER, number INTEGER, PRIMARY KEY (arrival, number)) WITHOUT ROWID;
-- How often a check has found a pack that had lost payloads, or a damaged index.
ALTER TABLE archive_state ADD COLUMN damaged_object_count INTEGER NOT NULL DEFAULT 0;
