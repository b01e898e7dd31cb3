-- The capture times of the corrections by `source` of the held observation `predecessor` that have lost their rows in `successors`.
CREATE TABLE forgotten_corrections (
    predecessor INTEGER,
    source INTEGER,
    earliest_at INTEGER NOT NULL,
    latest_at INTEGER NOT NULL,
    PRIMARY KEY (predecessor, source)
) WITHOUT ROWID;
