//! Every write ends in a way that is proven, and applies once or not at all.

use crate::harness::*;
use serde_json::json;
use std::time::UNIX_EPOCH;
use troth_client::Outcome;
use troth_model::{Ending, Receipt, Statement, Timestamp, Transaction};
use troth_sql::Command;

/// The file is whole although its sync failed, so a later `troth outcome` sends it.
#[test]
fn a_write_whose_sync_fails_in_the_home_is_not_called_unsent() {
    let site = Site::openhand(4);
    let failing_sync = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        int fsync(int file) {
            char link[32], path[4096] = {0};
            snprintf(link, sizeof link, "/proc/self/fd/%d", file);
            if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".outbox/")) return 0;
            errno = ENOSPC;
            return -1;
        }"#;
    site.write("sync.c", failing_sync);
    let mut compile = std::process::Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "sync.so", "sync.c"]).current_dir(site.path(""));
    assert!(compile.status().unwrap().success());

    let mut write = site.troth(&["sql", "--network", "net/network.json", "--home", "home", "--format", "json"]);
    write.args(["--key", "net/keys/charity-1.key", "-c", &payment(1, 1, 7, 10)]);
    let said = write.env("LD_PRELOAD", site.path("sync.so")).output().unwrap().stdout;
    let said: serde_json::Value = serde_json::from_slice(&said).unwrap();
    assert_eq!(said["status"], "unknown", "{said}");
}

#[test]
fn a_write_shows_its_outcome_and_then_the_rows_that_it_returns() {
    let site = Site::openhand(4);
    let insert = payment(1, 1, 7, 10).replace(';', "");
    let add = format!("{insert} ON CONFLICT (id) DO UPDATE SET amount = entries.amount + excluded.amount");
    let output = site.sql(&format!("{add}; BEGIN; {add}; {add} RETURNING amount; COMMIT; {add} RETURNING amount;"));
    assert_eq!(output.statuses().join(" "), "committed ok ok verified committed committed verified");
    let lines = output.lines();
    assert_eq!([&lines[3]["rows"], &lines[6]["rows"]], [&json!([[30]]), &json!([[40]])]);
}

#[test]
fn rows_are_updated_and_deleted() {
    let site = Site::openhand(4);
    let script = [
        &payment(1, 1, 7, 10),
        &payment(2, 1, 7, 20),
        "UPDATE entries SET amount = amount + 5, memo = 'mended' WHERE id = 1;",
        "DELETE FROM entries WHERE amount = 20;",
    ];
    assert_eq!(site.sql(&script.concat()).statuses(), ["committed"; 4]);
    assert_eq!(site.rows("SELECT id, amount, memo, at FROM entries"), json!([[1, 15, "mended", 1_773_446_400]]));
}

#[test]
fn a_charity_cannot_write_the_rows_of_another() {
    let site = Site::openhand(4);
    for sql in [
        &payment(1, 2, 8, 10),
        "UPDATE funds SET name = 'Mine' WHERE id = 8",
        "UPDATE funds SET charity = 2 WHERE id = 7",
        "DELETE FROM funds",
    ] {
        let line = site.sql(sql).expect("rejected");
        let (id, height) = (line["id"].as_str().unwrap(), &line["height"]);
        let receipt = site.rows(&format!("SELECT ending, reason FROM troth_receipts WHERE id = '\\x{}'", &id[16..80]));
        assert_eq!(receipt, json!([["rejected", line["code"]]]), "{sql} at {height}");
        assert_eq!(line["code"], "not_owner");
        assert!(line["reason"].as_str().unwrap().contains("may write only its own rows"), "{line}");
    }
    assert_eq!(site.rows("SELECT charity, name FROM funds ORDER BY id"), json!([[1, "Wells"], [2, "Schools"]]));
    assert_eq!(site.rows("SELECT id FROM entries"), json!([]));
}

#[test]
fn a_transaction_is_all_or_nothing() {
    let site = Site::openhand(4);
    let run = |statements: &[&str]| site.pipe(&[], format!("BEGIN; {}", statements.concat())).statuses();
    let (first, second) = (payment(1, 1, 7, 10), payment(2, 1, 7, 20));

    assert_eq!(run(&[&first, "ROLLBACK;", "COMMIT;"]), ["ok", "ok", "ok", "invalid"]);
    assert_eq!(run(&[&first, "INSERT nonsense;", &second, "COMMIT;"]), ["ok", "ok", "invalid", "ok", "invalid"]);
    assert_eq!(run(&[&first, "BEGIN;", "COMMIT;"]), ["ok", "ok", "invalid", "invalid"]);
    assert_eq!(run(&[&first, "SELECT 1 / budget FROM funds;", "COMMIT;"]), ["ok", "ok", "refused", "invalid"]);
    assert_eq!(run(&[&first, &payment(2, 2, 8, 20), "COMMIT;"]), ["ok", "ok", "rejected", "invalid"]);
    let deferred = site.pipe(&["--defer-checks"], format!("BEGIN; {first}{} COMMIT;", payment(2, 2, 8, 20)));
    assert_eq!(deferred.statuses(), ["ok", "ok", "ok", "rejected"]);
    assert_eq!(run(&[&first]), ["ok", "ok"]);
    assert_eq!(site.rows("SELECT id FROM entries"), json!([]));

    assert_eq!(run(&[&first, &second, "COMMIT;"]), ["ok", "ok", "ok", "committed"]);
    assert_eq!(site.rows("SELECT id FROM entries ORDER BY id"), json!([[1], [2]]));
}

#[test]
fn a_transaction_whose_begin_was_refused_commits_nothing() {
    let site = Site::openhand(1);
    let write = payment(1, 1, 7, 10);
    let run = |script: &str| site.pipe(&[], script.replace("WRITE;", &write)).statuses().join(" ");

    let refused = [
        "BEGN",
        "bgein work",
        "STRAT TRANSACTION",
        "BEGIN IMMEDIATE",
        "BEGIN ISOLATION LEVEL SNAPSHOT",
        "START TRANSACTION WITH CONSISTENT SNAPSHOT",
        "/* a transfer */ BEGIN @",
        "BEGIN\nDELETE FROM funds",
        "\\set ON_ERROR_STOP on\nBEGIN",
        "# a comment of MySQL\nSTART TRANSACTION",
        "SAVEPOINT a",
    ];
    for begin in refused {
        assert_eq!(
            run(&format!("{begin}; WRITE; COMMIT; {begin}; WRITE; ROLLBACK")),
            "invalid ok invalid invalid ok ok"
        );
    }
    let latin_1 = [b"-- caf\xe9\nBEGIN;", write.as_bytes(), b"COMMIT;"].concat();
    assert_eq!(site.pipe(&[], latin_1).statuses(), ["invalid", "ok", "invalid"]);

    assert_eq!(run("BEGIN ISOLATION LEVEL REPEATABLE READ; WRITE; ROLLBACK"), "ok ok ok");
    assert_eq!(run("START TRANSACTION READ ONLY, NOT DEFERRABLE; WRITE; COMMIT"), "ok invalid invalid");
    assert_eq!(run("BEGIN; BEGIN; COMMIT; WRITE; COMMIT"), "ok invalid invalid ok invalid");
    assert_eq!(run("BEGIN; SAVEPOINT a; WRITE; ROLLBACK TO b; COMMIT"), "ok ok ok invalid invalid");
    assert_eq!(run("BEGIN; COMMIT AND CHAIN; WRITE; ROLBACK; WRITE; ROLLBACK"), "ok invalid ok invalid rejected ok");
    assert_eq!(site.rows("SELECT id FROM entries"), json!([]));

    // Other errors open no transaction, and a failed one does not outlast its end.
    let others = "SELEKT 1; SELECT begin FROM funds; INSERT INTO funds VALUES ('begin') RETURNING id; WRITE;";
    assert_eq!(run(others), "invalid invalid invalid committed");
    assert_eq!(run("BEGN; BEGIN; ROLLBACK; DELETE FROM entries;"), "invalid invalid ok committed");
    assert_eq!(run("BEGIN; SAVEPOINT a b; COMMIT; WRITE;"), "ok invalid invalid committed");
    assert_eq!(run("BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE ; DELETE FROM entries; END"), "ok ok committed");
}

#[tokio::test]
async fn a_signed_transaction_applies_once_however_often_it_is_sent() {
    let site = Site::openhand(4);
    let light_client = site.light_client();
    let signed = light_client.sign(&site.key(), raise_budget(&site)).await.unwrap();
    let send_to = async |server| {
        let light_client = site.light_client();
        light_client.prefer(server);
        committed(light_client.submit(&signed).await)
    };
    let (first, second) = tokio::join!(send_to(0), send_to(1));
    assert_eq!([second, send_to(2).await], [first.clone(), first.clone()]);

    // The same words signed again are another transaction.
    let other =
        committed(light_client.submit(&light_client.sign(&site.key(), raise_budget(&site)).await.unwrap()).await);
    assert_eq!(send_to(3).await, first);
    let as_of = other.version.height();
    site.sql(&payment(1, 1, 7, 10)).expect("committed");
    assert_eq!(site.rows("SELECT budget FROM funds WHERE id = 7"), json!([[10]]));
    assert_eq!(light_client.header(as_of).await.unwrap().value.into_inner().map(|header| header.height), Some(as_of));
}

#[tokio::test]
async fn a_transaction_that_comes_too_late_is_proven_to_have_expired() {
    let site = Site::openhand(4);
    let (key, expiry) = (site.key(), Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap()));
    site.sql(&payment(1, 1, 7, 10)).expect("committed");
    site.sql(&payment(2, 1, 7, 10)).expect("committed");

    let late =
        Transaction { signer: key.public(), salt: [0; 16], expiry, reads: None, statements: raise_budget(&site) };
    let outcome = site.light_client().submit(&late.sign(site.network().id, &key)).await;
    assert!(matches!(outcome, Outcome::Expired(_)), "{outcome:?}");
    assert_eq!(site.rows("SELECT budget FROM funds WHERE id = 7"), json!([[0]]));
}

pub fn raise_budget(site: &Site) -> Vec<Statement> {
    let sql = "UPDATE funds SET budget = budget + 5 WHERE id = 7";
    let Ok(Command::Write(writes)) = troth_sql::parse(sql, &[], &site.light_client().catalogue()) else {
        panic!("{sql}")
    };
    writes.statements
}

fn committed(outcome: Outcome) -> Receipt {
    match outcome {
        Outcome::Included { receipt, .. } if receipt.ending == Ending::Committed => receipt,
        other => panic!("{other:?}"),
    }
}

#[test]
fn one_transaction_inserts_5000_of_openhands_payments() {
    let site = Site::openhand(1);
    let row = |id: u64| format!("({id}, 1, 7, 'payment', {id}, '2026-03-14', {id}, {}, {}, 'pumps')", id % 20, id % 50);
    site.write("many.sql", format!("INSERT INTO entries VALUES {};", Vec::from_iter((1..=5000).map(row)).join(",")));
    let outcome = site.run(&Site::sql_args(&["-f", "many.sql"])).lines().remove(0);
    assert_eq!(outcome["status"], "committed", "{outcome}");
}

#[tokio::test]
async fn another_client_gets_the_returned_rows_of_a_computed_insert_in_their_order() {
    let site = Site::openhand(1);
    site.sql("INSERT INTO funds (id, charity) VALUES (101, 1), (102, 1), (103, 1)").expect("committed");
    let sql =
        "INSERT INTO funds (id, charity) SELECT id + 100, 1 FROM funds WHERE id > 100 ORDER BY id % 3 RETURNING id";
    let id = site.sql(sql).lines().remove(0)["id"].take();
    site.sql("DELETE FROM funds WHERE id = 102").expect("committed");
    let light_client = site.light_client();
    let id = troth_model::TransactionId::parse(light_client.network(), id.as_str().unwrap()).unwrap();
    let mut reading = light_client.returned(light_client.parse(sql, &[]).await.unwrap(), id).await.unwrap();
    let rows = light_client.complete(&mut reading).await.unwrap();
    assert_eq!(rows.concat(), [202, 203, 201].map(troth_model::Datum::Integer));
}
