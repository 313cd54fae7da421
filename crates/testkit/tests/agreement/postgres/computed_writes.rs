//! Each form of PostgreSQL's INSERT, UPDATE and DELETE that validators cannot run as it is written, with random constants.
//!
//! A write must fail on Troth just if it does on PostgreSQL, return the same rows, and leave the same tables.

use super::oracle::{Connection, Dice, Engine, Statement};

pub const TABLES: &str = "
    CREATE TABLE funds (id INT PRIMARY KEY, name VARCHAR(6) NOT NULL, budget NUMERIC(8, 2), n INT CHECK (n < 900), day DATE);
    CREATE TABLE gifts (
        fund INT REFERENCES funds, n INT, amount BIGINT, memo TEXT DEFAULT 'none', at TIMESTAMPTZ, PRIMARY KEY (fund, n)
    );
    CREATE TABLE tags (id INT PRIMARY KEY, up INT REFERENCES tags, code TEXT UNIQUE, is_on BOOLEAN)";

const QUERIES: [&str; 3] = ["SELECT * FROM funds", "SELECT * FROM gifts", "SELECT * FROM tags"];
const ROUNDS: usize = 12;

/// Each `?` stands for a number from 0 to 7. Every form must succeed at least once, unless it starts with `!`.
const FORMS: &[&str] = &[
    "INSERT INTO funds SELECT g, 'f' || g, g * 1.005, g, DATE '2026-01-01' + g FROM generate_series(0, ?) g ON CONFLICT DO NOTHING",
    "INSERT INTO gifts (fund, n, amount, at) SELECT id, ?, n * 10, day FROM funds WHERE id >= ? ON CONFLICT DO NOTHING RETURNING *",
    "INSERT INTO gifts SELECT fund, max(n) + 1, sum(amount), NULL, '2026-03-01 12:00Z' FROM gifts GROUP BY fund HAVING max(n) < 9",
    "INSERT INTO gifts (fund, n) (SELECT id, 20 + ? FROM funds ORDER BY id DESC LIMIT 2) RETURNING memo",
    "INSERT INTO gifts (fund, n, memo) SELECT ?, 3?, 'x' WHERE NOT EXISTS (SELECT 1 FROM gifts WHERE n = 3?)",
    "INSERT INTO gifts (fund, n, amount) VALUES (0, 4?, (SELECT count(*) FROM funds)), (1, 4?, DEFAULT) RETURNING fund, amount",
    "INSERT INTO tags (id) VALUES (?), (1?) UNION SELECT 2?",
    "INSERT INTO tags (id, up, code) SELECT p0, p1, p2::varchar FROM (VALUES (3?, 4?, 'a?', 1), (4?, NULL, NULL, 0)) AS v(p0, p1, p2, k) WHERE k = 0 ORDER BY k",
    "WITH RECURSIVE r(n) AS (SELECT 50 UNION ALL SELECT n + 1 FROM r WHERE n < 5?) INSERT INTO tags (id, up) SELECT n, nullif(n - 1, 49) FROM r ON CONFLICT (id) DO NOTHING",
    "INSERT INTO funds AS f (id, name, n) SELECT fund, 'sum', count(*) FROM gifts GROUP BY fund ON CONFLICT (id) DO UPDATE SET n = coalesce(f.n, 0) + excluded.n RETURNING f.id, n",
    "INSERT INTO tags (id) SELECT id FROM funds WHERE false",
    "UPDATE funds SET name = CASE WHEN id = ? THEN 'one' WHEN id = ? THEN 'two' ELSE upper(name) END WHERE id IN (?, ?, ?)",
    "UPDATE funds AS f SET budget = f.budget / 3, n = greatest(n, ?) WHERE f.id > ? RETURNING f.*",
    "UPDATE ONLY funds f SET n = least(coalesce(n, 0) + ?, 100), day = DEFAULT WHERE id = ?",
    "UPDATE funds SET n = (SELECT count(*) FROM gifts WHERE fund = funds.id) WHERE id <> ? RETURNING id, n + 1",
    "UPDATE funds SET (n, budget) = (SELECT max(n), avg(amount) FROM gifts g WHERE g.fund = funds.id AND n > ?)",
    "UPDATE funds SET (name, day) = (SELECT 'picked', NULL::date) WHERE id = ?",
    "UPDATE funds SET (n, name) = (?, 'row'), (budget) = ROW (DEFAULT) WHERE id = ?",
    "UPDATE funds SET day = (SELECT max(at) FROM gifts) + INTERVAL '? months' WHERE length(name) > ?",
    "UPDATE funds SET name = name || ? WHERE id = ?",
    "UPDATE funds SET n = abs(n - 50?) * 2 WHERE id = ?",
    "UPDATE gifts SET memo = f.name FROM funds f WHERE f.id = gifts.fund AND f.id >= ? RETURNING *",
    "UPDATE gifts g SET amount = coalesce(amount, 0) + f.id FROM funds f LEFT JOIN tags t ON t.id = f.id WHERE f.id = g.fund AND t.id IS NULL RETURNING g.n, amount - f.id, f.budget / 7, f.day - DATE '2026-01-01'",
    "UPDATE gifts SET memo = 'many' FROM funds WHERE funds.id >= gifts.fund AND gifts.n = ? RETURNING gifts.fund, memo",
    "UPDATE gifts SET amount = v.amount FROM (VALUES (?, 5), (8, 6)) AS v(fund, amount) WHERE gifts.fund = v.fund",
    "UPDATE gifts SET n = n + 100 + length(memo) WHERE (fund, n) IN (SELECT fund, max(n) FROM gifts WHERE n < 100 GROUP BY 1) AND fund = ?",
    "UPDATE gifts SET amount = ? WHERE fund = ? RETURNING n, (SELECT name FROM funds WHERE id = fund), at - TIMESTAMPTZ '2026-01-01'",
    "WITH totals AS (SELECT fund, sum(amount) AS total FROM gifts GROUP BY fund) UPDATE funds SET budget = total % 1000 FROM totals WHERE fund = id",
    "WITH funds AS (SELECT ? AS id) UPDATE funds SET n = 1 WHERE id IN (SELECT id FROM funds)",
    "UPDATE tags SET is_on = id % 2 = 0 OR code LIKE 'a%', code = md5(id::text || ?) WHERE id IN (SELECT id FROM tags ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED)",
    "UPDATE tags SET up = (SELECT min(id) FROM tags) WHERE up IS NULL AND id > 1?",
    "DELETE FROM gifts g USING funds f WHERE f.id = g.fund AND f.id = ? AND g.n % 2 = 0 RETURNING g.n, f.name",
    "DELETE FROM gifts WHERE lower(memo) = 'many' OR (fund, n) IN (SELECT id, n FROM funds) RETURNING *",
    "DELETE FROM ONLY funds AS f WHERE NOT EXISTS (SELECT 1 FROM gifts WHERE fund = f.id) AND id > ?",
    "DELETE FROM tags WHERE id >= (SELECT max(id) - ? FROM tags) RETURNING id",
    "WITH old AS (SELECT id FROM tags WHERE up IS NULL) DELETE FROM tags WHERE id IN (SELECT id FROM old) AND id % 8 = ?",
    "SELECT * FROM funds WHERE id = ? LIMIT 21 FOR UPDATE",
    "SELECT f.id FROM funds f JOIN gifts ON fund = id WHERE gifts.n = ? FOR NO KEY UPDATE OF f NOWAIT FOR KEY SHARE OF gifts",
    "SELECT id FROM funds ORDER BY id FOR SHARE LIMIT ?",
    "!SELECT DISTINCT name FROM funds FOR UPDATE",
    "!UPDATE funds SET n = (SELECT id FROM generate_series(1, 2) id)",
    "!UPDATE funds SET n = count(*)",
    "!UPDATE funds SET n = row_number() OVER ()",
    "!UPDATE funds SET (n, budget) = (SELECT 1, 2, 3)",
    "!UPDATE funds SET (n, budget) = (1, 2, 3)",
    "!UPDATE funds f SET n = 1 WHERE funds.id = 1",
    "!UPDATE funds SET n = n FROM gifts",
    "!UPDATE funds SET n = 1 FROM funds",
    "!UPDATE funds SET name = nullif(name, name)",
    "!UPDATE funds SET n = (SELECT name FROM funds LIMIT 1)",
    "!INSERT INTO funds (id, name) SELECT 9",
    "!INSERT INTO funds (id) SELECT 9, 'x'",
    "!INSERT INTO funds (id) SELECT 9",
    "!INSERT INTO gifts (fund, n) SELECT 99, 1",
    "!INSERT INTO funds (id, name) SELECT 1, 'x' FROM generate_series(1, 2) ON CONFLICT (id) DO UPDATE SET n = 1",
];

/// `in_transactions` runs three statements in each transaction, so that they meet each other's writes.
pub fn compare(seed: u64, in_transactions: bool, troth: &mut dyn Engine, postgres: &mut Connection) {
    TABLES.split(';').for_each(|sql| drop(postgres.ask(sql)));
    let dice = Dice::new(seed);
    let mut succeeds = |sql: &str| {
        let engines: [&mut dyn Engine; 2] = [troth, postgres];
        let [ours, theirs] = engines.map(|engine| {
            engine.run(&Statement::from(sql)).map(|mut answer| {
                answer.rows.sort();
                answer.rows
            })
        });
        assert_eq!(ours.as_ref().ok(), theirs.as_ref().ok(), "TROTH_SEED={seed}: {sql}\n{ours:?}\n{theirs:?}");
        ours.is_ok()
    };
    let mut successes = vec![0; FORMS.len()];
    for (number, form) in (0..ROUNDS).flat_map(|_| FORMS.iter().enumerate()) {
        let draw = |letter| if letter == '?' { char::from(b'0' + dice.below(8) as u8) } else { letter };
        let sql = String::from_iter(form.trim_start_matches('!').chars().map(draw));
        if in_transactions && number % 3 == 0 {
            assert!(succeeds("BEGIN"));
        }
        let has_savepoint = in_transactions && succeeds("SAVEPOINT s");
        let has_succeeded = succeeds(&sql);
        successes[number] += usize::from(has_succeeded);
        if has_savepoint && !has_succeeded {
            assert!(succeeds("ROLLBACK TO s"));
        }
        if in_transactions && (number % 3 == 2 || number == FORMS.len() - 1) {
            assert!(succeeds("COMMIT"));
        }
        assert!(QUERIES.iter().all(|sql| succeeds(sql)));
    }
    for (form, successes) in FORMS.iter().zip(successes) {
        assert_eq!(successes == 0, form.starts_with('!'), "{form}");
    }
}
