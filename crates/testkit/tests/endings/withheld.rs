//! A receipt keeps none of a user's text, and the writer is shown it all the same.

use troth_model::{Ending, Rules, wire};
use troth_sql::Schema;
use troth_testkit::TestChain;

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('glad');
    CREATE TABLE payees (name TEXT PRIMARY KEY, n INT CHECK (100 / n > 0), mail VARCHAR(300), tag BYTEA UNIQUE,
        FOR EACH (mail) CHECK (sum(n) < 50));
    CREATE UNIQUE INDEX ON payees (lower(mail));
    CREATE TABLE gifts (payee TEXT REFERENCES payees, mood mood, day DATE, PRIMARY KEY (payee, mood, day))";

/// Each write, and the message that its writer gets.
const FAILURES: [(&str, &str); 10] = [
    ("ASSERT (SELECT max(name) FROM payees) = 'secret'", "'(withheld)' = 'secret' is not true"),
    ("INSERT INTO payees VALUES ('a', 1), ('secret', -1)", "the row with name = secret fails"),
    ("INSERT INTO payees VALUES ('secret', 0)", "divides by zero for the row with name = secret"),
    ("INSERT INTO payees VALUES ('a', 1, 'SECRET@x')", "another row has mail = SECRET@x"),
    ("INSERT INTO payees VALUES ('a', 1, NULL, '\\x736563726574')", "another row has tag = \\x736563726574"),
    ("UPDATE payees SET mail = 'secret@y', n = 60 WHERE n = 1", "for the rows with mail = secret@y, 60 < 50"),
    ("INSERT INTO gifts VALUES ('secret', 'glad', '2026-03-01')", "goes with payee = secret"),
    (
        "INSERT INTO gifts VALUES ('secret friend', 'glad', '2026-03-01')",
        "secret friend and mood = glad and day = 2026-03-01",
    ),
    ("DELETE FROM payees WHERE name = 'secret friend'", "refer to the row with name = secret friend"),
    ("DELETE FROM payees WHERE 1 / (n - 1) > 0", "for the row with name = (withheld)"),
];

#[test]
fn only_the_writer_sees_the_text_of_a_failed_write() {
    for rules in [Rules::V3, Rules::V4] {
        let mut schema = Schema::with_rules(rules);
        schema.read(SCHEMA).unwrap();
        let mut chain = TestChain::with_catalogue(schema.finish());
        for sql in [
            r"INSERT INTO payees VALUES ('secret friend', 1, 'secret@x', '\x736563726574')",
            "INSERT INTO gifts VALUES ('secret friend', 'glad', '2026-03-01')",
        ] {
            assert_eq!(chain.write(0, sql), Ending::Committed);
        }
        for (sql, message) in FAILURES {
            let signed = chain.sign(&TestChain::key(0), chain.statements(sql));
            chain.commit(std::slice::from_ref(&signed));
            let mut ending = chain.receipt(signed.id()).unwrap().ending;
            let stored = wire::encode(ending.reason().expect(sql));
            let has_text = stored.windows(6).any(|bytes| bytes.eq_ignore_ascii_case(b"secret"));
            assert_eq!(has_text, rules == Rules::V3, "{sql}");
            ending.restore_text(&signed);
            let told = ending.reason().unwrap().to_string();
            let hidden = if rules == Rules::V3 { "secret friend" } else { "(withheld)" };
            assert!(
                told.replace('\'', "").contains(&message.replace("(withheld)", hidden).replace('\'', "")),
                "{sql}: {told}"
            );
        }
    }
}
