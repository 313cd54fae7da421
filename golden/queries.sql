SELECT * FROM entries WHERE id = 7
SELECT * FROM entries WHERE id = -1
SELECT * FROM people
SELECT * FROM paths ORDER BY id DESC LIMIT 2
SELECT * FROM entries WHERE id BETWEEN 10 AND 20
SELECT id, amount FROM entries WHERE fund = 1 AND kind = 'payment' AND amount > 100 AND month(at) = '2026-03-01' ORDER BY amount DESC LIMIT 5
SELECT id, at FROM entries WHERE party = 4 ORDER BY at DESC LIMIT 3 OFFSET 2
SELECT id FROM entries WHERE id IN (3, 500, 99999) OR (party = 9 AND NOT id > 300)
SELECT id FROM entries WHERE id < 100 AND category IS NULL AND kind <> 'payment'
SELECT id FROM entries WHERE id < 50 AND amount + 1 > 500
SELECT id FROM entries WHERE id < 50 AND coalesce(category, 7) = 7 AND abs(amount) > 1
SELECT id FROM entries WHERE id < 20.5 AND CASE WHEN kind = 'payment' THEN amount ELSE 0 END > 9
SELECT id FROM entries WHERE party = 4 AND at::date < DATE '2026-01-01' + 31
SELECT id FROM people WHERE name LIKE 'Zo%'
SELECT id FROM people WHERE name LIKE '%n_' AND active
SELECT id FROM people WHERE date_trunc('year', seen) = '2026-01-01' AND id NOT IN (2, 9) AND boss < id
SELECT id, boss FROM people ORDER BY boss NULLS FIRST, name DESC LIMIT 2
SELECT id, amount % 7, round(amount / 3.0, 2), at::date FROM entries WHERE id < 30 ORDER BY amount % 7, id LIMIT 4
SELECT * FROM funds WHERE false
SELECT * FROM funds LIMIT 0
SELECT count(*) FROM entries
SELECT count(category), sum(amount), min(at), max(amount), avg(amount) FROM entries WHERE fund = 2
SELECT sum(amount) FILTER (WHERE kind = 'donation') - sum(amount) FILTER (WHERE kind = 'payment') FROM entries WHERE fund = 2
SELECT count(*) FILTER (WHERE amount > 64), sum(amount * 2), max(memo) FROM entries WHERE id < 40
SELECT count(DISTINCT party), sum(DISTINCT amount) FROM entries WHERE id < 60
SELECT fund, kind, count(*), sum(amount) FROM entries GROUP BY fund, kind
SELECT month(at), sum(amount) FROM entries WHERE fund = 3 GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 3
SELECT party, count(*) FROM entries GROUP BY party ORDER BY party LIMIT 2
SELECT id % 3, count(*) FROM entries WHERE id < 40 GROUP BY 1
SELECT DISTINCT fund FROM entries ORDER BY fund DESC LIMIT 3
SELECT DISTINCT amount / 100 FROM entries WHERE id < 40
SELECT id, count(*) OVER (), sum(amount) OVER () FROM entries WHERE fund = 1 ORDER BY amount DESC LIMIT 3
SELECT id, sum(amount + 1) OVER () FROM entries WHERE id < 9
SELECT e.id, f.name FROM entries e JOIN funds f ON e.fund = f.id WHERE e.party = 9 ORDER BY e.at LIMIT 4
SELECT f.name, e.amount FROM funds f JOIN entries e ON e.fund = f.id AND e.charity = f.charity WHERE e.id = 12
SELECT f.name, count(*), sum(e.amount) FROM funds f JOIN entries e ON e.fund = f.id GROUP BY f.name
SELECT f.name, sum(e.amount) FROM entries e JOIN funds f ON e.fund = f.id GROUP BY f.name ORDER BY 1
SELECT f.id, count(e.id) FROM funds f LEFT JOIN entries e ON e.fund = f.id AND e.kind = 'payment' GROUP BY f.id
SELECT p.name, b.name FROM people p LEFT JOIN people b ON p.boss = b.id AND b.grade < p.grade ORDER BY b.name, p.name
SELECT p.id FROM people p LEFT JOIN people staff ON staff.boss = p.id WHERE staff.id IS NULL
SELECT e.id, n.n, f.name FROM entries e JOIN numbers n ON n.id = e.id JOIN funds f ON f.id = e.fund WHERE e.id < 50
SELECT * FROM funds FOR SYSTEM_TIME AS OF HEIGHT 0
SELECT f.*, height(f._since), f._until, r.member, r.key FROM funds FOR SYSTEM_TIME ALL f LEFT JOIN troth_receipts r ON r._since = f._since ORDER BY f._since
SELECT id, _until FROM entries FOR SYSTEM_TIME ALL WHERE height(_since) > 0 OR height(_until) > 0
SELECT member, reason, count(*) FROM troth_receipts GROUP BY 1, 2
SELECT * FROM troth_headers WHERE height < 3
SELECT k.key, k.staff, q.used_bytes FROM troth_keys k JOIN troth_quotas q ON q.member = k.member WHERE k.member = 1
SELECT id FROM numbers WHERE id % 5000 = 0
SELECT id FROM numbers ORDER BY id DESC LIMIT 3 OFFSET 29000
BEGIN; SELECT count(*) FROM funds; SELECT count(*) FROM people; COMMIT
SELECT id, amount FROM entries WHERE kind = 'payment' AND category = 2 AND month(at) = '2026-02-01' ORDER BY at LIMIT 3
SELECT count(*), sum(amount) FROM entries WHERE amount IN (16384, 32768) AND at > '2026-03-01'
SELECT id FROM entries WHERE party = 9 AND at < '2026-02-01' OR id = 1400
SELECT sum(CASE WHEN amount > 100 THEN amount ELSE 0 END), count(*) FILTER (WHERE amount < 8) FROM entries WHERE fund = 1
SELECT CASE WHEN amount < 16 THEN 'small' WHEN amount < 1024 THEN 'middling' ELSE 'large' END, count(*) FROM entries GROUP BY 1
SELECT * FROM gifts
SELECT id FROM gifts WHERE amount > 2.505 AND booked_on >= '2020-01-01' AND made_at > '2020-01-01 00:00:00.5' AND currency = 'GBP '
SELECT id FROM gifts WHERE token = '123e4567-e89b-12d3-a456-426614174000' OR amount * 2 > rate
SELECT month(booked_on), day(made_at), currency, sum(amount), avg(amount) FROM gifts WHERE charity = 1 GROUP BY 1, 2, 3
SELECT id FROM donors WHERE lower(name) = 'ana'
SELECT upper(name) || '!' FROM donors WHERE name ILIKE 'z%' AND name ~ 'o' AND length(name) = 3
SELECT id, kind::text FROM entries WHERE fund = 1 AND kind LIKE 'f%'
SELECT id, goal FROM funds WHERE goal > 1
SELECT count(*) FROM grants FOR SYSTEM_TIME AS OF HEIGHT 1
SELECT * FROM totals WHERE fund = 2
SELECT f.name, t.total FROM funds f JOIN totals t ON t.fund = f.id WHERE f.id < 2
SELECT id FROM entries WHERE (party, at) > (49, '2026-05-01') ORDER BY party, at LIMIT 2
SELECT id FROM entries WHERE at = (SELECT max(at) FROM entries WHERE fund = 3)
SELECT id FROM funds WHERE id IN (SELECT fund FROM entries WHERE party = 9) AND id <= ALL (SELECT id + 3 FROM people)
SELECT name FROM funds f WHERE NOT EXISTS (SELECT * FROM entries WHERE fund = f.id AND kind = 'payment')
SELECT id, (SELECT sum(amount) FROM entries WHERE fund = f.id) FROM funds f
SELECT p.id, e.id FROM people p, LATERAL (SELECT id FROM entries WHERE party = p.id ORDER BY at DESC LIMIT 1) e
WITH few AS (SELECT id, fund FROM entries WHERE id < 9) SELECT a.id, b.id FROM few a JOIN few b USING (fund) WHERE a.id < b.id
WITH RECURSIVE line AS (SELECT id, boss FROM people WHERE id = 3 UNION SELECT p.id, p.boss FROM people p JOIN line ON p.id = line.boss) SELECT id FROM line
SELECT max(total) FROM (SELECT party, sum(amount) AS total FROM entries GROUP BY party) parties WHERE party < 10
SELECT id FROM (SELECT * FROM entries WHERE fund = 1) own WHERE id < 20
SELECT id FROM funds INTERSECT SELECT id FROM people EXCEPT SELECT id FROM documents UNION ALL SELECT 7
SELECT f.id, p.id FROM funds f FULL JOIN people p ON p.id = f.id + 2 ORDER BY 1, 2
SELECT n, name FROM generate_series(2, 4) n LEFT JOIN people ON id = n
SELECT to_char(at, 'YYYY-MM') AS label, sum(sum(amount)) OVER (ORDER BY to_char(at, 'YYYY-MM')) FROM entries WHERE fund = 1 GROUP BY label
SELECT extract(quarter FROM at), count(*) FROM entries WHERE fund = 1 GROUP BY 1
SELECT id, rank() OVER (PARTITION BY kind ORDER BY amount), lag(id) OVER (ORDER BY id) FROM entries WHERE id < 9
SELECT DISTINCT ON (kind) kind, id FROM entries WHERE id < 30 ORDER BY kind, amount DESC, id
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), string_agg(memo, ',' ORDER BY id) FROM entries WHERE id < 5
SELECT now(), count(*) FROM gifts WHERE made_at > now() - INTERVAL '1 day'
SELECT now() FROM funds FOR SYSTEM_TIME AS OF HEIGHT 2 WHERE id = 1
SELECT p.title, count(*) FROM troth_proposals p JOIN troth_approvals a ON a.proposal = p.id GROUP BY p.title
SELECT number, rules, first_height FROM troth_epochs
SELECT sum(CASE kind WHEN 'donation' THEN amount ELSE -amount END) FROM entries WHERE fund = 2
SELECT fund, sum(amount * 3), sum(abs(amount)), min(-amount), max(date_trunc('month', at)) FROM entries GROUP BY fund
SELECT id FROM entries WHERE fund = 1 AND amount / 100.0 > 300 ORDER BY amount / 100.0 DESC LIMIT 3
SELECT max(round(amount)), min(made_at::date) FROM gifts WHERE charity = 1
SELECT id FROM places WHERE name ILIKE 'колод%'
SELECT id FROM places WHERE name NOT ILIKE '%ZOË%' AND name ~* '^[éк]'
SELECT id FROM places WHERE lower(name) = 'колодцы' OR upper(name) = 'ÉTÉ'
SELECT id FROM places WHERE lower(name) > 'é' ORDER BY lower(name) LIMIT 3
SELECT lower(name), upper(name), name ILIKE 'ÉT_', name ~* 'É', name ~ '^\w+$' FROM places ORDER BY id
SELECT lower(name), count(*) FROM places GROUP BY 1
SELECT count(*) FILTER (WHERE name ILIKE 'К%'), count(DISTINCT upper(name)), max(lower(name)) FROM places
SELECT a.id, b.id FROM places a JOIN places b ON lower(a.name) = lower(b.name) ORDER BY 1, 2
SELECT lower('ÉİΣ'), upper('éßǆ'), 'É' ILIKE 'é', 'É' ~* 'é' FROM funds WHERE id = 1
SELECT visits FROM places WHERE name ILIKE 'колод%' AND visits >= 0
SELECT * FROM all_places
SELECT * FROM well_places
SELECT * FROM all_funds WHERE id < 3
SELECT * FROM fund_totals WHERE id = 1
SELECT * FROM all_funds FOR SYSTEM_TIME AS OF HEIGHT 1
SELECT * FROM troth_receipts WHERE reason IS NOT NULL
SELECT member, proposal, _until FROM troth_approvals FOR SYSTEM_TIME ALL WHERE member = 1
SELECT * FROM troth_key_scopes
SELECT id FROM entries WHERE id < 30 AND date_trunc('year', at) < '9000-12-31'
