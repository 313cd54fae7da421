-- What a donor, an auditor and a journalist would ask, twenty questions each. They were written from the tables' columns
-- alone, without sight of the views, the indexes or the other questions. To see what each costs:
--     troth measure --rows 80000000 --sql examples/openhand/fresh-audits.sql

-- A donor.
-- What did I give this year, for my tax return?
SELECT sum(amount) FROM entries WHERE party = 48213 AND kind = 'donation' AND at >= '2026-01-01' AND at < '2027-01-01';
-- Which charities did I support?
SELECT charity, count(*), sum(amount) FROM entries WHERE party = 48213 AND kind = 'donation' GROUP BY charity ORDER BY sum(amount) DESC;
-- My latest gifts, with the names of their funds.
SELECT e.at, e.amount, f.name FROM entries e JOIN funds f ON f.id = e.fund WHERE e.party = 1907 ORDER BY e.at DESC LIMIT 10;
-- Was any gift of mine reversed?
SELECT id, at, amount, memo FROM entries WHERE party = 1907 AND amount < 0;
-- What did I give in each month?
SELECT date_trunc('month', at) AS month, sum(amount) FROM entries WHERE party = 250112 GROUP BY 1 ORDER BY 1;
-- When did I first give to this fund?
SELECT min(at) FROM entries WHERE party = 250112 AND fund = 0;
-- How much has this fund left?
SELECT name, budget FROM funds WHERE id = 37;
-- What funds does this charity run?
SELECT id, name, budget FROM funds WHERE charity = 11 ORDER BY budget DESC;
-- What came in, and what went out?
SELECT kind, count(*), sum(amount) FROM entries WHERE fund = 37 GROUP BY kind;
-- What did the fund pay for after my gift?
SELECT at, amount, party, memo FROM entries WHERE fund = 37 AND kind = 'payment' AND at >= '2026-10-14 09:30:00' ORDER BY at LIMIT 20;
-- What does it spend on?
SELECT category, sum(amount) FROM entries WHERE fund = 37 AND kind = 'payment' GROUP BY category ORDER BY 2 DESC;
-- Where does the money go?
SELECT country, sum(amount) FROM entries WHERE fund = 5 AND kind = 'payment' GROUP BY country ORDER BY 2 DESC LIMIT 5;
-- What is the average gift?
SELECT avg(amount) FROM entries WHERE fund = 5 AND kind = 'donation';
-- What is the typical gift?
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM entries WHERE fund = 5 AND kind = 'donation';
-- How many others gave to this fund?
SELECT count(DISTINCT party) FROM entries WHERE fund = 240 AND kind = 'donation';
-- How is the appeal going, day by day?
SELECT date_trunc('day', at) AS day, count(*), sum(amount) FROM entries WHERE fund = 2 AND kind = 'donation' AND at >= '2026-12-01' GROUP BY 1 ORDER BY 1;
-- Who has just given?
SELECT at, party, amount FROM entries WHERE fund = 2 AND kind = 'donation' ORDER BY at DESC LIMIT 25;
-- What share of its income does this charity spend?
SELECT sum(amount) FILTER (WHERE kind = 'payment') AS spent, sum(amount) FILTER (WHERE kind = 'donation') AS raised FROM entries WHERE charity = 11;
-- When did this fund last pay anything?
SELECT max(at) FROM entries WHERE fund = 1500 AND kind = 'payment';
-- Is there a fund by this name?
SELECT id, charity, budget FROM funds WHERE name = 'Relief fund 412';

-- An auditor.
-- The income and spending of a quarter.
SELECT kind, count(*), sum(amount) FROM entries WHERE charity = 23 AND at >= '2026-07-01' AND at < '2026-10-01' GROUP BY kind;
-- The same for each month.
SELECT date_trunc('month', at) AS month, kind, sum(amount) FROM entries WHERE charity = 23 GROUP BY 1, 2 ORDER BY 1, 2;
-- A fund's balance at the half year.
SELECT sum(CASE WHEN kind = 'donation' THEN amount ELSE -amount END) FROM entries WHERE fund = 18 AND at < '2026-07-01';
-- The spending of each of a charity's funds.
SELECT fund, count(*), sum(amount) FROM entries WHERE charity = 23 AND kind = 'payment' GROUP BY fund ORDER BY fund;
-- The payments to vouch first.
SELECT id, at, fund, party, amount, memo FROM entries WHERE charity = 23 AND kind = 'payment' ORDER BY amount DESC LIMIT 25;
-- Payments just under the limit for a second signature.
SELECT count(*), sum(amount) FROM entries WHERE fund = 18 AND kind = 'payment' AND amount BETWEEN 490000 AND 499999;
-- The entries around a closing date.
SELECT id, at, kind, amount FROM entries WHERE fund = 90 AND at >= '2026-09-30 18:00:00' AND at < '2026-10-01 06:00:00' ORDER BY at;
-- How much was reversed in November?
SELECT count(*), sum(amount) FROM entries WHERE fund = 18 AND amount < 0 AND at >= '2026-11-01' AND at < '2026-12-01';
-- The greatest reversals.
SELECT id, at, amount, memo FROM entries WHERE charity = 23 AND amount < 0 ORDER BY amount LIMIT 10;
-- Was anyone paid the same amount twice in a week?
SELECT party, amount, count(*) FROM entries WHERE fund = 90 AND kind = 'payment' AND at >= '2026-11-02' AND at < '2026-11-09' GROUP BY party, amount HAVING count(*) > 1;
-- A supplier's statement.
SELECT id, at, fund, amount, memo FROM entries WHERE party = 100004321 AND charity = 23 ORDER BY at;
-- A sample of entries.
SELECT * FROM entries WHERE id IN (1048576, 9437184, 23068672, 41943040, 57671680, 71303168);
-- Are ids missing from this run?
SELECT count(*), min(id), max(id) FROM entries WHERE id BETWEEN 50000000 AND 50099999;
-- Gifts that must be reported.
SELECT id, at, party, amount FROM entries WHERE charity = 23 AND kind = 'donation' AND amount >= 1000000 ORDER BY at;
-- The smallest, the greatest and the average payment.
SELECT min(amount), max(amount), avg(amount) FROM entries WHERE fund = 18 AND kind = 'payment' AND at >= '2026-08-01' AND at < '2026-09-01';
-- Payments by size.
SELECT CASE WHEN amount < 10000 THEN 'small' WHEN amount < 100000 THEN 'medium' ELSE 'large' END AS band, count(*), sum(amount) FROM entries WHERE fund = 18 AND kind = 'payment' GROUP BY 1;
-- Did anything go to a country under sanctions?
SELECT count(*), sum(amount) FROM entries WHERE charity = 23 AND kind = 'payment' AND country IN (13, 44);
-- Which suppliers got more than 50,000.00?
SELECT party, sum(amount) FROM entries WHERE fund = 18 AND kind = 'payment' GROUP BY party HAVING sum(amount) > 5000000 ORDER BY 2 DESC;
-- What does the charity hold in all?
SELECT count(*), sum(budget) FROM funds WHERE charity = 23;
-- Is anything dated in the future?
SELECT id, at, amount FROM entries WHERE charity = 23 AND at >= '2027-02-01';

-- A journalist.
-- How much was given in all this year?
SELECT count(*), sum(amount) FROM entries WHERE kind = 'donation' AND at >= '2026-01-01' AND at < '2027-01-01';
-- Which charities raise the most?
SELECT charity, sum(amount) AS raised FROM entries WHERE kind = 'donation' GROUP BY charity ORDER BY raised DESC LIMIT 10;
-- Which funds spend the most?
SELECT fund, sum(amount) AS spent FROM entries WHERE kind = 'payment' GROUP BY fund ORDER BY spent DESC LIMIT 10;
-- Who got the most from this charity?
SELECT party, count(*), sum(amount) AS paid FROM entries WHERE charity = 4 AND kind = 'payment' GROUP BY party ORDER BY paid DESC LIMIT 10;
-- Who got the most from this fund?
SELECT party, sum(amount) AS paid FROM entries WHERE fund = 1 AND kind = 'payment' GROUP BY party ORDER BY paid DESC LIMIT 20;
-- Which charities pay this company?
SELECT charity, count(*), sum(amount) FROM entries WHERE party = 100000077 AND kind = 'payment' GROUP BY charity ORDER BY 3 DESC;
-- What has it been paid in all?
SELECT count(*), sum(amount) FROM entries WHERE party = 100000077;
-- The greatest payments of all.
SELECT id, charity, fund, party, amount, memo FROM entries WHERE kind = 'payment' ORDER BY amount DESC LIMIT 10;
-- The greatest gifts of December.
SELECT at, fund, amount FROM entries WHERE charity = 4 AND kind = 'donation' AND at >= '2026-12-01' AND at < '2027-01-01' ORDER BY amount DESC LIMIT 10;
-- Which countries get the most?
SELECT country, sum(amount) FROM entries WHERE kind = 'payment' GROUP BY country ORDER BY 2 DESC LIMIT 10;
-- Did aid to this country rise after the floods?
SELECT date_trunc('month', at) AS month, sum(amount) FROM entries WHERE kind = 'payment' AND country = 31 GROUP BY 1 ORDER BY 1;
-- What does this charity spend on?
SELECT category, count(*), sum(amount) FROM entries WHERE charity = 4 AND kind = 'payment' AND at >= '2026-01-01' AND at < '2027-01-01' GROUP BY category ORDER BY category;
-- Who spends the most on this category?
SELECT charity, sum(amount) FROM entries WHERE kind = 'payment' AND category = 6 GROUP BY charity ORDER BY 2 DESC LIMIT 5;
-- Which funds sit on the most money?
SELECT id, charity, name, budget FROM funds ORDER BY budget DESC LIMIT 10;
-- Did giving fall after the scandal?
SELECT sum(amount) FILTER (WHERE at < '2026-10-15') AS before, sum(amount) FILTER (WHERE at >= '2026-10-15') AS after FROM entries WHERE charity = 4 AND kind = 'donation' AND at >= '2026-10-01' AND at < '2026-10-29';
-- How many suppliers has this charity?
SELECT count(DISTINCT party) FROM entries WHERE charity = 4 AND kind = 'payment';
-- What is this fund's median payment?
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM entries WHERE fund = 60 AND kind = 'payment';
-- How much of its income comes from large gifts?
SELECT sum(amount) FILTER (WHERE amount >= 100000), sum(amount) FROM entries WHERE fund = 1 AND kind = 'donation';
-- Who are this fund's greatest donors?
SELECT party, sum(amount) AS given FROM entries WHERE fund = 240 AND kind = 'donation' GROUP BY party ORDER BY given DESC LIMIT 10;
-- What did it pay for fuel?
SELECT at, party, amount, memo FROM entries WHERE fund = 60 AND kind = 'payment' AND memo LIKE 'Fuel%' ORDER BY amount DESC LIMIT 10;
