-- Keeps a charity from rewriting its books. It is part of the default schema. Give it after schema.sql:
--     troth cluster up DIR --schema schema.sql --schema safeguards.sql --schema closed-books.sql
-- docs/closed-books.md explains these rules.

-- An entry is never changed or removed.
REVOKE UPDATE, DELETE ON entries FROM PUBLIC;

-- A fund keeps its number, charity and name, so its entries never show under another. Its budget can change.
REVOKE UPDATE (id, charity, name) ON funds FROM PUBLIC;

-- now() is the date of the block, and the numbers are seconds. East of Greenwich, today can be the block's tomorrow.
ALTER TABLE entries ADD CONSTRAINT not_in_future CHECK (at <= now() + 86400);

-- A month closes 90 days after it ends.
ALTER TABLE entries ADD CONSTRAINT period_is_open CHECK (at >= date_trunc('month', now() - 90 * 86400, 'UTC'));

-- A mistake is corrected by a reversal: a negative entry that names the entry which it cancels, and that entry's amount and date.
ALTER TABLE entries ADD COLUMN reverses BIGINT, ADD COLUMN reversed_amount BIGINT, ADD COLUMN reversed_at TIMESTAMPTZ(0);
ALTER TABLE entries ADD CONSTRAINT reversal_names_entry CHECK (
    amount > 0 AND reverses IS NULL AND reversed_amount IS NULL AND reversed_at IS NULL
    OR amount < 0 AND reverses IS NOT NULL AND reversed_amount IS NOT NULL AND reversed_at IS NOT NULL
        AND amount + reversed_amount = 0
);

-- It cancels the entry in every total that counted it.
ALTER TABLE entries ADD CONSTRAINT reversal_matches_entry
    FOREIGN KEY (reverses, reversed_amount, reversed_at, charity, fund, kind, party, category, country)
    REFERENCES entries (id, amount, at, charity, fund, kind, party, category, country);
ALTER TABLE entries ADD CONSTRAINT reversed_once UNIQUE (reverses, charity);

-- An earlier reversal would lower the totals of months that never counted its entry.
ALTER TABLE entries ADD CONSTRAINT reversal_follows_entry CHECK (at >= reversed_at);
