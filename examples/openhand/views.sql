-- The totals that an auditor asks for first. Validators keep each of them exact in every block, and a query about entries
-- uses them without naming them. They need version 4 of the rules. Give this file after schema.sql.
--
-- A period comes early in each key, so that today's groups lie together and are cheap to change.

-- "Who got the most?", and how many payees there are.
CREATE MATERIALIZED VIEW payee_totals AS
    SELECT party, count(*), sum(amount) FROM entries WHERE kind = 'payment' GROUP BY party;

-- The funds that have paid the most.
CREATE MATERIALIZED VIEW fund_payments AS
    SELECT fund, count(*), sum(amount) FROM entries WHERE kind = 'payment' GROUP BY fund;

-- The funds that received or paid the most in a month.
CREATE MATERIALIZED VIEW fund_months AS
    SELECT kind, month(at), fund, count(*), sum(amount) FROM entries GROUP BY 1, 2, 3;

-- The same for a day, and a fund's totals by day or week.
CREATE MATERIALIZED VIEW fund_days AS
    SELECT kind, day(at), fund, count(*), sum(amount) FROM entries GROUP BY 1, 2, 3;

-- A charity's totals over any days, with or without its reversals.
CREATE MATERIALIZED VIEW charity_days AS
    SELECT charity, kind, amount < 0 AS is_reversal, day(at), count(*), sum(amount) FROM entries GROUP BY 1, 2, 3, 4;

-- A country's totals over any days.
CREATE MATERIALIZED VIEW country_days AS
    SELECT country, kind, day(at), count(*), sum(amount) FROM entries GROUP BY 1, 2, 3;
