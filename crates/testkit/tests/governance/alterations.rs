//! Tables and columns are dropped, renamed and changed by proposal, and no stored row is rewritten.

use crate::{jobs::ROWS, schema::schema_change, *};
use troth_client::{Invalid, PagedQuery, TransactionBody, TransactionBuilder};
use troth_model::{
    Alteration, Column, ColumnId, Expression, Renaming, SchemaChange, SchemaEdit, Statement, TableId, Type, Value,
};
use troth_sql::{Command, ErrorKind, Sql};

const SHOP: &str = "
    CREATE TABLE shops (id INT PRIMARY KEY, name VARCHAR(3) NOT NULL UNIQUE, city TEXT, rent INT NOT NULL DEFAULT 5 CHECK (rent > 0));
    CREATE TABLE sales (id BIGSERIAL PRIMARY KEY, shop INT NOT NULL REFERENCES shops ON DELETE CASCADE, price NUMERIC(4, 2) NOT NULL);
    CREATE INDEX by_shop ON sales (shop);
    CREATE VIEW cities AS SELECT id, city FROM shops;
    CREATE VIEW towns AS SELECT count(*) FROM cities;
    CREATE MATERIALIZED VIEW takings AS SELECT shop, sum(price) FROM sales GROUP BY shop";
const SHOPS: &str = "SELECT * FROM shops ORDER BY id";

impl Network {
    fn of_shops() -> Self {
        let mut network = Self::new();
        network.pass(SHOP);
        network.finish_jobs();
        network.commits("INSERT INTO shops VALUES (1, 'one', 'Leeds', 7), (2, 'two', NULL, 9)");
        network.commits("INSERT INTO sales (shop, price) VALUES (1, 1.50), (1, 2), (2, 4)");
        network
    }

    fn commits(&mut self, sql: &str) {
        assert_eq!(self.run(1, sql), COMMITTED, "{sql}");
    }

    fn error_of(&self, sql: &str) -> ErrorKind {
        troth_sql::parse(sql, &[], self.chain.catalogue()).map(drop).expect_err(sql).kind
    }

    fn refusal(&self, changes: &str) -> ErrorKind {
        self.error_of(&format!("PROPOSE 'A title' AS $$ {changes} $$"))
    }

    fn height(&self) -> u64 {
        self.chain.header().height.0
    }

    /// As a light client answers it.
    fn paged(&self, sql: &str) -> Result<usize, Invalid> {
        let Ok(Command::Select(plan)) = Sql::new(sql, &[]).plan(self.chain.catalogue()).command else {
            panic!("{sql}")
        };
        self.chain.complete(&mut PagedQuery::new(plan)).map(|rows| rows.len())
    }

    fn sends(&mut self, body: impl Into<TransactionBody>) -> String {
        let transaction = self.chain.sign(&key(1), body);
        code(&self.include(transaction))
    }
}

#[test]
fn views_and_foreign_keys_follow_names_that_are_swapped() {
    let mut network = Network::of_shops();
    network.pass(
        "ALTER TABLE shops RENAME name TO x; ALTER TABLE shops RENAME COLUMN city TO name; ALTER TABLE shops RENAME x TO city;
         ALTER TABLE shops RENAME id TO number; ALTER TABLE shops RENAME TO stores; CREATE TABLE shops (id INT PRIMARY KEY)",
    );
    assert_eq!(network.rows("SELECT number, name, city FROM stores WHERE number = 1"), ["1 Leeds one"]);
    assert_eq!(network.rows("SELECT city FROM cities WHERE id = 1"), ["Leeds"]);
    assert_eq!(network.rows(SHOPS), [""; 0]);
    network.commits("DELETE FROM stores WHERE number = 1");
    assert_eq!(network.rows("SELECT * FROM takings"), ["2 4.00"]);
    network.assert_equals_bulk_load();
}

#[test]
fn a_dropped_column_takes_its_own_constraints_with_it_and_stays_readable() {
    let mut network = Network::of_shops();
    let before = network.height();
    assert_eq!(network.refusal("ALTER TABLE shops DROP city"), ErrorKind::DependentObjects);
    assert_eq!(network.refusal("ALTER TABLE sales DROP price"), ErrorKind::DependentObjects);
    assert_eq!(network.refusal("ALTER TABLE shops DROP id CASCADE"), ErrorKind::Unsupported);
    network.pass("ALTER TABLE shops DROP name, DROP COLUMN rent, DROP IF EXISTS nothing; CREATE VIEW whole AS SELECT * FROM shops");
    network.commits("INSERT INTO shops VALUES (3, 'York'), (4, 'Hull'); UPDATE shops SET city = 'Bath' WHERE id = 2");
    assert_eq!(network.rows(SHOPS), ["1 Leeds", "2 Bath", "3 York", "4 Hull"]);
    assert_eq!(network.rows("SELECT * FROM whole WHERE id = 1"), ["1 Leeds"]);
    assert_eq!(
        network.rows("SELECT name_dropped_3 FROM shops WHERE name_dropped_3 IS NOT NULL ORDER BY 1"),
        ["one", "two"]
    );
    assert_eq!(network.rows(&format!("SELECT sum(rent_dropped_5) FROM shops AS OF HEIGHT {before}")), ["16"]);
    assert_eq!(network.error_of("UPDATE shops SET rent_dropped_5 = 1"), ErrorKind::UnknownColumn);

    let table = network.chain.catalogue().find("shops").unwrap().0;
    let (set, condition) = (vec![(ColumnId(5), Expression::Value(1.into()))], troth_model::Condition::TRUE);
    assert_eq!(network.sends(vec![Statement::Update { table, set, condition }]), "unsettable_column");
    let rows = vec![vec![9.into(), "abc".into(), Value::Null, Value::Null]];
    assert_eq!(network.sends(vec![Statement::Insert { table, rows }]), "unsettable_column");

    network.pass("ALTER TABLE shops DROP city CASCADE; ALTER TABLE sales DROP price CASCADE");
    for view in ["cities", "towns", "whole", "takings"] {
        assert_eq!(network.error_of(&format!("SELECT * FROM {view}")), ErrorKind::UnknownTable);
    }
    network.commits("INSERT INTO sales (shop) VALUES (3)");
    network.assert_equals_bulk_load();
}

#[test]
fn only_the_views_that_read_a_column_depend_on_it() {
    for (query, reads_rent) in [
        ("id FROM notes WHERE EXISTS (SELECT 1 FROM sales WHERE shop = owner)", false),
        ("id FROM shops s WHERE EXISTS (SELECT 1 FROM sales WHERE shop = s.id) UNION SELECT 1", false),
        ("id, 'rent' AS rent, rank() OVER (ORDER BY name) FROM shops", false),
        ("id FROM notes WHERE EXISTS (SELECT 1 FROM shops WHERE rent = owner)", true),
        ("id FROM (SELECT id, 1 AS rent FROM notes) n WHERE EXISTS (SELECT 1 FROM shops WHERE rent = 2)", true),
        ("name FROM shops NATURAL JOIN (SELECT owner AS rent FROM notes) n", true),
        ("* FROM shops", true),
    ] {
        let mut network = Network::of_shops();
        network.pass(&format!("CREATE VIEW v AS SELECT {query}; ALTER TABLE shops DROP rent CASCADE"));
        assert_eq!(network.chain.catalogue().annotations().view("v").is_none(), reads_rent, "{query}");
        network.pass("CREATE VIEW other AS SELECT 1 WHERE EXISTS (SELECT 1 FROM notes); DROP VIEW towns; DROP TABLE shops CASCADE");
        assert!(network.chain.catalogue().annotations().view("other").is_some());
    }
}

#[test]
fn a_dropped_column_that_the_primary_index_summarises_gets_a_filler() {
    let mut network = Network::new();
    network.pass(
        "CREATE TABLE t (id INT, n SERIAL, u UUID NOT NULL DEFAULT gen_random_uuid(), PRIMARY KEY (id) INCLUDE (u))",
    );
    network.commits("INSERT INTO t (id) VALUES (1)");
    network.pass("ALTER TABLE t DROP n, DROP u");
    network.commits("INSERT INTO t VALUES (2), (3)");
    assert_eq!(network.rows("SELECT id, n_dropped_3 FROM t ORDER BY id"), ["1 1", "2 0", "3 0"]);
    network.assert_equals_bulk_load();
}

#[test]
fn a_dropped_table_keeps_its_history_and_takes_no_writes() {
    let mut network = Network::of_shops();
    assert_eq!(network.refusal("DROP TABLE shops"), ErrorKind::DependentObjects);
    let insert = network.chain.statements("INSERT INTO shops VALUES (5, 'new')");
    network.pass("CREATE INDEX late ON shops (city); ALTER TABLE shops ADD CHECK (id > 0)");
    network.pass("DROP TABLE shops CASCADE");
    assert_eq!(network.pending_jobs(), 0);
    let (id, dropped) = network.chain.catalogue().tables().iter().enumerate().find(|(_, it)| it.is_dropped()).unwrap();
    assert_eq!(dropped.name, format!("shops_dropped_{id}"));
    assert_eq!(network.rows(&format!("SELECT count(*) FROM shops_dropped_{id}")), ["2"]);
    assert_eq!(network.error_of(&format!("DELETE FROM shops_dropped_{id}")), ErrorKind::Forbidden);
    assert_eq!(network.sends(insert), "unknown_table");
    network.commits("INSERT INTO sales (shop, price) VALUES (77, 1)");
    network.pass("DROP TABLE IF EXISTS sales, nothing CASCADE");
    network.pass(SHOP);
    network.finish_jobs();
    network.assert_equals_bulk_load();
}

#[test]
fn the_text_of_what_is_dropped_can_be_erased_and_only_by_its_owner() {
    let mut network = Network::new();
    network.pass("ALTER TABLE notes ALTER memo SET ERASABLE; ALTER TABLE notes ADD tag TEXT NOT NULL DEFAULT 'none'");
    network.commits("INSERT INTO notes VALUES (1, 1, 'Ana', 'x'), (2, 1, 'Ben', 'none')");
    network.pass("ALTER TABLE notes DROP memo, DROP tag; DROP TABLE notes");
    let erase = "ERASE memo_dropped_4 FROM notes_dropped_3 WHERE id = 1";
    assert_eq!(network.run(2, erase), "not_owner");
    network.commits(erase);
    network.pass("ERASE tag_dropped_8 FROM notes_dropped_3 WHERE id = 2");
    assert_eq!(network.rows("SELECT memo_dropped_4, tag_dropped_8 FROM notes_dropped_3 ORDER BY id"), [" x", "Ben "]);
    network.assert_equals_bulk_load();
}

#[test]
fn the_past_of_a_name_that_has_passed_to_another_object_is_refused() {
    let mut network = Network::of_shops();
    let before = network.height();
    network.pass("ALTER TABLE shops RENAME rent TO old_rent; ALTER TABLE shops ADD rent INT; ALTER TABLE shops RENAME name TO title");
    network.pass("DROP TABLE sales CASCADE; CREATE TABLE sales (id INT PRIMARY KEY)");
    let after = network.height();
    for query in ["* FROM sales", "count(*) FROM sales", "* FROM shops", "sum(rent) FROM shops"] {
        let query = format!("SELECT {query} AS OF HEIGHT");
        let refusal = network.paged(&format!("{query} {before}")).unwrap_err().to_string();
        assert!(refusal.contains("was called"), "{query}: {refusal}");
        network.paged(&format!("{query} {after}")).unwrap();
    }
    let compound = format!("SELECT rent FROM shops AS OF HEIGHT {before} UNION SELECT 1");
    assert!(network.paged(&compound).unwrap_err().to_string().contains("was called"));
    assert_eq!(network.paged(&format!("SELECT title, old_rent FROM shops AS OF HEIGHT {before}")).unwrap(), 2);
}

#[test]
fn the_past_of_a_name_that_has_passed_to_or_from_a_view_is_refused() {
    for (change, name) in [
        ("ALTER TABLE sales RENAME TO old; CREATE VIEW sales AS SELECT * FROM old WHERE price > 2", "sales"),
        ("DROP TABLE sales CASCADE; CREATE VIEW sales AS SELECT 1 AS id", "sales"),
        (
            "DROP TABLE sales CASCADE; CREATE MATERIALIZED VIEW sales AS SELECT rent, count(*) FROM shops GROUP BY rent",
            "sales",
        ),
        ("CREATE OR REPLACE VIEW towns AS SELECT count(*) FROM cities WHERE id > 1", "towns"),
        ("DROP VIEW towns; CREATE TABLE towns (id INT PRIMARY KEY)", "towns"),
        ("DROP MATERIALIZED VIEW takings; CREATE TABLE takings (id INT PRIMARY KEY)", "takings"),
        ("DROP MATERIALIZED VIEW takings; ALTER TABLE notes RENAME TO takings", "takings"),
        ("DROP TABLE sales CASCADE; CREATE VIEW takings AS SELECT 1 AS shop", "takings"),
        (
            "DROP MATERIALIZED VIEW takings; CREATE MATERIALIZED VIEW takings AS SELECT shop, count(*) FROM sales GROUP BY shop",
            "takings",
        ),
    ] {
        let mut network = Network::of_shops();
        let before = network.height();
        network.pass(change);
        for query in ["SELECT * FROM _", "SELECT count(*) FROM _ UNION SELECT 1"] {
            let at = |height| network.paged(&query.replace('_', &format!("{name} AS OF HEIGHT {height}")));
            assert!(at(before).is_err_and(|refusal| refusal.to_string().contains("was called")), "{change}: {query}");
            at(network.height()).unwrap();
        }
        assert_eq!(network.paged(&format!("SELECT * FROM cities AS OF HEIGHT {before}")).unwrap(), 2);
    }
}

#[test]
fn an_insert_does_not_copy_the_past_of_a_name_that_has_passed_to_a_view() {
    let mut network = Network::of_shops();
    let before = network.height();
    network.pass("ALTER TABLE sales RENAME TO old; CREATE VIEW sales AS SELECT * FROM old WHERE price > 2");
    let copy = |height| {
        let sql = format!("INSERT INTO notes (id, owner) SELECT id, 1 FROM sales AS OF HEIGHT {height}");
        let (catalogue, mut builder) = (network.chain.catalogue(), TransactionBuilder::default());
        let reading = builder.run(Sql::new(&sql, &[]).plan(catalogue).command.unwrap(), catalogue);
        network.chain.complete(&mut reading.unwrap().unwrap()).map(drop)
    };
    copy(network.height()).unwrap();
    assert!(copy(before).is_err_and(|refusal| refusal.to_string().contains("was called")));
}

#[test]
fn types_widen_and_defaults_and_nullability_change() {
    let mut network = Network::of_shops();
    network.pass(
        "ALTER TABLE shops ALTER name TYPE TEXT, ALTER id SET DATA TYPE BIGINT USING id::BIGINT, ALTER rent SET DEFAULT 6;
         ALTER TABLE sales ALTER price TYPE NUMERIC(9, 2), ALTER shop TYPE BIGINT; ALTER TABLE shops ALTER rent DROP NOT NULL",
    );
    network.commits(
        "INSERT INTO shops (id, name) VALUES (5000000000, 'a long name'); INSERT INTO shops VALUES (3, 'x', 'y', NULL)",
    );
    network.commits("INSERT INTO sales (shop, price) VALUES (5000000000, 12345.67)");
    assert_eq!(network.rows("SELECT count(*), count(rent), sum(rent) FROM shops"), ["4 3 22"]);
    assert_eq!(network.rows("SELECT * FROM takings WHERE shop > 2"), ["5000000000 12345.67"]);
    for narrowing in
        ["shops ALTER id TYPE INT", "sales ALTER price TYPE NUMERIC(12, 3)", "shops ALTER name TYPE VARCHAR(99)"]
    {
        assert_eq!(network.refusal(&format!("ALTER TABLE {narrowing}")), ErrorKind::Unsupported);
    }
    for required in ["shops ALTER id", "shops ALTER name", "sales ALTER shop"] {
        assert_eq!(network.refusal(&format!("ALTER TABLE {required} DROP NOT NULL")), ErrorKind::Unsupported);
    }
    network
        .pass("DROP MATERIALIZED VIEW takings; ALTER TABLE sales ALTER shop DROP NOT NULL, ALTER price DROP NOT NULL");
    network.commits("INSERT INTO sales (shop) VALUES (NULL)");
    network.finish_jobs();
    assert_eq!(network.rows("SELECT count(*) FROM sales WHERE shop IS NULL"), ["1"]);
    assert_eq!(network.chain.catalogue().find("sales").unwrap().1.ready_indexes().count(), 2);

    network.pass("ALTER TABLE shops ALTER rent DROP DEFAULT, ALTER city SET NOT NULL, ALTER city DROP NOT NULL");
    network.finish_jobs();
    network.commits("INSERT INTO shops (id, name) VALUES (6, 'six')");
    assert_eq!(network.rows("SELECT id FROM shops WHERE rent IS NULL AND city IS NULL"), ["6"]);
    network.pass("ALTER TABLE shops ADD CONSTRAINT small CHECK (rent + 1 > 1)");
    assert_eq!(network.refusal("ALTER TABLE shops ALTER rent TYPE BIGINT"), ErrorKind::Unsupported);
    network.assert_equals_bulk_load();
}

#[test]
fn old_rows_read_as_the_default_of_an_added_column_in_every_index_and_every_copy() {
    let mut network = Network::with_notes();
    let mut past = vec![(network.chain.header().clone(), network.chain.state().clone())];
    let steps = [
        "UPDATE notes SET memo = 'before' WHERE id < 10",
        "ALTER TABLE notes ADD size INT NOT NULL DEFAULT 7 CHECK (size > 0), ADD tag TEXT DEFAULT 'none'",
        "UPDATE notes SET size = 1, tag = NULL WHERE id < 6; INSERT INTO notes (id, owner) VALUES (1, 1); DELETE FROM notes WHERE id = 20",
        "CREATE INDEX by_size ON notes (size); CREATE INDEX by_tag ON notes (tag) INCLUDE (size);
         CREATE MATERIALIZED VIEW sizes AS SELECT size, count(*) FROM notes GROUP BY size; ALTER TABLE notes ALTER size DROP DEFAULT",
        "UPDATE notes SET tag = 'none' WHERE id = 0; UPDATE notes SET tag = 'x' WHERE id = 30",
    ];
    for (n, sql) in steps.into_iter().enumerate() {
        if n % 2 == 0 {
            network.commits(sql)
        } else {
            network.pass(sql)
        }
        network.finish_jobs();
        past.push((network.chain.header().clone(), network.chain.state().clone()));
    }
    assert_eq!(network.rows("SELECT * FROM sizes ORDER BY 1"), ["1 3".into(), format!("7 {}", ROWS - 3)]);
    let total = network.chain.select("SELECT count(*), sum(size) FROM notes WHERE tag = 'none'");
    assert_eq!(total.rows, [[ROWS - 3, 7 * (ROWS - 3) - 6].map(|n| troth_model::Datum::Integer(n.into()))]);
    assert!(total.bytes < 5000, "the index has served it");
    assert_eq!(network.rows("SELECT id FROM notes WHERE tag IS NULL ORDER BY 1"), ["2", "4"]);
    assert_eq!(network.rows("SELECT size, tag FROM notes AS OF HEIGHT 0 WHERE id = 2"), ["7 none"]);
    assert_eq!(network.error_of("INSERT INTO notes (id, owner) VALUES (3, 1)"), ErrorKind::NotNull);
    let medians = "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY size), percentile_disc(0) WITHIN GROUP (ORDER BY size) FROM notes";
    assert_eq!(network.rows(medians), ["7 1"]);
    network.assert_equals_bulk_load();
    network.assert_can_copy(&past);
}

#[test]
fn a_write_that_was_planned_before_its_table_was_altered_is_aborted() {
    let mut network = Network::of_shops();
    for alteration in
        ["ALTER rent SET DEFAULT 6", "ALTER rent SET DEFAULT 8", "RENAME city TO town", "ADD x INT DEFAULT 1"]
    {
        let writes =
            ["INSERT INTO shops VALUES (9, 'new')", "ASSERT (SELECT count(*) FROM shops) = 2", "DELETE FROM notes"];
        let signed = writes.map(|sql| network.sign(1, sql));
        network.pass(&format!("ALTER TABLE shops {alteration}"));
        assert_eq!(signed.map(|it| code(&network.include(it))), ["table_altered", "table_altered", COMMITTED]);
    }
    network.commits("INSERT INTO shops VALUES (9, 'new')");
    assert_eq!(network.rows("SELECT rent, x FROM shops WHERE id = 9"), ["8 1"]);
}

#[test]
fn a_write_keeps_its_catalogue_if_the_client_learns_of_another_before_it_signs() {
    let mut network = Network::of_shops();
    network.pass("ALTER TABLE sales RENAME price TO amount");
    let parse = |network: &Network, sql: &str| troth_sql::parse(sql, &[], network.chain.catalogue()).unwrap();
    let writes = |network: &Network| {
        ["INSERT INTO shops VALUES (9, 'new')", "INSERT INTO shops VALUES (8, 'old') RETURNING id"]
            .map(|sql| parse(network, sql).for_effect())
    };
    let in_transaction = |network: &Network, commands: Vec<Command>| {
        let mut builder = TransactionBuilder::default();
        builder.skip_checks();
        for command in commands {
            assert!(builder.run(command, network.chain.catalogue()).unwrap().is_none());
        }
        builder.close().unwrap()
    };
    let early = writes(&network);
    network.pass("ALTER TABLE shops ALTER rent SET DEFAULT 6");
    for command in early {
        let Command::Write(statements) = command.clone() else { panic!("{command:?}") };
        assert_eq!(network.sends(statements), "table_altered");
        assert_eq!(network.sends(in_transaction(&network, vec![command])), "table_altered");
    }

    // A later alteration of its other table must not abort a transaction that knew of it.
    network.pass("ALTER TABLE notes RENAME memo TO remark");
    let fresh = writes(&network).into_iter().chain([parse(&network, "DELETE FROM notes")]);
    assert_eq!(network.sends(in_transaction(&network, fresh.collect())), COMMITTED);
    assert_eq!(network.rows("SELECT rent FROM shops WHERE id > 2"), ["6", "6"]);
}

#[test]
fn validators_refuse_alterations_that_sql_cannot_write() {
    let network = Network::of_shops();
    let catalogue = network.chain.catalogue();
    let [shops, sales] = ["shops", "sales"].map(|name| catalogue.find(name).unwrap().0);
    let (id, name, rent, price) = (ColumnId(2), ColumnId(3), ColumnId(5), ColumnId(4));
    let renaming = |table, column, from: &str, to: &str| Renaming { table, column, from: from.into(), to: to.into() };
    let numeric = |precision, scale| Type::Numeric { precision, scale };
    let added = |kind, default| Alteration::AddColumn {
        table: shops,
        column: Column { default, ..Column::required("x", kind) },
    };
    for alteration in [
        Alteration::Rename(renaming(TableId(0), None, &catalogue.tables()[0].name, "mine")),
        Alteration::Rename(renaming(shops, None, "shops", "troth_shops")),
        Alteration::Rename(renaming(shops, None, "shops", "cities")),
        Alteration::Rename(renaming(shops, None, "notes", "stores")),
        Alteration::Rename(renaming(shops, Some(ColumnId::SINCE), "_since", "born")),
        Alteration::Rename(renaming(shops, Some(name), "name", "_until")),
        Alteration::Rename(renaming(shops, Some(name), "name", "")),
        Alteration::Rename(renaming(shops, Some(ColumnId(99)), "name", "x")),
        Alteration::Rename(renaming(TableId(999), None, "name", "x")),
        Alteration::Drop(renaming(shops, None, "shops", "gone")),
        Alteration::Drop(renaming(shops, Some(id), "id", "gone")),
        Alteration::Drop(renaming(shops, Some(name), "name", "gone")),
        Alteration::Drop(renaming(shops, Some(rent), "rent", "gone")),
        Alteration::Drop(renaming(sales, Some(price), "price", "gone")),
        Alteration::Widen { table: shops, column: id, kind: Type::Integer16 },
        Alteration::Widen { table: shops, column: name, kind: Type::Bytes },
        Alteration::Widen { table: sales, column: price, kind: numeric(9, 3) },
        Alteration::Widen { table: sales, column: price, kind: numeric(99, 2) },
        Alteration::SetDefault { table: shops, column: rent, default: Value::PLACEHOLDER },
        Alteration::SetDefault { table: shops, column: name, default: "long".into() },
        Alteration::SetDefault { table: sales, column: id, default: 1.into() },
        Alteration::DropNotNull { table: shops, column: id },
        Alteration::DropNotNull { table: shops, column: name },
        Alteration::DropNotNull { table: sales, column: price },
        added(Type::Integer, Value::Null),
        added(Type::Uuid, Value::PLACEHOLDER),
        added(Type::Bytes, Value::Bytes(vec![1; 513])),
        Alteration::DropView { name: "takings".into() },
        Alteration::DropView { name: String::new() },
        Alteration::CreateView { name: "troth_x".into(), columns: Vec::new(), query: "SELECT 1".into() },
    ] {
        let change = SchemaChange { base: catalogue.schema_hash(), edits: vec![SchemaEdit::Alter(alteration)] };
        assert!(change.apply(catalogue).is_err(), "{change:?}");
    }
}

#[test]
fn a_network_under_rules_3_alters_nothing() {
    let (mut newest, older) = (Network::new(), Network::under(Rules::V3));
    let rename = "ALTER TABLE notes RENAME TO memos";
    assert_eq!(older.refusal(rename), ErrorKind::Unsupported);
    let change = SchemaChange { base: older.chain.catalogue().schema_hash(), ..schema_change(&newest, rename) };
    assert!(change.apply(older.chain.catalogue()).is_err());
    assert!(newest.sign(0, &format!("PROPOSE 'x' AS $$ {rename} $$")).check_allowed_by(Rules::V3).is_err());
    newest.pass(rename);
    assert!(newest.sign(1, "DELETE FROM memos").check_allowed_by(Rules::V3).is_err());
}

const REQUIRE: &str = "ALTER TABLE notes ADD tag TEXT; ALTER TABLE notes ADD size INT NOT NULL";

#[test]
fn a_required_column_that_old_rows_lack_is_not_added() {
    let mut network = Network::new();
    let early = network.approved(REQUIRE);
    assert_eq!(network.run(1, "INSERT INTO notes VALUES (1, 1)"), COMMITTED);
    assert_eq!(network.enact(early), "not_null");
    for changes in [REQUIRE, "ALTER TABLE notes ADD size INT; ALTER TABLE notes ALTER size SET NOT NULL"] {
        assert_eq!(network.try_to_propose(changes), "not_null");
    }
    let (_, notes) = network.chain.catalogue().find("notes").unwrap();
    assert!(notes.column("tag").is_none() && notes.column("size").is_none());

    assert_eq!(network.run(1, "DELETE FROM notes WHERE id = 1"), COMMITTED);
    assert_eq!(network.enact(early), COMMITTED);
    network.finish_jobs();
    assert_eq!(network.run(1, "INSERT INTO notes (id, owner, size) VALUES (2, 1, NULL)"), "check_violation");
    assert_eq!(network.run(1, "INSERT INTO notes (id, owner, size) VALUES (2, 1, 5)"), COMMITTED);
}

/// The rest of that block still runs under the old catalogue.
#[test]
fn a_row_and_a_required_column_that_it_lacks_do_not_both_commit_in_one_block() {
    for order in [[0, 1], [1, 0]] {
        let mut network = Network::new();
        let proposal = network.approved(REQUIRE);
        let sql = [format!("ENACT '{proposal}'"), "INSERT INTO notes VALUES (1, 1)".into()];
        let block = order.map(|place| network.sign(1, &sql[place]));
        assert_eq!(network.chain.commit(&block), []);
        assert_eq!(block.map(|it| code(&network.chain.receipt(it.id()).unwrap())), [COMMITTED, "not_null"]);
    }
}

#[test]
fn under_rules_3_no_statement_adds_a_required_column() {
    let network = Network::under(Rules::V3);
    let sql = "PROPOSE 'Sizes' AS $$ ALTER TABLE notes ADD size INT NOT NULL $$";
    assert!(troth_sql::parse(sql, &[], network.chain.catalogue()).is_err());
}
