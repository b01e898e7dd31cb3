-- Release 75d6e7e created these two tables outside its versioned schema, so they may exist.

-- The bounds of the payloads of one window of arrivals, stream and kind.
CREATE TABLE IF NOT EXISTS summaries (
    last_arrival, stream, kind, first_arrival, min_time, max_time, min_lat, max_lat, min_lon, max_lon,
    min_sequence, max_sequence, PRIMARY KEY (last_arrival, stream, kind)
) WITHOUT ROWID;

-- One row per opening of the store. A listing cursor carries the `id` of the opening that issued it.
CREATE TABLE IF NOT EXISTS epochs (first_arrival INTEGER PRIMARY KEY, id INTEGER NOT NULL);
