-- Materialized views that views.sql leaves out, because each has many groups and so makes every write dearer.
-- Give the ones that a network needs after schema.sql, or propose them. summaries.sql has two more.

-- A fund's payments by country, for any months.
CREATE MATERIALIZED VIEW fund_countries AS
    SELECT fund, month(at), country, count(*), sum(amount) FROM entries WHERE kind = 'payment' GROUP BY 1, 2, 3;

-- A charity's greatest payees in a quarter.
CREATE MATERIALIZED VIEW charity_payees AS
    SELECT charity, quarter(at), party, count(*), sum(amount) FROM entries WHERE kind = 'payment' GROUP BY 1, 2, 3;

-- A fund's distinct donors. Nearly every donation has a group of its own, so this costs more than all the others together.
CREATE MATERIALIZED VIEW fund_donors AS
    SELECT fund, party, count(*), sum(amount) FROM entries WHERE kind = 'donation' GROUP BY 1, 2;
