-- The runs of one key of `tiles` divide the capture times up to the `last_at` of its last one. They are derived from `tiles`
-- and `header_tiles`, in the background. A stale run stands for no rows, and queries read its period from those tables.
CREATE TABLE tile_runs (
    tile INTEGER,
    last_at INTEGER,
    first_at INTEGER NOT NULL,
    row_count INTEGER NOT NULL,
    is_stale INTEGER NOT NULL DEFAULT 1,
    -- Grows with each change that a run must not miss while it is being built.
    change_count INTEGER NOT NULL DEFAULT 0,
    -- Of the snapshot from which it was built.
    last_arrival INTEGER NOT NULL DEFAULT 0,
    retraction_hash INTEGER NOT NULL DEFAULT 0,
    first_page INTEGER NOT NULL DEFAULT 0,
    page_count INTEGER NOT NULL DEFAULT 0,
    header BLOB NOT NULL DEFAULT x'',
    PRIMARY KEY (tile, last_at)
) WITHOUT ROWID;
CREATE INDEX stale_runs ON tile_runs (tile) WHERE is_stale;

-- The bytes of the runs, in parts that fill one page of the index.
CREATE TABLE run_pages (page INTEGER PRIMARY KEY, content BLOB NOT NULL);

-- The rows of `tiles` and `header_tiles` in the period of a run that it does not stand for. Some may have been deleted.
CREATE TABLE unsealed_rows (
    tile INTEGER,
    is_header INTEGER,
    captured_at INTEGER,
    arrival INTEGER,
    PRIMARY KEY (tile, is_header, captured_at, arrival)
) WITHOUT ROWID;
