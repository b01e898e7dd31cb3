-- The items of whole payloads, clustered by tile and then by capture time, so that a query can skip old ones.
CREATE TABLE tiles_by_time (
    tile INTEGER,
    captured_at INTEGER,
    arrival INTEGER,
    item BLOB NOT NULL,
    PRIMARY KEY (tile, captured_at, arrival)
) WITHOUT ROWID;
INSERT INTO tiles_by_time SELECT tiles.tile, captured_at, arrival, item FROM tiles CROSS JOIN payloads USING (arrival);
DROP TABLE tiles;
ALTER TABLE tiles_by_time RENAME TO tiles;

-- The payloads and headers that supersede others. `predecessors` has the first 8 bytes of each superseded id.
CREATE TABLE successors (
    arrival INTEGER PRIMARY KEY,
    id BLOB NOT NULL,
    stream INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    effective_at INTEGER NOT NULL,
    predecessors BLOB NOT NULL
);

-- One row per superseded id of a row of `successors`.
CREATE TABLE corrections (predecessor INTEGER, arrival INTEGER, PRIMARY KEY (predecessor, arrival)) WITHOUT ROWID;
