//! Storage quotas, as founders, operators and writers meet them.

use crate::{
    faulty_machine::Fault,
    harness::{Output, Site, payment, until},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;
use std::{os::unix::fs::MetadataExt, path::Path};
use troth_database::{MemoryBudget, most_memory_for};
use troth_model::{Catalogue, Quota};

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
    assert_eq!(quotas, json!([[10_000_000, 7_000_000], [4_000_000_000_000_000_u64, 10_000_000]]));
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

/// The least server of docs/quotas.md, in bytes.
const DISK: u64 = 12_000_000_000;
const MEMORY: u64 = 4_000_000_000;

/// A member's default quota and its renewal, and all that it can use in a year.
fn default_quota(site: &Site) -> ([u64; 2], u64) {
    let row = site.rows("SELECT quota_bytes, bytes_per_day FROM troth_quotas WHERE member = 1");
    let [bytes, per_day] = [0, 1].map(|column| row[0][column].as_u64().unwrap());
    ([bytes, per_day], bytes + Quota::OVERRUN_BYTES + 365 * (per_day + 2 * Quota::RESERVE.bytes_per_day))
}

/// `hostile_keys` holds `most_memory_for` to the worst keys. The figures are pinned, since parties may run different versions.
#[test]
fn the_default_quota_suits_the_least_servers_memory_however_wide_the_indexes_are() {
    let wide = "CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT, b TEXT, c TEXT); CREATE INDEX ON t (a, b, c);";
    for (schema, megabytes) in [(&[][..], [100, 10]), (&["--schema", "wide.sql"], [50, 2])] {
        let mut site = Site::new();
        site.write("wide.sql", wide);
        site.up(&[&["--servers", "1"], schema].concat());
        let (quota, year) = default_quota(&site);
        let interiors = most_memory_for(&Catalogue::decode(&site.network().catalogue).unwrap(), year);
        assert!(interiors * MemoryBudget::SERVER_BYTES_PER_INDEX_BYTE <= MEMORY, "{interiors}");
        assert_eq!(quota, megabytes.map(|figure| figure * 1_000_000));
    }
}

#[test]
fn all_default_quotas_together_fit_on_the_least_servers_disk() {
    let bytes = Site::openhand(1).rows("SELECT sum(quota_bytes) FROM troth_quotas")[0][0].as_u64().unwrap();
    assert!(bytes * Quota::DISK_BYTES_PER_BYTE <= 12_000_000_000, "the members may store {bytes} bytes at once");
}

#[test]
fn a_genesis_states_a_capacity_that_its_quotas_fit_in() {
    let figures = "SELECT disk_bytes / 1000000, memory_bytes / 1000000, \
                   (SELECT max(quota_bytes) / 1000000 FROM troth_quotas) FROM troth_capacity";
    assert_eq!(Site::openhand(1).rows(figures), json!([[24_000, 8000, 100]]));
    assert_eq!(site("--server-disk 100000 --server-memory 32000").rows(figures), json!([[100_000, 32_000, 850]]));
    let large = site("--quota 1000000");
    assert_eq!(large.rows(figures)[0][0], 100_013_200);
    assert!(large.read("net/server-0/log").contains("the network's capacity is 100013200 MB of disk"));

    let small = ["cluster", "init", "new", "--server", "a,b,c,d", "--quota", "1000", "--server-memory", "4000"];
    let refused = large.run(&small);
    assert!(
        refused.code != 0 && refused.stderr.contains("raise --server-disk and --server-memory"),
        "{}",
        refused.stderr
    );
    assert!(!large.path("new/network.json").exists());
}

/// Both the disk and a year of the default quota are scaled down alike.
#[test]
fn a_member_runs_out_of_a_year_of_the_default_quota_before_the_least_servers_disk_is_full() {
    const SCALE: u64 = 100;
    fn bytes_in(path: &Path) -> u64 {
        match path.read_dir() {
            Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
            Err(_) => path.metadata().map_or(0, |file| file.blocks() * 512),
        }
    }
    let (_, year) = default_quota(&Site::openhand(1));
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "1", "--load", "funds=funds.csv", "--quota", &year.div_ceil(SCALE * 1_000_000).to_string()]);
    let (folder, mut random) = (site.path("net/server-0"), StdRng::seed_from_u64(0));
    let full = bytes_in(&folder) + DISK / SCALE;
    for batch in 0.. {
        let row = |n| {
            let memo = hex::encode(random.random::<[u8; 490]>());
            format!("({}, 1, 7, 'donation', 1, now(), '{memo}')", 100 * (400 * batch + n) + 1)
        };
        let rows = Vec::from_iter((0..400).map(row)).join(",");
        site.write(
            "rows.sql",
            format!("INSERT INTO entries (id, charity, fund, kind, amount, at, memo) VALUES {rows};"),
        );
        let rows = std::fs::File::open(site.path("rows.sql")).unwrap();
        let output = Output::of(site.troth(&Site::sql_args(&[])).stdin(rows));
        assert!(bytes_in(&folder) < full, "the disk is full after {batch} batches");
        if output.statuses() != ["committed"] {
            assert_eq!(output.expect("rejected")["code"], "over_quota");
            break;
        }
    }
    site.sql_with(&["--key", "net/keys/charity-2.key"], "INSERT INTO funds (id, charity) VALUES (802, 2)")
        .expect("committed");
    until("most of the rows are saved", || bytes_in(&folder.join("data/state")) > year / SCALE / 2);
    assert!(bytes_in(&folder) < full, "{} of {full}", bytes_in(&folder));
}

#[test]
fn a_member_whose_quota_exceeds_the_disk_leaves_room_for_the_others_and_can_still_govern() {
    let mut site = Site::openhand(1);
    site.kill([0]);
    site.set_fault(0, Fault::FreeDiskBytes, 100_000);
    site.serve_on_faulty_machine(0);
    let rows = Vec::from_iter((1..=50).map(|n| format!("({n}01, 1, 7, 'donation', 1, now(), '{}')", "m".repeat(900))));
    site.sql(&format!("INSERT INTO entries (id, charity, fund, kind, amount, at, memo) VALUES {}", rows.join(",")))
        .expect("committed");
    until("it is held back", || site.read("said-0").contains("proposes no more writes of member 1;"));

    let held = site.sql_with(&["--timeout", "3"], "INSERT INTO funds (id, charity) VALUES (801, 1)");
    assert_ne!(held.statuses(), ["committed"]);
    assert!(held.stdout.contains("disk is nearly full, so it holds back the writes of member 1"), "{}", held.stdout);
    site.sql_with(&["--key", "net/keys/charity-2.key"], "INSERT INTO funds (id, charity) VALUES (802, 2)")
        .expect("committed");
    site.sql("PROPOSE 'Less' AS $$ ALTER MEMBER 1 QUOTA 1 MB PLUS 1 MB PER DAY $$").expect("committed");
    assert_eq!(site.rows("SELECT id FROM funds WHERE id > 800"), json!([[802]]));

    site.set_fault(0, Fault::FreeDiskBytes, 2_000_000_000);
    site.sql("INSERT INTO funds (id, charity) VALUES (901, 1)").expect("committed");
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
    site.write("schema.sql", sql(Catalogue::BYTES_MAX - schema.finish().bytes().len() - 10));
    let output = site.run(&["cluster", "init", "new", "--server", "a,b,c,d", "--schema", "schema.sql"]);
    assert!(output.code != 0 && output.stderr.contains("with the table of quotas"), "{}", output.stderr);
}
