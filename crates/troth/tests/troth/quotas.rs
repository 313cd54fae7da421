//! Storage quotas, as founders, operators and writers meet them.

use crate::harness::{Output, Site, payment};
use serde_json::json;

fn site(quotas: &str) -> Site {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&Vec::from_iter(format!("--servers 4 --load funds=funds.csv {quotas}").split(' ')));
    site
}

#[test]
fn founders_set_each_members_quota_and_a_server_says_if_one_could_fill_it() {
    let site = site("--quota 10,3=4000000000 --quota-per-day 2=7");
    let quotas =
        site.rows("SELECT quota_bytes, bytes_per_day FROM troth_quotas WHERE member IN (2, 3) ORDER BY member");
    assert_eq!(quotas, json!([[10_000_000, 7_000_000], [4_000_000_000_000_000_u64, 1_000_000_000]]));
    let log = site.read("net/server-0/log");
    assert!(
        ["member 3 alone could fill", "of free disk", "of memory"].iter().all(|words| log.contains(words)),
        "{log}"
    );
    assert!(!self::site("--quota 10").read("net/server-0/log").contains("could fill"));

    for (quota, words) in [("40=5", "no such member"), ("5,6", "twice"), ("1=0", "above 0")] {
        let output = site.run(&["cluster", "init", "new", "--server", "a,b,c,d", "--quota", quota]);
        assert!(output.code != 0 && output.stderr.contains(words), "{}", output.stderr);
    }
}

#[test]
fn a_writer_is_told_when_there_will_be_room_and_an_import_blames_no_line() {
    const REFUSAL: &str = "member 1 has used up its storage quota; there will be room again at 2";
    let site = site("--quota 1 --quota-per-day 1");
    let lines = String::from_iter((0..5000).map(|id| format!("{id},1,7,donation,1,2026-03-14\n")));
    site.write("gifts.csv", format!("id,charity,fund,kind,amount,at\n{lines}"));
    let import =
        "import entries gifts.csv --network net/network.json --home home --key net/keys/charity-1.key --timeout 55";
    let mut receipts = site.rows("SELECT count(*) FROM troth_receipts");
    for _ in 0..2 {
        let output = site.run(&Vec::from_iter(import.split(' ')));
        assert!(output.code != 0 && output.stdout.is_empty(), "{}", output.stdout);
        assert!(output.stderr.contains(REFUSAL) && output.stderr.contains("0 bad lines"), "{}", output.stderr);
        // Each run tries afresh.
        let before = std::mem::replace(&mut receipts, site.rows("SELECT count(*) FROM troth_receipts"));
        assert_ne!(before, receipts);
    }
    let says_why = |line: serde_json::Value| line["reason"].as_str().unwrap().contains(REFUSAL);
    assert!(says_why(site.sql(&payment(9000, 1, 7, 5)).expect("rejected")));

    // Rejections are stored too, so in the end there is no receipt, and the servers can only refuse.
    let update = format!("UPDATE funds SET name = '{}';", "n".repeat(60_000));
    site.write("large.sql", format!("BEGIN; {} COMMIT;", update.repeat(8)).repeat(10));
    let output =
        Output::of(site.troth(&Site::sql_args(&[])).stdin(std::fs::File::open(site.path("large.sql")).unwrap()));
    assert_eq!(output.statuses().last().unwrap(), "unknown");
    assert!(output.lines().pop().unwrap()["reason"].as_str().unwrap().starts_with(REFUSAL), "{}", output.stdout);
}

#[test]
fn a_schema_that_leaves_no_room_for_the_table_of_quotas_founds_nothing() {
    let table =
        |n, bytes| format!("CREATE TABLE t{n} (id BIGINT PRIMARY KEY, a TEXT DEFAULT '{}');", "a".repeat(bytes));
    let sql = |last| String::from_iter((0..17).map(|n| table(n, 60_000))) + &table(17, last);
    let mut schema = troth_sql::Schema::new();
    schema.read(&sql(0)).unwrap();
    let site = Site::new();
    site.write("schema.sql", sql(troth_model::Catalogue::BYTES_MAX - schema.finish().bytes().len() - 10));
    let output = site.run(&["cluster", "init", "new", "--server", "a,b,c,d", "--schema", "schema.sql"]);
    assert!(output.code != 0 && output.stderr.contains("with the table of quotas"), "{}", output.stderr);
}
