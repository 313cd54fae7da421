-- What the phone app needs to show the greatest payees and the typical gift of a large fund or charity.
-- Each makes every write dearer, so the default schema leaves them out. Give this file after schema.sql, or propose it.

CREATE MATERIALIZED VIEW fund_payees AS
    SELECT fund, party, count(*), sum(amount) FROM entries WHERE kind = 'payment' GROUP BY 1, 2;

CREATE MATERIALIZED VIEW charity_payee_totals AS
    SELECT charity, party, count(*), sum(amount) FROM entries WHERE kind = 'payment' GROUP BY 1, 2;

-- With this, a fund's median takes one path. From entries_audit alone, it grows with the square root of each month's gifts.
CREATE INDEX gifts_by_amount ON entries (charity, fund, amount) WHERE kind = 'donation';
