//! Indexes that are built, and constraints that are checked, over the rows that a table already has.

use crate::{schema::schema_change, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_database::{Chunk, MemoryBudget, Snapshot, State, StateBuilder};
use troth_model::{
    ColumnId, Condition, Governance, Header, IndexState, Moment, Order, Query, Rows, Rule, RuleKind, Scan, SchemaEdit,
    Statement, TableId, Value, Versions, row,
};

pub const ROWS: i64 = 60_000;
pub const JOBS: &str = "SELECT name, status, reason FROM troth_jobs ORDER BY number";

impl Network {
    /// Member 1 has notes with the even ids below `2 * ROWS`, each with a memo of its own.
    pub fn with_notes() -> Self {
        let (catalogue, store) = (catalogue(Rules::NEWEST), Arc::new(MemoryStore::default()));
        let notes = catalogue.find("notes").unwrap().0;
        let chain = TestChain::found(catalogue, store, &std::env::temp_dir(), 64 << 20, |genesis| {
            (0..ROWS)
                .try_for_each(|n| genesis.insert(notes, [(2 * n).into(), 1.into(), format!("m{n}").as_str().into()]))?;
            genesis.add_quotas(|_| Quota::UNREACHABLE)
        });
        Self { chain: chain.unwrap() }
    }

    pub fn signed_step(&mut self) -> SignedTransaction {
        self.chain.sign(&key(2), vec![Statement::Govern(Governance::AdvanceJob)])
    }

    fn step(&mut self) {
        let step = self.signed_step();
        assert_eq!(code(&self.include(step)), COMMITTED);
    }

    pub fn pending_jobs(&self) -> usize {
        self.rows("SELECT number FROM troth_jobs WHERE status = 'pending'").len()
    }

    pub fn finish_jobs(&mut self) {
        while self.pending_jobs() > 0 {
            self.step();
        }
    }

    /// Fails unless a bulk load of every version of every row has the root of the newest header.
    pub fn assert_equals_bulk_load(&self) {
        self.bulk_loaded();
    }

    /// The store that such a load makes.
    pub fn bulk_loaded(&self) -> Arc<MemoryStore> {
        let (catalogue, store) = (self.chain.catalogue(), Arc::new(MemoryStore::default()));
        let mut builder = StateBuilder::new(store.clone(), catalogue.clone(), &std::env::temp_dir()).unwrap();
        for (id, table) in (0..).map(TableId).zip(catalogue.tables()) {
            let rows = Some(Rows { order: Order::total([], table, Versions::All), limit: None });
            for values in self.scanned(Scan { versions: Versions::All, rows, ..Scan::new(id, Condition::TRUE) }) {
                builder.restore_cells(id, &row::cells(&values)).unwrap();
            }
        }
        builder.finish_as(self.chain.header(), &[]).unwrap();
        store
    }

    /// Fails unless each of the `past` states can be copied from the newest, both anew and by updating the copy of the one before.
    pub fn assert_can_copy(&self, past: &[(Header, State)]) {
        let (newest, mut earlier) = (self.chain.state(), None);
        for (header, state) in past {
            let fresh = Arc::new(MemoryStore::default());
            let stores = [Some(fresh.clone()), earlier.replace(fresh)].into_iter().flatten();
            for (store, open) in stores.zip([Snapshot::begin, Snapshot::update]) {
                let (budget, anchor) = (MemoryBudget::of_cache(1 << 20), (header.clone(), Vec::new()));
                let mut snapshot = open(store, budget, state.catalogue().clone(), anchor).unwrap();
                while let Some(range) = snapshot.missing().pop() {
                    let bytes = newest.chunk(&range, header.height, 200_000).unwrap().unwrap();
                    let chunk = Chunk::verify(&range, header.height, newest.root(), newest.catalogue(), &bytes);
                    snapshot.apply(vec![chunk.unwrap()]).unwrap();
                }
                assert_eq!(snapshot.finish(&[]).unwrap().root(), header.state);
            }
        }
    }

    pub fn scanned(&self, mut scan: Scan) -> Vec<Vec<Value>> {
        let mut rows = Vec::new();
        loop {
            let results = self.chain.ask(&Query { as_of: Moment::Now, scans: vec![scan.clone()] });
            let piece = results.into_inner().pieces.remove(0);
            rows.extend(piece.rows);
            let Some(end) = piece.end else { return rows };
            scan.resume(end);
        }
    }
}

#[test]
fn indexes_that_are_built_beside_writes_equal_a_bulk_load_at_every_height() {
    let (mut network, mut rng) = (Network::with_notes(), StdRng::seed_from_u64(1));
    network.pass("ALTER TABLE notes ADD size BIGINT");
    for first in (0..2 * ROWS).step_by(4000) {
        let sql = format!("UPDATE notes SET size = id % 7 WHERE id >= {first} AND id < {first} + 4000");
        assert_eq!(network.run(1, &sql), COMMITTED);
    }
    let past = format!(
        "SELECT count(*), sum(owner) FROM notes AS OF HEIGHT {} WHERE size = 3",
        network.chain.header().height.0
    );
    let before = network.chain.select(&past);
    network.pass(
        "CREATE INDEX by_size ON notes (size) INCLUDE (owner); CREATE INDEX large ON notes (memo) WHERE size > 3",
    );

    let (mut blocks, mut states) = (0, Vec::new());
    while network.pending_jobs() > 0 {
        let mut block = Vec::new();
        for _ in 0..24 {
            let (id, size) = (rng.random_range(0..2 * ROWS), rng.random_range(0..7));
            let sql = match rng.random_range(0..5) {
                0 => format!("INSERT INTO notes VALUES ({id}, 1, 'new', {size})"),
                1 => format!("DELETE FROM notes WHERE id BETWEEN {id} AND {id} + 9"),
                2 => format!("UPDATE notes SET id = {} - id WHERE id BETWEEN {id} AND {id} + 9", 2 * ROWS + 1),
                3 => format!("UPDATE notes SET size = {size} WHERE id BETWEEN {id} AND {id} + 99"),
                _ => format!(
                    "UPDATE notes SET size = 6 WHERE id BETWEEN {id} AND {id} + 9; INSERT INTO notes VALUES (-1, 2)"
                ),
            };
            block.push(network.sign(1, &sql));
        }
        block.insert(12, network.signed_step());
        assert_eq!(network.chain.commit(&block), []);
        network.assert_equals_bulk_load();
        assert_eq!(network.chain.select(&past).rows, before.rows);
        states.push((network.chain.header().clone(), network.chain.state().clone()));
        blocks += 1;
    }
    network.assert_can_copy(&states);
    assert!(blocks > 3, "each index takes several steps");
    assert_eq!(network.rows(JOBS), ["by_size done ", "large done "]);
    assert!(network.chain.select(&past).bytes < before.bytes / 4, "the new index serves a height before it was made");
    assert!(network.chain.state().used_quota(2).unwrap() < 2000 * blocks, "the sender pays for no row of the index");
}

/// A member may keep up about ten steps a second.
#[test]
fn a_step_takes_over_20_000_rows_if_they_land_together() {
    for change in [
        "CREATE INDEX ON notes (owner, id)",
        "CREATE MATERIALIZED VIEW counts AS SELECT owner, count(*) FROM notes GROUP BY 1",
    ] {
        let mut network = Network::with_notes();
        network.pass(change);
        (0..ROWS / 20_000).for_each(|_| network.step());
        assert_eq!(network.rows("SELECT status, rows_done FROM troth_jobs"), [format!("done {ROWS}")], "{change}");
    }
}

#[test]
fn a_constraint_is_kept_if_every_row_meets_it_and_is_otherwise_removed() {
    for (change, breach, reason) in [
        ("ALTER TABLE notes ADD CONSTRAINT c CHECK (id < 900)", "(901, 1, 'x')", "check_violation"),
        ("ALTER TABLE notes ADD CONSTRAINT c CHECK (length(memo) < 3)", "(901, 1, 'long')", "check_violation"),
        ("ALTER TABLE notes ALTER memo SET NOT NULL", "(901, 1, NULL)", "check_violation"),
        ("ALTER TABLE notes ADD CONSTRAINT c UNIQUE (memo)", "(901, 1, 'a')", "unique_violation"),
        ("CREATE UNIQUE INDEX c ON notes (lower(memo))", "(901, 1, 'A')", "unique_violation"),
        ("ALTER TABLE notes ADD CONSTRAINT c FOREIGN KEY (memo) REFERENCES words", "(901, 1, 'x')", "missing_parent"),
        (
            "ALTER TABLE notes ADD CONSTRAINT c FOR EACH (owner) CHECK (count(*) > 0 AND count(*) < 3)",
            "(901, 1, 'x')",
            "group_violation",
        ),
    ] {
        let mut network = Network::new();
        network.pass("CREATE TABLE words (word TEXT PRIMARY KEY)");
        let breach = format!("INSERT INTO notes VALUES {breach}");
        let rows = format!(
            "INSERT INTO words VALUES ('a'), ('b'); INSERT INTO notes VALUES (1, 1, 'a'), (2, 1, 'b'); {breach}"
        );
        assert_eq!(network.run(1, &rows), COMMITTED);
        let last_job = "SELECT status, reason FROM troth_jobs ORDER BY number DESC LIMIT 1";
        network.pass(change);
        network.finish_jobs();
        assert_eq!(network.rows(last_job), [format!("failed {reason}")], "{change}");
        let removal = "DELETE FROM notes WHERE id = 901";
        for sql in [removal, &breach, removal] {
            assert_eq!(network.run(1, sql), COMMITTED, "{change}");
        }

        network.pass(change);
        network.finish_jobs();
        assert_eq!(network.rows(last_job), ["done "], "{change}");
        assert_eq!(network.run(1, &breach), reason, "{change}");
        network.assert_equals_bulk_load();
    }
}

#[test]
fn a_unique_that_fails_cannot_take_an_older_index_with_it() {
    let mut network = Network::new();
    let mut change = schema_change(&network, "ALTER TABLE notes ADD UNIQUE (memo)");
    let Some(SchemaEdit::AddRule { rule, .. }) = change.edits.last_mut() else { panic!("{change:?}") };
    rule.name = "notes_by_owner".into();
    assert_eq!(change.apply(network.chain.catalogue()).unwrap_err().code(), "name_taken");
    network.pass("DROP INDEX notes_by_owner; CREATE UNIQUE INDEX notes_by_owner ON notes (owner)");
}

#[test]
fn a_catalogue_cannot_hold_an_unchecked_rule_that_is_not_enforceable() {
    let catalogue = catalogue(Rules::NEWEST);
    let mut tables = catalogue.tables().to_vec();
    let notes = &mut tables[usize::from(catalogue.find("notes").unwrap().0.0)];
    notes.unchecked_rules.push(Rule { name: "r".into(), kind: RuleKind::Unique(vec![ColumnId(99)]) });
    assert!(catalogue.evolve(Rules::NEWEST, tables).is_err());
}

#[test]
fn no_write_can_slip_a_breach_behind_the_cursor() {
    let mut network = Network::with_notes();
    assert_eq!(network.run(1, "INSERT INTO notes VALUES (900001, 1, 'twin'), (900002, 1, 'twin')"), COMMITTED);
    network.pass("ALTER TABLE notes ADD CONSTRAINT once FOR EACH (memo) CHECK (count(*) <= 1)");
    while network.rows("SELECT rows_done FROM troth_jobs WHERE name = 'once'") == ["0"] {
        network.step();
    }
    assert_eq!(network.run(1, "INSERT INTO notes VALUES (1, 1, 'm0')"), "group_violation");
    // This leaves the group's count as it was, which would need no check under a rule that is known to hold.
    assert_eq!(network.run(1, "UPDATE notes SET id = -id WHERE id > 900000"), "group_violation");
    assert_eq!(network.run(1, "DELETE FROM notes WHERE id = 900001"), COMMITTED);
    network.finish_jobs();
    assert_eq!(network.rows(JOBS), ["notes_memo_idx done ", "once done "]);
}

#[test]
fn an_unchecked_foreign_key_protects_its_parents_and_rules_for_writers_need_no_job() {
    let mut network = Network::new();
    assert_eq!(network.run(1, "INSERT INTO notes VALUES (1, 1), (2, 1)"), COMMITTED);
    let update = network.sign(1, "UPDATE notes SET memo = 'x'");
    network.pass("ALTER TABLE notes ADD FOREIGN KEY (owner) REFERENCES notes; REVOKE UPDATE ON notes FROM PUBLIC");
    assert_eq!(network.run(1, "DELETE FROM notes WHERE id = 1"), "still_referenced");
    assert_eq!(code(&network.include(update)), "write_revoked");
    assert_eq!(network.rows(JOBS), ["notes_owner_fkey pending "]);
}

#[test]
fn a_proposal_revokes_the_updates_of_a_column_and_another_allows_them_again() {
    let mut network = Network::new();
    assert_eq!(network.run(1, "INSERT INTO notes VALUES (1, 1)"), COMMITTED);
    network.pass("REVOKE UPDATE (id) ON notes FROM PUBLIC");
    assert_eq!(network.pending_jobs(), 0);
    assert_eq!(network.run(1, "UPDATE notes SET id = 2"), "write_revoked");
    assert_eq!(network.run(1, "UPDATE notes SET memo = 'x'"), COMMITTED);
    network.pass("ALTER TABLE notes DROP CONSTRAINT notes_id_no_update");
    assert_eq!(network.run(1, "UPDATE notes SET id = 2"), COMMITTED);
}

#[test]
fn a_drop_cancels_a_half_built_index_and_frees_its_name_even_within_one_block() {
    let mut network = Network::with_notes();
    network.pass("CREATE UNIQUE INDEX by_memo ON notes (memo)");
    network.step();
    let id = network.approved("DROP INDEX by_memo; CREATE INDEX by_memo ON notes (memo, owner)");
    let block = [
        network.signed_step(),
        network.sign(0, &format!("ENACT '{id}'")),
        network.signed_step(),
        network.sign(1, "UPDATE notes SET memo = 'same' WHERE id < 9"),
    ];
    assert_eq!(network.chain.commit(&block[1..]), []);
    network.assert_equals_bulk_load();
    assert_eq!(code(&network.include(block[0].clone())), COMMITTED);
    network.finish_jobs();
    assert_eq!(network.rows(JOBS), ["by_memo cancelled ", "by_memo cancelled ", "by_memo done "]);
    assert_eq!(network.rows("SELECT count(*) FROM notes WHERE memo = 'same'"), ["5"]);
    let states = network.chain.catalogue().find("notes").unwrap().1.indexes[2..].iter().map(|index| index.state);
    assert!(states.eq([IndexState::Dropped, IndexState::Ready]));
    network.assert_equals_bulk_load();
}

#[test]
fn a_job_that_succeeds_outdates_no_proposal_and_one_that_fails_does() {
    for (check, ending) in [("id > 0", COMMITTED), ("id < 0", "schema_has_changed")] {
        let mut network = Network::new();
        assert_eq!(network.run(1, "INSERT INTO notes VALUES (1, 1)"), COMMITTED);
        network.pass(&format!("CREATE INDEX ON notes (memo); ALTER TABLE notes ADD CHECK ({check})"));
        let id = network.approved("ALTER TABLE notes ADD size INT UNIQUE");
        network.step();
        let block =
            [network.signed_step(), network.sign(0, &format!("ENACT '{id}'")), network.sign(1, "DELETE FROM notes")];
        assert_eq!(network.chain.commit(&block), []);
        assert_eq!(code(&network.chain.receipt(block[1].id()).unwrap()), ending);
        network.finish_jobs();
        network.step();
        network.assert_equals_bulk_load();
    }
}

/// A row that a step has just replaced is in its segment's tail, where a scan meets it last.
#[test]
fn jobs_run_in_order_however_many_there_are() {
    let mut network = Network::with_notes();
    network.pass("CREATE INDEX ON notes (memo)");
    for _ in 0..7 {
        network.pass(&"ALTER TABLE notes ADD CHECK (id >= 0);".repeat(32));
    }
    let mut steps = 0;
    while network.rows("SELECT status FROM troth_jobs WHERE number = 1") == ["pending"] {
        network.step();
        assert_eq!(network.run(1, "UPDATE notes SET memo = NULL WHERE id < 9"), COMMITTED);
        steps += 1;
    }
    assert!(steps > 1 && network.pending_jobs() == 7 * 32);
    network.assert_equals_bulk_load();
}

#[test]
fn a_step_shares_its_transaction_with_nothing() {
    let mut network = Network::new();
    let statements = [vec![Statement::Govern(Governance::AdvanceJob)], network.chain.statements("DELETE FROM notes")];
    let transaction = network.chain.sign(&key(1), statements.concat());
    assert_eq!(code(&network.include(transaction)), "proposal_not_alone");
}

#[test]
fn a_key_that_is_too_long_fails_its_index_and_the_constraint_that_needs_it() {
    let mut network = Network::new();
    let columns = Vec::from_iter((0..8).map(|n| format!("c{n}")));
    network.pass(&format!("CREATE TABLE wide (id INT PRIMARY KEY, {} TEXT)", columns.join(" TEXT, ")));
    let long = format!(", '{}'", "x".repeat(64)).repeat(8);
    assert_eq!(
        network.run(1, &format!("INSERT INTO wide (id) VALUES (1); INSERT INTO wide VALUES (2{long})")),
        COMMITTED
    );
    network
        .pass(&format!("CREATE UNIQUE INDEX whole ON wide ({}); CREATE INDEX short ON wide (c0)", columns.join(", ")));
    let block = [network.signed_step(), network.sign(1, "DELETE FROM wide")];
    assert_eq!(network.chain.commit(&block), []);
    network.finish_jobs();
    assert_eq!(network.rows(JOBS), ["whole failed index_key_too_large", "short done ", "whole failed "]);
    network.assert_equals_bulk_load();
}

#[test]
fn a_build_misses_no_row_of_a_primary_key_of_text_and_numbers() {
    let (mut network, mut rng) = (Network::new(), StdRng::seed_from_u64(2));
    network.pass("CREATE TABLE mixed (a TEXT, b BIGINT, c BYTEA, pad TEXT, PRIMARY KEY (a, b, c))");
    for b in -20..20 {
        let row = |n: usize| {
            format!(
                "('{}', {b}, '\\x{}', '{}')",
                "k".repeat(n % 10 * 9),
                "00".repeat(n / 10),
                "p".repeat(rng.random_range(0..3000))
            )
        };
        assert_eq!(
            network.run(1, &format!("INSERT INTO mixed VALUES {}", Vec::from_iter((0..30).map(row)).join(", "))),
            COMMITTED
        );
        assert_eq!(network.run(1, &format!("UPDATE mixed SET pad = pad WHERE a = '' AND b >= {b} - 3")), COMMITTED);
    }
    network.pass("CREATE INDEX ON mixed (b)");
    network.finish_jobs();
    assert_eq!(
        network.rows("SELECT rows_done FROM troth_jobs"),
        network.rows("SELECT count(*) FROM mixed FOR SYSTEM_TIME ALL")
    );
    network.assert_equals_bulk_load();
}

#[test]
fn an_index_or_a_rule_that_sql_could_not_have_added_is_rejected() {
    let network = Network::new();
    let mut change = schema_change(&network, "CREATE INDEX ON notes (memo)");
    let SchemaEdit::CreateIndex { table, index } = change.edits.remove(0) else { panic!("{change:?}") };
    let mut unsummarised = index.clone();
    unsummarised.condition = Some(Condition::IsNull(ColumnId(3)));
    let rule = |kind| Rule { name: "r".into(), kind };
    for edit in [
        SchemaEdit::CreateIndex { table, index: unsummarised },
        SchemaEdit::CreateIndex { table: TableId(2), index },
        SchemaEdit::AddRule { table, rule: rule(RuleKind::System) },
        SchemaEdit::AddRule { table, rule: rule(RuleKind::Unique(vec![ColumnId(4)])) },
        SchemaEdit::AddRule { table, rule: rule(RuleKind::Check(Condition::IsNull(ColumnId::UNTIL))) },
        SchemaEdit::AddRule { table: TableId(2), rule: rule(RuleKind::NoDelete) },
        SchemaEdit::AddRule { table, rule: rule(RuleKind::NoUpdateOf(ColumnId::SINCE)) },
        SchemaEdit::AddRule { table, rule: rule(RuleKind::NoUpdateOf(ColumnId(255))) },
        SchemaEdit::DropRules { table: TableId(2), name: "troth_keys_system".into() },
    ] {
        change.edits = vec![edit];
        assert_eq!(change.apply(network.chain.catalogue()), Err(Reason::InvalidSchemaEdit { number: 1 }), "{change:?}");
    }
}

#[test]
fn the_first_releases_tables_become_those_of_todays_schema_file() {
    let read = |rules, text| {
        let mut schema = troth_sql::Schema::with_rules(rules);
        schema.read(text).unwrap();
        schema.finish().with_quotas_and_governance()
    };
    let upgraded = read(Rules::V1, include_str!("../../../cli/src/cluster/default_schema_of_rules_1.sql")).upgraded();
    let store = Arc::new(MemoryStore::default());
    let chain = TestChain::found(upgraded.unwrap(), store, &std::env::temp_dir(), 64 << 20, |genesis| {
        genesis.add_quotas(|_| Quota::UNREACHABLE)
    });
    let mut network = Network { chain: chain.unwrap() };
    let proposal = include_str!("../../../../examples/openhand/indexes-since-0.1.0.sql");
    network.pass(proposal.split("$$").nth(1).unwrap());
    network.finish_jobs();
    network.adopt_the_newest_rules();
    for table in read(Rules::NEWEST, include_str!("../../../../examples/openhand/schema.sql")).tables() {
        assert_eq!(network.chain.catalogue().find(&table.name).unwrap().1, table);
    }
}

#[test]
fn a_failed_job_keeps_no_text_that_an_erasure_would_miss() {
    let shows_text = |rules| {
        let mut network = Network::under(rules);
        assert_eq!(network.run(1, "INSERT INTO notes VALUES (1, 1, 'Bob Smith'), (2, 1, 'Bob Smith')"), COMMITTED);
        network.pass("ALTER TABLE notes ADD UNIQUE (memo)");
        network.finish_jobs();
        network.pass("ERASE memo FROM notes WHERE id IN (1, 2)");
        let details = network.rows("SELECT detail FROM troth_jobs WHERE reason = 'unique_violation'");
        assert_eq!(details.len(), 1);
        details[0].contains(&String::from_iter("Bob Smith".bytes().map(|byte| format!("{byte:02x}"))))
    };
    assert_eq!([Rules::V4, Rules::V5].map(shows_text), [true, false]);
}
