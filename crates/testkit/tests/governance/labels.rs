//! An enumeration gains labels.

use crate::{schema::schema_change, *};
use troth_model::{Change, Governance, SchemaChange, SchemaEdit, Statement};
use troth_verify::AnswerError;

fn network() -> Network {
    let mut network = Network::new();
    network.pass(
        "CREATE TYPE stage AS ENUM ('asked', 'paid');
        CREATE TABLE stages (stage stage PRIMARY KEY);
        CREATE TABLE grants (id INT PRIMARY KEY, stage stage REFERENCES stages, amount INT);
        CREATE INDEX ON grants (stage) INCLUDE (amount);
        CREATE INDEX paid_grants ON grants (amount) WHERE stage = 'paid';",
    );
    assert_eq!(network.run(1, "INSERT INTO stages VALUES ('asked'), ('paid')"), COMMITTED);
    assert_eq!(network.run(1, "INSERT INTO grants VALUES (1, 'asked', 1), (2, 'paid', 2), (3, NULL, 4)"), COMMITTED);
    network
}

/// Adds the label `partly`, and a row that has it.
fn add_label(network: &mut Network) {
    network.pass(
        "ALTER TYPE stage ADD VALUE IF NOT EXISTS 'paid'; ALTER TYPE public.stage ADD VALUE 'partly' AFTER 'paid';
        ALTER TYPE stage ADD VALUE 'void'; ALTER TABLE grants ADD former stage, ADD CHECK (stage <> 'void');
        CREATE TABLE appeals (id INT PRIMARY KEY, stage stage DEFAULT 'void');
        CREATE INDEX ON grants (id) WHERE stage = 'partly';",
    );
    assert_eq!(network.run(1, "INSERT INTO grants VALUES (4, 'partly', 8)"), "missing_parent");
    assert_eq!(network.run(1, "INSERT INTO stages VALUES ('partly'), ('void')"), COMMITTED);
    assert_eq!(network.run(1, "INSERT INTO grants VALUES (4, 'partly', 8)"), COMMITTED);
}

#[test]
fn a_new_label_comes_last_in_every_column_and_its_own_proposal_can_use_it() {
    let mut network = network();
    let before = network.chain.header().height;
    add_label(&mut network);
    assert_eq!(network.run(1, "INSERT INTO grants VALUES (5, 'void', 1)"), "check_violation");
    assert_eq!(network.run(1, "INSERT INTO appeals (id) VALUES (1)"), COMMITTED);
    assert_eq!(network.rows("SELECT stage FROM appeals"), ["void"]);
    let totals = "SELECT stage, sum(amount) FROM grants GROUP BY 1 ORDER BY 1";
    assert_eq!(network.rows(totals), ["asked 1", "paid 2", "partly 8", " 4"]);
    assert_eq!(network.rows("SELECT sum(amount) FROM grants WHERE stage <> 'asked' AND amount > 0"), ["10"]);
    assert_eq!(network.rows(&format!("SELECT max(stage) FROM grants AS OF HEIGHT {before}")), ["paid"]);
}

#[test]
fn an_older_plan_shows_the_new_label_or_is_refused() {
    let mut network = network();
    let cases = [
        ("SELECT stage FROM grants WHERE id = 4", true),
        ("SELECT max(stage) OVER () FROM grants ORDER BY id LIMIT 1", true),
        ("SELECT (SELECT max(stage) FROM grants)", true),
        ("SELECT stage FROM grants WHERE id = (SELECT max(id) FROM grants)", true),
        ("SELECT stage::text FROM grants", false),
        ("SELECT concat(id, stage) FROM grants", false),
        ("SELECT memo::stage FROM notes", false),
        ("SELECT count(*) FROM grants WHERE stage LIKE 'pa%'", false),
        ("SELECT 1 WHERE EXISTS (SELECT * FROM grants WHERE stage NOT ILIKE 'PA%')", false),
    ];
    let answers = cases.map(|(sql, is_shown)| (sql, is_shown, network.chain.answer(sql, Default::default())));
    add_label(&mut network);
    for (sql, is_shown, mut answer) in answers {
        let followed = answer.follow_labels(network.chain.catalogue());
        assert_eq!(followed, if is_shown { Ok(()) } else { Err(AnswerError::LabelAdded) }, "{sql}");
        if is_shown {
            while let Some(query) = answer.next_query() {
                answer.accept(network.chain.ask(query)).unwrap();
            }
            assert_eq!(answer.take_rows(), [[troth_model::Datum::Text("partly".into())]], "{sql}");
        }
    }
}

#[test]
fn an_older_write_is_rejected_if_its_pattern_meets_the_new_label() {
    let mut network = network();
    let writes = [
        ("DELETE FROM grants WHERE stage NOT LIKE 'pa%'", "undefined_condition"),
        ("ASSERT (SELECT count(*) FROM grants WHERE stage LIKE 'pa%') = 1", "undefined_condition"),
        ("UPDATE grants SET amount = 0 WHERE stage NOT LIKE 'pa%' AND id < 4", COMMITTED),
    ];
    let writes = writes.map(|(sql, ending)| (network.sign(1, sql), ending));
    add_label(&mut network);
    for (transaction, ending) in writes {
        assert_eq!(code(&network.include(transaction)), ending);
    }
    assert_eq!(network.run(1, "UPDATE grants SET amount = 9 WHERE stage LIKE 'pa%'"), COMMITTED);
    assert_eq!(network.rows("SELECT amount FROM grants ORDER BY id"), ["0", "9", "4", "9"]);
}

#[test]
fn labels_that_sql_would_refuse_are_rejected() {
    let mut network = network();
    let columns = String::from_iter((0..100).map(|n| format!(", c{n} stage")));
    network.pass(&format!("CREATE TABLE wide (id INT PRIMARY KEY{columns})"));
    let honest = schema_change(&network, "ALTER TYPE stage ADD VALUE 'x'");
    for (enumeration, label, ending) in [
        ("stage", "paid", "invalid_schema_edit"),
        ("stage", "x", "invalid_schema_edit"),
        ("stage", "a\0", "invalid_schema_edit"),
        ("nothing", "y", "invalid_schema_edit"),
        ("troth_ending", "y", "invalid_schema_edit"),
        ("stage", &"y".repeat(50_000), "schema_too_large"),
    ] {
        let edit = SchemaEdit::AddLabel { enumeration: enumeration.into(), label: label.into() };
        let changes = vec![Change::Schema(SchemaChange { edits: vec![honest.edits[0].clone(), edit], ..honest })];
        let statement = Statement::Govern(Governance::Propose { title: "t".into(), changes });
        let transaction = network.chain.sign(&key(0), vec![statement]);
        assert_eq!(code(&network.include(transaction)), ending, "{enumeration} {label:.9}");
    }
}
