//! Commands that are under way while the schema or the history changes, and saved answers whose authors choose what they can.

use crate::{
    epochs::same_rules,
    following::pay,
    governance::pass,
    harness::{Output, Site, payment, saved_replies, until},
    histories::{restart, tell_all, with_a_backup},
    jobs::run_jobs,
    mirrors::wait_for_blocks,
    watch::Watcher,
};
use serde_json::{Value, json};
use troth_client::{Error, PagedQuery, Unsent};
use troth_model::{Header, HeaderDomain, Reply, Rules, SecretKey};

fn site() -> Site {
    let mut site = Site::new();
    site.write(
        "schema.sql",
        "CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL CHECK (n >= 0), name TEXT);
        CREATE TABLE pledges (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), fund INT, due TIMESTAMPTZ);
        CREATE VIEW large AS SELECT id FROM t WHERE n > 10;",
    );
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    site.sql("INSERT INTO t SELECT n, 9 - n, 'Ärzte' FROM generate_series(1, 8) n").expect("committed");
    site
}

fn verify(site: &Site, options: &[&str]) -> Output {
    site.run(&[&["verify", "saved", "--network", "net/network.json", "--format", "json"], options].concat())
}

#[test]
fn what_began_in_a_lost_history_does_not_go_on_in_the_new_one() {
    let (mut site, from) = with_a_backup(1);
    pay(&site, 2);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = site.light_client().with_home(&site.path("home")).unwrap();
    let [mut reading, mut writing] = [(); 2].map(|()| client.begin());
    for transaction in [&mut reading, &mut writing] {
        runtime.block_on(transaction.run("SELECT count(*) FROM entries", &[])).unwrap();
    }
    runtime.block_on(writing.run(&payment(3, 1, 7, 5), &[])).unwrap();
    let steps = runtime.block_on(client.parse("SELECT (SELECT count(*) FROM funds), count(*) FROM entries", &[]));
    let mut paged = PagedQuery::of_query(steps.unwrap(), &client.catalogue()).unwrap();
    runtime.block_on(client.next_page(&mut paged)).unwrap();
    let reached = client.newest_header().unwrap().height;

    restart(&mut site, 1, from);
    tell_all(&site);
    until("the new history is the longer", || {
        site.sql("SELECT 1").expect("verified")["as_of"].as_u64().unwrap() > reached.0 + 2
    });
    runtime.block_on(client.recall()).unwrap();
    let page = runtime.block_on(client.complete(&mut paged));
    assert!(matches!(page, Err(Error::Restarted(_))), "{page:?}");
    let rows = runtime.block_on(reading.run("SELECT id FROM entries", &[]));
    assert!(matches!(rows, Err(Unsent::Unanswered(Error::Restarted(_)))), "{rows:?}");
    let outcome = runtime.block_on(writing.commit(&site.key()));
    assert!(matches!(outcome, Err(Unsent::Unanswered(Error::Restarted(_)))), "{outcome:?}");
    runtime.block_on(client.begin().run("SELECT id FROM entries", &[])).unwrap();
}

#[test]
fn a_subscription_ends_with_its_view_and_hears_of_a_first_erasure() {
    let site = site();
    let network = ["--network", "net/network.json"];
    let _of_view = Watcher::start(&site, "view", &network, "SELECT id FROM large");
    let of_marks = Watcher::start(&site, "marks", &network, "SELECT id, n FROM t WHERE erased_at(name) IS NULL");
    pass(&site, "CREATE OR REPLACE VIEW large AS SELECT id FROM t WHERE n > 5");
    until("the subscription has ended", || {
        (site.read("view") + &site.read("view.notes")).contains("change of the schema")
    });
    pass(&site, "ERASE name FROM t WHERE id = 1");
    let height = site.sql("UPDATE t SET n = 0 WHERE id <= 2").expect("committed")["height"].take();
    let record = of_marks.record(&site, &height);
    assert_eq!((&record[0]["erased"], &record[1]["added"]), (&json!(true), &json!([[2, 0]])), "{record:?}");
}

#[test]
fn a_batch_that_stops_halfway_says_so_and_where_to_go_on() {
    let site = site();
    let stopped = site.sql("BATCH 2 UPDATE t SET n = n - 4");
    let [line] = &stopped.lines()[..] else { panic!("{}", stopped.stdout) };
    assert_eq!((stopped.code, &line["status"], &line["transactions"]), (6, &json!("partial"), &json!(2)));
    assert_eq!(line["resume"], "BATCH 2 AFTER ('4')");
    assert_eq!(site.sql("BATCH 2 AFTER ('4') UPDATE t SET n = n - 4").code, 3);
}

#[test]
fn a_computed_insert_returns_its_rows_in_their_order() {
    let site = site();
    let values = |value: fn(u32) -> String| Vec::from_iter((1..=8).map(value)).join(", ");
    for (rows, shown) in [
        (format!("(fund) VALUES {}", values(|n| format!("((SELECT id FROM t WHERE n = 9 - {n}))"))), "fund"),
        ("(fund) SELECT id FROM t ORDER BY n DESC".into(), "fund"),
        (format!("(due) VALUES {}", values(|n| format!("(now() + INTERVAL '{n} months')"))), "due"),
    ] {
        let returned = site.sql(&format!("INSERT INTO pledges {rows} RETURNING {shown}")).lines().pop().unwrap();
        let order = Vec::from_iter(returned["rows"].as_array().unwrap().iter().map(|row| row[0].as_f64().unwrap()));
        assert!(order.len() == 8 && order.is_sorted(), "{rows}: {order:?}");
    }
}

#[test]
fn the_author_of_a_saved_answer_does_not_choose_its_letters() {
    let query = "SELECT count(*) FROM funds WHERE name ILIKE '%ärzte%'";
    for rules in [Rules::V3, Rules::V4] {
        let site = Site::openhand_under(rules, 1);
        site.sql("INSERT INTO funds (id, charity, name) VALUES (9, 1, 'Die Ärzte')").expect("committed");
        site.sql_with(&["--save", "saved"], query).expect("verified");
        assert_eq!(verify(&site, &["--expect", query]).expect("verified")["rows"], json!([[1]]));
        let planner = format!("\"planner\":{}", troth_sql::PLANNER_VERSION);
        site.write("saved", site.read("saved").replace(&planner, "\"planner\":4"));
        verify(&site, &["--expect", query]).expect("refused");
        // An earlier release could have saved just this under its own rules.
        let unexpected = verify(&site, &[]);
        assert_eq!(
            (unexpected.code == 0, unexpected.stderr.contains("only ASCII")),
            (rules == Rules::V3, rules == Rules::V3)
        );
    }
}

#[test]
fn a_saved_answer_verifies_although_a_materialized_view_could_have_served_it() {
    let site = site();
    let height =
        site.sql("INSERT INTO t SELECT n, n % 10 FROM generate_series(9, 3000) n").expect("committed")["height"].take();
    pass(&site, "CREATE MATERIALIZED VIEW totals AS SELECT n, count(*), sum(id) FROM t GROUP BY n");
    assert_eq!(run_jobs(&site).code, 0);
    site.sql_with(&["--home", "auditor"], "SELECT 1").expect("verified");
    pass(&site, "CREATE TABLE unrelated (id INT PRIMARY KEY)");
    let totals = format!("SELECT n, sum(id) AS total FROM t AS OF HEIGHT {height} GROUP BY n");
    for sql in [
        &format!("SELECT * FROM ({totals}) a WHERE total = (SELECT max(total) FROM ({totals}) b)"),
        "BEGIN; SELECT n, sum(id) FROM t GROUP BY n HAVING sum(id) > (SELECT sum(id) / 10 FROM t); ROLLBACK",
    ] {
        let lines = site.sql_with(&["--home", "auditor", "--save", "saved"], sql).lines();
        let shown = lines.iter().find(|line| line["status"] == "verified").unwrap();
        assert_eq!(verify(&site, &[]).expect("verified")["rows"], shown["rows"], "{sql}");
    }
}

/// The file has a header of the ended epoch, with a recent date.
#[test]
fn verify_does_not_prove_the_age_of_what_retired_keys_have_signed() {
    let site = site();
    pass(&site, &same_rules());
    wait_for_blocks(&site, 10);
    site.sql_with(&["--save", "saved"], "SELECT count(*) FROM t").expect("verified");
    verify(&site, &["--max-age", "600"]).expect("verified");

    let (saved, founding) = (site.read("saved"), site.network().founding);
    let honest = saved_replies(&saved).remove(0);
    let reply = Reply::decode_saved(&honest).unwrap();
    assert_eq!(reply.header.epoch, 1);
    let header = Header { epoch: 0, next_committee: founding.committee.hash(), ..reply.header.clone() };
    let key = SecretKey::from_hex(&site.read("net/server-0/key")).unwrap();
    let signature = key.sign(&HeaderDomain::new(&founding).message(&header.id()));
    let certificate = header.id().certificate(1, &[(0, signature)].into());
    let forged = Reply::new(header, &certificate, reply.catalogue, reply.proofs).encode();
    site.write("saved", saved.replace(&hex::encode(&honest), &hex::encode(forged)));
    verify(&site, &[]).expect("verified");
    let refusal: Value = verify(&site, &["--max-age", "600"]).expect("refused");
    assert!(refusal["reason"].to_string().contains("epoch 0"), "{refusal}");
}

#[test]
fn the_advice_of_a_batch_can_be_copied_whatever_its_key_holds() {
    let site = site();
    pass(&site, "CREATE TABLE named (k TEXT PRIMARY KEY, n INT, is_open BOOLEAN, CHECK (n = 0 OR is_open))");
    for odd in ["\t", "\\\n''", "\u{202b}"] {
        let rows = Vec::from_iter((1..=6).map(|n| format!("('Fund{odd}{n}', 0, {})", n != 4))).join(", ");
        site.sql("DELETE FROM named").expect("committed");
        site.sql(&format!("INSERT INTO named VALUES {rows}")).expect("committed");
        let note = site.sql("BATCH 2 UPDATE named SET n = n + 1").stderr;
        site.sql("UPDATE named SET is_open = true").expect("committed");
        site.sql(&format!("{} UPDATE named SET n = n + 1", note.split('`').nth(1).unwrap())).expect("committed");
        assert_eq!(site.rows("SELECT n, count(*) FROM named GROUP BY n"), json!([[1, 6]]), "{note}");
    }
}
