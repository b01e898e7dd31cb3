-- Signed headers of distinct kinds, whether or not their payloads are held. Peers supply them again after a rebuild.
-- `arrival` is from the same sequence as that of `payloads`.
CREATE TABLE headers (
    arrival INTEGER PRIMARY KEY,
    stream INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    id_prefix INTEGER NOT NULL,
    zone INTEGER NOT NULL,
    dated_at INTEGER NOT NULL,
    captured_at INTEGER NOT NULL,
    kind TEXT NOT NULL,
    all_tiles BLOB NOT NULL,
    envelope BLOB NOT NULL,
    UNIQUE (stream, sequence)
);
CREATE INDEX headers_by_id ON headers (id_prefix);

-- The items of `headers`, in the layout of `tiles`.
CREATE TABLE header_tiles (
    tile INTEGER,
    captured_at INTEGER,
    arrival INTEGER,
    item BLOB NOT NULL,
    PRIMARY KEY (tile, captured_at, arrival)
) WITHOUT ROWID;

-- One row. It describes `headers`, so it is not an entry: entries outlive a rebuild.
CREATE TABLE header_state (marks BLOB NOT NULL, state BLOB NOT NULL);
INSERT INTO header_state VALUES (x'', x'');
