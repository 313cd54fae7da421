-- Questions that a model wrote as donors and auditors would ask them, from the columns alone. To see what each costs:
--     troth measure --rows 8000000 --ids random --sql examples/openhand/harder-audits.sql

-- Did my gift of 50.00 on 14 February arrive?
SELECT id, charity, fund, at FROM entries WHERE party = 1234 AND amount = 5000 AND at::date = '2026-11-14';
-- What are my ten latest gifts, and to which funds by name?
SELECT e.at, f.name, e.amount FROM entries e JOIN funds f ON f.id = e.fund WHERE e.party = 1234 ORDER BY e.at DESC LIMIT 10;
-- For my tax return: what did I give each charity in 2026, in whole currency?
SELECT charity, round(sum(amount) / 100.0, 2) AS given FROM entries WHERE party = 1234 AND kind = 'donation' AND extract(year FROM at) = 2026 GROUP BY charity ORDER BY charity;
-- Was any gift of mine reversed?
SELECT id, fund, amount, at, memo FROM entries WHERE party = 1234 AND amount < 0;
-- When did I first and last give, and how often?
SELECT min(at), max(at), count(*) FROM entries WHERE party = 1234 AND kind = 'donation';
-- What did my partner and I give together, month by month?
SELECT date_trunc('month', at) AS month, sum(amount) FROM entries WHERE party IN (1234, 877) GROUP BY 1 ORDER BY 1;
-- What are the largest payments made in March by funds I gave to?
SELECT id, fund, party, amount FROM entries WHERE kind = 'payment' AND at >= '2026-12-01' AND at < '2027-01-01' AND fund IN (SELECT fund FROM entries WHERE party = 1234) ORDER BY amount DESC, id LIMIT 20;
-- Which charities have I ever supported?
SELECT DISTINCT charity FROM entries WHERE party = 877 ORDER BY charity;
-- How much is left in fund 12?
SELECT name, budget FROM funds WHERE id = 12;
-- Which funds does charity 5 run, richest first?
SELECT id, name, budget FROM funds WHERE charity = 5 ORDER BY budget DESC, id;
-- Which funds are nearly empty?
SELECT id, charity, name, budget FROM funds WHERE budget < 100000 ORDER BY budget, id;
-- How much unspent money does each charity hold?
SELECT charity, count(*) AS funds, sum(budget) AS held FROM funds GROUP BY charity ORDER BY held DESC;
-- Is there a fund for floods?
SELECT id, charity, name FROM funds WHERE name ILIKE '%flood%';
-- What came into and went out of fund 12 in February?
SELECT kind, count(*), sum(amount) FROM entries WHERE fund = 12 AND at >= '2026-11-01' AND at < '2026-12-01' GROUP BY kind;
-- What share of its gifts has fund 12 spent?
SELECT round(100.0 * sum(amount) FILTER (WHERE kind = 'payment') / nullif(sum(amount) FILTER (WHERE kind = 'donation'), 0), 1) AS percent FROM entries WHERE fund = 12;
-- What are the last 25 things fund 40 paid for?
SELECT at, party, amount, memo FROM entries WHERE fund = 40 AND kind = 'payment' ORDER BY at DESC LIMIT 25;
-- In which countries did fund 40 spend in the first quarter?
SELECT country, sum(amount) AS spent FROM entries WHERE fund = 40 AND kind = 'payment' AND at >= '2026-10-01' AND at < '2027-01-01' GROUP BY country ORDER BY spent DESC;
-- How does charity 5 divide its spending among categories?
SELECT category, sum(amount) FROM entries WHERE charity = 5 AND kind = 'payment' GROUP BY category ORDER BY category;
-- How did the appeal of fund 3 go, day by day, in its first two weeks of March?
SELECT at::date AS day, count(*), sum(amount) FROM entries WHERE fund = 3 AND kind = 'donation' AND at >= '2026-12-01' AND at < '2026-12-15' GROUP BY 1 ORDER BY 1;
-- How many different people gave to fund 150?
SELECT count(DISTINCT party) FROM entries WHERE fund = 150 AND kind = 'donation';
-- What is the average gift to charity 9?
SELECT avg(amount) FROM entries WHERE charity = 9 AND kind = 'donation' AND amount > 0;
-- What is the median gift to fund 150 in January?
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM entries WHERE fund = 150 AND kind = 'donation' AND at >= '2026-10-01' AND at < '2026-11-01';
-- Which ten funds raised most in February?
SELECT fund, sum(amount) AS raised FROM entries WHERE kind = 'donation' AND at >= '2026-11-01' AND at < '2026-12-01' GROUP BY fund ORDER BY raised DESC LIMIT 10;
-- Which charities spend in country 17, and how much?
SELECT charity, sum(amount) FROM entries WHERE country = 17 AND kind = 'payment' GROUP BY charity ORDER BY 2 DESC;
-- What did the whole consortium raise and spend each month?
SELECT to_char(at, 'YYYY-MM') AS month, sum(CASE WHEN kind = 'donation' THEN amount ELSE 0 END) AS raised, sum(CASE WHEN kind = 'payment' THEN amount ELSE 0 END) AS spent FROM entries GROUP BY 1 ORDER BY 1;
-- Show me the entry named on this receipt.
SELECT * FROM entries WHERE id = 48213;
-- Pull the entries of my audit sample, with their funds' names.
SELECT e.*, f.name FROM entries e JOIN funds f ON f.id = e.fund WHERE e.id IN (3017, 9942, 15873, 27710, 48213, 60001) ORDER BY e.id;
-- What are the 50 largest payments of the quarter, anywhere?
SELECT id, charity, fund, party, amount, at FROM entries WHERE kind = 'payment' AND at >= '2026-10-01' AND at < '2027-01-01' ORDER BY amount DESC LIMIT 50;
-- Which payments of charity 5 in March reach 10,000.00?
SELECT id, fund, party, amount, at, memo FROM entries WHERE charity = 5 AND kind = 'payment' AND amount >= 1000000 AND at >= '2026-12-01' AND at < '2027-01-01' ORDER BY at;
-- Which payments of charity 5 lie just under the approval limit of 5,000.00?
SELECT id, fund, party, amount, at FROM entries WHERE charity = 5 AND kind = 'payment' AND amount BETWEEN 490000 AND 499999 ORDER BY at;
-- Did fund 12 pay the same payee the same amount twice on one day in February?
SELECT party, amount, at::date AS day, count(*) FROM entries WHERE fund = 12 AND kind = 'payment' AND at >= '2026-11-01' AND at < '2026-12-01' GROUP BY party, amount, at::date HAVING count(*) > 1;
-- Who are the ten largest payees of charity 9 this quarter?
SELECT party, count(*), sum(amount) AS paid FROM entries WHERE charity = 9 AND kind = 'payment' AND at >= '2026-10-01' AND at < '2027-01-01' GROUP BY party ORDER BY paid DESC LIMIT 10;
-- Which charities paid this payee, how much, and over what span?
SELECT charity, sum(amount), min(at), max(at) FROM entries WHERE party = 100000017 AND kind = 'payment' GROUP BY charity ORDER BY charity;
-- Was this payee paid after being barred on 15 February?
SELECT EXISTS (SELECT 1 FROM entries WHERE party = 100000017 AND kind = 'payment' AND at >= '2026-11-15');
-- List the reversals of fund 12 in March.
SELECT id, kind, party, amount, at, memo FROM entries WHERE fund = 12 AND amount < 0 AND at >= '2026-12-01' AND at < '2027-01-01' ORDER BY at;
-- Which charities reverse most?
SELECT charity, count(*), -sum(amount) AS reversed FROM entries WHERE amount < 0 GROUP BY charity ORDER BY reversed DESC;
-- Cut-off test: what did fund 40 book in the two days around the end of January?
SELECT id, kind, amount, at, party FROM entries WHERE fund = 40 AND at BETWEEN '2026-10-31 00:00' AND '2026-11-01 23:59:59' ORDER BY at, id;
-- Which large payments did charity 9 make at weekends in February?
SELECT id, fund, party, amount, at FROM entries WHERE charity = 9 AND kind = 'payment' AND amount > 250000 AND at >= '2026-11-01' AND at < '2026-12-01' AND extract(isodow FROM at) IN (6, 7);
-- Which payments of fund 3 are exact thousands?
SELECT id, party, amount, at FROM entries WHERE fund = 3 AND kind = 'payment' AND amount >= 100000 AND amount % 100000 = 0;
-- Which payments over 1,000.00 went to three high-risk countries in the first week of March?
SELECT id, charity, country, party, amount FROM entries WHERE kind = 'payment' AND country IN (13, 41, 58) AND amount > 100000 AND at >= '2026-12-01' AND at < '2026-12-08' ORDER BY amount DESC;
-- Which donors gave charity 5 more than 2,000.00 in all in January?
SELECT party, sum(amount) AS given FROM entries WHERE charity = 5 AND kind = 'donation' AND at >= '2026-10-01' AND at < '2026-11-01' GROUP BY party HAVING sum(amount) > 200000 ORDER BY given DESC;
-- Does the stated budget of fund 12 agree with its entries?
SELECT f.budget, sum(CASE e.kind WHEN 'donation' THEN e.amount ELSE -e.amount END) AS by_entries FROM funds f JOIN entries e ON e.fund = f.id WHERE f.id = 12 GROUP BY f.budget;
-- Did any other charity book entries against the funds of charity 5?
SELECT e.id, e.charity, e.fund, e.amount FROM entries e JOIN funds f ON f.id = e.fund WHERE f.charity = 5 AND e.charity <> 5 LIMIT 100;
-- Which funds of charity 9 hold money but paid nothing in March?
SELECT f.id, f.name, f.budget FROM funds f WHERE f.charity = 9 AND f.budget > 0 AND NOT EXISTS (SELECT 1 FROM entries e WHERE e.fund = f.id AND e.kind = 'payment' AND e.at >= '2026-12-01' AND e.at < '2027-01-01');
-- What was the balance of fund 40 at the end of February?
SELECT coalesce(sum(amount) FILTER (WHERE kind = 'donation'), 0) - coalesce(sum(amount) FILTER (WHERE kind = 'payment'), 0) AS balance FROM entries WHERE fund = 40 AND at < '2026-12-01';
-- Give me January's statement of fund 900, with a running balance.
SELECT at, kind, amount, sum(CASE WHEN kind = 'donation' THEN amount ELSE -amount END) OVER (ORDER BY at, id) AS running FROM entries WHERE fund = 900 AND at >= '2026-10-01' AND at < '2026-11-01' ORDER BY at, id;
-- Which payments of fund 12 in March mention consultants?
SELECT id, party, amount, memo FROM entries WHERE fund = 12 AND kind = 'payment' AND at >= '2026-12-01' AND at < '2027-01-01' AND memo ILIKE '%consult%';
-- How many payments of fund 150 lack a payee or an explanation?
SELECT count(*) FROM entries WHERE fund = 150 AND kind = 'payment' AND (party IS NULL OR party = 0 OR memo IS NULL OR trim(memo) = '');
-- Is anything dated in the future?
SELECT id, charity, fund, amount, at FROM entries WHERE at > now() ORDER BY at DESC LIMIT 100;
-- How do the weekly payments of charity 5 run: count, total and largest?
SELECT date_trunc('week', at) AS week, count(*), sum(amount), max(amount) FROM entries WHERE charity = 5 AND kind = 'payment' AND at >= '2026-10-03' AND at < '2026-12-28' GROUP BY 1 ORDER BY 1;
