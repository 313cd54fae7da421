//! A server deletes no key but its own, and only once the running network does without that.

use crate::{
    following::{pay, replace},
    harness::{Site, payment, until},
    mirrors::said,
    restores::{shell, until_ready},
};

/// Server 3 has left, and is stopped. `kept.key` is a copy of its key, and `backup` is from before it left.
fn with_a_leaver() -> Site {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    assert_eq!(site.run(&["backup", "take", "backup", "--network", "net/network.json"]).code, 0);
    shell(&site, "cp -a net/server-3/key kept.key");
    replace(&mut site, 3, 10);
    until("the leaver deletes its key", || !site.path("net/server-3/key").exists());
    site.kill([3]);
    site
}

#[test]
fn a_key_that_is_put_back_votes_in_a_network_that_starts_from_an_older_backup() {
    let mut site = with_a_leaver();
    site.kill([0, 1, 2, 10]);
    shell(&site, "rm -rf net/server-*/data net/server-*/servers.json; cp -a kept.key net/server-3/key");
    for server in [0, 1, 3] {
        let restored =
            site.run(&["backup", "restore", "--lose-later-writes", "backup", &format!("net/server-{server}")]);
        assert_eq!(restored.code, 0, "{}", restored.stderr);
        site.serve_aloud(server);
    }
    until("the leaver runs", || site.path("net/server-3/pid").exists());
    assert!(site.path("net/server-3/key").exists(), "the start has deleted the key");
    until_ready(&site, 3);
    site.sql_with(&["--home", "new"], &payment(2, 1, 7, -1)).expect("committed");
}

#[test]
fn a_key_that_cannot_be_used_stops_the_start_and_the_retired_one_is_deleted_again() {
    let mut site = with_a_leaver();
    let annotated = format!("# The new key\n{}", site.read("server-10.key"));
    site.write("net/server-3/key", &annotated);
    site.serve_aloud(3);
    until("it refuses to start", || {
        assert!(site.path("net/server-3/key").exists(), "the start has deleted the key");
        said(&site, 3).contains("net/server-3/key")
    });
    assert_eq!(site.read("net/server-3/key"), annotated);

    shell(&site, "mv kept.key net/server-3/key");
    site.serve_aloud(3);
    until("the leaver deletes its key again", || !site.path("net/server-3/key").exists());
}

/// The newcomer had the leaver's number, so the second history's certificates also hold under the first one's committee.
#[test]
fn a_validator_keeps_its_key_if_only_the_proofs_of_a_first_history_leave_it_out() {
    let mut site = Site::openhand(4);
    assert_eq!(site.run(&["backup", "take", "backup", "--network", "net/network.json"]).code, 0);
    let leaver = crate::following::key_of(&site, 3);
    while crate::following::make_newcomer(&site, 10) < crate::following::key_of(&site, 2) {
        shell(&site, "rm -r net/server-10 server-10.key");
    }
    site.kill([3]);
    site.serve(10);
    let newcomer = crate::following::key_of(&site, 10);
    crate::following::enact_when_ready(&site, &format!("DROP SERVER '{leaver}'; ADD SERVER '{newcomer}'"));
    crate::missed_epochs::until_it_has_a_proof(&site, 0);
    site.kill([0, 1, 2, 10]);
    shell(&site, "cd net; mv server-0/servers.json server-3; rm -rf ../home server-?/data server-[12]/servers.json");
    for server in 0..3 {
        let folder = format!("net/server-{server}");
        assert_eq!(site.run(&["backup", "restore", "--lose-later-writes", "backup", &folder]).code, 0);
        site.set(server, "block_interval_ms", 50);
        site.serve_aloud(server);
    }
    until("the second history is about to begin", || said(&site, 0).contains("vouched for despite lost votes"));
    until_ready(&site, 0);
    crate::mirrors::wait_for_blocks(&site, 50);
    crate::governance::pass(&site, &crate::epochs::same_rules());
    site.serve_aloud(3);
    let has_said = |words| said(&site, 3).contains(words);
    until("it has decided", || ["forked", "given up", "caught up"].into_iter().any(has_said));
    crate::mirrors::wait_for_blocks(&site, 20);
    assert!(site.path("net/server-3/key").exists(), "{}", said(&site, 3));
}
