-- Audit questions beyond the six classes of the benchmark, on its generated rows. To see what each reply costs:
--     troth measure --rows 8000000 --sql examples/openhand/audits.sql

-- A fund or a charity.
SELECT count(*), sum(amount) FROM entries WHERE charity = 2;
SELECT fund, sum(amount) FROM entries WHERE charity = 7 AND kind = 'payment' AND at >= '2026-01-01' AND at < '2027-01-01' GROUP BY fund;
SELECT * FROM entries WHERE charity = 13 AND kind = 'payment' ORDER BY amount DESC LIMIT 100;
SELECT * FROM entries WHERE charity = 8 AND fund = 7 AND country = 17;
SELECT * FROM entries WHERE charity = 13 AND kind = 'payment' ORDER BY at DESC LIMIT 50;
SELECT date_trunc('month', at), kind, sum(amount) FROM entries WHERE fund = 7 GROUP BY 1, 2;
SELECT date_trunc('day', at), sum(amount) FROM entries WHERE fund = 7 AND kind = 'payment' AND at >= '2026-12-01' GROUP BY 1;
SELECT * FROM entries WHERE fund = 7 AND amount < 0 ORDER BY at DESC LIMIT 100;
SELECT count(*), sum(amount) FROM entries WHERE fund = 7 AND kind = 'donation' AND at >= '2026-12-07' AND at < '2026-12-14';
SELECT charity, sum(amount) FROM entries WHERE kind = 'payment' GROUP BY charity;
SELECT charity, sum(amount) FROM entries WHERE kind = 'donation' AND at >= '2026-12-01' GROUP BY charity;

-- A donor or a payee.
SELECT count(*), sum(amount) FROM entries WHERE party = 123;
SELECT count(*), sum(amount) FROM entries WHERE party = 100000077 AND kind = 'payment';
SELECT * FROM entries WHERE party = 123 ORDER BY amount DESC LIMIT 10;
SELECT kind, count(*), sum(amount) FROM entries WHERE party = 123 AND kind = 'donation' GROUP BY kind;
SELECT charity, sum(amount) FROM entries WHERE party = 100000077 GROUP BY charity;
SELECT * FROM entries WHERE party = 100000077 AND fund = 0;

-- A country or a category.
SELECT * FROM entries WHERE kind = 'payment' AND country = 17 AND category = 3 AND amount > 500000 AND at >= '2026-12-01' AND at < '2027-01-01';
SELECT count(*), sum(amount) FROM entries WHERE kind = 'payment' AND country = 42;
SELECT * FROM entries WHERE kind = 'payment' AND category = 5 ORDER BY amount DESC LIMIT 100;
SELECT country, count(*), sum(amount) FROM entries WHERE kind = 'payment' GROUP BY country;
SELECT category, sum(amount) FROM entries WHERE kind = 'payment' AND at >= '2026-12-01' GROUP BY category;
SELECT category, sum(amount) FROM entries WHERE kind = 'payment' AND country = 42 GROUP BY category;
SELECT date_trunc('month', at), sum(amount) FROM entries WHERE kind = 'payment' AND country = 42 GROUP BY 1;
SELECT * FROM entries WHERE kind = 'payment' AND country = 42 ORDER BY at DESC LIMIT 100;
SELECT * FROM entries WHERE kind = 'payment' AND country IN (3, 17, 42) AND amount > 1000000 AND at >= '2026-12-01';
SELECT count(*), sum(amount) FROM entries WHERE kind = 'donation' AND country = 42;

-- A fund or a charity, with a country or a category.
SELECT * FROM entries WHERE fund = 7 AND kind = 'payment' AND country = 17 AND category = 3;
SELECT category, sum(amount) FROM entries WHERE fund = 7 AND kind = 'payment' GROUP BY category;
SELECT country, sum(amount) FROM entries WHERE fund = 7 AND kind = 'payment' AND at >= '2026-12-01' GROUP BY country;
SELECT country, sum(amount) FROM entries WHERE charity = 13 AND kind = 'payment' GROUP BY country;
SELECT charity, sum(amount) FROM entries WHERE kind = 'payment' AND country = 42 GROUP BY charity;
SELECT * FROM entries WHERE fund = 7 AND kind = 'payment' AND category = 3 ORDER BY at DESC LIMIT 100;

-- Time or amount over all funds.
SELECT * FROM entries WHERE kind = 'payment' ORDER BY amount DESC LIMIT 100;
SELECT * FROM entries WHERE kind = 'payment' ORDER BY at DESC LIMIT 100;
SELECT * FROM entries WHERE kind = 'payment' AND amount > 2000000 AND at >= '2026-12-01';
SELECT * FROM entries WHERE kind = 'payment' AND at >= '2026-12-10' AND at < '2026-12-11' ORDER BY amount DESC LIMIT 20;
SELECT count(*), sum(amount) FROM entries WHERE kind = 'payment' AND at >= '2026-12-07' AND at < '2026-12-14';
SELECT date_trunc('day', at), sum(amount) FROM entries WHERE kind = 'donation' AND at >= '2026-12-01' GROUP BY 1;
SELECT date_trunc('month', at), kind, sum(amount) FROM entries GROUP BY 1, 2;
SELECT count(*) FROM entries WHERE kind = 'payment' AND amount >= 990000 AND amount < 1000000;
SELECT count(*), sum(amount) FROM entries WHERE kind = 'payment' AND amount < 0;
SELECT * FROM entries WHERE kind = 'donation' ORDER BY amount DESC LIMIT 20;

-- Either of two conditions.
SELECT count(*), sum(amount) FROM entries WHERE (fund = 7 OR fund = 12) AND kind = 'payment';
SELECT * FROM entries WHERE (fund = 7 OR fund = 12) AND kind = 'payment' AND amount > 100000 ORDER BY at DESC LIMIT 100;
SELECT count(*), sum(amount) FROM entries WHERE fund = 77 OR party = 123;
SELECT * FROM entries WHERE kind = 'payment' AND (party = 100000077 OR amount > 10000000);

-- The greatest groups. Every group must be proven, so these stay costly.
SELECT fund, sum(amount) FROM entries WHERE kind = 'payment' GROUP BY fund ORDER BY 2 DESC LIMIT 10;
SELECT party, sum(amount) FROM entries WHERE kind = 'payment' GROUP BY party ORDER BY 2 DESC LIMIT 10;
SELECT party, sum(amount) FROM entries WHERE fund = 7 AND kind = 'payment' GROUP BY party ORDER BY 2 DESC LIMIT 10;

-- Text, which no index narrows.
SELECT * FROM entries WHERE fund = 7 AND kind = 'payment' AND memo LIKE '%2BN%';
