-- The rules of docs/closed-books.md and the safeguard on ids, for SQLite. The replay of `closed-books` judges each write by them.
ALTER TABLE entries ADD COLUMN reverses INT;
ALTER TABLE entries ADD COLUMN reversed_amount INT;
ALTER TABLE entries ADD COLUMN reversed_at INT;
CREATE UNIQUE INDEX reversed_once ON entries (reverses);

CREATE TEMP TRIGGER no_update BEFORE UPDATE ON entries BEGIN SELECT RAISE(ABORT, 'an entry is changed'); END;
CREATE TEMP TRIGGER no_delete BEFORE DELETE ON entries BEGIN SELECT RAISE(ABORT, 'an entry is deleted'); END;
CREATE TEMP TRIGGER same_fund BEFORE UPDATE OF id, charity, name ON funds BEGIN SELECT RAISE(ABORT, 'a fund is renamed'); END;

CREATE TEMP TRIGGER new_entry BEFORE INSERT ON entries BEGIN
    SELECT RAISE(ABORT, 'the id is another charity''s') WHERE NEW.id % 100 <> NEW.charity;
    SELECT RAISE(ABORT, 'it is in the future') WHERE NEW.at > block_time() + 86400;
    SELECT RAISE(ABORT, 'its month is closed')
        WHERE CAST(strftime('%s', NEW.at, 'unixepoch', 'start of month', '+1 month', '+90 days') AS INT) <= block_time();
    SELECT RAISE(ABORT, 'it is no sound reversal')
        WHERE NOT (NEW.amount > 0 AND coalesce(NEW.reverses, NEW.reversed_amount, NEW.reversed_at) IS NULL) AND NOT EXISTS (
            SELECT * FROM entries e
            WHERE e.id = NEW.reverses AND e.amount > 0 AND e.amount = -NEW.amount AND e.amount = NEW.reversed_amount AND e.at = NEW.reversed_at AND e.at <= NEW.at
              AND (e.fund, e.kind, e.party, e.category, e.country) = (NEW.fund, NEW.kind, NEW.party, NEW.category, NEW.country));
END;
