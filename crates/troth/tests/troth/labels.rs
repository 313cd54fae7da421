//! Clients that know an enumeration as it was before it gained a label.

use crate::{
    governance::{pass, proposal, propose},
    harness::{Site, payment},
    watch::Watcher,
};
use serde_json::json;
use troth_model::Ending;
use troth_sql::Command;

#[test]
fn old_homes_subscribers_and_saved_answers_show_a_new_label() {
    let site = Site::openhand(1);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    let watchers = [("all", "true"), ("some", "kind LIKE 're%'")].map(|(name, condition)| {
        let sql = format!("SELECT id, kind FROM entries WHERE {condition}");
        Watcher::start(&site, name, &["--network", "net/network.json"], &sql)
    });
    let changes = "ALTER TYPE entry_kind ADD VALUE 'refund'; CREATE INDEX ON entries (at) WHERE kind = 'refund'";
    let shown = proposal(&site, &format!("show {}", propose(&site, changes))).stdout;
    assert!(shown.contains("Add the label \"refund\"") && shown.contains("kind = 'refund'"), "{shown}");
    pass(&site, changes);

    // Each of these homes knows only the first catalogue.
    let refund = payment(2, 1, 7, 3).replace("'payment'", "'refund'");
    let height = site.sql_with(&["--home", "writer"], &refund).expect("committed")["height"].take();
    for (home, sql) in [
        ("a", "SELECT kind FROM entries WHERE id = 2"),
        ("b", "SELECT kind FROM entries WHERE kind = 'refund'"),
        ("c", "SELECT kind::text FROM entries WHERE kind LIKE 're%'"),
        ("d", "SELECT kind FROM entries EXCEPT SELECT kind FROM entries WHERE id = 1"),
    ] {
        let file = format!("{home}.answer");
        let answered = site.sql_with(&["--home", home, "--save", &file], sql);
        let verified = site.run(&["verify", &file, "--network", "net/network.json", "--format", "json"]);
        for output in [answered, verified] {
            assert_eq!(output.expect("verified")["rows"], json!([["refund"]]), "{sql}");
        }
    }
    for (home, sql) in [
        ("e", "UPDATE entries SET kind = kind WHERE id = 2 RETURNING kind;"),
        ("f", "BEGIN; UPDATE entries SET kind = kind WHERE id = 2 RETURNING kind; COMMIT;"),
        ("g", "BEGIN; UPDATE entries SET amount = 4 WHERE kind LIKE 're%' RETURNING kind::text; COMMIT;"),
        ("h", "UPDATE entries SET amount = 5 WHERE id = 2 RETURNING CASE WHEN kind NOT LIKE 'p%' THEN kind END;"),
    ] {
        let output = site.sql_with(&["--home", home], sql);
        assert_eq!(output.code, 0, "{sql}: {}", output.stdout);
        assert!(output.lines().iter().any(|line| line["rows"] == json!([["refund"]])), "{sql}: {}", output.stdout);
    }
    for watcher in watchers {
        assert_eq!(
            watcher.record(&site, &height),
            [json!({"height": height, "added": [[2, "refund"]], "removed": []})]
        );
    }
}

#[test]
fn writes_that_rest_on_the_old_labels_as_text_do_not_commit() {
    let site = Site::openhand(1);
    let (client, runtime) = (site.light_client(), tokio::runtime::Runtime::new().unwrap());
    let mut transaction = client.begin();
    for sql in ["SELECT count(*) FROM entries WHERE kind LIKE 're%'", "UPDATE funds SET budget = 1 WHERE id = 7"] {
        runtime.block_on(transaction.run(sql, &[])).unwrap();
    }
    let returning = troth_sql::parse("DELETE FROM entries RETURNING kind::text", &[], &client.catalogue());
    let Ok(Command::PlannedWrite(plan)) = returning else { panic!("{returning:?}") };

    pass(&site, "ALTER TYPE entry_kind ADD VALUE 'refund'");
    site.sql(&payment(2, 1, 7, 3).replace("'payment'", "'refund'")).expect("committed");
    let outcome = runtime.block_on(transaction.commit(&site.key())).unwrap();
    assert!(matches!(outcome.ending(), Some(Ending::Aborted(_))), "{outcome:?}");
    let error = runtime.block_on(client.resolve(&plan)).unwrap_err();
    assert!(error.to_string().contains("has gained a label"), "{error}");
}
