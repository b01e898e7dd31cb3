-- One row. `generation` grows with every commit and every arrival, and is the source of arrival numbers.
CREATE TABLE state (
    generation INTEGER NOT NULL,
    footprint_bytes INTEGER NOT NULL,
    recovery_address INTEGER NOT NULL,
    scrub_cursor INTEGER NOT NULL
);
INSERT INTO state VALUES (0, 0, 0, 0);

-- One row per alias. `chunks` is NULL for a whole payload, `tile` for a partial one, and `envelope` when it is long.
CREATE TABLE payloads (
    arrival INTEGER PRIMARY KEY,
    stream INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    address INTEGER NOT NULL UNIQUE,
    envelope_bytes INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    id_prefix INTEGER NOT NULL,
    checksum INTEGER NOT NULL,
    captured_at INTEGER NOT NULL,
    lat_e7 INTEGER NOT NULL,
    lon_e7 INTEGER NOT NULL,
    kind TEXT NOT NULL,
    tile INTEGER,
    all_tiles BLOB NOT NULL,
    chunks BLOB,
    envelope BLOB,
    UNIQUE (stream, sequence)
);
CREATE INDEX payloads_by_id ON payloads (id_prefix);
CREATE INDEX partial_payloads ON payloads (arrival) WHERE chunks IS NOT NULL;

-- The items of whole payloads, clustered by the tiles that they cover.
CREATE TABLE tiles (tile INTEGER, arrival INTEGER, item BLOB NOT NULL, PRIMARY KEY (tile, arrival)) WITHOUT ROWID;

-- Bit `sequence % 64` of word `sequence / 64`, for whole and partial payloads.
CREATE TABLE alias_words (
    stream INTEGER,
    word INTEGER,
    stored INTEGER NOT NULL,
    custody INTEGER NOT NULL,
    PRIMARY KEY (stream, word)
) WITHOUT ROWID;

-- Deleted records whose holes may not be durable yet. Recovery does not adopt them.
CREATE TABLE tombstones (address INTEGER PRIMARY KEY, end_address INTEGER NOT NULL);

CREATE TABLE entries (key BLOB PRIMARY KEY NOT NULL, value BLOB NOT NULL);
