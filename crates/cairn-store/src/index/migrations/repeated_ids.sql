-- How many whole payloads have the id of another: a put that is repeated after its eviction gets a second alias.
ALTER TABLE state ADD COLUMN repeat_count INTEGER NOT NULL DEFAULT 0;
UPDATE state SET repeat_count = (
    SELECT ifnull(sum(max((SELECT count(*) FROM payloads WHERE id_prefix = shared.id_prefix AND chunks IS NULL) - 1, 0)), 0)
    FROM (SELECT id_prefix FROM payloads GROUP BY id_prefix HAVING count(*) > 1) AS shared
);
CREATE TRIGGER add_repeat AFTER INSERT ON payloads
WHEN new.chunks IS NULL
    AND EXISTS (SELECT 1 FROM payloads WHERE id_prefix = new.id_prefix AND arrival != new.arrival AND chunks IS NULL)
BEGIN
    UPDATE state SET repeat_count = repeat_count + 1;
END;
CREATE TRIGGER subtract_repeat AFTER DELETE ON payloads
WHEN old.chunks IS NULL AND EXISTS (SELECT 1 FROM payloads WHERE id_prefix = old.id_prefix AND chunks IS NULL)
BEGIN
    UPDATE state SET repeat_count = repeat_count - 1;
END;
