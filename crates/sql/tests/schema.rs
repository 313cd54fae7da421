//! Schema files as people write them, and the mistakes that they make.

use troth_model::{Catalogue, KeyPart, Period, RuleKind, Table, TableId, Term, Type, Value};
use troth_sql::{Schema, index_key_text};

fn catalogue(files: &[&str]) -> Catalogue {
    let mut schema = Schema::new();
    files.iter().for_each(|text| schema.read(text).unwrap_or_else(|error| panic!("{error}")));
    schema.finish()
}

#[test]
fn the_example_has_its_audit_index_and_its_rules() {
    let catalogue = catalogue(&[include_str!("../../../examples/openhand/schema.sql")]);
    let (_, entries) = catalogue.find("entries").unwrap();
    let column = |name| entries.column(name).unwrap();
    let keys: Vec<_> = entries.indexes.iter().map(|index| index_key_text(index, entries)).collect();
    assert_eq!(keys[..3], ["", "fund, kind, month(at), interleave(magnitude(amount), at)", "party, at"]);
    assert_eq!(
        entries.indexes[1].key(entries).unwrap().parts().collect::<Vec<_>>(),
        [
            KeyPart::One(Term::Column(column("fund"))),
            KeyPart::One(Term::Column(column("kind"))),
            KeyPart::One(Term::Period(Period::Month, column("at"))),
            KeyPart::Interleave(Term::Magnitude(column("amount")), Term::Column(column("at"))),
            KeyPart::One(Term::Column(column("id"))),
        ]
    );
    let (_, funds) = catalogue.find("funds").unwrap();
    let rules: Vec<&str> = funds.rules.iter().map(|rule| rule.name.as_str()).collect();
    assert_eq!(rules, ["funds_budget_check", "funds_charity_owner"]);
}

#[test]
fn postgresql_is_read_as_people_write_it() {
    let first = r#"
        /* shelves /* nested */ first */
        create type public.mood as enum ('sad', 'it''s ok');
        CREATE TABLE IF NOT EXISTS public."Shelves" (
            room INT NOT NULL, place int8, "Label" character varying(12) NULL DEFAULT 'none'::text UNIQUE,
            CONSTRAINT shelves_pk PRIMARY KEY (room, place) INCLUDE ("Label")
        );;
        CREATE TABLE IF NOT EXISTS "Shelves" (other TEXT PRIMARY KEY)"#;
    let second = r#"
        CREATE TABLE books (
            id BIGINT PRIMARY KEY, -- chosen by the writer
            owned BOOLEAN DEFAULT FALSE NOT NULL, mood mood DEFAULT 'it''s ok', "order" INTEGER DEFAULT -1 NOT NULL,
            added timestamp with time zone DEFAULT '1970-01-02', cover BYTEA DEFAULT '\x01ff',
            sequel BIGINT REFERENCES books ON DELETE RESTRICT, place BIGINT, room BIGINT,
            CONSTRAINT on_shelf FOREIGN KEY (place, room) REFERENCES "Shelves" (place, room),
            CHECK (sequel <> id AND room BETWEEN 1 AND 9)
        );
        CREATE INDEX ON books USING btree ("order" DESC NULLS LAST, date_trunc('year', added)) INCLUDE (room);
        CREATE UNIQUE INDEX IF NOT EXISTS one_cover ON books (cover);
        CREATE INDEX IF NOT EXISTS one_cover ON books (room);"#;
    let catalogue = catalogue(&[first, second]);

    let (shelves_id, shelves) = catalogue.find("Shelves").unwrap();
    assert_eq!(shelves.declared().iter().map(|column| column.nullable).collect::<Vec<_>>(), [false, false, true]);
    assert_eq!(shelves.declared()[2].kind, Type::Text { chars_max: Some(12) });
    assert_eq!(index_key_text(&shelves.indexes[1], shelves), r#""Label""#);

    let (books_id, books) = catalogue.find("books").unwrap();
    let defaults: Vec<Value> = books.declared()[1..6].iter().map(|column| column.default.clone()).collect();
    assert_eq!(defaults, [0.into(), 1.into(), (-1).into(), 86_400_000_000.into(), Value::Bytes(vec![1, 255])]);
    let indexes: Vec<_> =
        books.indexes.iter().map(|index| (index.name.as_str(), index_key_text(index, books))).collect();
    assert_eq!(
        indexes,
        [("books_pkey", ""), ("books_order_added_idx", r#""order", year(added)"#), ("one_cover", "cover")]
            .map(|(name, key)| (name, key.to_owned()))
    );
    let ids = |table: &Table, names: &[&str]| names.iter().map(|name| table.column(name).unwrap()).collect();
    let references = |own: &[&str], parent: TableId, theirs: &[&str]| RuleKind::References {
        columns: ids(books, own),
        parent,
        parent_columns: ids(catalogue.table(parent).unwrap(), theirs),
    };
    assert_eq!(books.rules[0].kind, references(&["sequel"], books_id, &["id"]));
    assert_eq!(books.rules[1].kind, references(&["place", "room"], shelves_id, &["place", "room"]));
    assert_eq!(books.rules[3].kind, RuleKind::Unique(vec![books.column("cover").unwrap()]));
    for table in catalogue.tables() {
        table.indexes.iter().for_each(|index| drop(index.key(table).unwrap()));
    }
}

#[test]
fn alter_table_makes_the_same_catalogue_as_create_table() {
    let parent = "CREATE TABLE p (id INT PRIMARY KEY, code TEXT UNIQUE, owner INT);";
    let constraints = [
        "CONSTRAINT c_pkey PRIMARY KEY (id)",
        "UNIQUE (n)",
        "CHECK (n > 0)",
        "OWNED BY (owner)",
        "CONSTRAINT coded FOREIGN KEY (owner, code) REFERENCES p (owner, code)",
        "FOREIGN KEY (n) REFERENCES c",
        "FOR EACH (code) CHECK (count(*) <= 3)",
    ];
    let create = |more: &str| format!("{parent} CREATE TABLE c (id INT, n INT, code TEXT, owner INT{more});");
    let altered = create("") + &constraints.map(|one| format!("ALTER TABLE ONLY public.c ADD {one};")).concat();
    assert_eq!(catalogue(&[&altered]), catalogue(&[&create(&format!(", {}", constraints.join(", ")))]));
    assert_eq!(catalogue(&[&altered]).find("c").unwrap().1.rules.len(), 6);
}

#[test]
fn a_rule_over_sums_gets_an_index_unless_one_suits() {
    let keys = |more| {
        let catalogue = catalogue(&[include_str!("../../../examples/openhand/schema.sql"), more]);
        let (_, entries) = catalogue.find("entries").unwrap();
        entries.indexes[9..].iter().map(|index| index_key_text(index, entries)).collect::<Vec<_>>()
    };
    assert_eq!(keys(include_str!("../../../examples/openhand/solvency.sql")), [""; 0]);
    assert_eq!(keys("ALTER TABLE entries ADD FOR EACH (party) CHECK (count(*) < 9)"), [""; 0]);
    assert_eq!(keys("ALTER TABLE entries ADD FOR EACH (party) CHECK (sum(category) BETWEEN 0 AND 9)"), ["party"]);
    let filtered = "ALTER TABLE entries ADD FOR EACH (fund) CHECK (count(*) FILTER (WHERE country = 3) < 9)";
    assert_eq!(keys(filtered), ["fund, country"]);
}

#[test]
fn what_cannot_be_enforced_is_refused_at_its_place() {
    for (text, place, says) in [
        ("CREATE TABLE u (a BIGINT)", "u", "no primary key"),
        ("CREATE TABLE u (a SERIAL PRIMARY KEY DEFAULT 1)", "DEFAULT 1", "another default"),
        ("CREATE TABLE u (a NUMERIC PRIMARY KEY)", "NUMERIC", "decimal places"),
        ("CREATE TABLE u (a INT PRIMARY KEY, b INT PRIMARY KEY)", "PRIMARY KEY", "one primary key"),
        ("CREATE TABLE u (a INT PRIMARY KEY, A TEXT)", "A", "exists already"),
        ("CREATE TABLE u (a INT PRIMARY KEY NULL)", "NULL", "may not be NULL"),
        ("CREATE TABLE u (_since INT PRIMARY KEY)", "_since", "exists already"),
        ("CREATE TABLE u (a INT PRIMARY KEY, b TIMESTAMPTZ DEFAULT now() + 1)", "now()", "no function"),
        ("CREATE TABLE u (a INT PRIMARY KEY, b VARCHAR(2) DEFAULT 'abc')", "'abc'", "does not fit"),
        ("CREATE TABLE u (a INT PRIMARY KEY CHECK (abs(a) > 1))", "abs(a) > 1", "servers cannot"),
        ("CREATE TABLE u (a INT PRIMARY KEY REFERENCES t ON DELETE SPREAD)", "SPREAD", "CASCADE"),
        ("CREATE TABLE u (a INT PRIMARY KEY REFERENCES t (n))", "REFERENCES t (n)", "primary key of t"),
        ("CREATE TABLE u (a TEXT PRIMARY KEY REFERENCES t)", "REFERENCES t", "same types"),
        ("CREATE TABLE u (a TEXT PRIMARY KEY, OWNED BY (a))", "a", "member's number"),
        ("CREATE TABLE u (a INT PRIMARY KEY) PARTITION BY RANGE (a)", "PARTITION", "expected `;`"),
        ("CREATE TABLE troth_more (a INT PRIMARY KEY)", "troth_more", "network's own"),
        ("CREATE TABLE t (a INT PRIMARY KEY)", "t", "exists already"),
        ("CREATE UNIQUE INDEX ON t (n) WHERE n > 0", "n > 0", "cannot be unique"),
        ("CREATE INDEX ON t (n) WHERE _until IS NULL", "_until IS NULL", "`_since` or `_until`"),
        ("CREATE INDEX ON t (n) WHERE s LIKE '%a pattern that is slow'", "s LIKE '%a pattern that is slow'", "short"),
        ("CREATE INDEX ON t USING hash (n)", "hash", "btree"),
        ("CREATE INDEX ON t (length(s))", "length(s)", "cannot be ordered"),
        ("CREATE INDEX ON t (month(n))", "n", "TIMESTAMPTZ is needed"),
        ("CREATE INDEX ON t (interleave(n, s))", "s", "only numbers"),
        ("CREATE UNIQUE INDEX ON t (magnitude(n))", "magnitude(n)", "plain columns"),
        ("CREATE TYPE e AS ENUM ('a', 'a')", "'a'", "exists already"),
        ("ALTER TABLE t ADD PRIMARY KEY (n)", "PRIMARY KEY (n)", "one primary key"),
        ("ALTER TABLE t ALTER n TYPE TEXT", "ALTER n TYPE TEXT", "length of text"),
        ("ALTER TABLE t ALTER s TYPE BYTEA", "ALTER s TYPE BYTEA", "length of text"),
        (
            "CREATE TABLE u (s TEXT DEFAULT 'ab' PRIMARY KEY); ALTER TABLE u ALTER s TYPE VARCHAR(1)",
            "ALTER s TYPE VARCHAR(1)",
            "default",
        ),
        ("ALTER TABLE t ADD COLUMN m INT GENERATED ALWAYS AS IDENTITY", "m", "in CREATE TABLE"),
        ("ALTER TABLE troth_keys ADD CHECK (member > 0)", "troth_keys", "network's own"),
        ("ALTER TABLE t ADD CHECK (sum(n) > 0)", "sum(n)", "FOR EACH"),
        ("ALTER TABLE t ADD FOR EACH (s) CHECK (max(n) < 9)", "max(n) < 9", "only counts and sums"),
        ("ALTER TABLE t ADD FOR EACH (s) CHECK (sum(n) < id)", "sum(n) < id", "only counts and sums"),
        ("ALTER TABLE t ADD FOR EACH (s) CHECK (sum(n * 2) < 9)", "sum(n * 2) < 9", "plain column"),
        ("ALTER TABLE t ADD FOR EACH (s) CHECK (sum(n) < 9 OR count(*) = 1)", "sum(n) < 9 OR count(*) = 1", "by AND"),
        ("ALTER TABLE t ADD CHECK (_until IS NULL)", "CHECK (_until IS NULL)", "cannot enforce"),
        ("ALTER TABLE t ADD CHECK (n < height(_since))", "CHECK (n < height(_since))", "cannot enforce"),
        ("CREATE UNIQUE INDEX ON t (n, _until)", "t", "cannot enforce"),
        ("ALTER TABLE t ADD UNIQUE (_since)", "_since", "declares no column"),
        ("ALTER TABLE t ADD OWNED BY (_since)", "_since", "declares no column"),
        ("ALTER TABLE t ADD FOREIGN KEY (_until) REFERENCES t", "_until", "declares no column"),
        ("ALTER TABLE t ADD FOREIGN KEY (id, n) REFERENCES t (id, _since)", "_since", "declares no column"),
        ("ALTER TABLE t ADD FOR EACH (_since) CHECK (count(*) < 9)", "_since", "declares no column"),
        (
            "ALTER TABLE t ADD FOR EACH (s) CHECK (count(_until) < 1)",
            "FOR EACH (s) CHECK (count(_until) < 1)",
            "cannot enforce",
        ),
        (
            "ALTER TABLE t ADD FOR EACH (s) CHECK (sum(n) FILTER (WHERE _until > 0) < 9)",
            "FOR EACH (s) CHECK (sum(n) FILTER (WHERE _until > 0) < 9)",
            "cannot enforce",
        ),
        ("CREATE TABLE u (a BYTEA PRIMARY KEY REFERENCES troth_keys)", "REFERENCES troth_keys", "cannot enforce"),
        ("CREATE TABLE u (a INT PRIMARY KEY, b BIGINT DEFAULT _since)", "_since", "not a constant"),
        ("CREATE TYPE e AS ENUM ('a\0')", "'a\0'", "NUL"),
        ("CREATE TABLE \"u\0\" (a INT PRIMARY KEY)", "\"u\0\"", "NUL"),
        ("DROP TABLE t", "DROP", "CREATE TABLE"),
    ] {
        let mut schema = Schema::new();
        schema.read("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT, s TEXT)").unwrap();
        let error = schema.read(text).expect_err(text);
        assert_eq!(&text[error.span.clone()], place, "{text}: {error}");
        assert!(error.to_string().contains(says), "{text}: {error}");
    }
}

#[test]
fn a_file_with_a_mistake_adds_nothing() {
    let mut schema = Schema::new();
    let error = schema.read("CREATE TABLE t (id BIGINT PRIMARY KEY);\n-- é\nCREATE INDEX é ON t (nope);").unwrap_err();
    assert_eq!(error.to_string(), "line 3, column 22: there is no column `nope`; use one of: id");
    assert!(schema.finish().find("t").is_none());
}
