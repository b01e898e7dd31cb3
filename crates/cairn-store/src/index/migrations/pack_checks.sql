-- When the pack was last read and verified, in Unix milliseconds. NULL for an adopted pack that has not been read yet.
ALTER TABLE packs ADD COLUMN verified_at INTEGER;
-- When to verify the pack ahead of the periodic scrub; NULL if there is no reason to.
ALTER TABLE packs ADD COLUMN due_at INTEGER;
-- The consecutive checks that could not read the pack while the location worked, and the last one's error.
ALTER TABLE packs ADD COLUMN failure_count INTEGER NOT NULL DEFAULT 0;
ALTER TABLE packs ADD COLUMN error TEXT;
-- An arrival number is about the time of the station's previous start in microseconds, and so precedes the upload.
UPDATE packs SET verified_at = last_arrival / 1000, due_at = iif(salt IS NULL, 0, NULL) WHERE hash NOT NULL;
CREATE INDEX packs_by_verification ON packs (verified_at) WHERE verified_at NOT NULL;
CREATE INDEX due_packs ON packs (due_at DESC) WHERE due_at NOT NULL;
CREATE INDEX failing_packs ON packs (number) WHERE failure_count > 0;
ALTER TABLE archive_state DROP COLUMN scrub_cursor;

-- The payloads whose only copy is in a pack without `verified_at`, in the layout of `alias_words`.
CREATE TABLE unverified_words (stream INTEGER, word INTEGER, bits INTEGER NOT NULL, PRIMARY KEY (stream, word)) WITHOUT ROWID;
INSERT INTO unverified_words
    SELECT stream, sequence / 64, 1 << (sequence % 64) FROM packs CROSS JOIN payloads
    WHERE salt IS NULL AND address >= (1 << 62) + (number << 32) AND address < (1 << 62) + ((number + 1) << 32)
    ON CONFLICT DO UPDATE SET bits = bits | excluded.bits;
