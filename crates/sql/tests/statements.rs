//! What statements become, and how bad ones are refused. Answers are tested in the `database` crate.

use std::sync::LazyLock;

use proptest::prelude::*;
use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Datum, Expression, Measure, Operator, Sort, Statement, Value, time,
    wire,
};
use troth_sql::{Command, Formula, Kind, Plan, Schema, Splitter, TEXT_BYTES_MAX, describe, parse};

static CATALOGUE: LazyLock<Catalogue> = LazyLock::new(|| {
    let mut schema = Schema::new();
    schema.read(include_str!("../../../examples/openhand/schema.sql")).unwrap();
    schema.finish()
});

fn command(text: &str) -> Command {
    parse(text, &[], &CATALOGUE).unwrap_or_else(|error| panic!("{text}: {error}"))
}

fn plan(text: &str) -> Plan {
    let Command::Select(plan) = command(text) else { panic!("{text} is not a query") };
    plan
}

fn column(table: &str, name: &str) -> ColumnId {
    CATALOGUE.find(table).unwrap().1.column(name).unwrap()
}

fn write(statement: Statement) -> Command {
    Command::Write(troth_sql::Writes {
        statements: vec![statement],
        meaning: troth_sql::Meaning::of_plan_at(CATALOGUE.altered_at()),
    })
}

#[test]
fn an_insert_fills_in_defaults() {
    let rows =
        vec![vec![1.into(), 2.into(), "it's".into(), 0.into()], vec![i64::MIN.into(), 2.into(), "".into(), 0.into()]];
    let insert = write(Statement::Insert { table: CATALOGUE.find("funds").unwrap().0, rows });
    assert_eq!(
        command(
            "insert into FUNDS (name, id, charity) values ('it''s', 1, 1+1), (DEFAULT, -9223372036854775808, '2');"
        ),
        insert
    );
    assert_eq!(command("INSERT INTO funds VALUES (1, 2, 'it''s'), (-9223372036854775808, 2, DEFAULT)"), insert);
}

#[test]
fn a_byte_order_mark_is_passed_over() {
    assert_eq!(command("\u{feff}DELETE FROM funds"), command("DELETE FROM funds"));
}

#[test]
fn an_update_is_worked_out_by_servers() {
    let (budget, id) = (column("funds", "budget"), column("funds", "id"));
    let less = Expression::Bounded(
        troth_model::Width::Bits64,
        Operator::Subtract,
        Expression::Column(budget).into(),
        Expression::Value(500.into()).into(),
    );
    let (table, condition) =
        (CATALOGUE.find("funds").unwrap().0, Condition::Compare(id, Comparison::Greater, 7.into()));
    let update = Statement::Update { table, set: vec![(budget, less)], condition };
    assert_eq!(command("UPDATE funds SET budget = budget - 5 * 100 WHERE 7 < funds.id"), write(update));
}

#[test]
fn transactions_begin_and_end() {
    let commands = ["begin", "START TRANSACTION;", "COMMIT WORK", "rollback;"].map(command);
    let begin = Command::Begin { is_read_only: false };
    assert_eq!(commands, [begin.clone(), begin, Command::Commit, Command::Rollback]);
}

#[test]
fn times_and_parameters_are_read_by_what_they_meet() {
    let expected = command("DELETE FROM entries WHERE at >= 1772323200 AND kind = 'payment'");
    for time in ["'2026-03-01'", "'2026-03-01T01:00:00+01:00'", "TIMESTAMPTZ '2026-03-01'", "1772323200::timestamptz"] {
        assert_eq!(command(&format!("DELETE FROM entries WHERE at >= {time} AND kind = 'payment'")), expected);
    }
    let text = |text: &str| Datum::Text(text.into());
    for time in [text("2026-03-01"), Datum::Time(1_772_323_200), Datum::Integer(1_772_323_200)] {
        let bound = parse("DELETE FROM entries WHERE at >= $2 AND kind = $1", &[text("payment"), time], &CATALOGUE);
        assert_eq!(bound.as_ref(), Ok(&expected));
    }
}

#[test]
fn a_page_and_its_total_are_one_scan() {
    let plan = plan(
        "SELECT *, COUNT(*) OVER (), SUM(amount) OVER () FROM entries
         WHERE fund = 7 AND month(at) = '2026-03-01' ORDER BY amount DESC LIMIT 100 OFFSET 20",
    );
    let [fund, at, amount, id] = ["fund", "at", "amount", "id"].map(|name| column("entries", name));
    let scan = &plan.sources[0].scan;
    let edge = |comparison, day| Condition::Compare(at, comparison, time::parse(day).unwrap().into());
    let march =
        Condition::And(vec![edge(Comparison::GreaterOrEqual, "2026-03-01"), edge(Comparison::Less, "2026-04-01")]);
    assert_eq!(scan.condition, Condition::And(vec![Condition::equal(fund, 7.into()), march]));
    let rows = scan.rows.as_ref().unwrap();
    assert_eq!((&rows.order.0[..], rows.limit), (&[Sort::descending(amount), Sort::ascending(id)][..], Some(120)));
    assert_eq!(scan.totals.as_ref().unwrap().measures, [Measure::Sum(amount)]);
    assert!(plan.filter == Formula::TRUE && plan.order.is_empty());
}

#[test]
fn a_condition_on_columns_and_constants_goes_into_the_scan_in_a_form_that_prunes() {
    let mut schema = Schema::new();
    schema.read("CREATE TABLE t (id BIGINT PRIMARY KEY, open BOOLEAN, s TEXT, at TIMESTAMPTZ)").unwrap();
    let catalogue = schema.finish();
    for condition in [
        "NOT open OR NULL OR false",
        "s NOT LIKE 'a%' AND s IS NOT NULL",
        "id NOT IN (1, 2) AND id < 99999999999999999999",
        "id > 7.5 AND id <> 1e3",
        "month(at) IN ('2026-01-01', '2026-03-01') AND '2026-02-01' <> week(at)",
        "height(_since) > 7 OR height(_until) <= 9",
    ] {
        let command = parse(&format!("SELECT * FROM t WHERE {condition}"), &[], &catalogue);
        let Ok(Command::Select(plan)) = command else { panic!("{condition}: {command:?}") };
        assert_eq!(plan.filter, Formula::TRUE, "{condition}");
        assert!(!format!("{:?}", plan.sources[0].scan.condition).contains("Formula"), "{condition}");
    }
}

#[test]
fn a_join_starts_from_the_table_that_is_pinned_down() {
    let order = |text: &str| plan(text).sources.into_iter().map(|source| source.name).collect::<Vec<_>>();
    let join = "SELECT * FROM entries e JOIN funds f ON f.id = e.fund";
    assert_eq!(order(join), ["entries", "funds"]);
    assert_eq!(order(&format!("{join} WHERE f.name = 'x' AND e.kind = 'payment'")), ["funds", "entries"]);
    let pinned = plan(&format!("{join} WHERE f.id = 7"));
    assert_eq!(
        pinned.sources[0].scan.condition,
        Condition::And(vec![Condition::equal(column("entries", "fund"), Value::Int(7))])
    );
}

#[test]
fn an_error_points_at_the_mistake_and_says_how_to_mend_it() {
    for (text, place, says) in [
        ("", "", "expected SELECT"),
        ("SELEC * FROM funds", "SELEC", "expected SELECT"),
        ("SELECT * FROM", "", "a table's name"),
        ("SELECT * FROM fund", "fund", "use one of: entries, funds"),
        ("SELECT nam FROM funds", "nam", "id, charity, name, budget"),
        ("SELECT id, FROM funds", "FROM", "a value or a column"),
        ("SELECT * FROM funds WHERE name = 'abc", "'", "never closed"),
        ("SELECT * FROM funds /* ", "/*", "never closed"),
        ("SELECT * FROM funds; SELECT * FROM funds", "SELECT", "each statement"),
        ("ASSERT (SELECT budget FROM funds WHERE charity = 1) > 0", "budget", "whole primary key"),
        ("ASSERT (SELECT avg(budget) FROM funds) > 0", "avg(budget)", "cannot work this aggregate out"),
        ("ASSERT (SELECT 1 FROM funds) = 1", "1", "use EXISTS"),
        ("ASSERT EXISTS (SELECT count(*) FROM funds)", "count(*)", "cannot be used here"),
        ("ASSERT EXISTS (SELECT * FROM funds LIMIT 0)", "SELECT * FROM funds LIMIT 0", "write only"),
        (
            "ASSERT coalesce((SELECT min(id) FROM funds), 0) = 0",
            "coalesce((SELECT min(id) FROM funds), 0) = 0",
            "cannot check",
        ),
        ("GRANT KEY 'abc' TO 'Ana' WITH PROOF ''", "'abc'", "64 hex digits"),
        ("GRANT KEY 'abc' TO 'Ana';", ";", "troth key prove"),
        ("SELECT * FROM funds WHERE id IN (SELECT 1, 2)", "SELECT 1, 2", "select 1"),
        ("SELECT * FROM funds WHERE name SIMILAR TO 'a'", "SIMILAR", "use LIKE"),
        ("SELECT * FROM funds WHERE name LIKE 'a\\'", "'a\\'", "escape"),
        ("UPDATE funds SET budget = 10.50", "10.50", "whole number"),
        ("SELECT * FROM funds WHERE budget > 1x", "1x", "not a number"),
        ("SELECT * FROM funds WHERE name = 7", "7", "single quotes"),
        ("SELECT * FROM funds WHERE id", "id", "write a condition"),
        ("SELECT * FROM funds WHERE id = $1", "$1", "0 were given"),
        ("SELECT * FROM funds WHERE id = 1 / 0", "1 / 0", "divides by zero"),
        ("SELECT * FROM funds WHERE count(*) > 1", "count(*)", "HAVING"),
        ("SELECT * FROM funds LIMIT -1", "-1", "0 or more"),
        ("SELECT * FROM funds ORDER BY 5", "5", "from 1 to 4"),
        ("SELECT * FROM entries WHERE kind = 'gift'", "'gift'", "one of donation, payment"),
        ("SELECT * FROM entries WHERE at > '2026-02-30'", "'2026-02-30'", "2026-03-01"),
        ("SELECT * FROM entries WHERE year(at) = 2026", "2026", "its first day"),
        ("SELECT memo, count(*) FROM entries GROUP BY fund", "memo", "add it to GROUP BY"),
        ("SELECT sum(count(*)) FROM entries", "count(*)", "not inside another"),
        ("SELECT sum(memo) FROM entries", "memo", "BIGINT is needed"),
        ("SELECT DISTINCT fund FROM entries ORDER BY at", "at", "select it too"),
        ("SELECT count(*) OVER w FROM entries", "w", "WINDOW"),
        ("SELECT 'a\nBEGIN; -- Ana's", "SELECT 'a\nBEGIN; -- Ana's", "run into a BEGIN"),
        ("SELECT 1 AS aBEGIN;", "aBEGIN", "run into a BEGIN"),
        ("SELECT id FROM entries JOIN funds ON fund = funds.id", "id", "entries.id or funds.id"),
        ("SELECT DISTINCT ON (fund) id FROM entries ORDER BY at", "fund", "put this first"),
        ("SELECT 1 FROM entries RIGHT JOIN funds USING (fund)", "funds", "use ON"),
        ("SELECT 1 FROM entries AS OF HEIGHT 1 JOIN funds AS OF HEIGHT 2 ON fund = funds.id", "2", "one height"),
        ("INSERT INTO funds (id) VALUES (1)", "(1)", "`charity` has no default"),
        ("INSERT INTO funds (id, charity) VALUES (1, 2), (3)", "(3)", "1 values for 2 columns"),
        ("INSERT INTO funds (id, id) VALUES (1, 2)", "id", "named twice"),
        ("INSERT INTO funds VALUES (9223372036854775808, 0)", "9223372036854775808", "64 bits"),
        ("INSERT INTO funds VALUES (1, NULL)", "NULL", "may not be NULL"),
        ("INSERT INTO funds VALUES (1, 2) ON CONFLICT DO UPDATE SET id = 1", "ON CONFLICT", "(columns)"),
        ("UPDATE funds SET _since = 1", "_since", "declares no column"),
        ("DELETE FROM funds WHE", "WHE", "cut off"),
        ("DELETE FROM funds US;", "US", "cut off"),
        ("UPDATE funds SET budget = 0 FROM entries WHCOMMIT;", "WHCOMMIT", "cut off"),
        ("DELETE FROM troth_receipts", "troth_receipts", "only the network"),
    ] {
        let error = parse(text, &[], &CATALOGUE).expect_err(text);
        assert_eq!(&text[error.span.clone()], place, "{text}: {error}");
        assert!(error.to_string().contains(says), "{text}: {error}");
    }
}

#[test]
fn deep_and_long_text_is_refused_before_it_costs_much() {
    let refusal = |condition: String| {
        parse(&format!("SELECT * FROM funds WHERE {condition}"), &[], &CATALOGUE).unwrap_err().problem
    };
    for deep in ["(", "NOT ", "- ", "id + ", "abs("] {
        assert!(refusal(deep.repeat(100_000)).contains("nested"), "{deep}");
    }
    assert!(
        refusal(format!("{}id > 0{}", "(".repeat(40), ") BETWEEN false AND true".repeat(40))).contains("intricate")
    );
    assert!(refusal(" ".repeat(TEXT_BYTES_MAX)).contains("longer"));
    assert!(refusal(format!("name = '{}'", "x".repeat(200_000))).contains("too long to send"));
    assert!(refusal(["id = 1"; 2000].join(" OR ")).contains("too long to send"));
}

#[test]
fn the_deepest_condition_that_is_accepted_is_one_that_servers_decode() {
    let nested =
        |depth| format!("SELECT * FROM entries WHERE {}month(at) NOT BETWEEN 0 AND 86400", "NOT ".repeat(depth));
    let deepest = (0..100).rfind(|&depth| parse(&nested(depth), &[], &CATALOGUE).is_ok()).unwrap();
    let condition = plan(&nested(deepest)).sources.remove(0).scan.condition;
    assert_eq!(wire::decode(&wire::encode(&condition), usize::MAX, "condition"), Ok(condition));
}

#[test]
fn a_stream_is_cut_at_each_semicolon_outside_quotes_and_comments() {
    let quotes = r"SELECT 'a;''b\', E'\';''\';', $$;$$, $x$;$$;$x$, a$$, $1, date'\', ";
    let first = format!("{quotes}\"c;\" -- d;\n- 1 -- e;\r;");
    let statements = [&first, "/* e; /* f; */ ; */ g/2;", "-;", "last -- no semicolon"];
    let text = format!("{}\n ; -- only this;\n;{}{} {}", statements[0], statements[1], statements[2], statements[3]);
    for cut in 0..text.len() {
        let mut splitter = Splitter::new();
        splitter.push(&text[..cut]);
        splitter.push(&text[cut..]);
        assert!(splitter.is_mid_statement());
        splitter.finish();
        assert_eq!(std::iter::from_fn(|| splitter.next_statement()).collect::<Vec<_>>(), statements);
    }
}

const WORDS: &str = "SELECT DISTINCT FROM WHERE GROUP BY HAVING ORDER DESC LIMIT OFFSET JOIN LEFT ON AS OF HEIGHT AND OR \
    NOT IN IS NULL LIKE ESCAPE BETWEEN CASE WHEN THEN ELSE END OVER ( ) ( ) , , . * + - / % = < <> :: $0 $1 ; ' \" é 0 1 \
    170141183460469231731687303715884105727 'payment' '%' x'0' true funds entries e f id fund at amount name kind _since \
    count sum avg month round abs height coalesce date text CREATE TABLE INDEX PRIMARY KEY DEFAULT CHECK UNIQUE BIGINT";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// Starts from text that is right, since random words alone hardly get past the first.
    #[test]
    fn no_text_makes_it_panic(
        start in prop::sample::select(vec![
            "SELECT name , sum ( amount ) / 2 , count ( * ) OVER ( ) FROM entries e JOIN funds f ON f . id = fund GROUP BY 1 ORDER BY 2",
            "SELECT DISTINCT month ( at ) , round ( amount , 1 ) FROM entries WHERE height ( _since ) IN ( 1 , $1 ) AND kind LIKE '%' LIMIT 1",
            "UPDATE entries SET amount = - amount * 2 WHERE month ( at ) BETWEEN 0 AND 86400",
            "CREATE TABLE t ( id BIGINT PRIMARY KEY , at BIGINT DEFAULT 1 CHECK ( at > 0 ) ) ; CREATE INDEX ON t ( at )",
        ]),
        edits in prop::collection::vec((any::<prop::sample::Index>(), 0..2usize, prop::option::of(prop::sample::select(WORDS.split(' ').collect::<Vec<_>>()))), 1..4),
    ) {
        let mut words: Vec<&str> = start.split(' ').collect();
        for (place, removed, added) in edits {
            let place = place.index(words.len());
            words.splice(place..place + removed, added);
        }
        let text = words.join(" ");
        for error in [parse(&text, &[Datum::Integer(i128::MIN)], &CATALOGUE).err(), Schema::new().read(&text).err()].iter().flatten() {
            prop_assert!(text.get(error.span.clone()).is_some());
        }
    }
}

#[test]
fn a_parameter_without_a_value_is_described_by_what_it_meets() {
    let described = |text: &str, declared: &[Option<Kind>]| {
        let description = describe(text, declared, &CATALOGUE).unwrap_or_else(|error| panic!("{text}: {error}"));
        description.parameters.iter().map(Kind::to_string).collect::<Vec<_>>().join(" ")
    };
    let cases = [
        ("SELECT * FROM entries WHERE $1 = kind AND (at > $2 OR $2 IS NULL) LIMIT $3", "entry_kind TIMESTAMPTZ BIGINT"),
        ("SELECT date_trunc($1, at), round(avg(id), $2) FROM entries AS OF $3 GROUP BY 1", "TEXT INTEGER TIMESTAMPTZ"),
        ("INSERT INTO funds VALUES ($1, $2::int8, $3)", "BIGINT BIGINT TEXT"),
        ("UPDATE funds SET name = $1, budget = budget + $2 WHERE id IN ($3)", "TEXT BIGINT BIGINT"),
        ("ASSERT EXISTS (SELECT * FROM entries WHERE at = $1)", "TIMESTAMPTZ"),
        ("GRANT KEY $1 TO $2 WITH PROOF $3", "TEXT TEXT TEXT"),
    ];
    for (text, kinds) in cases {
        assert_eq!(described(text, &[]), kinds, "{text}");
    }
    assert_eq!(described("SELECT $2 FROM funds WHERE $1 = $2", &[None, Some(Kind::Numeric)]), "NUMERIC NUMERIC");
    assert!(describe("SELECT $0 FROM funds", &[], &CATALOGUE).is_err());
    assert!(describe("SELECT $99999999999 FROM funds", &[], &CATALOGUE).is_err());
}

#[test]
fn what_drivers_write_means_the_same_as_plain_sql() {
    assert_eq!(
        command(
            r"SELECT public.entries.id FROM public.entries WHERE kind = 'payment'::entry_kind AND memo = E'a\\b''c'"
        ),
        command(r"SELECT id FROM entries WHERE kind = 'payment' AND memo = 'a\b''c'")
    );
    assert!(parse(r"SELECT id FROM entries WHERE memo = E'a\\\x41'", &[], &CATALOGUE).is_err());
}
