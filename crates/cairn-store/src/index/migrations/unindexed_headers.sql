-- Set while `headers` has rows that no block lists, because the manifest lacked their kinds: how many kinds it had.
ALTER TABLE header_state ADD COLUMN indexed_kind_count INTEGER;
