//! A server that suggests false percentiles, by sealing more of a trie than it should. Whatever a client accepts must be what
//! the planner of Troth 0.2.1 works out from every row.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::sync::LazyLock;
use troth_database::Budget;
use troth_model::{Cursor, Datum, Ending, Order, Percentile, Query, Value, Wanted};
use troth_sql::{Command, Dialect};
use troth_testkit::{
    TestChain,
    forgery::{Forgery, Insider, Node},
};
use troth_trie::ReadBudget;
use troth_verify::{Answer, AnswerBudget, Rejection};

const SCHEMA: &str =
    "CREATE TABLE t (id BIGINT PRIMARY KEY, fund INTEGER NOT NULL, amount BIGINT NOT NULL, fee NUMERIC(8, 2),
        at TIMESTAMPTZ(3) NOT NULL, memo TEXT);
    CREATE INDEX ON t (fund, month(at), interleave(magnitude(amount), at)) INCLUDE (fee, memo);
    CREATE INDEX ON t (fee) INCLUDE (fund, at);
    CREATE INDEX ON t (amount) WHERE fund = 1;
    CREATE MATERIALIZED VIEW amounts AS SELECT amount, count(*) FROM t WHERE fund = 2 GROUP BY 1;";

static CHAIN: LazyLock<TestChain> = LazyLock::new(database);
static INSIDER: LazyLock<Insider> = LazyLock::new(|| Insider::new(&CHAIN));

fn database() -> TestChain {
    let (mut chain, random) = (TestChain::new(SCHEMA), &mut StdRng::seed_from_u64(1));
    for block in 0..5 {
        let rows = Vec::from_iter((0..80).map(|n| {
            let (fund, spread) = (random.random_range(0..4), random.random_range(-50..5000).to_string());
            let at = format!("2026-0{}-{:02}", random.random_range(1..4), random.random_range(1..29));
            let mut pick = |choices: &[&str]| choices.choose(random).unwrap().to_string();
            let amount = pick(&[&spread, &spread, &spread, &spread, "1000", "2500", "9223372036854775807"]);
            // The last fund has no fee at all.
            let fee = if fund == 3 { "NULL".into() } else { pick(&["NULL", "0.50", "1.25", "-0.50", &spread]) };
            format!("({}, {fund}, {amount}, {fee}, '{at}', {})", 80 * block + n, pick(&["NULL", "'a'", "'é'"]))
        }));
        let edits = format!("DELETE FROM t WHERE id % 11 = {block}; UPDATE t SET amount = 7 WHERE id % 13 = {block}");
        assert_eq!(chain.write(0, &format!("INSERT INTO t VALUES {}; {edits}", rows.join(", "))), Ending::Committed);
    }
    chain
}

fn random_query(random: &mut StdRng) -> String {
    let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
    let mut percentile = || {
        let (function, value) = match pick(&["amount", "amount", "amount", "fee", "fee", "at", "memo", "-amount"]) {
            value @ ("at" | "memo") => ("disc", value),
            value => (pick(&["disc", "cont"]), value),
        };
        format!(
            "percentile_{function}({}) WITHIN GROUP (ORDER BY {value} {}){}",
            pick(&["0.5", "0.5", "0.5", "0", "1", "0.1", "0.25", "0.9", "0.999", "0.333", "NULL"]),
            pick(&["", "", "DESC", "DESC NULLS LAST"]),
            pick(&["", "", "", " FILTER (WHERE fund <> 1)", " FILTER (WHERE amount > 1000)", " FILTER (WHERE false)"]),
        )
    };
    let [first, second] = [percentile(), percentile()];
    let keys = pick(&["", "", "", "fund, ", "month(at), ", "memo, ", "fund, month(at), ", "fund % 2, ", "amount, "]);
    format!(
        "SELECT {keys}{first}{} FROM t{} WHERE {} {}",
        [String::new(), String::new(), format!(", {second}"), ", count(*), sum(fee)".into()]
            [pick(&["", "a", "ab", "abc"]).len()],
        pick(&["", "", "", " AS OF HEIGHT 4", " FOR SYSTEM_TIME ALL"]),
        pick(&["true", "true", "fund = 1", "fund = 2", "fund = 3", "at >= '2026-02-10'", "id < 3", "id < 0"]),
        match keys.strip_suffix(", ") {
            Some(keys) => format!("GROUP BY {keys} {}", pick(&["", "HAVING count(*) > 9", "ORDER BY 2, 1 LIMIT 3"])),
            None => String::new(),
        },
    )
}

/// The rows of `sql` as `dialect` plans it, from the replies of `server`.
fn answer(
    dialect: Dialect,
    sql: &str,
    mut server: impl FnMut(&Query) -> Vec<u8>,
) -> Result<Vec<Vec<Datum>>, Rejection> {
    let Ok(Command::Select(plan)) = troth_sql::parse_in(dialect, sql, &[], CHAIN.catalogue()) else { panic!("{sql}") };
    let mut answer = Answer::new(plan, AnswerBudget::default());
    while let Some(query) = answer.next_query() {
        let results = CHAIN.check(query, &server(query))?;
        answer.accept(results).unwrap();
    }
    Ok(answer.take_rows())
}

fn wants_percentiles(query: &Query) -> bool {
    query.scans[0].totals.as_ref().is_some_and(|totals| matches!(totals.wanted, Wanted::Percentiles(_)))
}

fn from_every_row(sql: &str) -> Vec<Vec<Datum>> {
    let honest = |query: &Query| {
        assert!(!wants_percentiles(query));
        CHAIN.reply(query).unwrap()
    };
    answer(Dialect::V4, sql, honest).unwrap()
}

/// Seals a few of the smaller subtrees, so that every hash still matches.
fn seal_some(forgery: &mut Forgery, random: &mut StdRng) {
    for trie in &mut forgery.pieces[0].tries {
        for _ in 0..random.random_range(1..4) {
            let branches = Vec::from_iter((0..trie.nodes.len()).filter(|&at| trie.nodes[at] == Node::Branch));
            let Some(&at) = branches.choose(random) else { break };
            trie.seal(at);
        }
    }
}

#[test]
fn honest_proofs_give_the_percentiles_of_every_row_however_they_are_cut() {
    let (mut chain, random, mut by_counts) = (database(), &mut StdRng::seed_from_u64(2), 0);
    for _ in 0..400 {
        let sql = random_query(random);
        let truth = from_every_row(&sql);
        for nodes in [Budget::DEFAULT.nodes, 200, 40] {
            chain.budget.nodes = nodes;
            assert_eq!(chain.select(&sql).rows, truth, "{sql} within {nodes} nodes");
        }
        by_counts += usize::from(wants_percentiles(chain.answer(&sql, AnswerBudget::default()).next_query().unwrap()));
    }
    assert!(by_counts > 50, "only {by_counts} began with counts");
}

#[test]
fn no_sealed_subtree_changes_a_percentile() {
    let (random, mut verdicts) = (&mut StdRng::seed_from_u64(3), [0; 2]);
    for _ in 0..600 {
        let sql = random_query(random);
        let truth = from_every_row(&sql);
        for is_opened in [false, false, true, true] {
            let mut has_lied = false;
            let liar = |query: &Query| {
                if !wants_percentiles(query) || query.scans.len() > 1 {
                    return CHAIN.reply(query).unwrap();
                }
                has_lied = true;
                let honest = INSIDER.honest(query);
                let mut forgery = if is_opened { INSIDER.opened(&honest) } else { honest };
                seal_some(&mut forgery, random);
                forgery.encode()
            };
            match answer(Dialect::default(), &sql, liar) {
                Ok(rows) => {
                    assert_eq!(rows, truth, "{sql}");
                    verdicts[0] += usize::from(has_lied);
                }
                Err(Rejection::UnsettledPercentile) => verdicts[1] += 1,
                Err(rejection) => assert!(matches!(rejection, Rejection::Incomplete { .. }), "{sql}: {rejection}"),
            }
        }
    }
    assert!(verdicts.iter().all(|&count| count > 50), "accepted and unsettled: {verdicts:?}");
}

#[test]
fn a_page_must_show_every_value() {
    let sql = "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM t";
    let query = CHAIN.answer(sql, AnswerBudget::default()).next_query().unwrap().clone();
    let honest = INSIDER.honest(&query);
    let verdict = |query: &Query, forgery: &Forgery| CHAIN.check(query, &forgery.encode()).map(drop);
    assert_eq!(verdict(&query, &honest), Ok(()));

    let order = Order::total([], CHAIN.catalogue().table(query.scans[0].table).unwrap(), query.scans[0].versions);
    let at = |id| Cursor { order: order.clone(), position: vec![Value::Int(id)] };
    let (mut cut, mut resumed) = (honest.clone(), query.clone());
    cut.pieces[0].head.end = Some(at(1000));
    resumed.scans[0].resume(at(-1));
    assert!(matches!(verdict(&query, &cut), Err(Rejection::Incomplete { .. })));
    assert!(matches!(verdict(&resumed, &honest), Err(Rejection::Incomplete { .. })));
}

#[test]
fn a_fraction_that_no_planner_sends_still_gets_a_true_proof() {
    let sql = "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM t";
    let mut query = CHAIN.answer(sql, AnswerBudget::default()).next_query().unwrap().clone();
    for fraction in [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, -0.5, 1.5, f64::MAX].map(f64::to_bits) {
        for count in [0, 4, Percentile::PER_SCAN_MAX + 1] {
            let odd = |n| Percentile { fraction, is_continuous: n % 2 == 0, descending: n % 4 < 2 };
            query.scans[0].totals.as_mut().unwrap().wanted = Wanted::Percentiles((0..count).map(odd).collect());
            CHAIN.ask(&query);
        }
    }
}

#[test]
fn the_search_soon_gives_up_indexes_that_do_not_sort_the_values() {
    let schema = "CREATE TABLE t (id BIGINT, a BIGINT NOT NULL, v BIGINT NOT NULL, PRIMARY KEY (id) INCLUDE (v));
        CREATE INDEX ON t (a) INCLUDE (v)";
    let chain = TestChain::with_rows(schema, |genesis| {
        let t = genesis.catalogue().find("t").unwrap().0;
        (0..30_000).try_for_each(|id| genesis.insert(t, [id, id * 7919 % 30_011, id * id % 10_007].map(Value::Int)))
    });
    let mut chain = chain.unwrap();
    chain.budget.nodes = 5000;
    let pages = |sql: &str| {
        let query = chain.answer(sql, AnswerBudget::default()).next_query().unwrap().clone();
        ReadBudget { pages: usize::MAX, may_wait: true }.run(|| chain.reply(&query).unwrap()).1.pages
    };
    let counting = pages("SELECT v, count(*) FROM t GROUP BY 1");
    let searching = pages("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM t");
    assert!(searching < 3 * counting, "{searching} pages against {counting}");
}
