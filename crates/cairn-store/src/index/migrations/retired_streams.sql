-- The streams that a station's start reads from `alias_words`: those that are not retired, or have changed since.
-- Robots and satellites read all of `alias_words`, and leave this table empty.
CREATE TABLE live_streams (stream INTEGER PRIMARY KEY);

-- `number` grows in order of retirement. `sequences` is a Roaring bitmap, and `receipts` is opaque.
CREATE TABLE retired_streams (
    number INTEGER PRIMARY KEY AUTOINCREMENT,
    stream INTEGER NOT NULL UNIQUE,
    item_count INTEGER NOT NULL,
    sequences BLOB NOT NULL,
    receipts BLOB NOT NULL
);

-- One row: the sum of `retired_streams.item_count`.
CREATE TABLE retired_total (item_count INTEGER NOT NULL);
INSERT INTO retired_total VALUES (0);
CREATE TRIGGER add_retired_items AFTER INSERT ON retired_streams BEGIN
    UPDATE retired_total SET item_count = item_count + new.item_count;
END;
CREATE TRIGGER subtract_retired_items AFTER DELETE ON retired_streams BEGIN
    UPDATE retired_total SET item_count = item_count - old.item_count;
END;
