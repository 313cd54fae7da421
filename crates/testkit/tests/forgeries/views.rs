//! A server that offers every materialized view for every query. Whatever a client accepts must be the answer that a network
//! without views gives.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::sync::{Arc, LazyLock};
use troth_model::{
    Approval, Catalogue, Cursor, Datum, Ending, Moment, Order, Query, Quota, Requirement, Split, Value, Wanted, row,
};
use troth_testkit::{
    TestChain,
    forgery::{Forgery, Insider},
};
use troth_trie::MemoryStore;
use troth_verify::{AnswerBudget, Rejection};

const TABLE: &str = "CREATE TYPE flow AS ENUM ('gift', 'payment');
    CREATE TABLE t (id BIGINT PRIMARY KEY, kind flow NOT NULL, fund INTEGER NOT NULL, party BIGINT NOT NULL, memo TEXT NOT NULL,
        at TIMESTAMPTZ(0) NOT NULL, seen TIMESTAMPTZ(3) NOT NULL, amount BIGINT NOT NULL, fee NUMERIC(8, 2), region SMALLINT);";
const VIEWS: [(&str, &str); 11] = [
    ("payees", "SELECT party, count(*), sum(amount), avg(fee) FROM t WHERE kind = 'payment' GROUP BY 1"),
    ("days", "SELECT kind, day(at), fund, count(*), sum(amount), sum(fee) AS fees FROM t GROUP BY 1, 2, 3"),
    ("weeks", "SELECT week(at), fund, sum(amount) FROM t GROUP BY 1, 2"),
    ("months", "SELECT fund, month(at), count(DISTINCT party), sum(amount) FROM t GROUP BY 1, 2"),
    ("signs", "SELECT fund, amount < 0, kind, sum(amount), count(fee) FROM t GROUP BY 1, 2, 3"),
    ("memos", "SELECT memo, kind, sum(amount), sum(fee) AS fees FROM t GROUP BY 1, 2"),
    ("regions", "SELECT region, fund, sum(amount) FROM t WHERE region IS NOT NULL GROUP BY 1, 2"),
    ("large", "SELECT fund, party, sum(amount) FROM t WHERE amount > 2 GROUP BY 1, 2"),
    ("sightings", "SELECT day(seen), kind, sum(amount) FROM t GROUP BY 1, 2"),
    ("funds", "SELECT fund, party, sum(amount), sum(fee) AS fees FROM t GROUP BY 1, 2"),
    ("dropped", "SELECT fund, sum(amount) FROM t GROUP BY 1"),
];
const UNFINISHED: u8 = VIEWS.len() as u8 + 1;
const TIMES: [&str; 9] = [
    "2026-01-31 23:59:59",
    "2026-02-01 00:00:00",
    "2026-02-01 00:00:01",
    "2026-02-02 00:00:00",
    "2026-02-02 12:00:00",
    "2026-02-28 23:59:59",
    "2026-03-01 00:00:00",
    "2026-03-31 10:00:00",
    "2026-04-01 00:00:00",
];

static WITH_VIEWS: LazyLock<TestChain> = LazyLock::new(|| database(true));
static WITHOUT_VIEWS: LazyLock<TestChain> = LazyLock::new(|| database(false));
static INSIDER: LazyLock<Insider> = LazyLock::new(|| Insider::new(&WITH_VIEWS));

/// Both networks have the same rows at each height. The last view is dropped, and one more is left unfinished.
fn database(has_views: bool) -> TestChain {
    let mut schema = troth_sql::Schema::new();
    schema.read(TABLE).unwrap();
    for (name, query) in VIEWS.iter().filter(|_| has_views) {
        schema.read(&format!("CREATE MATERIALIZED VIEW {name} AS {query}")).unwrap_or_else(|error| panic!("{error}"));
    }
    let catalogue = schema.finish().with_quotas_and_governance();
    let store = Arc::new(MemoryStore::default());
    let quotas = |genesis: &mut troth_database::StateBuilder| genesis.add_quotas(|_| Quota::UNREACHABLE);
    let mut chain = TestChain::found(catalogue, store, &std::env::temp_dir(), 64 << 20, quotas).unwrap();
    let random = &mut StdRng::seed_from_u64(1);
    for block in 0..6 {
        let rows = Vec::from_iter((0..60).map(|n| random_row(random, 60 * block + n)));
        let writes = format!(
            "INSERT INTO t VALUES {}; DELETE FROM t WHERE id % 11 = {block}; UPDATE t SET fund = 1 WHERE id % 13 = {block}",
            rows.join(", ")
        );
        assert_eq!(chain.write(0, &writes), Ending::Committed);
    }
    if has_views {
        let changes = "DROP MATERIALIZED VIEW dropped; CREATE MATERIALIZED VIEW unfinished AS SELECT fund, sum(amount) FROM t GROUP BY 1";
        let proposal = chain.sign(&TestChain::key(0), chain.statements(&format!("PROPOSE 'Views' AS $$ {changes} $$")));
        chain.commit(std::slice::from_ref(&proposal));
        let id = chain.receipt(proposal.id()).unwrap().proposal.unwrap();
        let approvals =
            Vec::from_iter((0..30).map(|member| format!("'{}'", Approval::new(&TestChain::key(member), id))));
        assert_eq!(chain.write(0, &format!("APPROVE '{id}' SIGNED BY {}", approvals.join(", "))), Ending::Committed);
        assert_eq!(chain.write(0, &format!("ENACT '{id}'")), Ending::Committed);
    } else {
        chain.idle(3);
    }
    chain
}

fn random_row(random: &mut StdRng, id: i64) -> String {
    let party = random.random_range(0..25);
    let fund = random.random_range(0..4);
    let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
    // Few values make many ties, and the largest make sums that no cell could hold.
    let large = ["9223372036854775807", "-9223372036854775807", "2305843009213693952", "2305843009213693951"];
    let amount = if id % 9 == 0 { pick(&large) } else { pick(&["-2", "0", "1", "2", "3", "3"]) };
    let fee = if party < 5 { "NULL" } else { pick(&["NULL", "0.50", "1.25", "-0.50"]) };
    let [kind, memo, at, seen, region] =
        [&["gift", "payment"][..], &["", "a", "ab", "é", "b"], &TIMES, &TIMES, &["NULL", "1", "2"]].map(&mut pick);
    format!("({id}, '{kind}', {fund}, {party}, '{memo}', '{at}Z', '{seen}.5Z', {amount}, {fee}, {region})")
}

fn random_query(random: &mut StdRng) -> String {
    let counts = [1, 1, 2, 1]
        .map(|most| random.random_range(0..=most + 1).min(most + usize::from(most == 1 && random.random())));
    let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
    let keys = Vec::from_iter((0..counts[0]).map(|_| {
        pick(&[
            "party",
            "party",
            "fund",
            "fund",
            "kind",
            "memo",
            "region",
            "day(at)",
            "week(at)",
            "month(at)",
            "quarter(at)",
            "hour(at)",
            "day(seen)",
            "month(seen)",
            "amount < 0",
            "amount <= 0",
            "fund % 2",
        ])
    }));
    let conditions = Vec::from_iter((0..counts[2]).map(|_| {
        let comparison = pick(&["<", "<=", "=", "<>", ">=", ">"]);
        match pick(&["time", "number", "other", "other"]) {
            "time" => format!("{} {comparison} '{}Z'", pick(&["at", "at", "month(at)", "seen"]), pick(&TIMES)),
            "number" => format!(
                "{} {comparison} {}",
                pick(&["amount", "fund", "party", "region"]),
                pick(&["-1", "0", "2", "3"])
            ),
            _ => pick(&[
                "kind = 'payment'",
                "kind = 'payment'",
                "kind = 'gift'",
                "fund = 1",
                "fund IN (1, 2)",
                "memo LIKE 'a%'",
                "region IS NULL",
                "region IS NOT NULL",
                "(kind = 'payment' OR fund = 2)",
                "NOT (fund = 1 AND amount < 0)",
                "month(at) = '2026-02-01'",
                "day(at) = '2026-02-02'",
                "fund % 2 = 0",
                "abs(fund) = 1",
                "height(_since) > 3",
            ])
            .into(),
        }
    }));
    let figures = [
        "count(*)",
        "sum(amount)",
        "count(*)",
        "sum(amount)",
        "sum(fee)",
        "count(fee)",
        "avg(fee)",
        "count(DISTINCT party)",
        "count(DISTINCT fund)",
        "sum(DISTINCT party)",
        "max(amount)",
        "sum(amount) FILTER (WHERE fund = 1)",
    ];
    let [first, second] = [pick(&figures), pick(&figures[..9])];
    let having = Vec::from_iter((0..counts[1].saturating_sub(1) + counts[3] / 2).map(|_| {
        let bound = pick(&[
            "0",
            "3",
            "7",
            "0.5",
            "1.255",
            "-2305843009213693953",
            "2305843009213693952",
            "10000000000000000000",
        ]);
        format!("{} {} {bound}", pick(&[first, second]), pick(&["<", "<=", "=", "<>", ">=", ">"]))
    }));
    let clause = |word: &str, parts: &[String], between| {
        if parts.is_empty() { String::new() } else { format!(" {word} {}", parts.join(between)) }
    };
    let keys = Vec::from_iter(keys.into_iter().map(String::from));
    let order = format!(
        " ORDER BY {} {}",
        pick(&[first, first, second, "1"]),
        pick(&["DESC", "", "DESC NULLS LAST", "NULLS FIRST, 1 DESC"])
    );
    format!(
        "SELECT {}{} FROM t{}{}{}{}{}{}",
        pick(&["", "", "", "", "", "", "", "DISTINCT "]),
        [&keys[..], &[first.into(), second.into()]].concat().join(", "),
        pick(&["", "", "", "", "", "", "", "", "", "", "", "", "", "", " AS OF HEIGHT 4", " FOR SYSTEM_TIME ALL"]),
        clause("WHERE", &conditions, " AND "),
        clause("GROUP BY", &keys, ", "),
        clause("HAVING", &having, " AND "),
        if pick(&["", "", "", "none"]).is_empty() { &order } else { "" },
        pick(&["", " LIMIT 1", " LIMIT 3", " LIMIT 3", " LIMIT 2 OFFSET 2", " LIMIT 0"]),
    )
}

/// Few of the queries above have just the keys of some view.
fn query_that_may_be_narrowed(random: &mut StdRng) -> String {
    let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
    let shape = pick(&[
        "party|kind = 'payment'",
        "party|kind = 'payment' AND party <> 7",
        "party|fund = 1",
        "party|fund >= 1 AND fund < 3",
        "party|fund = 2 AND amount > 2",
        "party, fund|true",
        "fund, party|party < 9",
        "kind, memo|true",
        "memo|kind = 'gift'",
        "fund, day(at)|kind = 'gift'",
        "fund, month(at)|kind = 'gift'",
        "fund|kind = 'gift' AND day(at) = '2026-02-02'",
        "fund|kind = 'gift' AND month(at) = '2026-02-01'",
        "fund|kind = 'gift' AND amount >= 0",
        "fund, day(at)|kind = 'gift' AND at <= '2026-02-01'",
        "fund, day(at)|kind = 'gift' AND at <= '2026-02-28 23:59:59'",
        "day(seen), kind|true",
        "region|fund = 1 AND region > 0",
        "amount < 0, fund|kind = 'gift'",
        "amount >= 0, fund|kind = 'gift'",
        "0 > amount, kind, fund|true",
        "kind, amount <= -1|fund = 2",
        "fund, amount > -0.5|kind = 'payment'",
        "amount <> 0, fund|kind = 'gift'",
        "fund < 2, party|fund = 1",
    ]);
    let (keys, condition) = shape.split_once('|').unwrap();
    let figures = ["count(*)", "sum(amount)", "sum(amount)", "sum(fee)", "count(fee)"];
    let [first, second] = [pick(&figures), pick(&figures)];
    let (counted, others) = keys.split_once(", ").unwrap_or((keys, "true"));
    if pick(&["", "", "", "", "distinct"]) == "distinct" {
        let grouping = if others == "true" { String::new() } else { format!("GROUP BY {others}") };
        return format!("SELECT count(DISTINCT {counted}), {first} FROM t WHERE {condition} {grouping}");
    }
    let bound = pick(&["0", "3", "7", "0.5", "1.255", "2305843009213693952", "-2305843009213693953"]);
    let having = format!("{second} {} {bound}", pick(&["<", "<=", "=", "<>", ">=", ">"]));
    format!(
        "SELECT {keys}, {first} FROM t WHERE {condition} GROUP BY {keys} HAVING {} ORDER BY {} {} {}",
        [&having, &having, "true", &format!("{having} AND count(*) % 2 = 0")][pick(&["", "a", "ab", "abc"]).len()],
        pick(&[first, first, second, "1"]),
        pick(&["DESC", "", "DESC NULLS LAST", "NULLS FIRST, 1 DESC"]),
        pick(&["", "LIMIT 1", "LIMIT 3", "LIMIT 2 OFFSET 2"]),
    )
    .replace(" HAVING true", "")
}

fn query_of(sql: &str) -> Query {
    WITH_VIEWS.answer(sql, AnswerBudget::default()).next_query().unwrap().clone()
}

/// Whether a client accepts the `forgery`. It fails if the client then has another answer than the `truth`.
#[track_caller]
fn offer(sql: &str, forgery: &Forgery, truth: &[Vec<Datum>]) -> Result<(), Rejection> {
    let mut answer = WITH_VIEWS.answer(sql, AnswerBudget::default());
    let results = WITH_VIEWS.check(answer.next_query().unwrap(), &forgery.encode())?;
    answer.accept(results).unwrap();
    assert!(answer.next_query().is_none());
    assert_eq!(answer.take_rows(), truth, "{sql}: a lie was believed from {:?}", forgery.pieces[0].head);
    Ok(())
}

/// The names of the views from which a client accepts a whole proof, with a star for each that may be narrowed.
fn views_that_serve(sql: &str) -> String {
    let truth = WITHOUT_VIEWS.select(sql).rows;
    let table = query_of(sql).scans[0].table;
    let serves = |index, is_narrowed| match offer(sql, &INSIDER.prove_from_view(table, index, is_narrowed), &truth) {
        Err(rejection) => {
            assert_eq!(rejection, Rejection::UnfitView, "{sql}");
            false
        }
        Ok(()) => true,
    };
    let name = |index: u8| {
        let name = &WITH_VIEWS.catalogue().table(table).unwrap().indexes[usize::from(index)].name;
        format!("{name}{}", if serves(index, true) { "*" } else { "" })
    };
    Vec::from_iter((1..=UNFINISHED).filter(|&index| serves(index, false) || serves(index, true)).map(name)).join(" ")
}

#[test]
fn a_view_serves_only_the_queries_that_it_can_stand_for() {
    let by_day = "SELECT sum(amount) FROM t WHERE kind = 'gift' AND";
    let top = "GROUP BY 1 ORDER BY 2 DESC LIMIT 3";
    for (sql, views) in [
        // The dropped and the unfinished view have just these groups.
        ("SELECT fund, sum(amount) FROM t GROUP BY 1".into(), "days weeks months signs funds"),
        ("SELECT fund, sum(amount) FROM t AS OF HEIGHT 4 GROUP BY 1".into(), ""),
        ("SELECT fund, sum(amount) FROM t FOR SYSTEM_TIME ALL GROUP BY 1".into(), ""),
        (format!("{by_day} at >= '2026-02-01'"), "days"),
        (format!("{by_day} at > '2026-02-01'"), ""),
        (format!("{by_day} at >= '2026-02-01 00:00:01Z'"), ""),
        (format!("{by_day} at <= '2026-01-31 23:59:59Z'"), "days"),
        (format!("{by_day} at < '2026-01-31 23:59:59Z'"), ""),
        (format!("{by_day} seen < '2026-02-01'"), "sightings"),
        (format!("{by_day} seen <= '2026-01-31 23:59:59Z'"), ""),
        ("SELECT month(at), sum(amount) FROM t GROUP BY 1".into(), "days months"),
        ("SELECT week(at), sum(amount) FROM t GROUP BY 1".into(), "days weeks"),
        ("SELECT party, count(*) FROM t WHERE amount > 2 GROUP BY 1".into(), "large"),
        ("SELECT party, count(*) FROM t WHERE amount > 3 GROUP BY 1".into(), ""),
        ("SELECT party, count(*) FROM t WHERE amount > 1 GROUP BY 1".into(), ""),
        ("SELECT region, count(*) FROM t GROUP BY 1".into(), ""),
        ("SELECT region, count(*) FROM t WHERE region > 1 GROUP BY 1".into(), "regions"),
        ("SELECT fund, max(amount) FROM t GROUP BY 1".into(), ""),
        (format!("SELECT party, sum(amount) FROM t WHERE kind = 'payment' {top}"), "payees*"),
        (format!("SELECT party, sum(fee) FROM t WHERE kind = 'payment' {top}"), "payees*"),
        (format!("SELECT party, sum(amount) FROM t WHERE fund IN (1, 2) {top}"), "months funds"),
        (format!("SELECT party, sum(amount) FROM t WHERE fund = 1 {top}"), "months funds*"),
        (format!("SELECT party, sum(amount) FROM t WHERE fund = 1 AND month(at) = '2026-02-01' {top}"), "months*"),
        ("SELECT party FROM t WHERE kind = 'payment' GROUP BY 1 HAVING count(*) > 5".into(), "payees*"),
        ("SELECT count(DISTINCT party) FROM t WHERE fund = 2".into(), "months funds*"),
        ("SELECT fund, count(DISTINCT party), sum(amount) FROM t GROUP BY 1".into(), "months funds*"),
        (
            "SELECT party FROM payees ORDER BY sum DESC LIMIT 2".replace("payees", &format!("({}) p", VIEWS[0].1)),
            "payees*",
        ),
    ] {
        assert_eq!(views_that_serve(&sql), views, "{sql}");
    }
}

#[test]
fn a_limit_shortens_the_proof_of_a_view_that_groups_by_a_comparison() {
    for order in ["", "ORDER BY 2", "ORDER BY 2 DESC", "ORDER BY kind, 2 DESC, fund DESC", "ORDER BY count(fee)"] {
        let by = |key: &str| {
            views_that_serve(&format!("SELECT fund, {key}, kind, sum(amount) FROM t GROUP BY 1, 2, 3 {order} LIMIT 3"))
        };
        for key in ["amount < 0", "amount <= -1", "amount >= 0", "-1 < amount"] {
            assert_eq!(by(key), "signs*", "{key} {order}");
        }
        // Each group of these is several of the view's.
        assert_eq!(by("fund = 1"), "days signs", "{order}");
        assert_eq!(by("fund < 2 OR amount < 0"), "signs", "{order}");
    }
    let wanted = &query_of("SELECT * FROM signs LIMIT 3").scans[0].totals.clone().unwrap().wanted;
    assert!(matches!(wanted, Wanted::Some { .. }), "{wanted:?}");
}

#[test]
fn a_view_cannot_serve_a_page_or_a_side_of_an_or() {
    let query = query_of("SELECT fund, count(*) FROM t WHERE fund = 1 OR fund = 2 GROUP BY 1");
    let table = query.scans[0].table;
    let whole = INSIDER.prove_from_view(table, 2, false);
    let verdict = |query: &Query, forgery: &Forgery| INSIDER.check(query, &forgery.encode()).map(drop);
    assert_eq!(verdict(&query, &whole), Ok(()));

    let order = Order::total([], WITH_VIEWS.catalogue().table(table).unwrap(), query.scans[0].versions);
    let cursor = Cursor { order, position: vec![Value::Int(100)] };
    let mut cut = whole.clone();
    cut.pieces[0].head.end = Some(cursor.clone());
    assert_eq!(verdict(&query, &cut), Err(Rejection::UnfitView));
    let mut resumed = query.clone();
    resumed.scans[0].resume(cursor);
    assert_eq!(verdict(&resumed, &whole), Err(Rejection::UnfitView));

    let mut split = whole.clone();
    let piece = &mut split.pieces[0];
    piece.head.index = Split::INDEX;
    piece.split = Some(Split { conjunct: 0, parts: vec![(2, 1), (2, 2)] });
    piece.is_narrowed = None;
    piece.tries.push(piece.tries[0].clone());
    assert_eq!(verdict(&query, &split), Err(Rejection::UnfitView));

    let mut other = whole.clone();
    other.pieces[0].tries = INSIDER.prove_from_view(table, UNFINISHED, false).pieces[0].tries.clone();
    assert_eq!(verdict(&query, &other), Err(Rejection::WrongRoot));
    let at_its_height = Query { as_of: Moment::Height(WITH_VIEWS.header().height), ..query };
    assert_eq!(verdict(&at_its_height, &whole), Ok(()));
}

/// The planner moves limits and conditions into and out of a subquery, and what it asks of a view must follow them.
#[test]
fn a_view_changes_no_answer_of_a_query_around_the_totals() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut thrifty = WITH_VIEWS.clone();
    thrifty.budget.bytes = 6000;
    let mut cheaper = 0;
    for _ in 0..1500 {
        let inner = query_that_may_be_narrowed(random);
        let other = query_that_may_be_narrowed(random);
        let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
        let totals = "FROM t WHERE kind = 'payment' GROUP BY party";
        let figure = pick(&["count(*)", "sum(amount)", "sum(fee)", "sum(fee) * 2", "-count(*)", "sum(amount)::float"]);
        let limit = pick(&["LIMIT 1", "LIMIT 4 OFFSET 1", "OFFSET 20", "FETCH FIRST 2 ROWS WITH TIES", "LIMIT 0"]);
        let bound = pick(&["3", "3.0", "2.5", "2.5::float", "'3'", "NULL", "(SELECT 3)", "count(fee)", "1e30"]);
        let sql = match random.random_range(0..14) {
            0 => format!("SELECT count(*) FROM ({inner}) q"),
            1 => format!("SELECT * FROM ({inner}) q (a, b) WHERE b IS NOT NULL ORDER BY 2, 1 LIMIT 2"),
            2 => format!("SELECT * FROM ({inner}) q LIMIT 2 OFFSET 1"),
            3 => format!("SELECT a::text FROM ({inner}) q (a) UNION ALL SELECT a::text FROM ({other}) r (a) {limit}"),
            4 => format!("WITH q (a, b) AS ({inner}) SELECT q.a, count(*) FROM q, q r WHERE q.b = r.b GROUP BY 1"),
            5 => format!("SELECT EXISTS ({inner}), EXISTS ({other})"),
            6 => format!("SELECT DISTINCT b FROM ({inner}) q (a, b) ORDER BY 1 LIMIT 2"),
            7 => format!("SELECT party, rank() OVER (ORDER BY {figure}) {totals} ORDER BY count(*) DESC {limit}"),
            8 => format!("SELECT party, sum(count(*)) OVER () {totals} HAVING count(*) > 4 ORDER BY 1 {limit}"),
            9 => format!("SELECT DISTINCT ON (count(*)) party {totals} ORDER BY count(*), {figure} {limit}"),
            10 => format!("SELECT party {totals} HAVING {figure} > {bound} ORDER BY {figure} DESC {limit}"),
            11 => {
                format!("SELECT id FROM t WHERE party IN (SELECT party {totals} ORDER BY {figure} {limit}) ORDER BY 1")
            }
            12 => format!(
                "SELECT f, (SELECT party FROM t WHERE fund = f GROUP BY 1 ORDER BY {figure} DESC LIMIT 1),
                    (SELECT count(DISTINCT party) FROM t WHERE fund = f) FROM generate_series(0, 4) f"
            ),
            _ => {
                format!("SELECT * FROM (SELECT party, {figure} AS n {totals}) q WHERE n <= {bound} ORDER BY n {limit}")
            }
        };
        if troth_sql::parse(&sql, &[], WITHOUT_VIEWS.catalogue()).is_ok() {
            let [viewed, plain] = [&thrifty, &WITHOUT_VIEWS].map(|chain| chain.select(&sql));
            assert_eq!(viewed.rows, plain.rows, "{sql}");
            cheaper += usize::from(2 * viewed.bytes < plain.bytes);
        }
    }
    assert!(cheaper > 500, "{cheaper}");
}

/// A position in the order of the view's narrowed scan: that of one of its rows.
fn random_last(query: &Query, catalogue: &Catalogue, forgery: &Forgery, random: &mut StdRng) -> Option<Vec<Value>> {
    let table = catalogue.table(query.scans[0].table)?;
    let view = table.indexes[usize::from(forgery.pieces[0].head.index)].materialized_view(table)?;
    let requirement = Requirement::new(&query.scans[0], troth_model::Condition::TRUE, None);
    let first = requirement.over(table, &view, true)?.scan.rows?;
    let mut rows = Vec::from_iter(forgery.pieces[0].tries[0].rows().map(|(_, row)| row::values(&row)));
    first.order.sort(&mut rows);
    let most = if random.random() { 6 } else { rows.len() };
    Some(first.order.position(&row::cells(rows[..most.min(rows.len())].choose(random)?)))
}

#[test]
fn nothing_false_is_accepted_from_any_view() {
    let seed = std::env::var("TROTH_SEED").map_or(1, |seed| seed.parse().unwrap());
    println!("TROTH_SEED={seed}");
    let random = &mut StdRng::seed_from_u64(seed);
    let mut thrifty = WITH_VIEWS.clone();
    thrifty.budget.bytes = 6000;
    let [mut whole, mut narrowed, mut pruned, mut refused] = [0; 4];
    for _ in 0..2500 {
        let sql = if random.random() { random_query(random) } else { query_that_may_be_narrowed(random) };
        if troth_sql::parse(&sql, &[], WITHOUT_VIEWS.catalogue()).is_err() {
            continue;
        }
        let truth = WITHOUT_VIEWS.select(&sql).rows;
        // No index is within so small a budget, so the honest prover uses a view wherever one fits.
        assert_eq!(thrifty.select(&sql).rows, truth, "{sql}");
        let query = query_of(&sql);
        for (index, is_narrowed) in (1..=UNFINISHED).flat_map(|index| [(index, false), (index, true)]) {
            let opened = INSIDER.prove_from_view(query.scans[0].table, index, is_narrowed);
            if offer(&sql, &opened, &truth).is_err() {
                continue;
            }
            *(if is_narrowed { &mut narrowed } else { &mut whole }) += 1;
            // Each lie builds on the last one that was accepted, so the proof shrinks towards the least that is believed.
            let mut believed = opened.clone();
            for _ in 0..if is_narrowed { 24 } else { 4 } {
                let mut forgery = believed.clone();
                if is_narrowed && random.random_bool(0.3) {
                    forgery.pieces[0].head.last = random_last(&query, WITH_VIEWS.catalogue(), &opened, random);
                } else {
                    let at = random.random_range(0..forgery.trie().nodes.len());
                    forgery.trie().seal(at);
                }
                match offer(&sql, &forgery, &truth) {
                    Ok(()) => (believed, pruned) = (forgery, pruned + 1),
                    Err(_) => refused += 1,
                }
            }
        }
    }
    println!("{whole} whole and {narrowed} narrowed proofs; {pruned} edits were accepted, and {refused} refused");
    assert!(whole > 500 && narrowed > 500 && pruned > 500 && refused > 500);
}
