//! Every kind of fault once, briefly, with the record held to the five promises.

use crate::harness::Site;
use serde_json::{Value, json};

#[test]
fn every_promise_is_kept_through_every_fault_and_a_doctored_record_is_caught() {
    let site = Site::new();
    let args = "chaos --servers 4 --clients 6 --hold 3 --record record --json";
    let run = site.run(&Vec::from_iter(args.split(' ')));
    let verdict: Value = serde_json::from_str(&run.stdout).expect(&run.stderr);
    assert_eq!((run.code, &verdict["examples"]), (0, &json!([])), "{}", run.stderr);
    assert_eq!(verdict["stalls"].as_array().unwrap().len(), 10);
    for tried in [
        "answers in several pages",
        "answers at a chosen height",
        "transactions committed after reads",
        "replies accepted from mirrors",
    ] {
        assert!(verdict["counts"][tried].as_u64() > Some(0), "no {tried}");
    }

    site.write("doctored", site.read("record").replace("'gift'", "'theft'"));
    let check = site.run(&["chaos", "--check", "doctored"]);
    assert!(check.code == 1 && check.stdout.contains("✗ an answer is whole"), "{}", check.stdout);
}
