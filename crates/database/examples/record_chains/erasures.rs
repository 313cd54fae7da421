//! Owners, staff and proposals erase text, with and without salts, and beside indexes that are ordered by it.

use crate::{
    recorder::{Recorder, joined, key},
    roles,
};
use std::time::Duration;
use troth_model::{
    Change, ColumnId, Condition, Erasability, Erasure, Governance, Range, Reads, Rules, SchemaChange, SchemaEdit,
    Statement, Transaction, system::erasures,
};

const SCHEMA: &str = "
    CREATE TABLE payees (
        id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, name TEXT CHECK (length(name) > 1), photo BYTEA, note TEXT,
        code TEXT UNIQUE, OWNED BY (charity));
    ALTER TABLE payees ALTER name SET ERASABLE;
    ALTER TABLE payees ALTER photo SET ERASABLE WITHOUT SALT;
    CREATE INDEX ON payees (name);
    CREATE INDEX ON payees (charity, id) WHERE note IS NOT NULL;";
const STAFF: i64 = 10;

pub fn record() -> Recorder {
    let mut chain = Recorder::with_schema(Rules::NEWEST, SCHEMA, Vec::new());
    for member in [1, 2] {
        let row = |n| format!("({}, {member}, 'Payee {n}', '\\x0{member}', 'Note {n}')", member * 1000 + n);
        let insert = format!("INSERT INTO payees VALUES {}", joined((0..400).map(row), ", "));
        chain.expect("committed", chain.sql(member, &insert));
        for n in 0..3 {
            let rename = format!("UPDATE payees SET name = 'Name {n}' WHERE charity = {member} AND id % 4 = 0");
            chain.expect("committed", chain.sql(member, &rename));
        }
    }
    chain.expect("committed", chain.sql(1, "DELETE FROM payees WHERE id = 1008"));
    by_owners(&mut chain);
    windows(&mut chain);
    chain.keep_store();
    by_proposals(&mut chain);
    chain
}

fn by_owners(chain: &mut Recorder) {
    let range = Range { table: chain.table("payees"), condition: chain.condition("payees", "id = 2001"), last: None };
    let reads = Some(Reads { height: chain.replica.header.height, ranges: vec![range] });
    chain.expect("committed", chain.sql(1, &roles::grant(chain, 1, STAFF)));
    let may_erase = format!("ALTER KEY '{}' FOR ERASE ON payees", key(STAFF).public());
    for (ending, signer, sql) in [
        ("committed", 1, "ERASE name FROM payees WHERE id = 1004"),
        ("committed", 1, "ERASE name FROM payees WHERE id = 1004"),
        ("committed", 1, "ERASE name, photo FROM payees WHERE id BETWEEN 1005 AND 1040"),
        ("committed", 1, "ERASE name FROM payees WHERE id = 1044 AND _since > 0; ERASE photo FROM payees WHERE id = 9"),
        ("not_owner", 1, "ERASE name FROM payees WHERE id = 2000"),
        ("write_out_of_scope", STAFF, "ERASE name FROM payees WHERE id = 1100"),
        ("committed", 1, &may_erase),
        ("committed", STAFF, "ERASE name FROM payees WHERE id = 1100"),
        ("committed", 1, "UPDATE payees SET note = 'Kept' WHERE id = 1005"),
        ("committed", 1, "UPDATE payees SET name = 'Back' WHERE id = 1006"),
        ("committed", 1, "DELETE FROM payees WHERE charity = 1 AND id % 2 = 1 AND erased_at(name) IS NOT NULL"),
    ] {
        chain.expect(ending, chain.sql(signer, sql));
    }
    chain.expect("conflict", Transaction { reads, ..chain.sql(2, "UPDATE payees SET note = 'Late' WHERE id = 2001") });
    for (ending, column) in [("not_erasable", "note"), ("invalid_erasure", "charity")] {
        chain.expect(ending, chain.transaction(1, vec![Statement::Erase(hand_made(chain, column))]));
    }
}

fn hand_made(chain: &Recorder, column: &str) -> Erasure {
    let (table, declared) = chain.replica.state.catalogue().find("payees").unwrap();
    let column = declared.columns.iter().position(|declared| declared.name == column).unwrap();
    Erasure { table, columns: vec![ColumnId(column as u8)], condition: Condition::TRUE }
}

/// Each erasure comes at an edge of the window that the first one opens.
fn windows(chain: &mut Recorder) {
    let (length, period, tick) = (erasures::WINDOW_LENGTH, erasures::WINDOW_PERIOD, Duration::from_millis(1));
    let opened = chain.time.after(period);
    let edges = [Duration::ZERO, length - tick, length, period - tick, period];
    let endings = ["committed", "committed", "erasure_window_closed", "erasure_window_closed", "committed"];
    for ((since, ending), id) in edges.into_iter().zip(endings).zip(2100..) {
        chain.time = opened.after(since);
        chain.expect(ending, chain.sql(2, &format!("ERASE name FROM payees WHERE id = {id}")));
    }
}

fn by_proposals(chain: &mut Recorder) {
    // The column gets its marks in this block, and the writes around the ENACT make more versions.
    let id = chain.approved("ERASE note FROM payees WHERE id BETWEEN 2200 AND 2230");
    let write = |chain: &Recorder| chain.sql(2, "UPDATE payees SET photo = '\\xff' WHERE id = 2200");
    assert_eq!(chain.commit([write(chain), chain.enactment(id), write(chain)]).endings, ["committed"; 3]);
    chain.expect("committed", write(chain));
    let Erasure { table, columns, .. } = hand_made(chain, "code");
    let edits = vec![SchemaEdit::AllowErasure { table, column: columns[0], erasability: Erasability::ByProposal }];
    let base = chain.replica.state.catalogue().schema_hash();
    chain.expect("erasure_against_rule", chain.proposal(vec![Change::Schema(SchemaChange { base, edits })]));

    chain.pass("CREATE INDEX ON payees (lower(note))");
    chain.pass("ERASE name, note FROM payees WHERE charity = 2 AND id % 8 = 0");
    for _ in 0..2 {
        chain.expect("committed", chain.govern(Governance::AdvanceJob));
    }
    chain.expect("committed", chain.sql(2, "UPDATE payees SET note = 'Again' WHERE charity = 2 AND id % 16 = 0"));
}
