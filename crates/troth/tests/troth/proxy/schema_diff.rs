//! A schema goes through `troth dump`, PostgreSQL and `pg_dump`, and `troth schema diff` must find no difference.

use super::{
    against_postgres::oracle::Dice,
    dump::{ask, dump, load},
    said, site_on,
};
use crate::harness::{Output, Site};
use std::process::Command;

/// The difference from a dump of the ledger, once PostgreSQL has run `migration` on it.
fn diff_after(site: &Site, migration: &str) -> Output {
    let (postgres, loaded) = load(site, &dump(site, &[]));
    assert_eq!((loaded.ok(), &*loaded.err), ("", ""));
    ask(&postgres, migration).ok();
    site.write("wanted.sql", said(Command::new("pg_dump").args(["--schema-only", &postgres.url()])).ok());
    let diff = site.run(&["schema", "diff", "wanted.sql", "--network", "net/network.json", "--home", "home"]);
    assert_eq!(diff.code, 0, "{}", diff.stderr);
    diff
}

#[test]
fn openhands_schema_comes_back_unchanged_and_a_migration_keeps_its_safeguards() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/openhand");
    let files = ["schema", "safeguards", "closed-books", "names", "name-indexes", "views"];
    let site = site_on(&files.map(|name| std::fs::read_to_string(format!("{folder}/{name}.sql")).unwrap()).concat());
    let same = diff_after(&site, "");
    assert!(
        same.stdout.is_empty() && same.stderr.contains("the rule entries_no_delete"),
        "{}{}",
        same.stdout,
        same.stderr
    );

    let changed = diff_after(&site, "ALTER TABLE funds ADD site TEXT, DROP CONSTRAINT funds_budget_check");
    let statements =
        "\nALTER TABLE funds DROP CONSTRAINT funds_budget_check;\nALTER TABLE funds ADD COLUMN site TEXT;\n";
    assert_eq!(changed.stdout.split("$q0$").nth(1), Some(statements));
    let warnings = Vec::from_iter(changed.stderr.lines().filter(|line| line.starts_with("warning")));
    assert_eq!(warnings, ["warning: this drops the rule funds_budget_check of funds: CHECK (budget >= 0)"]);
}

const COLUMNS: [&str; 24] = [
    "a INT CHECK (a BETWEEN -5 AND 5) DEFAULT -1",
    "b BIGINT NOT NULL CHECK (b % 100 <> 3 AND (b < 0 OR b * 2 > 7))",
    "c SMALLINT UNIQUE CHECK (c IN (1, 2, -3))",
    "d NUMERIC(9, 2) DEFAULT 1.5 CHECK (d + 0.5 >= 0)",
    "e TEXT DEFAULT 'it''s' CHECK (e LIKE 'a%' OR e NOT LIKE '%b')",
    "f VARCHAR(9) CHECK (f ILIKE 'a%') CHECK (f NOT ILIKE '%b') CHECK (f NOT IN ('x', 'y'))",
    "g CHAR(3) DEFAULT 'a' CHECK (g <> 'b') CHECK (g IN ('a', 'c'))",
    "h TEXT UNIQUE CHECK (length(btrim(h)) > 0 AND lower(h) = 'a')",
    "i VARCHAR(9) CHECK (i ~ '^a' AND i !~* 'b')",
    "j BOOLEAN DEFAULT true CHECK (j)",
    "k DATE DEFAULT CURRENT_DATE CHECK (k >= '2020-01-01')",
    "l TIMESTAMPTZ DEFAULT now() CHECK (l > '2020-01-01T00:00:00Z') CHECK (l <= now())",
    "m TIMESTAMP(3) DEFAULT '2020-01-01 01:02:03.5'",
    "n UUID DEFAULT gen_random_uuid()",
    r"o BYTEA DEFAULT '\x00ff' CHECK (o <> '\x01')",
    "p mood DEFAULT 'sad' CHECK (p IN ('sad', 'glad') AND p >= 'sad')",
    "q BIGINT, OWNED BY (q)",
    "r INT NOT NULL, FOR EACH (r) CHECK (sum(id) < 9)",
    "s INT REFERENCES mood ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED",
    "t INT, u INT, FOREIGN KEY (t, u) REFERENCES mood (id, other)",
    "xmin INT CHECK (xmin > 0)",
    "v DATE, w DATE, CHECK (v <= w), CHECK (w <= v + 30)",
    "x SERIAL",
    "y TIMESTAMPTZ(0), z TIMESTAMPTZ, CHECK (y < z)",
];

/// `#` stands for the table's name.
const STATEMENTS: [&str; 11] = [
    "CREATE INDEX ON # (at, id) INCLUDE (name)",
    "CREATE INDEX ON # (month(at))",
    "CREATE INDEX ON # (at) WHERE name LIKE 'a%' AND id > 3",
    "CREATE UNIQUE INDEX ON # (lower(name))",
    "CREATE UNIQUE INDEX ON # (at) INCLUDE (name)",
    "REVOKE UPDATE (name), DELETE ON # FROM PUBLIC",
    "ALTER TABLE # ALTER memo SET ERASABLE",
    "CREATE VIEW #_view AS SELECT * FROM #; COMMENT ON VIEW #_view IS 'All'",
    "CREATE MATERIALIZED VIEW #_days AS SELECT day(at), count(*) FROM # GROUP BY 1",
    "COMMENT ON TABLE # IS 'It''s ~~ here'",
    "COMMENT ON COLUMN #.name IS 'Whose'",
];

#[test]
fn random_schemas_come_back_unchanged() {
    let dice = Dice::new(1);
    let mut schema =
        String::from("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE mood (id INT PRIMARY KEY, other INT);");
    for n in 0..20 {
        let (columns, statements) = match n {
            0 => (COLUMNS.to_vec(), STATEMENTS.to_vec()),
            _ => (dice.some_of(1..=8, COLUMNS), dice.some_of(0..=5, STATEMENTS)),
        };
        let key = dice.pick(&["(id)", "(id, at)", "(id) INCLUDE (at)"]);
        let usual = "id INT, at TIMESTAMPTZ(0) NOT NULL, name TEXT, memo TEXT CHECK (memo <> '')";
        let table = format!(
            "CREATE TABLE # ({usual}, {}, PRIMARY KEY {key});\n{};\n",
            columns.join(", "),
            statements.join(";\n")
        );
        schema += &table.replace('#', &format!("t{n}"));
    }
    let diff = diff_after(&site_on(&schema), "");
    assert!(
        diff.stdout.is_empty() && diff.stderr.contains("has this schema already"),
        "{}{}",
        diff.stdout,
        diff.stderr
    );
}

#[test]
fn an_index_may_have_the_name_that_troth_would_give_to_that_of_a_unique() {
    let site = site_on("CREATE TABLE u (id INT PRIMARY KEY, code INT UNIQUE, other INT)");
    let diff = diff_after(&site, "CREATE INDEX u_code_idx ON u (code, other)");
    assert_eq!(diff.stdout.split("$q0$").nth(1), Some("\nCREATE INDEX ON u (code, other);\n"));
}

#[test]
fn a_view_may_read_marks_that_its_file_declares_after_it() {
    let table = "CREATE TABLE t (id INT PRIMARY KEY, m TEXT);";
    let (view, marks) = ("CREATE VIEW v AS SELECT id, erased_at(m) FROM t;", "ALTER TABLE t ALTER m SET ERASABLE;");
    let site = site_on(&[table, marks, view].concat());
    for file in [[table, view, marks], [table, marks, view]] {
        site.write("wanted.sql", file.concat());
        let diff = site.run(&["schema", "diff", "wanted.sql", "--network", "net/network.json", "--home", "home"]);
        assert_eq!((diff.code, &*diff.stdout), (0, ""), "{}", diff.stderr);
    }
}
