-- One row per block of 64 aliases that has a header or a summary. A start reads only this table.
CREATE TABLE header_blocks (
    stream INTEGER,
    block INTEGER,
    content BLOB NOT NULL,
    PRIMARY KEY (stream, block)
) WITHOUT ROWID;

-- Headers that their origin signed together, as they travel. `bits` has the members of the parts that are present.
CREATE TABLE header_groups (
    stream INTEGER NOT NULL,
    block INTEGER NOT NULL,
    bits INTEGER NOT NULL,
    content BLOB NOT NULL,
    UNIQUE (stream, block, bits)
);

-- The summaries of one block in one zone. `tile_filter` is a Bloom filter of their tiles, with which a query skips
-- most rows of its zones.
CREATE TABLE header_summaries (
    zone INTEGER NOT NULL,
    stream INTEGER NOT NULL,
    block INTEGER NOT NULL,
    tile_filter INTEGER NOT NULL,
    content BLOB NOT NULL,
    UNIQUE (stream, block, zone)
);
CREATE INDEX header_summaries_by_zone ON header_summaries (zone, tile_filter);
