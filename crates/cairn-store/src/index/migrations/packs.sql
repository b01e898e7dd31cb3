-- One row. The archive's `location` and `claim_id` are NULL until one has been connected.
CREATE TABLE archive_state (
    location TEXT,
    claim_id TEXT,
    -- Every pack that the archive held when it was connected is in `packs`.
    is_synchronized INTEGER NOT NULL,
    -- Every whole payload up to this arrival is in a planned or uploaded pack.
    planned_arrival INTEGER NOT NULL,
    -- Of the payloads whose only copy is in a pack.
    packed_count INTEGER NOT NULL,
    packed_footprint_bytes INTEGER NOT NULL,
    -- The number of the last pack that the scrub has read.
    scrub_cursor INTEGER NOT NULL
);
INSERT INTO archive_state VALUES (NULL, NULL, 0, 0, 0, 0, 0);

-- A planned pack will hold the payloads of its arrivals. It is uploaded once it has a `hash`.
CREATE TABLE packs (
    number INTEGER PRIMARY KEY AUTOINCREMENT,
    salt BLOB,
    first_arrival INTEGER,
    last_arrival INTEGER,
    hash BLOB UNIQUE,
    index_hash BLOB,
    size_bytes INTEGER
);
CREATE INDEX planned_packs ON packs (number) WHERE hash IS NULL;

-- The payloads that are still local, and also at `address` in an uploaded pack.
CREATE TABLE packed_copies (address INTEGER PRIMARY KEY, arrival INTEGER NOT NULL UNIQUE);
