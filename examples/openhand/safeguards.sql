-- Keeps one charity from spoiling the others' writes and answers. It is part of the default schema. Give it after schema.sql:
--     troth cluster up DIR --schema schema.sql --schema solvency.sql --schema safeguards.sql
-- It is not in schema.sql, because the benchmark's schema is fixed, and writers must choose their ids by the rule below.
-- No figure was measured for it. See journal/bugs/2027-01-05-bug-H3-a-validator-took-the-ids-of-anothers-inserts.md.

-- An id ends in the two digits of its charity's number, so charity 7 has 7, 107, 207 and so on. Otherwise any validator
-- that hears of an INSERT could write a row with the same id first. This allows 100 charities.
-- Do not add `charity` to the key of `funds` instead: any charity could then have a fund 7, and add to its totals.
ALTER TABLE funds ADD CONSTRAINT own_fund_id CHECK (id % 100 = charity);
ALTER TABLE entries ADD CONSTRAINT own_entry_id CHECK (id % 100 = charity);

-- A page shows other charities' rows too, so no row may be large.
ALTER TABLE funds ALTER COLUMN name TYPE VARCHAR(1000);
ALTER TABLE entries ALTER COLUMN memo TYPE VARCHAR(1000);

-- A search by name reads all funds, so no charity may have very many.
ALTER TABLE funds ADD CONSTRAINT few_funds FOR EACH (charity) CHECK (count(*) <= 500);

-- Any charity can write under any donor's number. Here a donor's gifts lie apart from payments, and the summaries tell
-- whose rows they are, so a total needs no rows and a charity's rows can be passed over. Like any third index, it makes writes dearer.
CREATE INDEX entries_by_party_and_kind ON entries (party, kind, at) INCLUDE (amount, charity);
