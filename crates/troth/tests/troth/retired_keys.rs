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
