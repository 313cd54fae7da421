//! Times in the files of `troth import` and `--load`.

use crate::{
    harness::{Output, Site},
    import::args,
};
use serde_json::json;

const SCHEMA: &str = "CREATE TABLE entries (id BIGINT PRIMARY KEY, at TIMESTAMPTZ, local TIMESTAMP)";

fn write_times(site: &Site, column: &str, first_id: usize, times: &[&str]) {
    let lines = times.iter().zip(first_id..).map(|(time, id)| format!("{id},{time}\n"));
    site.write("schema.sql", SCHEMA);
    site.write("times.csv", format!("id,{column}\n{}", String::from_iter(lines)));
}

fn load(site: &Site) -> Output {
    site.run(&["cluster", "init", "other", "--server", "a", "--schema", "schema.sql", "--load", "entries=times.csv"])
}

#[test]
fn a_time_that_could_be_misread_is_refused_with_its_cause() {
    let numbers = "2026 202603 4032026 260301 20260301 20260230 202603011200 01032026 20260301120000 2026030112 \
                   1900010100 2099123123 0772323200 +772323200 -772323200 0 1772323200000 \"2026\"";
    let mut cases = Vec::from_iter(numbers.split(' ').map(|number| (number, "may be a date")));
    cases.extend([
        ("46085", "spreadsheet"),
        ("\" 46085 \"", "spreadsheet"),
        ("46085.5", "spreadsheet"),
        ("1.77232E+09", "decimals"),
        ("04/03/2026", "order"),
        ("4.3.26 12:00", "order"),
        ("4-Mar-26", "by name"),
        ("2026-02-30", "does not exist"),
        ("2026-03-04 13:00 PM", "write it as"),
    ]);
    let mut site = Site::new();
    site.write("schema.sql", SCHEMA);
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    for column in ["at", "local"] {
        for (time, cause) in &cases {
            write_times(&site, column, 0, &[time]);
            load(&site).expect_complaint(&["line 2", cause]);
            let output = site.run(&args("times.csv"));
            assert!(output.code == 1 && output.stdout.contains(cause), "{time}: {}{}", output.stdout, output.stderr);
        }
    }
    for number in ["46085", "2026", "202603", "4032026", "1772323200"] {
        site.sql(&format!("INSERT INTO entries (id, at) VALUES (1, '{number}')")).expect("invalid");
    }
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[0]]));
}

#[test]
fn a_number_is_unix_seconds_if_it_cannot_be_a_date_or_on_request() {
    let plain = "1000000000 1772323200 1899123123 2026023012 2026030124 2100010100 9999999999";
    let on_request = "0 1000 46085 86400 100000 1000101 10102000 20260301 31536000 2026030112 -1000101 253370764799";
    for (times, options) in [(plain, &[][..]), (on_request, &["--unix-seconds"])] {
        let times = Vec::from_iter(times.split(' '));
        let mut site = Site::new();
        write_times(&site, "at", 0, &times);
        site.up(&[&["--servers", "1", "--schema", "schema.sql", "--load", "entries=times.csv"], options].concat());
        write_times(&site, "at", 100, &times);
        assert_eq!(site.run(&[&args("times.csv"), options].concat()).code, 0);
        let expected = Vec::from_iter(times.iter().chain(&times).map(|time| [time.parse::<i64>().unwrap()]));
        assert_eq!(site.rows("SELECT at FROM entries ORDER BY id"), json!(expected));
    }
}

#[test]
fn a_column_of_dates_without_separators_is_not_taken_for_unix_seconds() {
    let mut site = Site::new();
    site.write("schema.sql", SCHEMA);
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    let import = |options: &[&str]| site.run(&[&args("times.csv"), options].concat());
    for (times, form) in [
        ("2603041230", "YYMMDDhhmm"),
        ("2503261230 3103990915", "DDMMYYhhmm"),
        ("1503041230 1503050900 1503091745 1503110000 1504012359 1512310101", "YYMMDDhhmm"),
        ("1013261230 1014260900 1115261745 1116260000 1217262359 1231260101", "MMDDYYhhmm"),
        ("2503202612", "DDMMYYYYhh"),
    ] {
        write_times(&site, "at", 0, &Vec::from_iter(times.split(' ')));
        for output in [load(&site), import(&[]), import(&["--skip-bad-lines"])] {
            output.expect_complaint(&["column at", form, "--unix-seconds"]);
        }
    }
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[0]]));
    assert_eq!(import(&["--unix-seconds"]).code, 0);
    // The first is a unix time of 2027, and the last shows that its column holds no dates.
    for (first_id, times) in [(1, &["1801011200"][..]), (2, &["2603041230", "2603049999"])] {
        write_times(&site, "at", first_id, times);
        assert_eq!(import(&[]).code, 0);
    }
    let stored = [[2503202612u32], [1801011200], [2603041230], [2603049999]];
    assert_eq!(site.rows("SELECT at FROM entries ORDER BY id"), json!(stored));
}

#[test]
fn decimals_dates_uuids_and_fractions_of_a_second_are_read_and_shown_exactly() {
    let mut site = Site::new();
    let columns = "id UUID PRIMARY KEY, amount NUMERIC(18, 2), due DATE, code CHAR(3), at TIMESTAMPTZ";
    site.write("schema.sql", format!("CREATE TABLE entries ({columns})"));
    let file = |id: u8, amount: &str| {
        format!("id,amount,due,code,at\n{id:032},{amount},2026-03-01,GB,1969-12-31 23:59:59.75\n")
    };
    site.write("loaded.csv", file(1, "9999999999999999.99"));
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "entries=loaded.csv"]);
    for (amount, cause) in
        [("1.250", "thousands"), ("1000.005", "decimal places"), ("0.1234", "round it"), ("\"1,500\"", "comma")]
    {
        site.write("bad.csv", file(2, amount));
        let output = site.run(&args("bad.csv"));
        assert!(output.code == 1 && output.stdout.contains(cause), "{amount}: {}{}", output.stdout, output.stderr);
    }
    site.write("imported.csv", file(2, "0.0100"));
    assert_eq!(site.run(&args("imported.csv")).code, 0);

    let shown = |format: &str, sql: &str| {
        site.run(&["sql", "--network", "net/network.json", "--format", format, "-c", sql]).stdout
    };
    let id = "00000000-0000-0000-0000-000000000001";
    let first = "SELECT * FROM entries ORDER BY id LIMIT 1";
    assert!(shown("json", first).contains(&format!(r#"[["{id}",9999999999999999.99,"2026-03-01","GB ",-0.25]]"#)));
    assert!(
        shown("csv", first)
            .ends_with(&format!("{id},9999999999999999.99,2026-03-01,\"GB \",1969-12-31T23:59:59.75Z\n"))
    );
    assert!(shown("json", "SELECT sum(amount) FROM entries").contains("[[10000000000000000.00]]"));
}

/// A write is certified only if a quorum of the validators has computed the same rows.
#[test]
fn generated_values_follow_those_that_were_loaded() {
    let mut site = Site::new();
    let columns =
        "id SERIAL PRIMARY KEY, n INT, ref UUID UNIQUE DEFAULT gen_random_uuid(), at TIMESTAMPTZ DEFAULT now()";
    site.write("schema.sql", format!("CREATE TABLE entries ({columns})"));
    site.write("times.csv", "n\n7\n7\n");
    load(&site).expect_complaint(&["line 2", "no block dates"]);
    site.write("loaded.csv", "n,at\n1,2026-03-01\n1,2026-03-01\n");
    site.up(&["--servers", "4", "--schema", "schema.sql", "--load", "entries=loaded.csv"]);
    for _finished_or_not in 0..2 {
        assert_eq!(site.run(&args("times.csv")).code, 0);
    }
    site.write("chosen.csv", "id,n\n9,9\n");
    site.run(&args("chosen.csv")).expect_complaint(&["validators generate"]);
    site.sql("INSERT INTO entries (n) VALUES (8)").expect("committed");
    assert_eq!(site.rows("SELECT id, n FROM entries ORDER BY id"), json!([[1, 1], [2, 1], [3, 7], [4, 7], [5, 8]]));
    assert_eq!(site.rows("SELECT count(DISTINCT ref), count(DISTINCT at) FROM entries"), json!([[5, 3]]));
}

#[test]
fn the_rows_of_several_loaded_files_get_distinct_ids() {
    let mut site = Site::new();
    let columns = "id SERIAL PRIMARY KEY, n INT, ref UUID UNIQUE DEFAULT gen_random_uuid()";
    site.write("schema.sql", format!("CREATE TABLE entries ({columns})"));
    site.write("a.csv", "n\n10\n20\n");
    site.write("b.csv", "id,n\n,10\n7,30\n,40\n");
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "entries=a.csv", "--load", "entries=b.csv"]);
    assert_eq!(
        site.rows("SELECT id, n FROM entries ORDER BY id"),
        json!([[1, 10], [2, 20], [3, 10], [7, 30], [8, 40]])
    );
}
