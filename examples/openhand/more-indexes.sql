-- Indexes for audits that schema.sql leaves out, because each makes every write dearer and serves few kinds of question.
-- Give the ones that a network needs after schema.sql:
--     troth cluster up DIR --schema schema.sql --schema more-indexes.sql
-- docs/performance.md says what an index costs.

-- A payee's totals, which otherwise take all of that payee's rows.
CREATE INDEX payments_by_payee ON entries (party, at) INCLUDE (amount, charity) WHERE kind = 'payment';

-- A narrow range of amounts over all payments.
CREATE INDEX payments_by_amount ON entries (magnitude(amount), at) INCLUDE (charity) WHERE kind = 'payment';

-- A busy fund's totals by day or week. It holds every row, and so costs as much as several of the others.
CREATE INDEX entries_by_fund_and_day ON entries (fund, kind, month(at), day(at), at) INCLUDE (amount, charity);

-- A fund by its name, and the funds with the greatest budgets. Each otherwise takes every fund's row. Entries pay nothing for these.
CREATE INDEX funds_by_name ON funds (name);
CREATE INDEX funds_by_budget ON funds (budget);
