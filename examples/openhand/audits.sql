-- Audit questions beyond the six classes of the benchmark, on its generated rows. To see what each reply costs:
--     troth measure --rows 8000000 --sql examples/openhand/audits.sql

-- One charity.
SELECT count(*), sum(amount) FROM entries WHERE charity = 2;
SELECT fund, sum(amount) FROM entries WHERE charity = 7 AND kind = 'payment' AND at >= '2026-01-01' AND at < '2027-01-01' GROUP BY fund;
SELECT * FROM entries WHERE charity = 13 AND kind = 'payment' ORDER BY amount DESC LIMIT 100;
SELECT charity, sum(amount) FROM entries WHERE kind = 'payment' GROUP BY charity;

-- Country and category.
SELECT * FROM entries WHERE kind = 'payment' AND country = 17 AND category = 3 AND amount > 500000 AND at >= '2026-12-01' AND at < '2027-01-01';
SELECT count(*), sum(amount) FROM entries WHERE kind = 'payment' AND country = 42;
SELECT * FROM entries WHERE kind = 'payment' AND category = 5 ORDER BY amount DESC LIMIT 100;
SELECT * FROM entries WHERE fund = 7 AND kind = 'payment' AND country = 17 AND category = 3;
SELECT category, sum(amount) FROM entries WHERE fund = 7 AND kind = 'payment' GROUP BY category;
-- No row has these together, since fund 7 belongs to charity 7.
SELECT * FROM entries WHERE charity = 8 AND fund = 7 AND country = 17;

-- One donor or payee.
SELECT count(*), sum(amount) FROM entries WHERE party = 123;
SELECT count(*), sum(amount) FROM entries WHERE party = 100000077 AND kind = 'payment';
SELECT * FROM entries WHERE party = 123 ORDER BY amount DESC LIMIT 10;
-- The phone app asks this for "My gifts".
SELECT kind, count(*), sum(amount) FROM entries WHERE party = 123 AND kind = 'donation' GROUP BY kind;
