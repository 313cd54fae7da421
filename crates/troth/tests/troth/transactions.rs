//! Transactions that read, guards, the solvency rule, and the keys of staff.

use crate::harness::*;
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    os::unix::fs::PermissionsExt,
    process::{Child, ChildStdout, Stdio},
    sync::Arc,
};
use troth_client::Unsent;
use troth_lab::openhand;
use troth_model::{Datum, Ending};

/// `troth sql`, kept open and spoken to one statement at a time.
struct Conversation(Child, BufReader<ChildStdout>);

impl Conversation {
    fn start(site: &Site) -> Self {
        let mut process =
            site.troth(&Site::sql_args(&[])).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let answers = BufReader::new(process.stdout.take().unwrap());
        Self(process, answers)
    }

    #[track_caller]
    fn expect(&mut self, sql: &str, status: &str) -> Value {
        writeln!(self.0.stdin.as_mut().unwrap(), "{sql};").unwrap();
        let line: Value = serde_json::from_str(&(&mut self.1).lines().next().unwrap().unwrap()).unwrap();
        assert_eq!(line["status"], status, "{sql}: {line}");
        line
    }
}

impl Drop for Conversation {
    fn drop(&mut self) {
        drop(self.0.wait());
    }
}

fn donation(id: u64, amount: i64) -> String {
    payment(id, 1, 7, amount).replace("payment", "donation")
}

#[track_caller]
fn assert_says(line: &Value, words: &str) {
    assert!(line["reason"].as_str().is_some_and(|reason| reason.contains(words)), "wanted {words:?} in {line}");
}

#[test]
fn a_transaction_loses_to_a_write_in_what_it_read_and_to_no_other() {
    let site = Site::openhand(4);
    let mut ana = Conversation::start(&site);
    let total = "SELECT count(*) FROM entries WHERE fund = 7";

    ana.expect("BEGIN", "ok");
    let first = ana.expect(total, "verified");
    let winner = site.sql(&donation(1, 10)).expect("committed");
    let second = ana.expect(total, "verified");
    assert_eq!((&second["rows"], &second["as_of"]), (&json!([[0]]), &first["as_of"]));
    ana.expect("UPDATE funds SET name = 'Empty' WHERE id = 7", "ok");
    assert_says(&ana.expect("COMMIT", "aborted"), winner["id"].as_str().unwrap());
    assert_eq!(site.rows("SELECT name FROM funds WHERE id = 7"), json!([["Wells"]]));

    ana.expect("BEGIN", "ok");
    ana.expect(total, "verified");
    site.sql_with(&["--key", "net/keys/charity-2.key"], &payment(2, 2, 8, 10)).expect("committed");
    ana.expect("UPDATE funds SET budget = budget + 1 WHERE id = 7", "ok");
    assert_eq!(ana.expect("SELECT budget FROM funds ORDER BY id", "verified")["rows"], json!([[1], [0]]));
    ana.expect("COMMIT", "committed");
}

#[test]
fn a_transaction_that_only_reads_needs_no_key_and_its_answers_can_be_saved() {
    let site = Site::openhand(4);
    let script = "BEGIN; SELECT name FROM funds WHERE id = 7; SELECT count(*) FROM funds; COMMIT;";
    assert_eq!(site.sql(script).statuses(), ["ok", "verified", "verified", "committed"]);

    let options = ["--network", "net/network.json", "--format", "json"];
    let keyless = site.run(&[&["sql", "--home", "donor", "--save", "saved", "-c", script], &options[..]].concat());
    assert_eq!(keyless.statuses(), ["ok", "verified", "verified", "ok"]);
    let saved = site.run(&[&["verify", "saved"], &options[..]].concat()).lines();
    assert_eq!([&saved[0]["rows"], &saved[1]["rows"]], [&json!([["Wells"]]), &json!([[2]])]);

    let unforeseen = "BEGIN; DELETE FROM funds WHERE id = 7; SELECT _since FROM funds; COMMIT;";
    assert_eq!(site.pipe(&[], unforeseen).statuses(), ["ok", "ok", "invalid", "invalid"]);
}

#[test]
fn a_query_that_lacks_its_semicolon_does_not_take_the_next_statement_for_an_alias() {
    let site = Site::openhand(4);
    let delete = "DELETE FROM funds WHERE id = 7;";
    for query in [
        "SELECT count(*) FROM funds",
        "SELECT count(*) FROM funds FOR SYSTEM_TIME ALL -- as",
        "EXPLAIN SELECT * FROM funds",
        "SELECT * FROM funds f, entries",
        "SELECT * FROM nowhere",
        "SELECT * FROM funds WHERE id > 0",
        "SELECT 1",
    ] {
        let output = site.pipe(&[], format!("{query}\nBEGIN; {delete} ROLLBACK;"));
        assert_eq!(site.rows("SELECT count(*) FROM funds"), json!([[2]]), "{query}");
        assert_eq!(output.statuses()[0], "invalid", "{query}");
    }
    for end in ["COMMIT", "rollback", "ABORT"] {
        let output = site.pipe(&[], format!("BEGIN; {delete} SELECT * FROM funds\n{end}; COMMIT;"));
        assert_eq!(output.statuses(), ["ok", "ok", "invalid", "invalid"], "{end}");
    }
    for meant in [
        "SELECT id FROM funds AS begin",
        "SELECT begin.id FROM funds begin WHERE id = 7",
        "SELECT id begin FROM funds f ORDER BY begin",
    ] {
        assert_says(&site.sql(meant).expect("invalid"), "write \"begin\"");
        site.sql(&meant.replace("begin", "\"begin\"")).expect("verified");
    }
}

#[test]
fn nor_does_a_query_that_is_cut_off_take_it_for_a_name() {
    let site = Site::openhand(4);
    site.pipe(&[], "SELECT * FROM\nBEGIN; DELETE FROM funds WHERE id = 7; ROLLBACK;");
    assert_eq!(site.rows("SELECT count(*) FROM funds"), json!([[2]]), "the DELETE has committed");
}

#[tokio::test]
async fn phones_that_read_and_then_write_one_row_all_get_through_by_trying_again() {
    let site = Site::openhand(4);
    let start = Arc::new(tokio::sync::Barrier::new(4));
    let raise = |_| {
        let (light_client, key, mut start) = (site.light_client(), site.key(), Some(start.clone()));
        tokio::spawn(async move {
            let raised = light_client.transact(&key, 50, async move |transaction| {
                let budget = transaction.run("SELECT budget + 1 FROM funds WHERE id = 7", &[]).await?.concat();
                if let Some(start) = start.take() {
                    start.wait().await;
                }
                transaction.run("UPDATE funds SET budget = $1 WHERE id = 7", &budget).await?;
                Ok::<_, Unsent>(budget)
            });
            raised.await.unwrap()
        })
    };
    let (mut budgets, mut tries) = (Vec::new(), 0);
    for light_client in Vec::from_iter((0..4).map(raise)) {
        let raised = light_client.await.unwrap();
        assert_eq!(raised.outcome.ending(), Some(&Ending::Committed));
        budgets.extend(raised.value);
        tries += raised.tries;
    }
    assert!((1..=4).all(|n| budgets.contains(&Datum::Integer(n))), "{budgets:?}");
    assert!(tries >= 7, "all read before any wrote, so three had to try again");
}

#[test]
fn a_guard_is_judged_at_the_commit_and_never_conflicts() {
    let site = Site::openhand(4);
    let mut ana = Conversation::start(&site);
    let holds_100 = "ASSERT (SELECT sum(amount) FROM entries WHERE fund = 7 AND kind = 'donation')
                          - (SELECT sum(amount) FROM entries WHERE fund = 7 AND kind = 'payment') >= 100";
    for (id, meanwhile, status) in [(1, donation(11, 250), "committed"), (2, payment(12, 1, 7, 51), "rejected")] {
        ana.expect("BEGIN", "ok");
        ana.expect(holds_100, "ok");
        ana.expect(payment(id, 1, 7, 100).trim_end_matches(';'), "ok");
        site.sql(&meanwhile).expect("committed");
        let line = ana.expect("COMMIT", status);
        if status == "rejected" {
            assert_says(&line, "99 >= 100");
        }
    }
    assert_eq!(site.rows("SELECT id FROM entries ORDER BY id"), json!([[1], [11], [12]]));
}

#[test]
fn no_fund_pays_out_more_than_it_received_and_no_charity_uses_another_s() {
    let mut site = Site::new();
    site.write("schema.sql", openhand::SCHEMA);
    site.write("solvency.sql", openhand::SOLVENCY);
    site.up(&["--servers", "4", "--schema", "schema.sql", "--schema", "solvency.sql"]);
    site.sql_with(&["--key", "net/keys/charity-2.key"], "INSERT INTO funds VALUES (8, 2)").expect("committed");
    let script = ["INSERT INTO funds VALUES (7, 1);", &donation(1, 100), &payment(2, 1, 7, 100)];
    assert_eq!(site.sql(&script.concat()).statuses(), ["committed"; 3]);

    assert_says(&site.sql(&payment(3, 1, 7, 1)).expect("rejected"), "solvent");
    assert_says(&site.sql("DELETE FROM entries WHERE id = 1").expect("rejected"), "solvent");
    assert_says(&site.sql(&payment(3, 1, 8, 0)).expect("rejected"), "entries_fund_charity_fkey");
    assert_eq!(site.rows("SELECT id FROM entries ORDER BY id"), json!([[1], [2]]));
}

/// Replaces a member's own key by the commands of `docs/sql.md`.
#[test]
fn a_stolen_key_of_a_member_is_replaced_with_the_consent_of_the_others() {
    let site = Site::openhand(4);
    let (old, new) = (site.key().public().to_string(), site.run(&["key", "new", "new.key"]).stdout);
    let key_of = |member| format!("net/keys/charity-{member}.key");
    let consents = Vec::from_iter((2..29).map(|member| {
        let replacement = ["--network", "net/network.json", "--old", &old, "--new", new.trim()];
        format!("'{}'", site.run(&[&["key", "consent", &key_of(member)], &replacement[..]].concat()).stdout.trim())
    }));
    let replace = |consents: &[String]| {
        let sql = format!("REPLACE KEY '{old}' WITH '{}' SIGNED BY {}", new.trim(), consents.join(", "));
        site.sql_with(&["--key", &key_of(2)], &sql)
    };
    assert_says(&replace(&consents[1..]).expect("rejected"), "26 members have signed");
    site.sql(&payment(1, 1, 7, 10)).expect("committed");

    replace(&consents).expect("committed");
    assert_says(&site.sql("DELETE FROM entries").expect("unknown"), "proven that no member has the key");
    site.sql_with(&["--key", "new.key"], "UPDATE entries SET amount = 11 WHERE id = 1").expect("committed");
    assert_eq!(site.rows("SELECT amount FROM entries"), json!([[11]]));
}

#[test]
fn a_key_of_staff_writes_is_named_in_the_history_and_is_revoked_at_once() {
    let site = Site::openhand(4);
    let made = site.run(&["key", "new", "ana.key"]).stdout;
    assert_eq!(site.path("ana.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    site.run(&["key", "new", "ana.key"]).expect_complaint(&["ana.key", "exists"]);
    assert_eq!(site.run(&["key", "show", "ana.key"]).stdout, made);
    let (key, as_ana) = (made.trim(), |sql: &str| site.sql_with(&["--key", "ana.key"], sql));

    let proof = site.run(&["key", "prove", "ana.key", "--network", "net/network.json", "--member", "1"]).stdout;
    let grant = format!("GRANT KEY '{key}' TO 'Ana' WITH PROOF '{}'", proof.trim());
    assert_says(&site.sql_with(&["--key", "net/keys/charity-2.key"], &grant).expect("rejected"), "member 2");
    site.sql(&grant).expect("committed");
    as_ana(&payment(1, 1, 7, 10)).expect("committed");
    as_ana(&payment(2, 2, 8, 10)).expect("rejected");
    as_ana(&format!("REVOKE KEY '{key}'")).expect("rejected");
    site.sql("UPDATE entries SET amount = 11 WHERE id = 1").expect("committed");

    // The refusal does not wait for a server that is down.
    site.kill([3]);
    site.sql(&format!("REVOKE KEY '{key}'")).expect("committed");
    assert_says(&as_ana("DELETE FROM entries").expect("unknown"), "proven that no member has the key");

    let history = "SELECT e.amount, r.key, k.staff FROM entries FOR SYSTEM_TIME ALL e
                   JOIN troth_receipts r ON r._since = e._since JOIN troth_keys FOR SYSTEM_TIME ALL k ON k.key = r.key
                   WHERE e.id = 1 ORDER BY e._since";
    let own = site.key().public();
    assert_eq!(site.rows(history), json!([[10, format!("\\x{key}"), "Ana"], [11, format!("\\x{own}"), null]]));
    assert_eq!(site.rows("SELECT amount FROM entries"), json!([[11]]));
}

#[test]
fn a_key_beyond_its_scope_gets_a_proven_rejection_also_after_a_restart() {
    let mut site = Site::openhand(4);
    let key = site.run(&["key", "new", "ana.key"]).stdout.trim().to_owned();
    let proof = site.run(&["key", "prove", "ana.key", "--network", "net/network.json", "--member", "1"]).stdout;
    let grant =
        format!("GRANT KEY '{key}' TO 'Ana' WITH PROOF '{}' FOR INSERT ON entries QUOTA 5 PERCENT", proof.trim());
    site.sql(&grant).expect("committed");
    let ana = ["--key", "ana.key"];
    site.sql_with(&ana, &payment(1, 1, 7, 10)).expect("committed");

    site.kill(0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_says(&site.sql_with(&ana, "DELETE FROM entries").expect("rejected"), "does not allow DELETE on entries");
    site.sql(&format!("ALTER KEY '{key}' VALID UNTIL '2020-01-01'")).expect("committed");
    assert_says(&site.sql_with(&ana, &payment(2, 1, 7, 10)).expect("rejected"), "expired at 2020-01-01");
    assert_eq!(site.rows("SELECT id FROM entries"), json!([[1]]));
}

#[tokio::test]
async fn a_statement_that_is_dropped_before_it_starts_keeps_the_rest_from_committing() {
    let site = Site::openhand(1);
    let light_client = site.light_client();
    let mut transaction = light_client.begin();
    transaction.run("DELETE FROM funds WHERE id = 7", &[]).await.unwrap();
    drop(transaction.run("INSERT INTO funds (id, charity, name) VALUES (9, 1, 'Wells')", &[]));
    assert!(matches!(transaction.commit(&site.key()).await, Err(Unsent::Invalid(_))));
    assert_eq!(site.rows("SELECT count(*) FROM funds"), json!([[2]]));
}

#[test]
fn a_duplicate_fails_its_own_statement_and_a_savepoint_undoes_that() {
    let site = Site::openhand(1);
    let script = "BEGIN; INSERT INTO funds (id, charity) VALUES (50, 1); SAVEPOINT s;
        INSERT INTO funds (id, charity) VALUES (7, 1); ROLLBACK TO s;
        INSERT INTO funds (id, charity) VALUES (52, 2); ROLLBACK TO SAVEPOINT s;
        SELECT count(*) FROM funds WHERE id = 7; INSERT INTO funds (id, charity) VALUES (51, 1); COMMIT;";
    let output = site.pipe(&[], script);
    let reports = output.stdout.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let told = reports.filter(|it| it["status"] != "ok").map(|it| json!([it["status"], it["code"], it["rows"]]));
    let expected = json!([
        ["rejected", "unique_violation", null],
        ["rejected", "not_owner", null],
        ["verified", null, [[1]]],
        ["committed", null, null]
    ]);
    assert_eq!((output.code, json!(Vec::from_iter(told))), (3, expected));
    assert_eq!(site.rows("SELECT id FROM funds WHERE id >= 50 ORDER BY id"), json!([[50], [51]]));

    let deferred = site.sql_with(&["--defer-checks"], "BEGIN; INSERT INTO funds (id, charity) VALUES (7, 1); COMMIT");
    assert!(deferred.code == 3 && deferred.stdout.contains("proven_at"), "{}", deferred.stdout);
}

#[test]
fn a_write_whose_returning_fails_only_for_its_own_uuid_stores_nothing() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT)");
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    // The cast fails unless the UUID begins with eight decimal digits.
    let rows = ["(0)"; 20].join(", ");
    assert_ne!(site.sql(&format!("INSERT INTO t (n) VALUES {rows} RETURNING left(id::text, 8)::int")).code, 0);
    assert_eq!(site.rows("SELECT count(*) FROM t"), json!([[0]]), "the rows are stored");
}
