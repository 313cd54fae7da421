//! A governed network with every type of column and an approved proposal, and SQL of every kind for it.

use std::sync::{Arc, LazyLock};
use troth_client::TransactionBody;
use troth_model::{Approval, Ending, Hash, Quota, SignedTransaction};
use troth_testkit::TestChain;
use troth_trie::MemoryStore;

pub const SCHEMA: &str = "
    CREATE TYPE kind AS ENUM ('gift', 'fee');
    CREATE TABLE people (id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name VARCHAR(20) NOT NULL UNIQUE,
        mail TEXT CHECK (mail ~ '^[a-z]+@' AND length(mail) < 40), token UUID DEFAULT gen_random_uuid(),
        joined TIMESTAMPTZ DEFAULT now());
    CREATE UNIQUE INDEX ON people (lower(mail));
    CREATE TABLE gifts (id INT PRIMARY KEY, person BIGINT REFERENCES people, kind kind, amount NUMERIC(12, 2), day DATE,
        at TIMESTAMP(3), code CHAR(3), paid BOOLEAN, memo TEXT, scan BYTEA);
    CREATE INDEX large ON gifts (day) INCLUDE (amount) WHERE amount > 100;
    CREATE VIEW totals AS SELECT person, sum(amount) AS total FROM gifts GROUP BY person;
    COMMENT ON TABLE gifts IS 'Money';
    REVOKE UPDATE (joined), DELETE ON people FROM PUBLIC;";

const ROWS: &str = "INSERT INTO people (name, mail) VALUES ('Ana', 'ana@a'), ('Zoë', NULL), ('', 'b@B');
    INSERT INTO gifts VALUES (1, 1, 'gift', 250.50, '2026-03-04', '2026-03-29 01:30:00.5', 'GB', true, 'a,b', x'00'),
        (2, 1, 'fee', -9999999999.99, '0001-01-01', '9998-12-31', '', false, 'naïve', NULL),
        (2147483647, 2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)";

const STATEMENTS: [&str; 20] = [
    "WITH t AS (SELECT * FROM totals) SELECT name, total FROM people p FULL JOIN t ON t.person = p.id ORDER BY 2 NULLS FIRST",
    "SELECT id FROM people UNION ALL SELECT id FROM gifts EXCEPT (SELECT 1 INTERSECT VALUES (1), (2)) ORDER BY 1 LIMIT 3",
    "SELECT (SELECT max(amount) FROM gifts WHERE person = p.id) FROM people p WHERE NOT EXISTS (SELECT 1 FROM gifts WHERE id > p.id)",
    "SELECT * FROM gifts WHERE person NOT IN (SELECT id FROM people) OR amount > ALL (SELECT total FROM totals)",
    "SELECT rank() OVER (PARTITION BY kind ORDER BY day), lag(memo, 1, '') OVER (ORDER BY id), ntile(2) OVER () FROM gifts",
    "SELECT CASE WHEN paid THEN sum(amount) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) END FROM gifts",
    "SELECT DISTINCT ON (person) person, string_agg(memo, ',' ORDER BY id), avg(amount), bool_or(paid) FROM gifts GROUP BY 1",
    "SELECT to_char(at, 'YYYY-MM-DD HH24:MI Mon'), extract(epoch FROM at), day + interval '1 month 2 days', day - day FROM gifts",
    "SELECT joined AT TIME ZONE 'Europe/London', date_trunc('quarter', joined), token::text FROM people",
    "SELECT substring(memo FROM 2 FOR 3), lpad(code, 5, 'x'), split_part(memo, ',', -1), replace(upper(memo), 'A', 'b') || id FROM gifts",
    "SELECT round(amount / 3, 1), ceil(amount), amount::int % 7, amount::float8 * 1e3, greatest(id, 2), nullif(id, 1) FROM gifts WHERE id = 1",
    "SELECT count(*) FILTER (WHERE memo ILIKE 'A%' OR memo ~* '^(n|x){1,2}') FROM gifts WHERE amount > 200 AND day < '2027-01-01'",
    "SELECT * FROM generate_series(1, 5, 2) AS n LEFT JOIN gifts ON id < n",
    "EXPLAIN SELECT * FROM (SELECT id, left(memo, 2) FROM gifts) g JOIN people USING (id)",
    "INSERT INTO people (name) VALUES ('Bo'), ('Ana') ON CONFLICT (name) DO NOTHING RETURNING id, upper(name)",
    "INSERT INTO gifts AS g (id, amount) VALUES (1, 1.005), (3, 2) ON CONFLICT (id) DO UPDATE SET amount = g.amount + excluded.amount WHERE g.paid RETURNING *",
    "UPDATE gifts SET amount = amount + 2, at = now(), code = 'x' WHERE id < 3 RETURNING amount * 2",
    "DELETE FROM gifts WHERE kind = 'fee' RETURNING id + 1",
    "INSERT INTO people (name, token) VALUES ('Cy', '123e4567-e89b-12d3-a456-426614174000')",
    "ASSERT (SELECT sum(amount) FROM gifts WHERE person = 1) < 0.5",
];

/// The chain, and the id of its proposal.
pub static TYPED: LazyLock<(TestChain, Hash)> = LazyLock::new(|| {
    let mut schema = troth_sql::Schema::new();
    schema.read(SCHEMA).unwrap();
    let (catalogue, store) = (schema.finish().with_quotas_and_governance(), Arc::new(MemoryStore::default()));
    let mut chain = TestChain::found(catalogue, store, &std::env::temp_dir(), 64 << 20, |genesis| {
        genesis.add_quotas(|_| Quota::UNREACHABLE)
    })
    .unwrap();
    assert_eq!(chain.write(0, ROWS), Ending::Committed);
    let staff = TestChain::key(99);
    let grant =
        format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{}'", staff.public(), staff.prove_possession(chain.network.id, 0));
    assert_eq!(chain.write(0, &grant), Ending::Committed);
    let proposal =
        chain.sign(&TestChain::key(0), chain.statements("PROPOSE 'a' AS $$ CREATE INDEX ON gifts (memo) $$"));
    chain.commit(std::slice::from_ref(&proposal));
    let id = chain.receipt(proposal.id()).unwrap().proposal.unwrap();
    let approvals = Vec::from_iter((1..30).map(|member| format!("'{}'", Approval::new(&TestChain::key(member), id))));
    assert_eq!(chain.write(0, &format!("APPROVE '{id}' SIGNED BY {}", approvals.join(", "))), Ending::Committed);
    (chain, id)
});

pub fn proposals() -> Vec<String> {
    let (new, old) = (TestChain::newcomer_key(1).public(), TYPED.0.server_keys()[0].public());
    let changes = [
        format!("ADD MEMBER 77 KEY '{new}' QUOTA 1 GB PLUS 25 MB PER DAY; DROP MEMBER 2; ALTER MEMBER 3 QUOTA 5 GB PLUS 1 MB PER DAY"),
        format!("ADD SERVER '{new}'; DROP SERVER '{old}'; SET RULES 4"),
        "CREATE TABLE t (id SERIAL PRIMARY KEY, gift INT REFERENCES gifts); ALTER TABLE gifts ADD note TEXT; DROP INDEX large".into(),
        "CREATE UNIQUE INDEX ON gifts (code); ALTER TABLE gifts ADD CHECK (amount < 5); ALTER TABLE gifts ALTER day SET NOT NULL".into(),
    ];
    changes.map(|changes| format!("PROPOSE 'A title' AS $$ {changes} $$")).into()
}

pub fn statements() -> Vec<String> {
    let (id, staff) = (TYPED.1, TestChain::key(99).public());
    let governing = [
        format!("APPROVE '{id}'"),
        format!("APPROVE '{id}' SIGNED BY '{}'", Approval::new(&TestChain::key(31), id)),
        format!("ENACT '{id}'"),
        format!("ALTER KEY '{staff}' FOR INSERT ON gifts QUOTA 10 PERCENT"),
        format!("ALTER KEY '{staff}' VALID UNTIL '2028-01-01'"),
    ];
    STATEMENTS.map(String::from).into_iter().chain(governing).chain(proposals()).collect()
}

pub fn signed(body: impl Into<TransactionBody>) -> SignedTransaction {
    TYPED.0.sign_with_salt(&TestChain::key(0), u128::MAX, body)
}
