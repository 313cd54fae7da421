//! Random transactions over few keys, so that many of their writes break a constraint.
//!
//! Each statement must fail on Troth just if it does on PostgreSQL, with the same SQLSTATE, and each query must show the same
//! rows. No COMMIT may fail, since every constraint has been checked by then.

use super::oracle::{Connection, Dice, Engine};
use std::collections::BTreeMap;

const TABLES: &str = "
    CREATE TABLE funds (
        id INT PRIMARY KEY, charity BIGINT NOT NULL, name VARCHAR(2) UNIQUE, code TEXT CHECK (length(code) < 3),
        budget INT NOT NULL CHECK (budget >= 0), spare INT, memo TEXT
    );
    CREATE UNIQUE INDEX ON funds (lower(code));
    CREATE TABLE gifts (fund INT REFERENCES funds, n INT, a INT, b INT, PRIMARY KEY (fund, n), UNIQUE (a, b));
    CREATE TABLE notes (id INT PRIMARY KEY, a INT, b INT, up INT REFERENCES notes, FOREIGN KEY (a, b) REFERENCES gifts (a, b));
    CREATE TABLE log (id INT PRIMARY KEY, n INT, m INT);";

const RULES_OF_TROTH: &str = "ALTER TABLE funds ADD OWNED BY (charity);
    REVOKE DELETE ON log FROM PUBLIC; REVOKE UPDATE (n) ON log FROM PUBLIC;";
const RULES_OF_POSTGRESQL: [&str; 7] = [
    "CREATE FUNCTION owned() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF OLD.charity <> 1 OR NEW.charity <> 1 THEN RAISE insufficient_privilege; END IF; RETURN coalesce(NEW, OLD);
    END $$",
    "CREATE TRIGGER owned BEFORE INSERT OR UPDATE OR DELETE ON funds FOR EACH ROW EXECUTE FUNCTION owned()",
    "CREATE ROLE member",
    "GRANT ALL ON funds, gifts, notes, log TO member",
    "REVOKE DELETE, UPDATE ON log FROM member",
    "GRANT UPDATE (id, m) ON log TO member",
    "SET ROLE member",
];

/// Member 2 must write this row first. Member 1 runs the transactions.
pub const ROW_OF_ANOTHER: &str = "INSERT INTO funds (id, charity, budget, spare) VALUES (0, 2, 5, 5)";

const QUERIES: [&str; 5] = [
    "SELECT * FROM funds ORDER BY id",
    "SELECT * FROM gifts ORDER BY fund, n",
    "SELECT * FROM notes ORDER BY id",
    "SELECT * FROM log ORDER BY id",
    "SELECT count(*), sum(f.budget) FROM gifts g JOIN funds f ON f.id = g.fund",
];

pub fn schema() -> String {
    [TABLES, RULES_OF_TROTH].concat()
}

/// `postgres` must be an empty database of a server of its own.
pub fn compare(seed: u64, transactions: usize, troth: &mut dyn Engine, postgres: &mut Connection) {
    let set_up = TABLES.split_terminator(';').chain([ROW_OF_ANOTHER]).chain(RULES_OF_POSTGRESQL);
    set_up.for_each(|sql| drop(postgres.ask(sql)));
    let dice = Dice::new(seed);
    let mut codes = BTreeMap::<String, usize>::new();
    let mut story = Vec::new();
    let mut succeeds = |sql: &str| {
        story.push(sql.to_owned());
        let engines: [&mut dyn Engine; 2] = [troth, postgres];
        let [ours, theirs] = engines.map(|engine| engine.run(&sql.into()).map(|answer| answer.rows));
        let [found, wanted] = [&ours, &theirs].map(|outcome| outcome.as_ref().map_err(|failure| &failure.code));
        let last = story[story.len().saturating_sub(30)..].join(";\n");
        assert_eq!(found, wanted, "TROTH_SEED={seed}, after\n{last}\n{ours:?}\n{theirs:?}");
        *codes.entry(found.err().cloned().unwrap_or_default()).or_default() += 1;
        ours.is_ok()
    };
    for _ in 0..transactions {
        succeeds(dice.pick(&["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"]));
        let uses_savepoints = dice.percent(75);
        let is_whole = (0..dice.within(1..=if uses_savepoints { 25 } else { 4 })).all(|_| {
            let name = dice.pick(&["a", "b"]);
            if uses_savepoints {
                succeeds(&format!("SAVEPOINT {name}"));
            }
            let has_succeeded = succeeds(&if dice.percent(15) { dice.pick(&QUERIES).into() } else { write(&dice) });
            if uses_savepoints && (!has_succeeded || dice.percent(10)) {
                return succeeds(&format!("ROLLBACK TO {name}"));
            }
            has_succeeded && (!uses_savepoints || dice.percent(50) || succeeds(&format!("RELEASE {name}")))
        });
        assert!(succeeds(if is_whole { "COMMIT" } else { "ROLLBACK" }));
        assert!(QUERIES.iter().all(|sql| succeeds(sql)));
    }
    println!("statements by their SQLSTATE: {codes:?}");
    assert!(["23502", "23503", "23505", "23514", "42501"].iter().all(|code| codes.contains_key(*code)), "{codes:?}");
}

/// PostgreSQL checks keys row by row, and in no fixed order. So an UPDATE of several rows can break only one constraint.
fn write(dice: &Dice) -> String {
    let [id, other] = [(); 2].map(|()| dice.within(0..=6));
    let small = || dice.pick(&["1", "2", "3", "NULL"]);
    let text = || dice.pick(&["'a'", "'A'", "'b'", "'Ab'", "'aB'", "NULL", "NULL", "NULL"]);
    let rows = |row: &dyn Fn() -> String| dice.several(1..=dice.pick(&[1, 1, 3]), || format!("({})", row())).join(", ");
    let fund = |charity| {
        let (id, budget) = (dice.within(1..=6), dice.within(-1..=9));
        format!("{id}, {charity}, {}, {}, {budget}, {}, {}", text(), text(), small(), dice.pick(&["'c'", "'long'"]))
    };
    let gift = || format!("{}, {}, {}, {}", dice.within(0..=6), dice.within(1..=3), small(), small());
    let note = || format!("{}, {}, {}, {}", dice.within(0..=6), small(), dice.pick(&["1", "NULL"]), small());
    let change = dice.within(-6..=4);
    let write = match dice.below(28) {
        0..=3 => format!("INSERT INTO funds VALUES {}", rows(&|| fund(dice.pick(&[1, 1, 1, 1, 2])))),
        4..=6 => format!("INSERT INTO gifts VALUES {}", rows(&gift)),
        7..=8 => format!("INSERT INTO notes VALUES {}", rows(&note)),
        9 => format!("INSERT INTO log VALUES ({}, 0, 0)", dice.within(0..=40)),
        10 => format!("UPDATE log SET {} = {other} WHERE id = {id}", dice.pick(&["id", "n", "m"])),
        11 => format!("DELETE FROM {} WHERE id = {id}", dice.pick(&["log", "notes", "notes"])),
        12 => format!("DELETE FROM funds WHERE id = {id}"),
        13 => format!("DELETE FROM gifts WHERE {} >= {id}", dice.pick(&["fund", "n", "a"])),
        14 => format!("DELETE FROM notes WHERE id >= {id}"),
        15 => format!("UPDATE funds SET budget = budget + {change} WHERE charity = 1 AND id >= {id}"),
        16..=18 => {
            let (key, name, code) =
                (format!("id = {other}"), format!("name = {}", text()), format!("code = {}", text()));
            let set = dice.pick(&[&*key, &name, &code, "budget = spare", "name = memo", "code = memo", "charity = 2"]);
            format!("UPDATE funds SET {set} WHERE id = {id}")
        }
        19 => format!("UPDATE gifts SET fund = {other} WHERE fund = {id} AND n = {}", dice.within(1..=3)),
        20 => format!("UPDATE gifts SET a = {}, b = 1 WHERE fund = {id} AND n = {}", small(), dice.within(1..=3)),
        21 => format!("UPDATE notes SET {} = {other} WHERE id = {id}", dice.pick(&["id", "up", "a"])),
        22 => format!("UPDATE notes SET up = {} WHERE id >= {id}", small()),
        23 => format!("INSERT INTO gifts VALUES {} ON CONFLICT (fund, n) DO NOTHING", rows(&gift)),
        24 => format!("INSERT INTO gifts VALUES ({}) ON CONFLICT (fund, n) DO UPDATE SET a = excluded.a", gift()),
        25 => format!("UPDATE funds SET spare = {} WHERE id = {other}", dice.pick(&["NULL", "4"])),
        26 => format!("UPDATE funds SET budget = spare WHERE charity = 1 AND id >= {id}"),
        _ => format!(
            "INSERT INTO funds VALUES ({}) ON CONFLICT (id) DO UPDATE SET budget = funds.budget + {change}",
            fund(1)
        ),
    };
    if dice.percent(20) { write + " RETURNING 1" } else { write }
}
