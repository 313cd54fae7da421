//! `troth import`.

use crate::harness::{Site, until};
use serde_json::json;
use std::{
    fs::File,
    io::{BufRead, BufReader, Read},
    process::Stdio,
};

const HEADER: &str = "id,charity,fund,kind,amount,at\n";

pub fn args(file: &str) -> Vec<&str> {
    let options = "--network net/network.json --home home --key net/keys/charity-1.key --timeout 55";
    ["import", "entries", file].into_iter().chain(options.split(' ')).collect()
}

pub fn skipping(file: &str) -> Vec<&str> {
    [args(file), vec!["--skip-bad-lines"]].concat()
}

/// The entry on line `n` has the id `n`, and that amount.
fn donation(n: u64) -> String {
    format!("{n},1,7,donation,{n},2026-03-14\n")
}

#[test]
fn bad_lines_are_named_and_all_the_others_are_imported() {
    let site = Site::openhand(4);
    let line = |n| match n {
        3 => "3,1,7,donation,lots,2026-03-14\n".into(),
        777 => "777,2,8,donation,1,2026-03-14\n".into(),
        778 => "778,1\n".into(),
        1500 => donation(2),
        4999 => "4999,1,99,donation,1,2026-03-14\n".into(),
        _ => donation(n),
    };
    site.write("gifts.csv", HEADER.to_string() + &(2..=5000).map(line).collect::<String>());
    let output = site.run(&skipping("gifts.csv"));

    let mut lines: Vec<_> = output.stdout.lines().collect();
    lines.sort_by_key(|line| line[5..line.find(':').unwrap()].parse::<u64>().unwrap());
    assert_eq!(lines.len(), 5, "{}{}", output.stdout, output.stderr);
    // Either of the two lines with one id may come first.
    let twin = lines.iter().position(|line| line.contains("another row has id = 2")).unwrap();
    assert!(["line 2:", "line 1500:"].iter().any(|start| lines[twin].starts_with(start)));
    lines.remove(twin);
    let expected =
        [("line 3:", "amount"), ("line 777:", "its own rows"), ("line 778:", "2 fields"), ("line 4999:", "funds")];
    for (line, (start, why)) in lines.iter().zip(expected) {
        assert!(line.starts_with(start) && line.contains(why), "{line}");
    }
    assert!(output.code == 1 && output.stderr.contains("4,994 rows imported; 5 bad lines"), "{}", output.stderr);
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[4994]]));
}

#[test]
fn a_line_with_a_nul_byte_is_not_imported() {
    let site = Site::openhand(4);
    site.write("gifts.csv", "id,charity,fund,kind,amount,at,memo\n1,1,7,donation,1,2026-03-14,a\0b\n");
    let output = site.run(&args("gifts.csv"));
    assert!(output.stdout.starts_with("line 2:") && output.stdout.contains("NUL"), "{}", output.stdout);
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[0]]));
}

/// The table has a primary key, so a row that was sent in two transactions would be reported as bad.
#[test]
fn an_import_that_is_killed_again_and_again_writes_each_row_once() {
    const LAST: u64 = 80_001;
    let site = Site::openhand(4);
    site.write("gifts.csv", HEADER.to_string() + &(2..=LAST).map(donation).collect::<String>());
    let count = || site.rows("SELECT count(*) FROM entries")[0][0].as_u64().unwrap();
    let mut seen = 0;
    for _ in 0..3 {
        let mut import = site.troth(&args("gifts.csv")).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        until("more rows have come", || count() > seen);
        import.kill().unwrap();
        assert_eq!(import.wait_with_output().unwrap().stdout, b"");
        seen = count();
    }
    assert!(seen < LAST - 1, "it was never interrupted");

    for _finished_or_not in 0..2 {
        let output = site.run(&args("gifts.csv"));
        assert_eq!((output.code, output.stdout.as_str()), (0, ""), "{}", output.stderr);
        assert!(
            output.stderr.contains("Resuming") && output.stderr.contains("80,000 rows imported"),
            "{}",
            output.stderr
        );
        assert_eq!(
            site.rows("SELECT count(*), sum(amount) FROM entries"),
            json!([[LAST - 1, (2..=LAST).sum::<u64>()]])
        );
    }
    assert_eq!(site.rows("SELECT count(*) FROM troth_receipts WHERE ending <> 'committed'"), json!([[0]]));
}

#[test]
fn a_file_that_cannot_be_read_on_stops_the_import_at_that_line() {
    let site = Site::openhand(4);
    site.write("header.csv", "id,colour\n1,red\n");
    site.run(&skipping("header.csv")).expect_complaint(&["header.csv", "line 1", "no column \"colour\""]);
    site.write("quote.csv", [HEADER, &donation(2), "3,1,7,\"donation\n", &donation(4)].concat());
    site.run(&skipping("quote.csv")).expect_complaint(&["1 row imported", "line 3", "never closed"]);
    assert_eq!(site.rows("SELECT id FROM entries"), json!([[2]]));
}

/// Excel writes such a file if it is asked for "CSV (Macintosh)".
#[test]
fn lines_that_end_in_a_carriage_return_are_all_imported() {
    let site = Site::openhand(4);
    site.write("gifts.csv", (HEADER.to_string() + &(2..=4).map(donation).collect::<String>()).replace('\n', "\r"));
    let output = site.run(&args("gifts.csv"));
    assert_eq!((output.code, site.rows("SELECT id FROM entries ORDER BY id")), (0, json!([[2], [3], [4]])));
}

#[test]
fn a_stray_carriage_return_does_not_cut_a_field_short_in_silence() {
    let site = Site::openhand(4);
    site.write("gifts.csv", "id,charity,fund,kind,amount,at,memo\n2,1,7,donation,1,2026-03-14,first\rsecond\n");
    let output = site.run(&args("gifts.csv"));
    assert_eq!((output.code, site.rows("SELECT memo FROM entries")), (1, json!([])), "{}", output.stderr);
}

#[test]
fn a_quote_that_is_left_open_is_not_closed_by_that_of_a_later_row() {
    let site = Site::openhand(4);
    site.write("open.csv", "id,charity,name\n10,1,\"Big Issue\n11,1,Wells\n12,1,Roads\n13,1,\"Smith\"\n");
    let mut import = args("open.csv");
    import[1] = "funds";
    site.run(&import).expect_complaint(&["line 2", "quote"]);
    assert_eq!(site.rows("SELECT name FROM funds WHERE id >= 10"), json!([]));

    let load = "cluster init other --server a,b,c,d --load funds=open.csv";
    site.run(&Vec::from_iter(load.split(' '))).expect_complaint(&["line 2", "quote"]);
}

/// In SQL, and to PostgreSQL's COPY, this text is 14 March 2026.
#[test]
fn a_date_without_dashes_is_not_taken_for_a_day_in_1970() {
    let site = Site::openhand(4);
    site.write("gifts.csv", HEADER.to_string() + "2,1,7,donation,1,20260314\n3,1,7,donation,1,\"20260314\"\n");
    site.run(&args("gifts.csv"));
    assert_eq!(site.rows("SELECT id FROM entries WHERE at <> '20260314'"), json!([]));
}

#[test]
fn a_bad_line_that_could_not_be_printed_is_named_by_the_next_run() {
    let site = Site::openhand(4);
    site.write("gifts.csv", [HEADER, &donation(2), "3,1\n", &donation(4)].concat());
    let (reader, closed) = std::io::pipe().unwrap();
    drop(reader);
    assert!(!site.troth(&skipping("gifts.csv")).stdout(closed).status().unwrap().success());
    let output = site.run(&skipping("gifts.csv"));
    assert!(output.code == 1 && output.stdout.starts_with("line 3:"), "{}{}", output.stdout, output.stderr);
    assert_eq!(site.rows("SELECT id FROM entries ORDER BY id"), json!([[2], [4]]));
}

/// The import cannot pass the bad lines until their list has been read, so the file is cut before it gets to the end.
#[test]
fn a_file_that_is_cut_short_during_the_import_leaves_no_torn_row() {
    let site = Site::openhand(4);
    let whole = [
        "id,charity,fund,kind,at,amount\n",
        &"a line that is bad\n".repeat(30_000),
        "2,1,7,donation,2026-03-14,1234\n",
    ]
    .concat();
    site.write("gifts.csv", &whole);
    let mut import = site.troth(&skipping("gifts.csv")).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    import.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    File::options().write(true).open(site.path("gifts.csv")).unwrap().set_len(whole.len() as u64 - 3).unwrap();
    let said = String::from_utf8(import.wait_with_output().unwrap().stderr).unwrap();
    assert_eq!(site.rows("SELECT amount FROM entries"), json!([]));
    assert!(said.contains("the file changed"), "{said}");
}

/// The import waits among the bad lines, as above, while the file is written again with another amount.
#[test]
fn a_file_that_is_rewritten_and_put_back_is_stored_as_it_was() {
    let site = Site::openhand(4);
    let gifts = |amount| {
        let bad = "a line that is bad\n".repeat(30_000);
        site.write("gifts.csv", format!("{HEADER}{bad}2,1,7,donation,{amount},2026-03-14\n"));
    };
    gifts(1234);
    let mut import = site.troth(&skipping("gifts.csv")).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    import.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    gifts(9999);
    let said = String::from_utf8(import.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("the file changed"), "{said}");
    gifts(1234);
    let output = site.run(&skipping("gifts.csv"));
    assert_eq!(site.rows("SELECT amount FROM entries"), json!([[1234]]));
    assert!(output.stderr.contains("1 row imported; 30,000 bad lines"), "{}", output.stderr);
}

/// Regression: the bad line holds the first payment back, so the second used to commit before it, and take its money.
#[test]
fn a_later_payment_does_not_take_the_money_of_an_earlier_one() {
    let mut site = Site::new();
    site.write("schema.sql", include_str!("../../../../examples/openhand/schema.sql"));
    site.write("solvency.sql", include_str!("../../../../examples/openhand/solvency.sql"));
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n8,1,Schools\n");
    site.up(&["--servers", "4", "--schema", "schema.sql", "--schema", "solvency.sql", "--load", "funds=funds.csv"]);
    site.write("first.csv", HEADER.to_string() + &donation(100));
    assert_eq!(site.run(&args("first.csv")).code, 0);
    let line = |n| match n {
        2 | 4 => format!("{n},1,7,payment,100,2026-03-14\n"),
        3 => "3,1,99,donation,1,2026-03-14\n".into(),
        _ => format!("{n},1,8,donation,1,2026-03-14\n"),
    };
    site.write("gifts.csv", HEADER.to_string() + &(2..=33).map(line).collect::<String>());
    let output = site.run(&args("gifts.csv"));
    let bad = Vec::from_iter(output.stdout.lines().filter_map(|line| line.split(':').next()));
    assert_eq!(bad, ["line 3", "line 4"], "{}{}", output.stdout, output.stderr);
    assert_eq!(site.rows("SELECT id FROM entries WHERE kind = 'payment'"), json!([[2]]));
}

/// The file has a column of each kind, and more keys than one lookup takes.
#[test]
fn a_finished_import_succeeds_again_only_while_the_table_holds_its_rows() {
    let mut site = Site::new();
    let columns = "shop TEXT, id INTEGER, kind kind, at TIMESTAMP, zoned TIMESTAMPTZ, sold BOOLEAN, code BYTEA, \
                   memo VARCHAR(3), n SMALLINT DEFAULT 4, PRIMARY KEY (id, shop)";
    site.write("schema.sql", format!("CREATE TYPE kind AS ENUM ('a', 'b'); CREATE TABLE entries ({columns})"));
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    let line = |n| format!("{}{},{n},b,2026-03-14,2026-03-14T01:02:03Z,true,\\x01ff,\n", "s".repeat(200), n % 7);
    site.write(
        "feed.csv",
        "shop,id,kind,at,zoned,sold,code,memo\n".to_string() + &(2..=601).map(line).collect::<String>(),
    );
    let import = || site.run(&args("feed.csv"));
    assert_eq!(import().code, 0);
    let again = import();
    assert!(again.code == 0 && again.stderr.contains("by an earlier run, and none by this one"), "{}", again.stderr);

    site.sql("UPDATE entries SET n = 5 WHERE id = 601").expect("committed");
    import().expect_complaint(&["line 601", "Nothing was imported"]);
    site.sql("DELETE FROM entries").expect("committed");
    let refused = import();
    refused.expect_complaint(&["line 2 ", "Nothing was imported"]);

    std::fs::remove_file(site.path(refused.stderr.trim().rsplit(' ').next().unwrap())).unwrap();
    assert_eq!((import().code, site.rows("SELECT count(*) FROM entries")), (0, json!([[600]])));
}

/// Entry 700 does not balance. The rule on accounts is declared first, and its groups change within each entry.
#[test]
fn the_adjacent_lines_of_a_double_entry_are_sent_together() {
    let mut site = Site::new();
    site.write(
        "schema.sql",
        "CREATE TABLE entries (id INTEGER PRIMARY KEY, account INTEGER NOT NULL, entry INTEGER NOT NULL, amount BIGINT NOT NULL);
         ALTER TABLE entries ADD CONSTRAINT capped FOR EACH (account) CHECK (sum(amount) <= 1000);
         ALTER TABLE entries ADD CONSTRAINT balanced FOR EACH (entry) CHECK (sum(amount) = 0);",
    );
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    let line = |n| format!("{n},{},{},{}\n", (n + 1) / 3, n / 3, if n % 3 == 0 && n != 2100 { 10 } else { -5 });
    site.write("legs.csv", "id,account,entry,amount\n".to_string() + &(0..2400).map(line).collect::<String>());
    let mut import = site.troth(&args("legs.csv")).stdout(Stdio::piped()).spawn().unwrap();
    let printed = BufReader::new(import.stdout.take().unwrap()).lines().take(4);
    let bad = Vec::from_iter(printed.map(|line| line.unwrap().split(':').next().unwrap().to_string()));
    // Naming every line as bad would take many minutes.
    import.kill().unwrap();
    import.wait().unwrap();
    assert_eq!(bad, ["line 2102", "line 2103", "line 2104"]);
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[2397]]));
}
