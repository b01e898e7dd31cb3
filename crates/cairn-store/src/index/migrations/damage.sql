-- Sole copies that were found missing or damaged, until the node has acknowledged the loss.
CREATE TABLE losses (stream INTEGER, sequence INTEGER, id_prefix INTEGER, PRIMARY KEY (stream, sequence)) WITHOUT ROWID;

-- Addresses that may hold acknowledged bytes which no row of `payloads` claims. Every start examines them again, and
-- frees them only once they are indexed or copied to the quarantine. The alias is NULL if it is unknown.
CREATE TABLE damaged_ranges (address INTEGER PRIMARY KEY, end_address INTEGER NOT NULL, stream INTEGER, sequence INTEGER);
