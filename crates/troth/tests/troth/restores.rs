//! A server notices a restore by copying files, and an operator can tell it what it cannot know.

use crate::{
    faulty_machine::Fault,
    harness::{Site, kill, payment, signal, until},
    mirrors::{said, status, wait_for_blocks},
};
use rustix::process::Signal;
use std::{fs, process::Command};
use troth_cli::cluster::local;
use troth_server::Plan;

pub fn shell(site: &Site, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(site.path("")).status().unwrap().success());
}

pub fn until_ready(site: &Site, server: u16) {
    until("the server is ready", || status(site, server)["ready"] == true);
}

pub fn until_advised(site: &Site, server: u16, restore: &str, command: &str) {
    let said = || site.read(&format!("said-{server}"));
    until("the server logs the command", || said().contains(&format!("`{command} net/server-{server}`")));
    let status = status(site, server);
    assert_eq!((&status["ready"], &status["restore"]), (&false.into(), &restore.into()));
    assert!(status["advice"].as_str().unwrap().contains(command));
    assert!(site.run(&["status", "--network", "net/network.json"]).stdout.contains(command));
}

/// Server 2 is the liar: it goes back too, and its operator vouches for it falsely. Server 1 has missed the payment.
fn stage_a_fork(back_up: &str, restore: &str, finding: &str, command: &str) {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    shell(&site, &format!("cp -a net/server-2 liar; {back_up}"));
    [0, 2, 3].into_iter().for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([0, 2, 3]);

    shell(&site, &format!("rm -r net/server-2; mv liar net/server-2; {restore}"));
    assert_eq!(site.run(&["disk", "vouch", "net/server-2"]).code, 0);
    (1..4).for_each(|server| site.serve_aloud(server));
    until_advised(&site, 3, finding, command);
    assert!((1..4).all(|server| status(&site, server)["height"].is_null()), "they have made a block");
}

#[test]
fn no_fork_after_old_data_is_put_back() {
    let restore = "rm -r net/server-3/data; cp -a old net/server-3/data";
    stage_a_fork("cp -a net/server-3/data old", restore, "certain", "troth disk vouch --despite-lost-votes");
}

#[test]
fn no_fork_after_a_whole_folder_is_restored() {
    let restore = "rm -r net/server-3; tar xf old.tar";
    stage_a_fork("tar cf old.tar net/server-3", restore, "suspected", "troth disk vouch");
}

/// The new file hides the rename.
#[test]
fn no_fork_after_a_folder_is_moved_aside_put_back_and_changed() {
    let vouch = format!("XDG_STATE_HOME=$PWD/operator '{}' disk vouch net/server-3", env!("CARGO_BIN_EXE_troth"));
    let move_aside = format!("mv net/server-3 old; cp -a old net/server-3; {vouch}");
    let put_back = "rm -r net/server-3; mv old net/server-3; touch net/server-3/notes";
    stage_a_fork(&move_aside, put_back, "suspected", "troth disk vouch");
}

/// Each server has announced an incarnation, as after `troth cluster join`. Three then lose `voted`, and keep their newest data.
#[test]
fn a_vouching_for_data_without_its_record_is_not_overruled_by_the_servers_own_old_incarnation() {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 8);
    site.kill(0..4);
    assert_eq!(site.run(&["disk", "vouch", "net/server-0", "net/server-1", "net/server-2"]).code, 0);
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(&site, server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 8);
    site.kill(0..4);

    shell(&site, "rm -r net/server-[012]/voted");
    assert_eq!(site.run(&["disk", "vouch", "net/server-0", "net/server-1", "net/server-2"]).code, 0);
    (0..4).for_each(|server| site.serve_aloud(server));
    until("they are ready", || {
        assert!((0..3).all(|server| !said(&site, server).contains("another copy")), "the vouching was overruled");
        (0..4).all(|server| status(&site, server)["ready"] == true)
    });
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
}

/// Without `voted` they do not know which history their incarnations are of. Server 3 has its own, and is then restored.
#[test]
fn vouchings_and_incarnations_work_in_a_second_history_as_in_the_first() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    for server in 0..4 {
        assert_eq!(site.run(&["disk", "vouch", "--despite-lost-votes", &format!("net/server-{server}")]).code, 0);
        site.serve(server);
    }
    (0..4).for_each(|server| until_ready(&site, server));
    wait_for_blocks(&site, 16);
    site.kill(0..4);

    shell(&site, "rm -r net/server-[012]/voted");
    assert_eq!(site.run(&["disk", "vouch", "net/server-0", "net/server-1", "net/server-2"]).code, 0);
    (0..4).for_each(|server| site.serve_aloud(server));
    until("they are ready", || {
        assert!((0..4).all(|server| !said(&site, server).contains("another copy")), "the vouching was overruled");
        (0..4).all(|server| status(&site, server)["ready"] == true)
    });
    site.sql(&payment(1, 1, 7, 500)).expect("committed");

    // The folder that takes over knows nothing of the old one, and must still get above its incarnation.
    site.kill([3]);
    shell(&site, "mv net/server-3/voted voted-3; ls voted-3 | sed -n 's/^takeover-//p' > old-takeover");
    site.serve(3);
    until_ready(&site, 3);
    shell(&site, "test $(ls net/server-3/voted | sed -n 's/^takeover-//p') -gt $(cat old-takeover)");
}

/// Its vouching is used up, so its journal no longer excuses it.
#[test]
fn a_folder_that_was_vouched_for_without_a_record_still_notices_its_successor() {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 8);
    site.kill(0..4);
    shell(&site, "rm -r net/server-3/voted");
    let vouch_and_serve = |site: &mut Site, folder: &str, home: &str| {
        let mut vouch = site.troth(&["disk", "vouch", folder]);
        assert!(vouch.env("XDG_STATE_HOME", site.path(home)).status().unwrap().success());
        let mut serve = site.troth(&["serve", folder]);
        serve.env("XDG_STATE_HOME", site.path(home));
        site.spawn_aloud(3, serve);
    };
    // No peer runs, so it cannot vote.
    vouch_and_serve(&mut site, "net/server-3", "operator");
    until("it has read its journal", || {
        let mut names = fs::read_dir(site.path("net/server-3/voted")).unwrap().flatten().map(|entry| entry.file_name());
        names.any(|name| name.to_string_lossy().starts_with("takeover-") && name != "takeover-0")
    });
    site.kill([3]);

    shell(&site, "cp -a net/server-3 successor");
    (0..3).for_each(|server| site.serve(server));
    vouch_and_serve(&mut site, "successor", "elsewhere");
    until_ready(&site, 3);
    kill(site.read("successor/pid").trim().parse().unwrap());
    site.serve_aloud(3);
    until("it is told", || said(&site, 3).contains("another copy"));
}

/// This one was paused, and taken for dead.
#[test]
fn a_running_server_notices_a_copy_that_votes_in_its_place() {
    let mut site = Site::openhand(4);
    site.kill([3]);
    // The original runs on the ports of a fifth server, so that the peers' calls reach the copy.
    let addresses = local::loopback(site.ports.first() + 4, 1).unwrap().remove(0);
    let (http, peer) = (addresses.http, addresses.peer);
    let listen = format!(r#"s/^http_listen.*/http_listen = "{http}"/; s/^peer_listen.*/peer_listen = "{peer}"/"#);
    shell(&site, &format!("cp net/server-3/settings.toml .; sed -i '{listen}' net/server-3/settings.toml"));
    site.serve_aloud(3);
    until_ready(&site, 4);
    let paused = site.pid(3);
    signal(paused, Signal::STOP);
    // Its peers would keep their connections to it for a while.
    site.kill(0..3);
    (0..3).for_each(|server| site.serve(server));
    shell(&site, "cp -a net/server-3 net/server-4; cp settings.toml net/server-4");
    site.serve(4);
    until_ready(&site, 3);
    let height = status(&site, 3)["height"].as_u64();
    kill(site.pid(4));

    signal(paused, Signal::CONT);
    until("it has caught up", || status(&site, 4)["height"].as_u64() > height);
    assert!(site.read("said-3").contains("another copy"), "it votes on as if no copy had");
    until("it repeats its advice", || said(&site, 3).matches("do not vouch").count() >= 2);
    assert!(!said(&site, 3).contains("was only moved"), "it also advises a vouching");
    until("its status agrees", || status(&site, 4)["advice"].as_str().is_some_and(|it| it.contains("do not vouch")));
}

#[test]
fn a_declared_restore_lasts_until_the_server_has_voted_again() {
    let mut site = Site::openhand(4);
    site.run(&["disk", "restored", "net/server-0"]).expect_complaint(&["stop it first"]);
    site.kill([0, 1]);
    assert_eq!(site.run(&["disk", "restored", "net/server-0"]).code, 0);
    site.serve(0);
    until("it is in doubt", || status(&site, 0)["restore"] == "suspected");
    site.kill([0]);
    site.serve_aloud(0);
    until_advised(&site, 0, "suspected", "troth disk vouch");

    site.serve(1);
    until_ready(&site, 0);
    site.kill([0, 1]);
    site.serve(0);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
}

#[test]
fn a_network_that_was_moved_goes_on_once_a_quorum_is_vouched_for() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill(0..4);
    shell(&site, "cp -a net moved; rm -r net; mv moved net");
    site.serve_aloud(0);
    until_advised(&site, 0, "suspected", "troth disk vouch");

    assert_eq!(site.run(&["disk", "vouch", "net/server-1", "net/server-2", "net/server-3"]).code, 0);
    (1..4).for_each(|server| site.serve(server));
    until_ready(&site, 0);
    assert_eq!(site.rows("SELECT amount FROM entries")[0][0], 500);
}

#[test]
fn a_setting_takes_every_start_for_a_restore() {
    let mut site = Site::openhand(4);
    site.kill([0, 1]);
    let settings = site.read("net/server-0/settings.toml");
    site.write("net/server-0/settings.toml", settings.replace("a_restore = false", "a_restore = true"));
    site.serve_aloud(0);
    until_advised(&site, 0, "suspected", "troth disk vouch");

    site.kill([0]);
    assert_eq!(site.run(&["disk", "vouch", "net/server-0"]).code, 0);
    site.serve(0);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([0]);
    site.serve(0);
    until("it is in doubt again", || status(&site, 0)["restore"] == "suspected");
    site.serve(1);
    until_ready(&site, 0);
}

pub fn take_every_start_for_a_restore(site: &Site, server: usize) {
    let file = format!("net/server-{server}/settings.toml");
    site.write(&file, site.read(&file).replace("a_restore = false", "a_restore = true"));
}

/// The server finds out that its log is empty only after it has used the word up.
#[test]
fn with_that_setting_a_vouching_outlasts_a_state_sync() {
    let mut site = Site::openhand(4);
    // A server saves at least every 32 blocks.
    wait_for_blocks(&site, 48);
    site.kill([0]);
    take_every_start_for_a_restore(&site, 0);
    shell(&site, "rm -r net/server-0/data/log/*");
    assert_eq!(site.run(&["disk", "vouch", "net/server-0"]).code, 0);
    site.serve_aloud(0);
    until("it needs a state", || said(&site, 0).contains("fetching from peers"));
    until("it is ready", || {
        let status = status(&site, 0);
        assert_ne!(status["restore"], "suspected", "the state sync has ended the vouching");
        status["ready"] == true
    });
}

/// A word that came back with a disk must not let a state sync take the offer of a single peer.
#[test]
fn with_that_setting_a_state_sync_ignores_a_word_without_its_token() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    take_every_start_for_a_restore(&site, 0);
    assert_eq!(site.run(&["disk", "vouch", "--despite-lost-votes", "net/server-0"]).code, 0);
    // Any later word about the server removes the tokens, from whichever folder.
    shell(&site, "cp -a net/server-0 net/server-4; rm -r net/server-0/data");
    assert_eq!(site.run(&["disk", "restored", "net/server-4"]).code, 0);
    site.serve_aloud(0);
    until("it waits for its peers", || said(&site, 0).contains("needs a state from its peers"));
    assert!(said(&site, 0).contains("is ignored"), "the state sync has begun on that word");
    let mut entries = fs::read_dir(site.path("net/server-0/voted")).unwrap().flatten();
    assert!(!entries.any(|entry| entry.file_name().to_string_lossy().starts_with("second-history")));
}

/// A copy of a folder that has never run looks the same before the first start as long after it.
#[test]
fn copies_of_new_folders_start_by_themselves_only_while_the_chain_has_not_begun() {
    let mut site = Site::new();
    let servers = local::loopback(site.ports.first(), 4).unwrap();
    let plan =
        Plan { catalogue: troth_sql::Schema::new().finish(), members: 1, member_name: "charity".into(), servers };
    troth_server::found(&site.path("net"), plan, |_| Ok::<_, troth_server::Error>(())).unwrap();
    shell(&site, "mv net founded; cp -a founded net");
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(&site, server));

    site.kill(0..4);
    shell(&site, "for n in 1 2 3; do rm -r net/server-$n; cp -a founded/server-$n net; done");
    (1..4).for_each(|server| site.serve_aloud(server));
    until_advised(&site, 3, "suspected", "troth disk vouch");
    assert!((1..4).all(|server| status(&site, server)["height"].is_null()), "they have made a block");
}

/// Server 0 has nothing left of the chain but its record, and that is in doubt.
#[test]
fn nor_do_they_start_beside_a_doubtful_record_of_a_vote() {
    let mut site = Site::new();
    let servers = local::loopback(site.ports.first(), 4).unwrap();
    let plan =
        Plan { catalogue: troth_sql::Schema::new().finish(), members: 1, member_name: "charity".into(), servers };
    troth_server::found(&site.path("net"), plan, |_| Ok::<_, troth_server::Error>(())).unwrap();
    shell(&site, "mv net founded; cp -a founded net");
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(&site, server));
    // Every block needs its vote from now on.
    site.kill([3]);
    wait_for_blocks(&site, 8);
    site.kill(0..3);

    shell(&site, "for n in 1 2 3; do rm -r net/server-$n; cp -a founded/server-$n net; done");
    shell(&site, "rm -r net/server-0/data; cp -a founded/server-0/data net/server-0");
    take_every_start_for_a_restore(&site, 0);
    (0..4).for_each(|server| site.serve_aloud(server));
    until("they wait, and say so", || {
        assert!((0..4).all(|server| status(&site, server)["height"].is_null()), "a second chain has begun");
        (0..4).all(|server| said(&site, server).contains("`troth disk vouch net/server-"))
    });
}

/// These are the steps of `scripts/reference-run`.
#[test]
fn copied_folders_that_build_their_own_genesis_start_while_one_is_absent() {
    let mut site = Site::new();
    let servers = local::loopback(site.ports.first(), 4).unwrap();
    let plan =
        Plan { catalogue: troth_sql::Schema::new().finish(), members: 0, member_name: "charity".into(), servers };
    troth_server::found(&site.path("founded"), plan, |_| Ok::<_, troth_server::Error>(())).unwrap();
    shell(&site, "rm -r founded/server-*/data; cp -a founded net");
    for server in 1..4 {
        let folder = site.path(format!("net/server-{server}"));
        troth_server::rebuild_genesis(&folder, &[], |_| Ok::<_, troth_server::Error>(())).unwrap();
        site.serve(server);
    }
    (1..4).for_each(|server| until_ready(&site, server));
}

/// Server 3 is the liar: it keeps an incarnation from the first history, and shows it only later.
#[test]
fn no_incarnation_of_the_first_history_silences_a_server_in_the_second() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    shell(&site, "cp -a net backup");
    (1..4).for_each(|server| site.serve(server));
    until_ready(&site, 3);
    let later = status(&site, 3)["height"].as_u64().map(|height| height + 16);
    until("the chain has grown", || status(&site, 3)["height"].as_u64() > later);
    assert_eq!(site.run(&["disk", "restored", "net/server-0"]).code, 0);
    site.serve(0);
    until_ready(&site, 0);
    site.kill(0..4);

    shell(&site, "mv net first; cp -a backup net");
    for server in 0..4 {
        assert_eq!(site.run(&["disk", "vouch", "--despite-lost-votes", &format!("net/server-{server}")]).code, 0);
        site.serve_aloud(server);
    }
    until_ready(&site, 0);
    wait_for_blocks(&site, 4);
    site.kill([3]);
    shell(&site, "cd net/server-3/data/log; rm -rf *takeovers; cp -a ../../../../first/server-3/data/log/*takeovers .");
    site.serve(3);
    for blocks in [50, 100, 150, 200] {
        until("it is silenced, or has gone on for long", || {
            let status = status(&site, 0);
            status["restore"] == "suspected" || status["height"].as_u64() > later.map(|height| height + blocks)
        });
    }
    assert!(status(&site, 0)["restore"].is_null(), "a liar has silenced it");
}

/// Its disk keeps it from catching up for longer than the advice waits, while the chain goes on.
#[test]
fn the_last_resort_is_not_suggested_to_a_server_that_is_only_slow() {
    let mut site = Site::openhand(4);
    site.kill([3]);
    shell(&site, "cp -a net/server-3/data old");
    site.serve(3);
    until_ready(&site, 3);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 16);
    site.kill([3]);
    shell(&site, "rm -r net/server-3/data; mv old net/server-3/data");
    site.set(3, "unsaved_bytes", 1);
    site.set_fault(3, Fault::SavesHang, 1);
    site.serve_on_faulty_machine(3);
    until("it has advised its operator for a while", || {
        said(&site, 3).matches("lacks votes that it has cast").count() >= 3
    });
    let table = site.run(&["status", "--network", "net/network.json"]).stdout;
    let advice = [said(&site, 3), status(&site, 3).to_string(), table];
    site.set_fault(3, Fault::SavesHang, 0);
    for words in advice {
        assert!(words.contains("lacks votes") && !words.contains("--despite-lost-votes"), "{words}");
    }
    until_ready(&site, 3);
}
