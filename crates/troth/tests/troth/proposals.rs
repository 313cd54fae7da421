//! What `troth proposal` says of proposals that others have overtaken, and of very many.

use crate::{
    governance::{pass, proposal, propose},
    harness::Site,
};
use serde_json::{Value, json};
use std::{collections::BTreeSet, fs, io::Read, process::Stdio};
use troth_model::SecretKey;

#[test]
fn a_proposal_reads_the_same_however_the_schema_has_changed_since() {
    let site = Site::openhand(1);
    pass(&site, "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE u (id BIGINT PRIMARY KEY, mood mood)");
    let changes = |column: &str, kind, limit, label| {
        format!(
            "ALTER TABLE funds ADD {column} {kind}; ALTER TABLE funds ADD CHECK ({column} < {limit});
             ALTER TYPE mood ADD VALUE '{label}'; ALTER TABLE u ADD CHECK (mood <> '{label}');
             CREATE TABLE {label}s (id BIGINT PRIMARY KEY, parent BIGINT REFERENCES {label}s)"
        )
    };
    let ids = [changes("fee", "NUMERIC(10, 2)", "1.50", "loan"), changes("due", "DATE", "'2030-01-01'", "gift")]
        .map(|changes| propose(&site, &changes));
    let show = |id: &String| proposal(&site, &format!("show {id} --format json")).expect("verified")["changes"].take();
    let before = ids.each_ref().map(show);
    assert!(["fee < 1.5", "<> 'loan'"].iter().all(|words| before[0].to_string().contains(words)), "{}", before[0]);
    site.sql(&crate::governance::relay(&site, &ids[1], 27)).expect("committed");
    site.sql(&format!("ENACT '{}'", ids[1])).expect("committed");
    assert_eq!(ids.each_ref().map(show), before);
}

#[test]
fn a_proposal_that_can_never_be_enacted_is_not_open() {
    let site = Site::openhand(1);
    let key = |seed| SecretKey::from_seed([seed; 32]).public();
    let quota = |member| format!("ALTER MEMBER {member} QUOTA 2 GB PLUS 1 MB PER DAY");
    let add = |member, seed| format!("ADD MEMBER {member} KEY '{}' QUOTA 1 GB PLUS 1 MB PER DAY", key(seed));
    let overtaken =
        [quota(2), quota(3), "DROP MEMBER 3".into(), add(40, 2), add(41, 1), format!("ADD SERVER '{}'", key(1))];
    let overtaken = overtaken.map(|changes| {
        let made = site.sql_with(&["--key", "net/keys/charity-5.key"], &format!("PROPOSE 'A' AS $$ {changes} $$"));
        made.expect("committed")["proposal"].as_str().unwrap().to_owned()
    });
    let mut open =
        BTreeSet::from([quota(4), "DROP MEMBER 2".into(), add(41, 2)].map(|changes| propose(&site, &changes)));
    pass(&site, &format!("{}; DROP MEMBER 3; {}", quota(2), add(40, 1)));
    open.insert(propose(&site, &quota(2)));

    assert_eq!(ids_in(&proposal(&site, "list --format json").expect("verified")), open);
    for id in overtaken {
        assert_eq!(proposal(&site, &format!("show {id} --format json")).expect("verified")["state"], "outdated");
        proposal(&site, &format!("sign {id} --key net/keys/charity-1.key")).expect_complaint(&["is outdated"]);
    }
}

fn ids_in(list: &Value) -> BTreeSet<String> {
    list["rows"].as_array().unwrap().iter().map(|row| row[0].as_str().unwrap().into()).collect()
}

#[test]
#[cfg(target_os = "linux")]
fn many_large_proposals_are_all_listed_in_little_memory() {
    const WRITERS: usize = 20;
    const EACH: usize = 20;
    let site = Site::openhand(1);
    let list = Vec::from_iter((0..19_000).map(|n| n.to_string())).join(",");
    let table = format!("CREATE TABLE t (id BIGINT PRIMARY KEY, CHECK (id IN ({list})))");
    site.write("many.sql", format!("PROPOSE '{}' AS $$ {table} $$;", "t".repeat(250)).repeat(EACH));
    std::thread::scope(|scope| {
        for _ in 0..WRITERS {
            scope.spawn(|| assert_eq!(site.run(&Site::sql_args(&["-f", "many.sql"])).code, 0));
        }
    });
    assert_eq!(site.rows("SELECT count(*) FROM troth_proposals"), json!([[WRITERS * EACH]]));

    // The list is printed only once it is whole, and is too long for a pipe, so the process waits to be measured.
    let mut list = site.troth(&["proposal", "list", "--network", "net/network.json", "--home", "home"]);
    let mut list = list.args(["--format", "json", "--timeout", "55"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut first = [0];
    list.stdout.as_mut().unwrap().read_exact(&mut first).unwrap();
    let status = fs::read_to_string(format!("/proc/{}/status", list.id())).unwrap();
    let listed = [&first, &list.wait_with_output().unwrap().stdout[..]].concat();
    assert_eq!(ids_in(&serde_json::from_slice(&listed).unwrap()).len(), WRITERS * EACH);
    let peak_kb = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    assert!(peak_kb.trim().parse::<u64>().unwrap() < 200_000, "it took {peak_kb} kB");
}
