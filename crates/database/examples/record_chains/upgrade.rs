//! A network of rules 1 comes to rules 2, stands idle, comes to rules 3 and 4, and at last ends an epoch for rules that this release lacks.

use crate::{
    epochs,
    recorder::{FOUNDERS, Recorder, key},
    roles,
};
use troth_model::{Governance, Rules, Statement};

const SCHEMA: &str = "
    CREATE TYPE kind AS ENUM ('gift');
    CREATE TABLE entries (id BIGINT PRIMARY KEY, fund BIGINT, amount BIGINT, at TIMESTAMPTZ, kind kind);
    ALTER TABLE entries ADD FOR EACH (fund) CHECK (sum(amount) >= 0);";

pub fn record() -> Recorder {
    let mut chain = Recorder::with_schema(Rules::V1, SCHEMA, Vec::new());
    let proof = key(10).prove_possession(chain.recording.network, 1);
    chain.expect("committed", chain.sql(1, &format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{proof}'", key(10).public())));
    writes(&mut chain, 1, "wrong_column_count");
    chain.close();
    chain.commit([]);
    writes(&mut chain, 2, "committed");
    chain.pass("ALTER TYPE kind ADD VALUE 'fee'; ALTER TABLE entries ADD token UUID");
    let insert = "INSERT INTO entries VALUES (3, 1, -1, now(), 'fee', gen_random_uuid())";
    chain.expect("committed", chain.sql(10, insert));

    // The headers of these blocks fill several segments.
    for _ in 0..1200 {
        chain.commit([]);
    }
    chain.keep_store();
    chain.pass("SET RULES 2");
    chain.commit([]);

    // What rules 2 have allowed stays as it is under rules 3.
    let granted_and_revoked = format!("{}; REVOKE KEY '{}'", roles::grant(&chain, 1, 11), key(11).public());
    chain.expect("committed", chain.sql(1, &granted_and_revoked));
    chain.expect("committed", chain.sql(1, &roles::grant(&chain, 1, FOUNDERS.end - 1)));
    set_rules(&mut chain, 3);
    chain.commit([]);
    chain.expect("committed", chain.sql(FOUNDERS.end - 1, "DELETE FROM entries WHERE id = 3"));
    chain.expect("committed", chain.sql(1, &roles::grant(&chain, 1, 11)));
    writes(&mut chain, 4, "committed");

    // Rules 4 bind this pending job to ids, which the rename then shows.
    chain.pass("CREATE INDEX ON entries (amount)");
    set_rules(&mut chain, 4);
    chain.commit([]);
    writes(&mut chain, 5, "committed");
    chain.pass("ALTER TABLE entries RENAME TO ledger");
    chain.expect("committed", chain.govern(Governance::AdvanceJob));
    set_rules(&mut chain, Rules::NEWEST.version + 1);
    chain
}

fn set_rules(chain: &mut Recorder, rules: u16) {
    let id = chain.approved(&format!("SET RULES {rules}"));
    for (ending, ready) in [("too_few_servers_ready", 2), ("committed", 3)] {
        epochs::announce(chain, FOUNDERS.start..FOUNDERS.start + ready, rules);
        chain.expect(ending, chain.enactment(id));
    }
}

/// The two versions differ in the price of the first, and in the ending of the second.
fn writes(chain: &mut Recorder, id: i64, ending_of_short_row: &str) {
    chain.expect("committed", chain.sql(10, &format!("INSERT INTO entries VALUES ({id}, 1, 5, '2026-03-01', 'gift')")));
    let short_row = Statement::Insert { table: chain.table("entries"), rows: vec![vec![(-id).into()]] };
    chain.expect(ending_of_short_row, chain.transaction(10, vec![short_row]));
}
