-- No fund pays out more than it received. Give this after schema.sql:
--     troth cluster up DIR --schema schema.sql --schema solvency.sql
-- Every server checks it as each transaction ends, for every fund that the transaction touched. The sums come from the
-- summaries of entries_audit, so there is no balance row for writers to fight over.
-- It is a file of its own, so that the other ways to guard a fund can be compared with it. Give it wherever no fund may
-- be overdrawn. See journal/hot-fund.md, which has the figures.

ALTER TABLE entries ADD CONSTRAINT solvent FOR EACH (fund)
    CHECK (sum(amount) FILTER (WHERE kind = 'payment') <= sum(amount) FILTER (WHERE kind = 'donation'));
