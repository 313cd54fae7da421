use super::*;
use crate::cluster;
use troth_model::{Catalogue, RuleKind, Rules};

fn schema(text: &str) -> Catalogue {
    let mut schema = troth_sql::Schema::new();
    schema.read(text).unwrap();
    schema.finish().with_quotas_and_governance()
}

fn plan(now: &Catalogue, wanted: &Catalogue, renamings: &[String]) -> Result<Migration> {
    Migration::new(now, &Wanted { catalogue: wanted.clone(), is_dump: false }, renamings)
}

/// Returns the statements of all proposals, after which nothing may differ.
fn migrate(now: Catalogue, wanted: &Catalogue, renamings: &[String]) -> Vec<String> {
    let Migration { proposals, result } = plan(&now, wanted, renamings).unwrap();
    assert!(plan(&result, wanted, &[]).unwrap().proposals.is_empty());
    proposals.into_iter().flat_map(|step| step.statements).collect()
}

#[test]
fn it_leads_from_no_tables_to_the_sample_application_and_back() {
    let openhand = cluster::catalogue(Rules::NEWEST, &[]).unwrap().with_quotas_and_governance();
    assert_eq!(migrate(openhand.clone(), &openhand, &[]), [""; 0]);
    let statements = migrate(schema(""), &openhand, &[]);
    assert!(
        statements.iter().any(|it| it.contains("FOR EACH")) && statements.iter().any(|it| it.contains("MATERIALIZED"))
    );
    assert!(migrate(openhand, &schema(""), &[]).iter().all(|it| it.starts_with("DROP")));
}

#[test]
fn it_changes_only_what_differs() {
    let old = schema(
            "CREATE TYPE mood AS ENUM ('sad');
             CREATE TABLE a (id INT PRIMARY KEY, nick VARCHAR(5) NOT NULL, m mood, gone INT UNIQUE, n INT CHECK (n > 0));
             CREATE INDEX ON a (n); CREATE VIEW v AS SELECT id FROM a; CREATE VIEW w AS SELECT n FROM a",
        );
    let new = schema(
            "CREATE TYPE mood AS ENUM ('sad', 'glad');
             CREATE TABLE b (id BIGINT PRIMARY KEY, name TEXT, m mood NOT NULL, n INT DEFAULT 1 CONSTRAINT other CHECK (n > 0),
                 added INT NOT NULL DEFAULT 3);
             CREATE INDEX by_n ON b (n); CREATE VIEW v AS SELECT id FROM b; COMMENT ON TABLE b IS 'it''s new'",
        );
    let renamings = ["a=b", "b.nick=name"].map(|it| renaming(it).unwrap());
    let expected = "ALTER TABLE a RENAME TO b
            ALTER TABLE b RENAME COLUMN nick TO name
            DROP VIEW v CASCADE
            DROP VIEW w CASCADE
            ALTER TABLE b DROP CONSTRAINT a_gone_key
            DROP INDEX a_gone_idx
            ALTER TABLE b DROP COLUMN gone CASCADE
            ALTER TYPE mood ADD VALUE 'glad'
            ALTER TABLE b ALTER COLUMN id TYPE BIGINT
            ALTER TABLE b ALTER COLUMN name TYPE TEXT
            ALTER TABLE b ALTER COLUMN name DROP NOT NULL
            ALTER TABLE b ALTER COLUMN m SET NOT NULL
            ALTER TABLE b ALTER COLUMN n SET DEFAULT 1
            ALTER TABLE b ADD COLUMN added INTEGER NOT NULL DEFAULT 3
            CREATE VIEW v AS SELECT id FROM b
            COMMENT ON TABLE b IS 'it''s new'";
    assert_eq!(migrate(old, &new, &renamings), Vec::from_iter(expected.lines().map(str::trim)));
}

#[test]
fn it_says_what_cannot_change() {
    let old = schema("CREATE TABLE a (id INT PRIMARY KEY, n BIGINT NOT NULL)");
    for (table, words) in
        [("id INT, n BIGINT PRIMARY KEY", "primary key"), ("id INT PRIMARY KEY, n INT NOT NULL", "BIGINT to INTEGER")]
    {
        let error = plan(&old, &schema(&format!("CREATE TABLE a ({table})")), &[]).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn it_fails_with_whatever_would_be_left_before_it_proposes_anything() {
    let file = "CREATE TYPE stage AS ENUM ('draft', 'paid'); CREATE TABLE other (id INT PRIMARY KEY);
        CREATE TABLE a (id INT, s stage, memo TEXT, n BIGINT, PRIMARY KEY (id)); ALTER TABLE a ALTER memo SET ERASABLE";
    for (old, new, words) in [
        ("'draft', 'paid'", "'draft', 'approved', 'paid'", "labels of stage"),
        ("'draft', 'paid'", "'paid', 'draft'", "labels of stage"),
        ("'draft', 'paid'", "'draft'", "labels of stage"),
        ("ALTER TABLE a ALTER memo SET ERASABLE", "", "a.memo would be ERASABLE"),
        ("ERASABLE", "ERASABLE WITHOUT SALT", "a.memo would be ERASABLE"),
        ("KEY (id)", "KEY (id) INCLUDE (n)", "primary key of a"),
        ("memo TEXT, n BIGINT", "n BIGINT, memo TEXT", "columns of a"),
        ("n BIGINT", "added INT, n BIGINT", "columns of a"),
        ("a (id INT", "a (id SERIAL", "IDENTITY"),
        ("n BIGINT", "n INT", "BIGINT to INTEGER"),
    ] {
        // The table `other` could be dropped, but only a whole migration is worth proposing.
        let wanted = schema(&file.replace(old, new).replace("CREATE TABLE other (id INT PRIMARY KEY);", ""));
        let error = plan(&schema(file), &wanted, &[]).expect_err(new).to_string();
        assert!(error.contains(words), "{new}: {error}");
    }
    let unsalted = schema(&format!("{file} WITHOUT SALT"));
    assert_eq!(migrate(unsalted, &schema(file), &[]), ["ALTER TABLE a ALTER COLUMN memo SET ERASABLE"]);
}

#[test]
fn a_view_is_compared_by_what_it_reads() {
    let table = |name: &str, more: &str| format!("CREATE TABLE {name} (id INT PRIMARY KEY, n INT NOT NULL{more});");
    let views = "CREATE VIEW total AS SELECT sum(n) FROM t; CREATE VIEW outer_view AS SELECT * FROM total;
        CREATE VIEW distinct_rows AS SELECT count(*) FROM (SELECT DISTINCT * FROM t) d;
        CREATE MATERIALIZED VIEW counts AS SELECT n, count(*) FROM t GROUP BY n; CREATE VIEW every AS SELECT * FROM t;
        CREATE VIEW ids AS SELECT id FROM t WHERE id IN (SELECT id + 1 FROM t);";
    let old = table("t", "") + views;
    let declared = |wanted: String, renamings: &[&str]| {
        let renamings = Vec::from_iter(renamings.iter().map(|it| renaming(it).unwrap()));
        let statements = migrate(schema(&old), &schema(&wanted), &renamings);
        let names = statements.iter().filter(|it| it.starts_with("CREATE")).filter_map(|it| it.split_once("VIEW "));
        Vec::from_iter(names.map(|(_, rest)| rest.split(' ').next().unwrap())).join(" ")
    };
    let archived = table("t_2026", "") + &table("t", "") + views;
    assert_eq!(declared(archived, &["t=t_2026"]), "total outer_view distinct_rows counts every ids");
    let replaced = "CREATE TABLE t (id INT PRIMARY KEY, old INT NOT NULL, n INT NOT NULL DEFAULT 0);";
    assert_eq!(declared(replaced.to_owned() + views, &["t.n=old"]), "total outer_view distinct_rows counts every");
    assert!(declared(table("t", ", added INT") + views, &[]).contains("distinct_rows"));
    assert!(declared(table("t", ", added INT") + views, &[]).contains("every"));
    assert_eq!(declared(old.clone() + "ALTER TABLE t ADD COLUMN added INT", &[]), "");
    let dumped = Wanted { catalogue: schema(&old.replace("sum(n) FROM", "sum(t.n) AS sum FROM")), is_dump: true };
    assert!(Migration::new(&schema(&old), &dumped, &[]).unwrap().proposals.is_empty());
}

#[test]
fn it_names_each_rule_that_it_drops_and_keeps_those_that_a_dump_cannot_hold() {
    let bare = "CREATE TABLE t (id INT PRIMARY KEY, m BIGINT, n INT, at TIMESTAMPTZ, memo TEXT";
    let old = schema(&format!(
        "{bare}, CHECK (n > 0), CHECK (at <= now()), OWNED BY (m), FOR EACH (m) CHECK (sum(n) < 9));
        REVOKE UPDATE, DELETE ON t FROM PUBLIC; CREATE INDEX ON t (month(at)); CREATE VIEW v AS SELECT id FROM t"
    ));
    let losses = |is_dump| {
        let wanted = Wanted { catalogue: schema(&format!("{bare})")), is_dump };
        let steps = Migration::new(&old, &wanted, &[]).unwrap().proposals;
        Vec::from_iter(steps[0].losses.iter().map(|loss| loss.split(' ').nth(2).unwrap())).join(" ")
    };
    assert_eq!(losses(false), "t_n_check t_at_check t_m_owner t_m_balance t_no_update t_no_delete v");
    assert_eq!(losses(true), "t_n_check");
}

#[test]
fn a_check_is_compared_with_the_width_of_its_arithmetic() {
    let table = |column: &str| schema(&format!("CREATE TABLE t (id INT PRIMARY KEY, {column})"));
    let narrow = table("n INT CHECK (n * n > 0)");
    let expected = "ALTER TABLE t DROP CONSTRAINT t_n_check; ALTER TABLE t ALTER COLUMN n TYPE BIGINT; \
                    ALTER TABLE t ADD CONSTRAINT t_n_check CHECK (n * n > 0)";
    assert_eq!(migrate(narrow.clone(), &table("n BIGINT CHECK (n * n > 0)"), &[]).join("; "), expected);
    let error = plan(&narrow, &table("n INT CHECK (n::bigint * n > 0)"), &[]).unwrap_err().to_string();
    assert!(error.contains("no proposal leads"), "{error}");
}

#[test]
fn a_check_keeps_its_width_through_a_dump_unless_its_column_is_widened() {
    let table = |columns: &str| schema(&format!("CREATE TABLE t (id INT PRIMARY KEY, {columns})"));
    let proposals = |now: &str, dumped: &str| {
        Migration::new(&table(now), &Wanted { catalogue: table(dumped), is_dump: true }, &[]).unwrap().proposals
    };
    assert!(proposals("n INT CHECK (n::bigint * n > 0)", "n INT CHECK (n * n > 0)").is_empty());
    let widened = proposals("n INT CHECK (n * n > 0)", "n BIGINT CHECK (n * n > 0)");
    assert_eq!(widened[0].statements[0], "ALTER TABLE t DROP CONSTRAINT t_n_check");
}

#[test]
fn a_unique_index_comes_with_what_it_includes() {
    let table = "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT);";
    let index = "CREATE UNIQUE INDEX u ON t (a) INCLUDE (b)";
    assert_eq!(migrate(schema(table), &schema(&format!("{table}{index}")), &[]), [index]);
}

/// Whatever a migration leaves must declare what the wanted schema does, by a description that is not its own comparison.
#[test]
fn random_pairs_of_schemas_are_reached_or_refused() {
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
    const CHOICES: [&[&str]; 12] = [
        &[
            "CREATE TYPE e AS ENUM ('a', 'b');",
            "CREATE TYPE e AS ENUM ('a', 'b', 'c');",
            "CREATE TYPE e AS ENUM ('a', 'c', 'b');",
        ],
        &[
            "CREATE TABLE p (id INT PRIMARY KEY, u INT UNIQUE);",
            "CREATE TABLE p (id INT PRIMARY KEY, u INT UNIQUE, e e);",
        ],
        &["CREATE TABLE t (id INT PRIMARY KEY,", "CREATE TABLE t (id BIGINT PRIMARY KEY,"],
        &[
            "a INT,",
            "a INT NOT NULL,",
            "a BIGINT DEFAULT 1 CHECK (a > 0),",
            "a INT REFERENCES p (u) ON DELETE CASCADE,",
        ],
        &["s VARCHAR(5),", "s TEXT,", "s TEXT CHECK (length(s) > 1),", "s TEXT NOT NULL DEFAULT 'x',"],
        &["e e", "e e DEFAULT 'b'", "e e CHECK (e < 'b')"],
        &["", ", n INT", ", m BIGINT, OWNED BY (m)", ", n INT NOT NULL, FOR EACH (a) CHECK (sum(n) < 5)"],
        &[");"],
        &["", "ALTER TABLE t ALTER s SET ERASABLE;", "ALTER TABLE t ALTER s SET ERASABLE WITHOUT SALT;"],
        &["", "CREATE INDEX ON t (a) INCLUDE (e);", "CREATE UNIQUE INDEX ON t (a);"],
        &["", "REVOKE DELETE ON t FROM PUBLIC;", "REVOKE UPDATE (a) ON t FROM PUBLIC;"],
        &["", "CREATE VIEW v AS SELECT * FROM t;", "CREATE VIEW v AS SELECT a FROM t WHERE e = 'b';"],
    ];
    let described = |catalogue: &Catalogue| {
        let mut lines = Vec::new();
        for table in comparison::tables(catalogue) {
            for (place, (id, it)) in table.visible_columns().enumerate() {
                let is_required = !it.nullable || table.all_rules().any(|rule| rule.kind == RuleKind::not_null(id));
                let erasure = (table.is_erasable_by_owner(id), table.erasable(id).map(|it| it.salt.is_some()));
                lines.push(format!(
                    "{} {place} {:?}",
                    table.name,
                    (&it.name, &it.kind, &it.default, is_required, erasure)
                ));
            }
            let rules = table.all_rules().filter(|rule| !rule.name.ends_with("_not_null"));
            lines.extend(rules.map(|rule| troth_describe::schema::rule(rule, table, catalogue.tables())));
        }
        lines.extend(catalogue.annotations().listed_views().map(|view| format!("{} {:?}", view.query, view.columns)));
        lines.sort();
        lines
    };
    let (mut random, mut reached) = (Xoshiro256PlusPlus::seed_from_u64(1), 0);
    for _ in 0..300 {
        let (mut old, mut new) = (String::new(), String::new());
        for choices in CHOICES {
            let [first, second] = [(); 2].map(|()| choices[random.random_range(0..choices.len())]);
            old += first;
            new += if random.random_bool(0.5) { first } else { second };
        }
        if let Ok(migration) = plan(&schema(&old), &schema(&new), &[]) {
            assert_eq!(described(&migration.result), described(&schema(&new)), "{old}\n{new}");
            reached += 1;
        }
    }
    assert!(reached > 100, "{reached}");
}
