//! `troth job run`, and servers that recover in the middle of a build.

use crate::{
    governance::{pass, proposal, propose, rows_from},
    harness::{Output, Site, until},
    restores::until_ready,
};
use serde_json::json;
use std::fs;
use troth_model::{Ending, Governance, Statement};

pub fn run_jobs(site: &Site) -> Output {
    let line = "job run --network net/network.json --key net/keys/charity-5.key --home runner --timeout 55";
    site.run(&Vec::from_iter(line.split(' ')))
}

fn step(site: &Site) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let light_client = site.light_client();
    let signed = runtime.block_on(light_client.sign(&site.key(), vec![Statement::Govern(Governance::AdvanceJob)]));
    assert_eq!(runtime.block_on(light_client.send(&signed.unwrap())).ending(), Some(&Ending::Committed));
}

#[test]
fn a_run_names_the_row_that_breaks_a_constraint_and_goes_on_with_the_rest() {
    let site = Site::openhand(4);
    assert_eq!(run_jobs(&site).code, 0);
    site.sql("INSERT INTO funds VALUES (70, 1, 'WELLS')").expect("committed");
    let unique = "CREATE UNIQUE INDEX one_name ON funds (lower(name));";
    let both = format!("{unique} ALTER TABLE funds ADD CONSTRAINT small CHECK (budget < 1000000)");
    let shown = proposal(&site, &format!("show {}", propose(&site, &both))).stdout;
    for words in ["1. Build the index one_name on funds (name)", "3. Add to funds the constraint small: CHECK"] {
        assert!(shown.contains(words), "{words} is not in {shown}");
    }
    pass(&site, &both);
    let run = run_jobs(&site);
    assert_eq!(run.code, 1, "{}", run.stderr);
    for words in ["constraint one_name on funds: failed", "Wells", "constraint small on funds: holds"] {
        assert!(run.stdout.contains(words), "{words} is not in {}", run.stdout);
    }
    site.sql("UPDATE funds SET budget = 1000000 WHERE id = 7").expect("rejected");

    site.sql("DELETE FROM funds WHERE id = 70").expect("committed");
    pass(&site, &format!("{unique} ALTER TABLE funds DROP CONSTRAINT small"));
    assert_eq!(run_jobs(&site).code, 0);
    site.sql("INSERT INTO funds VALUES (70, 1, 'WELLS')").expect("rejected");
    site.sql("UPDATE funds SET budget = 1000000 WHERE id = 7").expect("committed");
}

#[test]
fn a_crash_a_state_sync_a_new_mirror_and_a_rebuild_all_work_in_the_middle_of_a_build() {
    let mut site = Site::new();
    let funds: String = (0..100_000).map(|id| format!("{id},1,{}\n", id % 100)).collect();
    site.write("funds.csv", format!("id,charity,budget\n{funds}"));
    site.up(&["--servers", "4", "--load", "funds=funds.csv"]);
    pass(&site, "ALTER TABLE funds ADD CHECK (budget < 5)");
    step(&site);
    until("this client knows of the failure", || site.rows("SELECT status FROM troth_jobs") == json!([["failed"]]));
    pass(&site, "CREATE INDEX ON entries (memo); CREATE INDEX by_budget ON funds (budget) WHERE budget > 9");
    (0..2).for_each(|_| step(&site));
    site.sql("UPDATE funds SET budget = 777 WHERE id IN (3, 13, 99913)").expect("committed");
    let progress = "SELECT status, rows_done > 13, rows_done < 99913 FROM troth_jobs WHERE name = 'by_budget'";

    site.kill(0..4);
    fs::rename(site.path("net/server-3/data"), site.path("backup")).unwrap();
    (0..4).for_each(|server| site.serve(server));
    site.mirror(4, &[]);
    (0..5).for_each(|server| assert_eq!(rows_from(&site, server, progress), json!([["pending", true, true]])));
    // Server 3 answers before it votes again, and until then it counts as the one that may be down.
    until_ready(&site, 3);
    site.kill([2]);
    fs::rename(site.path("net/server-2/data"), site.path("later-backup")).unwrap();
    let rebuilt = site.run(&["disk", "rebuild", "net/server-2", "--from", "later-backup"]);
    assert_eq!(rebuilt.code, 0, "{}", rebuilt.stderr);
    fs::remove_dir_all(site.path("net/server-2/data")).unwrap();
    site.serve(2);

    let run = run_jobs(&site);
    assert_eq!(run.code, 0, "{}", run.stderr);
    site.mirror(5, &[]);
    let sql = "SELECT id FROM funds WHERE budget = 777";
    (0..6).for_each(|server| assert_eq!(rows_from(&site, server, sql), json!([[3], [13], [99913]])));
    assert!(site.sql(&format!("EXPLAIN {sql}")).stdout.contains("by_budget"));
}
