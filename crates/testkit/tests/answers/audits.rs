//! Openhand's schema answers audit questions beyond the six classes without sending the rows that they cover.

use troth_database::Budget;
use troth_sql::{Command, Dialect};
use troth_testkit::{
    TestChain, openhand,
    workload::{Ledger, Scale},
};
use troth_verify::{Answer, AnswerBudget};

const COUNTRIES: &str = include_str!("../../../../examples/openhand/countries.sql");

/// Charity 2 has about 5,000 of these rows, and each donor about 200.
fn ledger(schema: &str) -> TestChain {
    let ledger = Ledger::new(1, Scale::thin(2, 30_000, 1_800_000_000));
    let test_chain = TestChain::with_rows(schema, |genesis| {
        let [funds, entries] = ["funds", "entries"].map(|name| genesis.catalogue().find(name).unwrap().0);
        ledger.funds().try_for_each(|fund| genesis.insert(funds, fund.values()))?;
        (0..ledger.scale().rows).try_for_each(|n| genesis.insert(entries, ledger.entry(n).values()))
    });
    test_chain.unwrap()
}

#[test]
fn totals_of_a_charity_a_donor_or_a_country_come_from_summaries() {
    let usual = ledger(openhand::SCHEMA);
    let by_country = ledger(&[openhand::SCHEMA, COUNTRIES].concat());
    for (test_chain, sql) in [
        (&usual, "SELECT count(*), sum(amount) FROM entries WHERE charity = 2"),
        (&usual, "SELECT * FROM entries WHERE charity = 8 AND fund = 7 AND country = 17"),
        (&usual, "SELECT count(*), sum(amount) FROM entries WHERE party = 123"),
        (&usual, "SELECT * FROM entries WHERE category = 12"),
        (&by_country, "SELECT count(*), sum(amount) FROM entries WHERE kind = 'payment' AND country = 42"),
    ] {
        let bytes = test_chain.select(sql).bytes;
        assert!(bytes < 4_000, "{bytes} bytes for {sql}");
    }
}

#[test]
fn the_example_questions_are_all_answered() {
    let test_chain = ledger(openhand::SCHEMA);
    let mut questions = troth_sql::Splitter::new();
    questions.push(include_str!("../../../../examples/openhand/audits.sql"));
    questions.finish();
    let answered = std::iter::from_fn(|| questions.next_statement()).map(|sql| test_chain.select(&sql));
    assert!(answered.filter(|answer| !answer.rows.is_empty()).count() > 10);
}

#[test]
fn openhands_views_change_no_answer_and_prove_the_greatest_payees() {
    let views =
        [openhand::VIEWS, openhand::SUMMARIES, include_str!("../../../../examples/openhand/more-views.sql")].concat();
    let [plain, viewed] = ["", &views].map(|views| ledger(&[openhand::SCHEMA, views].concat()));
    let mut questions = troth_sql::Splitter::new();
    questions.push(include_str!("../../../../examples/openhand/audits.sql"));
    questions.push(include_str!("../../../../examples/openhand/more-audits.sql"));
    questions.push(include_str!("../../../../examples/openhand/harder-audits.sql"));
    questions.finish();
    for sql in std::iter::from_fn(|| questions.next_statement()).filter(|sql| sql.contains("GROUP BY")) {
        assert_eq!(viewed.select(&sql).rows, plain.select(&sql).rows, "{sql}");
    }
    let sql = "SELECT party, sum(amount) FROM entries WHERE kind = 'payment' GROUP BY 1 ORDER BY 2 DESC LIMIT 10";
    assert_eq!(explained(&viewed, sql)[1], "payee_totals");
    assert!(viewed.select(sql).bytes < 10_000 && plain.select(sql).bytes > 100_000);
}

/// The rows of `sql`, which must be those of the same question as `plainly` puts it, and the bytes that they took.
fn bytes_if_same(test_chain: &TestChain, sql: &str, plainly: &str) -> usize {
    let answer = test_chain.select(sql);
    assert!(!answer.rows.is_empty(), "{sql}");
    assert_eq!(answer.rows, test_chain.select(plainly).rows, "{sql}");
    answer.bytes
}

/// Arithmetic hides a column from every index.
fn without_indexes(sql: &str) -> String {
    ["fund", "party", "amount", "country"].iter().fold(sql.into(), |sql: String, column| {
        ["=", ">", "<"]
            .iter()
            .fold(sql, |sql, sign| sql.replace(&format!("{column} {sign} "), &format!("{column} + 0 {sign} ")))
    })
}

fn explained(test_chain: &TestChain, sql: &str) -> Vec<String> {
    test_chain.select(&format!("EXPLAIN {sql}")).rows[0].iter().map(ToString::to_string).collect()
}

#[test]
fn questions_about_payments_take_the_index_with_the_smallest_proof() {
    let test_chain = ledger(openhand::SCHEMA);
    for (index, question) in [
        ("payments_by_country", "count(*) FROM entries WHERE PAID AND country = 42"),
        ("payments_by_country", "country, sum(amount) FROM entries WHERE PAID GROUP BY 1"),
        ("payments_by_category", "* FROM entries WHERE PAID AND category = 5 ORDER BY amount DESC LIMIT 20"),
        ("payments_by_category", "count(*) FROM entries WHERE PAID AND amount > 100000"),
        ("payments_by_charity_and_country", "country, sum(amount) FROM entries WHERE PAID AND charity = 0 GROUP BY 1"),
        ("entries_by_day", "day(at), sum(amount) FROM entries WHERE PAID GROUP BY 1"),
        ("entries_by_day", "* FROM entries WHERE kind = 'donation' ORDER BY at DESC LIMIT 20"),
        ("entries_by_party", "sum(amount) FROM entries WHERE PAID AND party = 100000077 AND country < 50"),
    ] {
        let sql = format!("SELECT {}", question.replace("PAID", "kind = 'payment'"));
        assert_eq!(explained(&test_chain, &sql)[1], index, "{sql}");
    }
}

#[test]
fn an_or_across_columns_is_proven_from_an_index_for_each_side() {
    let mut test_chain = ledger(openhand::SCHEMA);
    let either = "FROM entries WHERE party = 123 OR fund = 7";
    for sql in [
        format!("SELECT count(*), sum(amount) {either}"),
        format!("SELECT * {either} ORDER BY amount DESC LIMIT 10"),
        format!("SELECT count(*) {either} OR kind = 'payment' AND country = 3"),
    ] {
        let bytes = bytes_if_same(&test_chain, &sql, &without_indexes(&sql));
        assert!(bytes < 40_000, "{bytes} bytes for {sql}");
    }

    // The fund's 1,700 rows now take several pages, and each repeats the donor's.
    let (sql, whole) = (format!("SELECT id {either}"), test_chain.select("SELECT id FROM entries").bytes);
    let mut expected = test_chain.select(&without_indexes(&sql)).rows;
    test_chain.budget.bytes = 60_000;
    let mut paged = test_chain.select(&sql);
    assert!(paged.bytes > 60_000 && paged.bytes < whole / 10, "{} of {whole} bytes", paged.bytes);
    [&mut expected, &mut paged.rows].into_iter().for_each(|rows| rows.sort_by_key(|row| row[0].to_string()));
    assert_eq!(paged.rows, expected);
}

/// Small tables are seldom worth splitting, so the comparison with SQLite has few splits that the real prover made.
#[test]
fn any_two_sides_give_the_same_rows_in_any_order_and_any_size_of_page() {
    let mut test_chain = ledger(openhand::SCHEMA);
    let sides = ["party = 100000500", "party = 123", "fund = 30", "country = 9", "amount > 500000"];
    let shapes = [
        "* FROM entries WHERE ? ORDER BY at DESC LIMIT 50",
        "* FROM entries WHERE ? ORDER BY amount LIMIT 7",
        "id, count(*) OVER () FROM entries WHERE ? ORDER BY at LIMIT 20",
        "category, sum(amount) FROM entries WHERE ? GROUP BY 1",
    ];
    let pairs = sides.iter().enumerate().flat_map(|(n, one)| sides[n + 1..].iter().map(move |other| (one, other)));
    let mut splits = 0;
    for ((one, other), shape) in pairs.flat_map(|pair| shapes.map(|shape| (pair, shape))) {
        let sql = format!("SELECT {}", shape.replace('?', &format!("kind = 'payment' AND ({one} OR {other})")));
        test_chain.budget = Budget::DEFAULT;
        let expected = test_chain.select(&without_indexes(&sql)).rows;
        splits += usize::from(explained(&test_chain, &sql)[1].contains(','));
        for bytes in [Budget::DEFAULT.bytes, 24_000] {
            test_chain.budget.bytes = bytes;
            assert_eq!(test_chain.select(&sql).rows, expected, "{sql}");
        }
    }
    assert!(splits >= 16, "only {splits} were split");
}

#[test]
fn aggregates_with_filter_or_case_come_from_summaries() {
    let test_chain = ledger(openhand::SCHEMA);
    for sql in [
        "SELECT count(*), sum(amount) FILTER (WHERE amount > 100000) FROM entries WHERE fund = 0",
        "SELECT sum(amount) FILTER (WHERE kind = 'payment' AND country = 42) FROM entries",
        "SELECT avg(CASE WHEN kind = 'payment' AND amount > 100000 THEN amount ELSE 0 END) FROM entries WHERE fund = 0",
        "SELECT CASE WHEN amount > 100000 THEN 'large' ELSE 'small' END, count(*) FROM entries WHERE fund = 0 GROUP BY 1",
    ] {
        let bytes = bytes_if_same(&test_chain, sql, &without_indexes(sql));
        assert!(bytes < 6_000, "{bytes} bytes for {sql}");
    }
}

/// The rows of `sql` as `dialect` plans it, or why it fails, and the bytes that it took.
fn planned_by(dialect: Dialect, test_chain: &TestChain, sql: &str) -> (Result<String, String>, usize) {
    let Ok(Command::Select(plan)) = troth_sql::parse_in(dialect, sql, &[], test_chain.catalogue()) else {
        panic!("{sql} is no query")
    };
    let (mut answer, mut rows, mut bytes) = (Answer::new(plan, AnswerBudget::default()), String::new(), 0);
    while let Some(query) = answer.next_query().cloned() {
        let reply = test_chain.reply(&query).unwrap();
        bytes += reply.len();
        if let Err(error) = answer.accept(test_chain.check(&query, &reply).unwrap()) {
            return (Err(error.to_string()), bytes);
        }
        rows.extend(answer.take_rows().iter().flatten().map(|datum| format!("{datum}|")));
    }
    (Ok(rows), bytes)
}

/// The planner of saved answers of version 2 works these out row by row.
#[test]
fn signs_factors_and_other_units_do_not_hide_a_column_from_the_indexes() {
    let test_chain = ledger(openhand::SCHEMA);
    for question in [
        "sum(CASE kind WHEN 'donation' THEN amount ELSE -amount END) FROM entries WHERE fund = 0",
        "avg(amount * CASE WHEN kind = 'donation' THEN 1 END), sum(0.01 * amount) FROM entries WHERE fund = 0",
        "sum(abs(amount)), min(-amount), max(at::date) FROM entries WHERE fund = 0",
        "count(id), count(memo) FROM entries WHERE fund = 0",
        "f.name, count(e.id), sum(-amount) FROM funds f LEFT JOIN entries e ON fund = f.id AND fund = 0 \
         WHERE f.id < 2 GROUP BY 1",
        "(SELECT sum(-amount) FROM entries WHERE fund = 0)",
        "id, round(amount / 100.0, 2) AS pounds FROM entries WHERE fund = 0 ORDER BY pounds DESC LIMIT 3",
        "count(*) FROM entries WHERE fund = 0 AND amount / 100.0 >= 1000 AND 5000.005 > amount * 0.01",
    ] {
        let [(expected, bytes_of_rows), (rows, bytes)] =
            [Dialect::V2, Dialect::V3].map(|dialect| planned_by(dialect, &test_chain, &format!("SELECT {question}")));
        assert_eq!(rows.unwrap(), expected.unwrap(), "{question}");
        assert!(bytes < 10_000 && bytes_of_rows > 100_000, "{bytes} of {bytes_of_rows} bytes for {question}");
    }
}

#[test]
fn they_round_and_overflow_as_they_do_row_by_row() {
    let numbers = "NULL 0 1 -1 99 100 -12345 99999999999 999999999999 1000000000001 99999999999999995 \
                   4611686018427387904 9223372036854775807 -9223372036854775807 -9223372036854775808";
    let numbers = Vec::from_iter(numbers.split(' '));
    let mut test_chain = TestChain::new("CREATE TABLE t (id INT PRIMARY KEY, n BIGINT, d NUMERIC(18, 2), k INT);");
    let row = |id: usize| {
        let (n, k) = (numbers[id / 3], ["1", "1", ["-2", "NULL"][id % 2]][id % 3]);
        format!("({id}, {n}, ({n})::bigint / 10 * 0.01, {k})")
    };
    let rows = Vec::from_iter((0..3 * numbers.len()).map(row)).join(", ");
    assert_eq!(test_chain.write(0, &format!("INSERT INTO t VALUES {rows}")), troth_model::Ending::Committed);

    let mut questions = Vec::new();
    for formula in
        ["-?", "? * 2", "k * ?", "? * ?", "abs(?)", "? * 0.50", "round(?, -1)", "CASE k WHEN 1 THEN -? ELSE 7 END"]
    {
        questions.extend(["sum", "avg", "min", "max"].map(|function| format!("{function}({formula}) FROM t WHERE")));
    }
    for bound in ["0", "0.99", "0.995", "-123.45", "999999999.99", "9999999999.99", "1000000000000000"] {
        questions.extend(["<", "=", ">="].map(|sign| format!("count(*) FROM t WHERE ? / 100.0 {sign} {bound} AND")));
    }
    let mut failures = 0;
    for (question, column) in questions.iter().flat_map(|question| ["n", "d"].map(|column| (question, column))) {
        for end in 0..=numbers.len() {
            let sql = format!("SELECT {} id < {}", question.replace('?', column), 3 * end);
            let [expected, found] = [Dialect::V2, Dialect::V3].map(|dialect| planned_by(dialect, &test_chain, &sql).0);
            assert_eq!(found, expected, "{sql}");
            failures += usize::from(found.is_err());
        }
    }
    assert!((20..200).contains(&failures), "{failures} failed");
}

#[test]
fn explain_foresees_the_bytes_and_names_an_index_that_would_help() {
    let mut test_chain = ledger(openhand::SCHEMA);
    test_chain.budget.bytes = 200_000;
    let sql = "SELECT category, sum(amount) FROM entries WHERE kind = 'donation' AND country = 42 GROUP BY 1";
    let (said, bytes) = (explained(&test_chain, sql), test_chain.select(sql).bytes);
    let [proof_bytes, expected_bytes] = [6, 8].map(|column| said[column].parse::<usize>().unwrap());
    assert!(2 * proof_bytes < bytes && (bytes / 2..2 * bytes).contains(&expected_bytes), "{said:?} of {bytes}");
    assert_eq!(said[9], "CREATE INDEX ON entries (kind, country, category) INCLUDE (amount)");

    let helped = ledger(&format!("{}{};", openhand::SCHEMA, said[9]));
    assert!(helped.select(sql).bytes < 4_000);
    assert_eq!(helped.select(&format!("EXPLAIN {sql}")).rows[0][9], troth_model::Datum::Null);
}

/// By any other index, the guards would run out of work.
#[test]
fn a_write_searches_a_partial_index_only_within_its_condition() {
    let mut test_chain = ledger(openhand::SCHEMA);
    let count =
        |test_chain: &TestChain, rows| test_chain.select(&format!("SELECT count(*) {rows}")).rows[0][0].to_string();
    let [paid, all] =
        ["FROM entries WHERE kind = 'payment' AND country = 42", "FROM entries WHERE fund = 9 AND country = 42"];
    let guards = format!("ASSERT (SELECT count(*) {paid}) = {};", count(&test_chain, paid)).repeat(100);
    let last = format!("ASSERT (SELECT count(*) {all}) = {}", count(&test_chain, all));
    assert_eq!(test_chain.write(0, &(guards + &last)), troth_model::Ending::Committed);
}

#[test]
fn the_further_indexes_can_be_added_to_the_schema() {
    let more = ledger(&[openhand::SCHEMA, include_str!("../../../../examples/openhand/more-indexes.sql")].concat());
    let sql = "SELECT day(at), sum(amount) FROM entries WHERE fund = 0 AND kind = 'donation' GROUP BY 1";
    assert_eq!(explained(&more, sql)[1], "entries_by_fund_and_day");
}

#[test]
fn a_poll_takes_the_index_that_gathers_the_watched_rows() {
    let test_chain = ledger(openhand::SCHEMA);
    for (index, watched) in [
        ("entries_audit", "fund = 7"),
        ("entries_by_party", "party = 123"),
        ("payments_by_country", "kind = 'payment' AND country = 42"),
    ] {
        let sql = format!("SELECT * FROM entries FOR SYSTEM_TIME ALL WHERE {watched} AND (_since > 9 OR _until > 9)");
        assert_eq!(explained(&test_chain, &sql)[1], index, "{sql}");
    }
    // A partial index gathers this country's payments, but lacks its donations.
    let all = "SELECT id FROM entries FOR SYSTEM_TIME ALL WHERE country = 42";
    bytes_if_same(&test_chain, &format!("{all} AND (_since > -1 OR _until > -1)"), all);
}

#[test]
fn percentiles_come_from_counts_in_one_or_two_replies() {
    let test_chain = ledger(openhand::SCHEMA);
    let median = "percentile_cont(0.5) WITHIN GROUP (ORDER BY amount)";
    for (replies, question) in [
        (1, format!("{median} FROM entries WHERE fund = 0 AND kind = 'donation'")),
        (1, format!("{median}, {} FROM entries WHERE fund = 0", median.replace("cont(0.5", "disc(0.9"))),
        (1, format!("{median} FILTER (WHERE kind = 'payment') FROM entries WHERE charity = 0")),
        (2, format!("kind, month(at), count(*), {median} FROM entries WHERE fund = 0 GROUP BY 1, 2")),
    ] {
        let sql = format!("SELECT {question}");
        let [(expected, bytes_of_rows), (rows, bytes)] =
            [Dialect::V4, Dialect::V5].map(|dialect| planned_by(dialect, &test_chain, &sql));
        assert_eq!(rows.unwrap(), expected.unwrap(), "{sql}");
        assert!(bytes < 50_000 && bytes_of_rows > 5 * bytes, "{bytes} of {bytes_of_rows} bytes for {sql}");
        assert_eq!(test_chain.select(&sql).replies, replies, "{sql}");
    }
}
