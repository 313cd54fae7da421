//! A materialized view always equals its query, however a validator came by its state, and makes proofs small.

use crate::{job_recovery::damage_and_repair, jobs::JOBS, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_client::{PagedQuery, Session};
use troth_database::Database;
use troth_model::{
    Change, Condition, Ending, Governance, Measure, Range, Reads, SchemaEdit, Statement, TableId, Value,
};
use troth_sql::Command;
use troth_testkit::forgery::Insider;
use troth_trie::{MemoryBudget, Store};
use troth_verify::{AnswerBudget, AnswerError};

const GIFTS: &str = "CREATE TYPE flow AS ENUM ('gift', 'payment');
    CREATE TABLE gifts (id BIGINT PRIMARY KEY, kind flow NOT NULL, fund BIGINT NOT NULL, party BIGINT NOT NULL,
        amount BIGINT NOT NULL, fee BIGINT, memo TEXT NOT NULL DEFAULT '');
    CREATE TABLE funds (id BIGINT PRIMARY KEY, name TEXT);";
const PAYEES: &str = "CREATE MATERIALIZED VIEW payees AS
    SELECT party, count(*), sum(amount), sum(fee) AS fees FROM gifts WHERE kind = 'payment' GROUP BY party;";
const DONORS: &str = "CREATE MATERIALIZED VIEW donors AS SELECT fund, party, sum(amount) FROM gifts GROUP BY 1, 2;";
const GREATEST: &str =
    "SELECT party, sum(amount) FROM gifts WHERE kind = 'payment' GROUP BY party ORDER BY 2 DESC LIMIT 10";

/// Half of the gifts are payments, and they have 4,001 parties and 7 funds.
fn network(views: &str, rows: i64) -> Network {
    let mut schema = troth_sql::Schema::new();
    schema.read(&format!("{GIFTS}{views}")).unwrap_or_else(|error| panic!("{error}"));
    let catalogue = schema.finish().with_quotas_and_governance();
    let (gifts, _) = catalogue.find("gifts").unwrap();
    let chain =
        TestChain::found(catalogue, Arc::new(MemoryStore::default()), &std::env::temp_dir(), 64 << 20, |genesis| {
            for id in 0..rows {
                let [kind, fund, party, amount] = [id % 2, id % 7, id % 4001, id * id % 1009].map(Value::Int);
                genesis.insert(gifts, [id.into(), kind, fund, party, amount, Value::Null, "".into()])?;
            }
            genesis.add_quotas(|_| Quota::UNREACHABLE)
        });
    Network { chain: chain.unwrap() }
}

/// The last is rolled back after it has made, changed and emptied groups.
fn random_write(random: &mut StdRng, rows: i64) -> String {
    let id = random.random_range(0..rows);
    let party = [0, 1, 5000, id % 4001, id][random.random_range(0..5)];
    let amount = [i64::MAX, -i64::MAX, 0, 7][random.random_range(0..4)];
    let range = format!("WHERE id BETWEEN {id} AND {id} + 9");
    let insert = format!("INSERT INTO gifts VALUES ({}, 'payment', 1, {party}, {amount}, 3)", rows + id);
    match random.random_range(0..8) {
        0 => insert,
        1 => format!("DELETE FROM gifts {range}"),
        2 => format!("UPDATE gifts SET id = -id {range}"),
        3 => format!("UPDATE gifts SET party = {party}, amount = {amount} {range}"),
        4 => format!("UPDATE gifts SET kind = 'payment', fee = {} {range}", ["NULL", "1", "-1"][id as usize % 3]),
        5 => format!("DELETE FROM gifts WHERE id >= {rows}; {insert}"),
        6 => format!("{insert}; DELETE FROM gifts WHERE id = {}", rows + id),
        _ => format!("DELETE FROM gifts WHERE id >= {rows}; UPDATE gifts SET party = 5000 {range}; {insert}; {insert}"),
    }
}

#[test]
fn a_view_equals_its_query_after_any_writes() {
    let memos = "CREATE MATERIALIZED VIEW memos AS SELECT memo, amount < 0, count(fee) FROM gifts GROUP BY 1, 2";
    let mut network = network(&format!("{PAYEES}{DONORS}{memos}"), 600);
    let random = &mut StdRng::seed_from_u64(1);
    let mut past = Vec::new();
    for _ in 0..40 {
        let block =
            Vec::from_iter((0..random.random_range(1..12)).map(|_| network.sign(1, &random_write(random, 600))));
        assert_eq!(network.chain.commit(&block), []);
        // It adds up each view from the rows, and fails unless that gives the state's root.
        Insider::new(&network.chain);
        network.assert_equals_bulk_load();
        past.push((network.chain.header().clone(), network.chain.state().clone()));
    }
    network.assert_can_copy(&past);
    assert_eq!(network.run(1, "DELETE FROM gifts"), COMMITTED);
    Insider::new(&network.chain);
}

#[test]
fn a_view_that_is_built_beside_writes_survives_restarts_syncs_and_repairs() {
    const ROWS: i64 = 12_000;
    let mut network = network(PAYEES, ROWS);
    let random = &mut StdRng::seed_from_u64(2);
    let mut past = vec![(network.chain.header().clone(), network.chain.state().clone())];
    network.pass(&format!("{DONORS} CREATE MATERIALIZED VIEW fees AS SELECT fund, avg(fee) FROM gifts GROUP BY 1"));
    let mut store = network.bulk_loaded();
    let mut repaired = std::collections::BTreeSet::new();
    while network.pending_jobs() > 0 {
        let mut block = Vec::from_iter((0..12).map(|_| network.sign(1, &random_write(random, ROWS))));
        block.insert(random.random_range(0..12), network.signed_step());
        let parent = network.chain.header().clone();
        let time = parent.time.after(TestChain::BLOCK_INTERVAL);
        let steady = network.chain.database.execute(network.chain.state(), &parent, time, &block).unwrap();
        assert_eq!(network.chain.commit(&block), []);
        past.push((network.chain.header().clone(), network.chain.state().clone()));

        let (database, state) = Database::open(store.clone(), MemoryBudget::of_cache(200_000)).unwrap();
        let restarted = database.execute(&state, &parent, time, &block).unwrap();
        assert_eq!((restarted.state.root(), restarted.work), (network.chain.header().state, steady.work));
        database.finalize(&restarted.state, network.chain.header());
        database.limit_resident_bytes(0);
        database.limit_interior_bytes(0);
        database.save().unwrap();
        store.sync().unwrap();
        if past.len() % 2 == 0 {
            store = network.bulk_loaded();
        }
        let (gifts, table) = network.chain.catalogue().find("gifts").unwrap();
        let tries = damage_and_repair(&store, &network).into_iter().filter(|trie| trie.table == gifts);
        repaired.extend(tries.map(|trie| (trie.index, table.indexes[usize::from(trie.index)].is_ready())));
    }
    assert_eq!(network.rows(JOBS), ["donors done ", "fees done "]);
    assert!(repaired.contains(&(1, true)) && repaired.contains(&(2, false)), "{repaired:?}");
    Insider::new(&network.chain);
    network.pass("DROP MATERIALIZED VIEW payees");
    past.push((network.chain.header().clone(), network.chain.state().clone()));
    network.assert_can_copy(&past);
}

#[test]
fn a_load_adds_up_a_group_whose_rows_lie_in_many_batches() {
    let network = network(&format!("{PAYEES}{DONORS}"), 200_000);
    let catalogue = network.chain.catalogue();
    let store = Arc::new(MemoryStore::default());
    let mut builder = troth_database::StateBuilder::new(store, catalogue.clone(), &std::env::temp_dir()).unwrap();
    builder.limit_memory(16 << 20);
    for (id, table) in (0..).map(TableId).zip(catalogue.tables()) {
        let rows = Some(troth_model::Rows {
            order: troth_model::Order::total([], table, troth_model::Versions::All),
            limit: None,
        });
        let scan = troth_model::Scan {
            versions: troth_model::Versions::All,
            rows,
            ..troth_model::Scan::new(id, Condition::TRUE)
        };
        for values in network.scanned(scan) {
            builder.restore(id, &troth_model::row::encode(&troth_model::row::cells(&values))).unwrap();
        }
    }
    builder.finish_as(network.chain.header(), &[]).unwrap();
}

#[test]
fn queries_use_a_view_unasked_and_keep_their_answers() {
    let mut networks = [network(&format!("{PAYEES}{DONORS}"), 40_000), network("", 40_000)];
    for network in &mut networks {
        assert_eq!(network.run(1, "INSERT INTO funds VALUES (1, 'Wells'), (2, 'Seeds')"), COMMITTED);
    }
    let [with, without] = &networks;
    let named = "FROM gifts JOIN funds ON funds.id = fund GROUP BY name";
    for (sql, view) in [
        (GREATEST, "payees"),
        ("SELECT party, count(*) FROM gifts WHERE kind = 'payment' GROUP BY 1 HAVING sum(amount) > 4400", "payees"),
        ("SELECT count(DISTINCT party), avg(amount) FROM gifts WHERE fund = 3", "donors"),
        ("SELECT fund, count(DISTINCT party) FROM gifts GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2", "donors"),
        ("SELECT fund, sum(amount) FROM gifts GROUP BY 1", "donors"),
        ("SELECT sum(amount), sum(fee) FROM gifts WHERE kind = 'payment'", "payees"),
        (&format!("SELECT name, sum(amount) {named}"), "donors"),
        ("SELECT name, sum(amount) FROM funds JOIN gifts ON funds.id = fund GROUP BY name", "donors"),
    ] {
        let [cheap, costly] = [with, without].map(|network| network.chain.select(sql));
        assert_eq!(cheap.rows, costly.rows, "{sql}");
        println!("{} for {} bytes: {sql}", cheap.bytes, costly.bytes);
        assert!(
            cheap.replies == 1 && cheap.bytes < 25_000 && 20 * cheap.bytes < costly.bytes,
            "{sql}: {}",
            cheap.bytes
        );
        let explained = with.rows(&format!("EXPLAIN {sql}")).join("\n");
        assert!(explained.contains(&format!("the materialized view {view} has the totals")), "{explained}");
    }
    let by_name = with.chain.select("SELECT party, sum FROM payees ORDER BY sum DESC LIMIT 10");
    assert!(by_name.rows == without.chain.select(GREATEST).rows && by_name.bytes < 25_000);
}

#[test]
fn a_transaction_sees_its_own_writes_in_the_greatest_groups() {
    let network = network(PAYEES, 20_000);
    let greatest = GREATEST.replace("10", "1");
    let winner = &network.chain.select(&greatest).rows[0][0];
    let writes = format!(
        "INSERT INTO gifts VALUES (-1, 'payment', 1, {winner}, -9999); INSERT INTO gifts VALUES (-2, 'payment', 1, 7, 1)"
    );
    let mut after = Network { chain: network.chain.clone() };
    let session = &mut Session::default();
    for sql in ["BEGIN"].into_iter().chain(writes.split("; ")) {
        network.chain.run(session, sql).unwrap();
    }
    let queries = [&greatest, "SELECT count(DISTINCT party) FROM gifts WHERE kind = 'payment'"];
    let inside = queries.map(|sql| match network.chain.run(session, sql).unwrap() {
        troth_testkit::Ran::Rows { rows, .. } => rows,
        other => panic!("{other:?}"),
    });
    assert_eq!(after.run(1, &writes), COMMITTED);
    assert_eq!(inside, queries.map(|sql| after.chain.select(sql).rows));
}

#[test]
fn a_costly_query_names_the_view_that_then_serves_it() {
    let mut network = network("", 30_000);
    for sql in [GREATEST, "SELECT count(DISTINCT party) FROM gifts WHERE fund = 3 AND kind = 'gift'"] {
        let answer = network.chain.answer(sql, AnswerBudget::default());
        let error = answer.with_advice(AnswerError::TooCostly(1000), network.chain.catalogue()).to_string();
        let (_, advice) = error.split_once("what would serve it: ").unwrap();
        assert!(
            advice.starts_with("CREATE MATERIALIZED VIEW")
                && network.rows(&format!("EXPLAIN {sql}"))[0].ends_with(advice)
        );
        let before = network.chain.select(sql);
        network.pass(advice);
        assert_eq!(network.chain.select(sql).bytes / 1000, before.bytes / 1000, "the view is unfinished");
        network.finish_jobs();
        let after = network.chain.select(sql);
        assert!(after.rows == before.rows && after.bytes < 15_000, "{advice}: {}", after.bytes);
    }
}

#[test]
fn a_hot_group_aborts_nothing_and_no_sum_can_be_filled_up() {
    let mut network = network(PAYEES, 1000);
    let (gifts, table) = network.chain.catalogue().find("gifts").unwrap();
    let id = table.column("id").unwrap();
    let height = network.chain.header().height;
    let block = Vec::from_iter((0..5000).map(|n: i64| {
        let party = if n % 5 == 0 { n } else { 1 };
        let sql = format!("INSERT INTO gifts VALUES ({}, 'payment', 1, {party}, {})", 1000 + n, i64::MAX);
        let read = Range { table: gifts, condition: Condition::equal(id, (1000 + n).into()), last: None };
        let reads = Some(Reads { height, ranges: vec![read] });
        let body = troth_client::TransactionBody {
            stamped_at: None,
            meaning: Default::default(),
            computed_insert: None,
            reads,
            statements: network.chain.statements(&sql),
        };
        network.chain.sign(&key(n as u8 % 40), body)
    }));
    assert_eq!(network.chain.commit(&block), []);
    assert!(block.iter().all(|one| network.chain.receipt(one.id()).unwrap().ending == Ending::Committed));
    assert_eq!(network.rows(&GREATEST.replace("10", "1")), [format!("1 {}", 4000 * i128::from(i64::MAX) + 1)]);
    network.assert_equals_bulk_load();
}

#[test]
fn only_a_new_group_counts_against_a_quota() {
    let used_by = |views: &str, party: i64| {
        let mut network = network(views, 100);
        assert_eq!(network.run(1, &format!("INSERT INTO gifts VALUES (100, 'payment', 1, {party}, 1)")), COMMITTED);
        network.rows("SELECT * FROM troth_quotas WHERE member = 1")
    };
    assert_eq!(used_by(PAYEES, 3), used_by("", 3));
    assert_ne!(used_by(PAYEES, 4), used_by("", 4));
}

#[test]
fn a_drop_or_a_failed_job_frees_the_name() {
    let mut network =
        network(&format!("{PAYEES} CREATE VIEW big AS SELECT party FROM payees WHERE sum > 1000"), 30_000);
    let is_named = |network: &Network, name| {
        troth_sql::parse(&format!("SELECT * FROM {name}"), &[], network.chain.catalogue()).is_ok()
    };
    let big = network.rows("SELECT * FROM big");
    network.pass("DROP MATERIALIZED VIEW payees; DROP MATERIALIZED VIEW IF EXISTS other; CREATE TABLE payees (id BIGINT PRIMARY KEY)");
    assert_eq!(network.rows("SELECT * FROM big"), big);

    network.pass(DONORS);
    let step = network.signed_step();
    network.include(step);
    network.pass(&format!("DROP MATERIALIZED VIEW donors; {DONORS}"));
    assert_eq!(network.run(1, &format!("UPDATE gifts SET memo = '{}' WHERE id = 5", "x".repeat(600))), COMMITTED);
    network.pass("CREATE MATERIALIZED VIEW memos AS SELECT memo, count(*) FROM gifts GROUP BY 1");
    assert!(is_named(&network, "memos"));
    network.finish_jobs();
    assert_eq!(network.rows(JOBS), ["donors cancelled ", "donors done ", "memos failed index_key_too_large"]);
    assert!(is_named(&network, "donors") && !is_named(&network, "memos"));

    network.pass("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT NOT NULL); CREATE MATERIALIZED VIEW memos AS SELECT n FROM t GROUP BY 1");
    assert_eq!(network.run(1, "INSERT INTO t VALUES (1, 5), (2, 5)"), COMMITTED);
    network.finish_jobs();
    assert_eq!(network.rows("SELECT * FROM memos"), ["5"]);
    network.assert_equals_bulk_load();
}

#[test]
fn a_view_that_validators_could_not_keep_is_refused_with_the_reason() {
    let network = network(PAYEES, 0);
    let view = |query: &str| format!("CREATE MATERIALIZED VIEW v AS SELECT {query}");
    for (change, problem) in [
        (view("id FROM gifts"), "one table's groups"),
        (view("name, count(*) FROM gifts JOIN funds ON funds.id = fund GROUP BY 1"), "one table's groups"),
        (view("sum(amount) FROM gifts"), "from 1 to 16 keys"),
        (view("fund, max(amount) FROM gifts GROUP BY 1"), "only count, sum and avg"),
        (view("fund, sum(amount * party) FROM gifts GROUP BY 1"), "only count, sum and avg"),
        (view("fund % 2, sum(amount) FROM gifts GROUP BY 1"), "only declared columns"),
        (view("_since, count(*) FROM gifts GROUP BY 1"), "only declared columns"),
        (view("fee, count(*) FROM gifts GROUP BY 1"), "add WHERE fee IS NOT NULL"),
        (view("id, count(*) FROM gifts GROUP BY 1"), "a group for each row"),
        (view("fund FROM gifts WHERE lower(memo) = memo GROUP BY 1"), "a short condition"),
        (view("fund FROM gifts AS OF HEIGHT 1 GROUP BY 1"), "the live rows"),
        (view("member FROM troth_keys GROUP BY 1"), "a declared table"),
        (PAYEES.into(), "exists already"),
        ("CREATE INDEX payees ON gifts (fund)".into(), "exists already"),
        ("DROP INDEX payees".into(), "use DROP MATERIALIZED VIEW"),
        ("DROP MATERIALIZED VIEW gifts_pkey".into(), "no materialized view"),
    ] {
        let error = troth_sql::parse(&format!("PROPOSE 'A' AS $$ {change} $$"), &[], network.chain.catalogue());
        let error = error.expect_err(&change).to_string();
        assert!(error.contains(problem), "{change}: {error}");
    }
}

#[test]
fn validators_reject_a_view_that_sql_could_not_have_declared() {
    let mut network = network(PAYEES, 10);
    let statements = network.chain.statements(&format!("PROPOSE 'A' AS $$ {DONORS} $$"));
    let [Statement::Govern(Governance::Propose { changes, .. })] = &statements[..] else { panic!() };
    let change = changes[0].schema().unwrap().clone();
    let SchemaEdit::CreateMaterializedView { table, view } = change.edits[0].clone() else { panic!() };
    let edited = |edit: &dyn Fn(&mut troth_model::DeclaredView)| {
        let mut view = view.clone();
        edit(&mut view);
        vec![SchemaEdit::CreateMaterializedView { table, view }]
    };
    let memo = network.chain.catalogue().table(table).unwrap().column("memo").unwrap();
    let drop = |index| SchemaEdit::DropMaterializedView { table, index };
    for edits in [
        edited(&|view| view.totals.group_by.clear()),
        edited(&|view| view.totals.group_by[0].column.0 = 99),
        edited(&|view| view.totals.group_by[1] = view.totals.group_by[0].clone()),
        edited(&|view| view.totals.group_by[0].bucket = troth_model::Bucket::Period(troth_model::Period::Day)),
        edited(&|view| view.totals.group_by[0].bucket = troth_model::Bucket::Band(vec![2, 1])),
        edited(&|view| view.totals.measures.push(Measure::Sum(memo))),
        edited(&|view| view.condition = Some(Condition::IsNull(troth_model::ColumnId::UNTIL))),
        edited(&|view| view.name.clear()),
        vec![SchemaEdit::CreateMaterializedView { table: TableId(0), view: view.clone() }],
        vec![SchemaEdit::DropIndex { table, index: 1 }],
        vec![drop(0)],
        vec![drop(1), drop(1)],
    ] {
        let changes = vec![Change::Schema(troth_model::SchemaChange { base: change.base, edits: edits.clone() })];
        let transaction =
            network.chain.sign(&key(0), vec![Statement::Govern(Governance::Propose { title: "A".into(), changes })]);
        assert_eq!(code(&network.include(transaction)), "invalid_schema_edit", "{edits:?}");
    }
    // Releases that run rules 3 could not decode either edit, or a catalogue that has a view.
    assert!(network.chain.sign(&key(0), statements).check_allowed_by(Rules::V3).is_err());
    let error = troth_sql::Schema::with_rules(Rules::V3).read(&format!("{GIFTS}{PAYEES}")).unwrap_err();
    assert!(error.to_string().contains("version 4 of the rules"), "{error}");
}

#[test]
fn cascades_and_upserts_keep_a_view_exact() {
    let schema = "CREATE TABLE shares (id INT PRIMARY KEY,
            fund BIGINT NOT NULL REFERENCES funds ON DELETE CASCADE ON UPDATE CASCADE, n INT);
        CREATE MATERIALIZED VIEW held AS SELECT fund, sum(n) FROM shares GROUP BY 1";
    let mut network = network(schema, 0);
    for (write, totals) in [
        ("INSERT INTO funds (id) VALUES (1), (2)", ""),
        ("INSERT INTO shares VALUES (1, 1, 5), (2, 1, 6), (3, 2, 7)", "1 11 2 7"),
        ("UPDATE funds SET id = 3 - id", "1 7 2 11"),
        (
            "INSERT INTO shares VALUES (1, 1, 9), (4, 1, 1) ON CONFLICT (id) DO UPDATE SET n = greatest(shares.n, 9)",
            "1 8 2 15",
        ),
        ("DELETE FROM funds WHERE id = 2", "1 8"),
    ] {
        let Ok(troth_testkit::Ran::Commit(body)) = network.chain.run(&mut Session::default(), write) else {
            panic!("{write}")
        };
        let signed = network.chain.sign(&TestChain::key(1), body);
        network.chain.commit(&[signed]);
        Insider::new(&network.chain);
        let rows = network.chain.select("SELECT * FROM held ORDER BY 1").rows.concat();
        assert_eq!(Vec::from_iter(rows.iter().map(ToString::to_string)).join(" "), totals, "{write}");
    }
}

/// A query that begins again must not show a height at which `*` has other columns, or fail for a new label.
#[test]
fn a_query_returns_to_its_height_if_it_begins_again_under_another_catalogue() {
    for change in ["ALTER TABLE funds ADD COLUMN place TEXT", "ALTER TYPE flow ADD VALUE 'refund'"] {
        for more in ["1", "now() > '2000-01-01'", "(SELECT kind::text FROM gifts WHERE id = 1)"] {
            let sql = format!("SELECT *, {more} FROM (SELECT * FROM funds LIMIT 1) f CROSS JOIN ({GREATEST}) g");
            let mut network = network(PAYEES, 400);
            assert_eq!(network.run(1, "INSERT INTO funds VALUES (1, 'old')"), COMMITTED);
            let Ok(Command::Select(plan)) = troth_sql::parse(&sql, &[], network.chain.catalogue()) else { panic!() };
            let (mut reading, before) = (PagedQuery::new(plan), network.chain.header().height);
            let expected = network.chain.select(&sql).rows;
            while reading.next_query(0).unwrap().scans.len() == 1 {
                assert!(network.chain.answer_once(&mut reading).unwrap().is_empty());
            }
            network.pass(change);
            assert_eq!(network.run(1, "UPDATE funds SET name = 'new'"), COMMITTED);
            let rows = network.chain.complete(&mut reading).unwrap();
            assert_eq!((rows, reading.finish().as_of), (expected, before), "{sql} across {change}");
        }
    }
}

#[test]
fn a_job_can_fail_although_the_catalogue_has_no_room_to_record_the_name_of_its_view() {
    let view = |padding| {
        format!(
            "CREATE MATERIALIZED VIEW v AS SELECT memo, /* {} */ count(*) FROM gifts GROUP BY 1",
            "x".repeat(padding)
        )
    };
    let with_view = |padding| {
        let mut network = network(&format!("COMMENT ON TABLE gifts IS '{}';", "x".repeat(1_025_000)), 1);
        assert_eq!(network.run(1, &format!("UPDATE gifts SET memo = '{}'", "x".repeat(600))), COMMITTED);
        network.pass(&view(padding));
        network
    };
    let mut network = with_view(Catalogue::BYTES_MAX - with_view(0).chain.catalogue().bytes().len());
    assert_eq!(network.chain.catalogue().bytes().len(), Catalogue::BYTES_MAX);
    network.finish_jobs();
    assert_eq!(network.rows(JOBS), ["v failed index_key_too_large"]);
    assert!(network.chain.catalogue().annotations().view("v").is_none());
}
