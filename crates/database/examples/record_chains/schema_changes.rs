//! Every kind of change to the schema, and the limits on them.

use crate::{
    ledger,
    recorder::{AMPLE_QUOTAS, Recorder, joined},
};
use troth_model::{Change, Column, Rule, RuleKind, SchemaChange, SchemaEdit, Transaction, Type};

pub fn record() -> Recorder {
    let mut chain = Recorder::new(&AMPLE_QUOTAS, ledger::first_rows(1680));
    new_table_column_and_label(&mut chain);
    drops(&mut chain);
    limits(&mut chain);
    chain
}

/// A proposal that the SQL parser may have refused.
fn hand_made(chain: &Recorder, edits: impl IntoIterator<Item = SchemaEdit>) -> Transaction {
    let base = chain.replica.state.catalogue().schema_hash();
    chain.proposal(vec![Change::Schema(SchemaChange { base, edits: Vec::from_iter(edits) })])
}

fn new_table_column_and_label(chain: &mut Recorder) {
    let rival = chain.approved("ALTER TABLE people ADD age INT");
    let id = chain.approved(
        "CREATE TYPE stage AS ENUM ('asked', 'paid');
         CREATE TABLE grants (
             id SERIAL PRIMARY KEY, fund BIGINT REFERENCES funds, code CHAR(9) UNIQUE, stage stage NOT NULL DEFAULT 'asked',
             kind entry_kind DEFAULT 'fee', amount NUMERIC(9, 2) CHECK (amount <> 0), FOR EACH (fund) CHECK (sum(amount) >= 0));
         CREATE INDEX ON grants (amount) WHERE stage = 'paid';
         ALTER TYPE entry_kind ADD VALUE 'fee';
         ALTER TABLE funds ADD goal NUMERIC(9, 2), ADD stage stage;
         REVOKE UPDATE (name) ON funds FROM PUBLIC",
    );
    let insert = |id| chain.sql(0, &format!("INSERT INTO funds VALUES ({id}, 0), ({id} + 1, 0)"));
    let (in_same_block, in_next_block) = (insert(100), insert(200));
    let stale_pattern = chain.sql(0, "DELETE FROM entries WHERE id = 0 AND kind NOT LIKE 'f%'");
    let block = [chain.enactment(id), in_same_block, chain.enactment(rival)];
    assert_eq!(chain.commit(block).endings, ["committed", "committed", "schema_has_changed"]);
    chain.expect("committed", in_next_block);
    for (ending, sql) in [
        ("committed", "INSERT INTO grants (fund, code, amount) VALUES (200, 'a', 1.5), (200, 'b', -1)"),
        (
            "committed",
            "UPDATE grants SET stage = 'paid'; UPDATE funds SET goal = 0.5, stage = 'paid' WHERE charity = 0",
        ),
        ("committed", "UPDATE entries SET kind = 'fee' WHERE id = 0"),
        ("still_referenced", "DELETE FROM funds WHERE id = 200"),
        ("write_revoked", "UPDATE funds SET name = name WHERE id = 0"),
    ] {
        chain.expect(ending, chain.sql(0, sql));
    }
    chain.expect("undefined_condition", stale_pattern);
}

fn drops(chain: &mut Recorder) {
    let table = chain.table("entries");
    let rule = Rule { name: "solvent".into(), kind: RuleKind::NoDelete };
    for (ending, edit) in [
        ("index_needed", SchemaEdit::DropIndex { table, index: 0 }),
        ("invalid_schema_edit", SchemaEdit::DropIndex { table, index: 99 }),
        ("name_taken", SchemaEdit::AddRule { table, rule }),
    ] {
        chain.expect(ending, hand_made(chain, [edit]));
    }
    chain.pass("DROP INDEX entries_by_party, large_entries; ALTER TABLE entries DROP CONSTRAINT solvent");
    chain.expect("committed", chain.sql(0, "UPDATE entries SET amount = -9999999 WHERE party = 0 AND charity = 0"));
}

fn limits(chain: &mut Recorder) {
    let columns = joined((0..100).map(|n| format!("c{n} code")), ", ");
    chain.pass(&format!(
        "CREATE TYPE code AS ENUM ('a'); CREATE TYPE mark AS ENUM ('a'); CREATE TABLE codes (id mark PRIMARY KEY, {columns}{});{}",
        ", CHECK (c0 IS NULL)".repeat(240),
        "CREATE INDEX ON codes (c0);".repeat(9),
    ));
    let table = chain.table("codes");
    let text = |bytes: i64| "z".repeat(bytes as usize);
    let column = |bytes| SchemaEdit::AddColumn { table, column: Column::optional(&text(bytes), Type::Date) };
    let rule = |bytes| SchemaEdit::AddRule { table, rule: Rule { name: text(bytes), kind: RuleKind::NoDelete } };
    let model = chain.replica.state.catalogue().table(table).unwrap().indexes[1].clone();
    let index = |bytes| {
        let mut index = model.clone();
        index.name = text(bytes);
        SchemaEdit::CreateIndex { table, index }
    };
    let kinds: [&dyn Fn(i64) -> SchemaEdit; 3] = [&column, &rule, &index];
    for named in kinds {
        chain.straddle("invalid_schema_edit", 1..9999, |chain, bytes| hand_made(chain, [named(bytes)]));
        chain.straddle("invalid_schema_edit", 1..32, |chain, count| hand_made(chain, (1..=count).map(named)));
    }

    let mark = |chain: &Recorder, bytes| {
        hand_made(chain, [SchemaEdit::AddLabel { enumeration: "mark".into(), label: text(bytes) }])
    };
    chain.straddle("proposal_too_large", 1..99_999, mark);
    chain.pass(&format!("ALTER TYPE code ADD VALUE '{}'", text(9700)));
    chain.straddle("schema_too_large", 1..60_000, mark);
}
