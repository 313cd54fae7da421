//! `troth import` stores no part of a file that it cannot read, and no part of a group.

use crate::{
    harness::{Output, Site, until},
    import::{args, skipping},
};
use serde_json::json;
use std::{io::Write, process::Stdio};
use troth_model::{Statement, Value};

pub const BALANCED: &str = ", FOR EACH (entry) CHECK (sum(amount) = 0)";

pub fn site(rules: &str) -> Site {
    let mut site = Site::new();
    let columns = "id BIGINT PRIMARY KEY, entry BIGINT, amount BIGINT NOT NULL, tag TEXT";
    site.write("schema.sql", format!("CREATE TABLE entries ({columns} {rules});"));
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    site
}

/// Each line holds an entry, an amount and a tag. Its id is its number in the file, which starts from 2.
pub fn csv(lines: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let lines = lines.into_iter().zip(2..).map(|(line, id)| format!("{id},{}\n", line.as_ref()));
    format!("id,entry,amount,tag\n{}", String::from_iter(lines))
}

/// So many sound entries, numbered from 1000, with all the debits first and then all the credits.
fn debits_then_credits(entries: i64) -> impl Iterator<Item = String> {
    (0..2 * entries).map(move |n| format!("{0},{1},t{0}", 1000 + n % entries, n / entries * 14 - 7))
}

/// Puts more sound lines between the two parts than one transaction holds.
pub fn far_apart(start: &[&str], end: &[&str]) -> String {
    let owned = |lines: &[&str]| Vec::from_iter(lines.iter().map(|line| line.to_string()));
    csv(owned(start).into_iter().chain(debits_then_credits(3000)).chain(owned(end)))
}

pub fn count(site: &Site) -> u64 {
    site.rows("SELECT count(*) FROM entries")[0][0].as_u64().unwrap()
}

pub fn bad_lines(output: &Output) -> Vec<u64> {
    let mut lines = Vec::from_iter(output.stdout.lines().map(|line| line[5..line.find(':').unwrap()].parse().unwrap()));
    lines.sort();
    assert_eq!(output.code, i32::from(!lines.is_empty()), "{}", output.stderr);
    lines
}

#[test]
fn a_file_in_other_units_sends_nothing() {
    let site = site("");
    site.write("a.csv", far_apart(&["1,50,"], &["2,12.5,", "3,2000,", "4,\"£1,200.00\","]));
    let output = site.run(&args("a.csv"));
    assert_eq!(bad_lines(&output), [6003, 6005]);
    assert_eq!(output.stdout.matches("units may differ").count(), 2, "{}", output.stdout);
    assert!(output.stderr.contains("Nothing was imported"), "{}", output.stderr);
    site.write("b.csv", csv(["1,50,", "2,1,\"open"]));
    site.run(&args("b.csv")).expect_complaint(&["line 3", "never closed", "Nothing was imported"]);
    assert_eq!(site.rows("SELECT count(*) FROM troth_receipts"), json!([[0]]));

    assert_eq!(bad_lines(&site.run(&skipping("a.csv"))), [6003, 6005]);
    assert_eq!(count(&site), 6002);
}

#[test]
fn a_pipe_is_checked_whole_and_imported_once() {
    let site = site("");
    let pipe = |name, text: String| {
        let mut import = site.troth(&args(name)).stdin(Stdio::piped()).spawn().unwrap();
        import.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
        import.wait().unwrap().code().unwrap()
    };
    assert_eq!(pipe("-", far_apart(&[], &["1,12.5,"])), 1);
    assert_eq!(count(&site), 0);
    for name in ["-", "/dev/stdin"] {
        assert_eq!(pipe(name, far_apart(&[], &["1,1250,"])), 0);
        assert_eq!(count(&site), 6001);
    }
}

/// Entry 1 and the entry NULL are sound. Entry 2 is not, though two of its lines balance.
#[test]
fn an_entry_is_stored_whole_or_not_at_all_wherever_its_lines_lie() {
    let site = site(BALANCED);
    let start = [&["2,5,", "2,-5,", ",3,"][..], &["1,5,", "1,-5,"].repeat(10), &["1,100,"]].concat();
    site.write("a.csv", far_apart(&start, &["2,1,", ",-3,", "1,-100,"]));
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [2, 3, 6026]);
    assert_eq!(site.rows("SELECT entry, count(*) FROM entries WHERE entry < 9 GROUP BY entry"), json!([[1, 22]]));
    assert_eq!(count(&site), 6024);
}

/// Tags link entry 1 to entry 2, and entry 3 to entry 4, which does not balance.
#[test]
fn groups_that_two_rules_link_are_stored_together() {
    let site = site(&format!("{BALANCED}, FOR EACH (tag) CHECK (sum(amount) = 0)"));
    let start = ["3,1,c", "3,-1,c", "1,5,a", "1,-5,b"];
    site.write("a.csv", far_apart(&start, &["4,0,c", "4,1,d", "2,-5,a", "2,5,b"]));
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [2, 3, 6006, 6007]);
    assert_eq!(count(&site), 6004);
}

#[test]
fn a_skipped_line_takes_its_group_with_it() {
    let site = site(BALANCED);
    for unknown_group in ["one,5,", "1,5", "1,5,\"open"] {
        site.write("a.csv", csv(["1,5,", "1,-5,", unknown_group]));
        let output = site.run(&skipping("a.csv"));
        assert!(output.code == 1 && output.stderr.contains("cannot be skipped"), "{}", output.stderr);
    }
    assert_eq!(count(&site), 0);
    site.write("a.csv", far_apart(&["1,5,", "1,-5,"], &["1,0.5,", "1,-0.5,"]));
    assert_eq!(bad_lines(&site.run(&skipping("a.csv"))), [2, 3, 6004, 6005]);
    assert_eq!(count(&site), 6000);
}

#[test]
fn a_group_too_large_for_a_transaction_is_refused_before_anything_is_sent() {
    let site = site(BALANCED);
    let wide = format!("1,0,{}", "x".repeat(1000));
    for group in [vec!["1,0,"; 5001], vec![&wide; 520]] {
        site.write("a.csv", far_apart(&[], &group));
        site.run(&args("a.csv")).expect_complaint(&["line 6002", "one transaction", "nothing was imported"]);
    }
    assert_eq!(count(&site), 0);
    site.write("a.csv", csv([vec![&*wide; 510], vec!["2,1,"; 4999], vec!["2,-4999,"]].concat()));
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [0; 0]);
    assert_eq!(count(&site), 5510);
}

/// Both groups are well within the limits on lines and bytes. The rows that they refer to are only on the servers.
#[test]
fn a_group_that_takes_too_much_work_is_refused_before_anything_is_sent() {
    let mut site = Site::new();
    let indexes = ["amount", "tag", "tag, amount", "amount, tag", "tag, entry", "amount, entry"];
    let indexes = indexes.map(|columns| format!("CREATE INDEX ON entries ({columns});")).concat().repeat(4);
    let columns = "id BIGINT PRIMARY KEY, entry BIGINT REFERENCES heads (id), amount BIGINT NOT NULL, tag TEXT";
    let entries = format!("CREATE TABLE entries ({columns}, UNIQUE (entry, tag) {BALANCED}); {indexes}");
    site.write("schema.sql", format!("CREATE TABLE heads (id BIGINT PRIMARY KEY); {entries}"));
    site.write("heads.csv", "id\n1\n2\n");
    site.up(&["--servers", "4", "--schema", "schema.sql", "--load", "heads=heads.csv"]);
    let file = |lines| csv(["1,0,".into()].into_iter().chain((0..lines).map(|n: u32| format!("2,0,t{n}"))));

    site.write("a.csv", file(4000));
    site.run(&args("a.csv")).expect_complaint(&["line 3", "more work", "nothing was imported"]);
    assert_eq!(site.rows("SELECT count(*) FROM troth_receipts"), json!([[0]]));
    site.write("a.csv", file(1500));
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [0; 0]);
    assert_eq!(count(&site), 1501);
}

/// Entry 1 is made up for at the end, entry 2 never, and entry 3 has more lines than a transaction holds.
#[test]
fn under_an_inequality_a_line_waits_for_those_that_make_up_for_it() {
    let site = site(", FOR EACH (entry) CHECK (sum(amount) >= 0)");
    site.write("a.csv", far_apart(&["1,-5,", "2,-5,"], &[vec!["3,1,"; 5001], vec!["1,5,"]].concat()));
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [3]);
    assert_eq!(count(&site), 11_003);

    // These payments are covered by what is stored, and are too long to share a transaction with the gift after them.
    let payments = (20_000..20_600).map(|id| format!("{id},3,-1,{}\n", "x".repeat(1000)));
    site.write("b.csv", format!("id,entry,amount,tag\n{}30000,4,1,\n30001,3,600,\n", String::from_iter(payments)));
    assert_eq!(bad_lines(&site.run(&args("b.csv"))), [0; 0]);
    assert_eq!(count(&site), 11_605);
}

/// Half of each entry balances by itself, so the servers would not notice if it were stored alone.
#[test]
fn entries_stay_whole_when_the_import_is_killed() {
    let site = site(BALANCED);
    site.write("a.csv", csv(debits_then_credits(30_000).chain(debits_then_credits(30_000))));
    let halves = "SELECT count(*) FILTER (WHERE id < 60002), count(*) FILTER (WHERE id >= 60002) FROM entries";
    let mut seen = 0;
    for _ in 0..3 {
        let mut import = site.troth(&args("a.csv")).spawn().unwrap();
        until("more rows have come", || count(&site) > seen);
        import.kill().unwrap();
        import.wait().unwrap();
        let halves = site.rows(halves);
        assert_eq!(halves[0][0], halves[0][1]);
        seen = count(&site);
    }
    assert!(seen < 120_000, "it was never interrupted");
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [0; 0]);
    assert_eq!(count(&site), 120_000);
    assert_eq!(site.rows("SELECT count(*) FROM troth_receipts WHERE ending <> 'committed'"), json!([[0]]));
}

/// The record has settled lines 2 and 3. Of its batches, one committed unseen, one was signed and never sent, one will
/// be rejected because it is half an entry, and one was never signed. The last two lines were never read.
#[test]
fn an_import_goes_on_from_a_record_of_version_1() {
    let site = site(BALANCED);
    let legs = [(1, 5), (1, -5), (1, 6), (1, -6), (2, 1), (2, -1), (1, 100), (3, 9), (3, -9), (1, -100)];
    let file = csv(legs.map(|(entry, amount)| format!("{entry},{amount},")));
    site.write("a.csv", &file);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = site.light_client();
    let table = client.catalogue().find("entries").unwrap().0;
    let batch = |lines: &[u64], is_signed: bool, is_sent: bool| {
        let row = |&line: &u64| {
            let (entry, amount) = legs[line as usize - 2];
            vec![Value::Int(line as i64), Value::Int(entry), Value::Int(amount), Value::Null]
        };
        let rows = Vec::from_iter(lines.iter().map(row));
        let insert = vec![Statement::Insert { table, rows: rows.clone() }];
        let signed = runtime.block_on(client.sign(&site.key(), insert)).unwrap();
        if is_sent {
            assert!(matches!(runtime.block_on(client.submit(&signed)), troth_client::Outcome::Included { .. }));
        }
        (lines.to_vec(), rows, is_signed.then(|| signed.bytes().to_vec()), 0u64)
    };
    batch(&[2, 3], true, true);
    let batches = vec![
        batch(&[4, 5], true, true),
        batch(&[6, 7], true, false),
        batch(&[8], true, false),
        batch(&[9], false, false),
    ];
    let record = borsh::to_vec(&(9u64, 2u64, 0u64, batches)).unwrap();
    let identity = [&site.network().id.0[..], &site.key().public().0, &table.0.to_be_bytes(), file.as_bytes()].concat();
    // Another client wrote these rows, so only a strict read is sure to see them.
    assert_eq!(site.sql_with(&["--strict"], "SELECT count(*) FROM entries").expect("verified")["rows"], json!([[4]]));
    site.write(
        &format!("home/{}.import", blake3::hash(&identity)),
        [blake3::hash(&record).as_bytes(), &record[..]].concat(),
    );

    for _finished_or_not in 0..2 {
        let output = site.run(&args("a.csv"));
        assert!(output.code == 0 && output.stderr.contains("10 rows imported"), "{}{}", output.stdout, output.stderr);
        assert_eq!(count(&site), 10);
    }
}
