//! A restart from a backup begins a history with a name of its own, and clients follow only when they are told to.

use crate::{
    epochs::same_rules,
    following::{COUNT, enact_when_ready, join, pay, until_voting},
    governance::pass,
    harness::{Output, Site, payment, until},
    mirrors::{said, status, url, wait_for_blocks},
    relay::{Exchange, Response, relay},
    restores::{shell, until_ready},
    watch::Watcher,
};
use serde_json::{Value, json};
use std::sync::mpsc;
use troth_model::{EpochConfig, EpochProof, Header, HeaderDomain, Network, SecretKey, ServerAddress};

const IDS: &str = "SELECT id FROM entries ORDER BY id";

fn troth(site: &Site, command: &str) -> Output {
    site.run(&Vec::from_iter(command.split(' ')))
}

#[track_caller]
fn succeed(site: &Site, command: &str) -> String {
    let output = troth(site, command);
    assert_eq!(output.code, 0, "{command}: {}", output.stderr);
    output.stdout
}

/// The backup has the first payment. Also returns its height.
pub fn with_a_backup(servers: usize) -> (Site, u64) {
    let site = Site::openhand(servers);
    pay(&site, 1);
    let taken = succeed(&site, "backup take backup --network net/network.json");
    let height = taken.split("height ").nth(1).unwrap().split(',').next().unwrap().parse().unwrap();
    (site, height)
}

/// Follows the guide for a backup of an earlier epoch, and returns the name of the new history.
pub fn restart(site: &mut Site, servers: usize, from: u64) -> String {
    site.kill(0..servers);
    for server in 0..servers {
        shell(site, &format!("rm -r net/server-{server}/data"));
        if site.path("later.json").exists() {
            shell(site, &format!("rm net/server-{server}/servers.json"));
        }
        succeed(site, &format!("backup restore --lose-later-writes backup net/server-{server}"));
        site.serve_aloud(server);
    }
    (0..servers).for_each(|server| until_ready(site, server as u16));
    until("the calls have ended", || {
        (0..servers).all(|server| !site.path(format!("net/server-{server}/restart")).exists())
    });
    wait_for_blocks(site, 2);
    let listed = listing(site);
    assert_eq!(listed["restarted_from"], from);
    listed["history"].as_str().unwrap().into()
}

fn listing(site: &Site) -> Value {
    serde_json::from_str(&succeed(site, "status --network net/network.json --format json")).unwrap()
}

/// Tells the site's clients and mirrors to follow the restart.
pub fn tell_all(site: &Site) {
    accept(site, "net/network.json", listing(site)["history"].as_str().unwrap());
    shell(site, "cp told.json net/network.json");
}

fn accept(site: &Site, file: &str, name: &str) {
    site.write("told.json", succeed(site, &format!("cluster export --network {file} --accept-restart {name}")));
}

#[track_caller]
pub fn assert_says_restarted(said: &str, from: u64, name: &str) {
    assert!(said.contains(&format!("restarted from height {from}, as history {name}")), "{said}");
    assert!(["lied", "damaged", "fork"].iter().all(|word| !said.contains(word)), "{said}");
}

#[track_caller]
fn assert_stops(site: &Site, options: &[&str], sql: &str, from: u64, name: &str) {
    let output = site.sql_with(options, sql);
    assert_ne!(output.code, 0, "{}", output.stdout);
    assert_says_restarted(&(output.stdout + &output.stderr), from, name);
}

#[test]
fn a_client_that_has_seen_the_first_history_stops_until_it_is_told_to_follow() {
    let (mut site, from) = with_a_backup(4);
    shell(&site, "cp -r home early");
    wait_for_blocks(&site, 80);
    pay(&site, 2);
    let name = restart(&mut site, 4, from);

    // The new history is still the shorter, so nothing but the restart can tell these clients of it.
    for home in ["home", "early", "home"] {
        assert_stops(&site, &["--home", home], IDS, from, &name);
    }
    assert_stops(&site, &[], &payment(4, 1, 7, 5), from, &name);
    assert_says_restarted(&troth(&site, "status --network net/network.json --home home").stderr, from, &name);
    site.sql_with(&["--home", "new"], &payment(3, 1, 7, 5)).expect("committed");

    assert_says_restarted(&troth(&site, "cluster export --network net/network.json").stderr, from, &name);
    let wrong = format!("cluster export --network net/network.json --accept-restart {}", "0".repeat(64));
    troth(&site, &wrong).expect_complaint(&["no server in reach proves"]);
    accept(&site, "net/network.json", &name);
    let told = site.sql_with(&["--network", "told.json", "--strict"], IDS).expect("verified");
    assert_eq!(told["rows"], json!([[1], [3]]));
    // The home has followed, so its other programs need no new file.
    pay(&site, 5);
}

#[test]
fn files_that_prove_an_epoch_of_the_first_history_accuse_nobody() {
    let (mut site, from) = with_a_backup(4);
    for _ in 0..2 {
        pass(&site, &same_rules());
        wait_for_blocks(&site, 4);
    }
    pay(&site, 2);
    site.write("later.json", succeed(&site, "cluster export --network net/network.json"));
    succeed(&site, "backup take abandoned --network later.json");
    shell(&site, "mkdir net/mirror-4; cp net/server-0/servers.json net/mirror-4");
    let name = restart(&mut site, 4, from);

    assert_stops(&site, &[], IDS, from, &name);
    assert_stops(&site, &["--home", "new", "--network", "later.json"], IDS, from, &name);
    site.sql_with(&["--home", "followed"], IDS).expect("verified");
    assert_stops(&site, &["--home", "followed", "--network", "later.json"], IDS, from, &name);
    succeed(&site, "backup take sound --network net/network.json");
    for command in ["backup check sound", "backup take other", "cluster export"] {
        let output = troth(&site, &format!("{command} --network later.json"));
        assert_ne!(output.code, 0, "{command}");
        assert_says_restarted(&output.stderr, from, &name);
    }
    assert_says_restarted(&succeed(&site, "status --network later.json"), from, &name);

    accept(&site, "later.json", &name);
    assert_eq!(site.sql_with(&["--network", "told.json"], IDS).expect("verified")["rows"], json!([[1]]));
    for backup in ["backup", "sound"] {
        succeed(&site, &format!("backup check {backup} --network told.json"));
    }
    assert_says_restarted(&troth(&site, "backup check abandoned --network told.json").stderr, from, &name);

    // The file overrules the proofs in the mirror's folder, and the new history can have epochs of its own.
    shell(&site, "cp told.json net/network.json");
    site.mirror(4, &[]);
    until_ready(&site, 4);
    pass(&site, &same_rules());
    site.sql_with(&["--server", &url(&site, 4)], &payment(3, 1, 7, 5)).expect("committed");
}

#[test]
fn a_second_restart_from_one_backup_begins_a_third_history_and_no_transaction_passes_between_them() {
    let (mut site, from) = with_a_backup(1);
    let (record, recorded) = mpsc::channel();
    let server = url(&site, 0);
    let recorder = relay(move |exchange| {
        let response = exchange.pass_to(&server);
        record.send(exchange).ok().and(response)
    });
    let mut names = Vec::new();
    for id in [2, 3] {
        let options = ["--home", &format!("home-{id}"), "--server", &recorder, "--expire", "600"];
        site.sql_with(&options, &payment(id, 1, 7, 5)).expect("committed");
        names.push(restart(&mut site, 1, from));
    }
    assert_ne!(names[0], names[1]);

    // Whoever holds a transaction can also send it with a request that names the new history.
    let third: troth_model::Hash = names[1].parse().unwrap();
    let submissions = recorded.try_iter().filter_map(|exchange| troth_model::Submission::decode(&exchange.body).ok());
    let submissions = Vec::from_iter(submissions);
    assert!(submissions.len() >= 2);
    for mut submission in submissions {
        site.post("/v1/submit", &submission.encode());
        submission.request.history = Some(third);
        assert!(site.post("/v1/submit", &submission.encode()).contains(" 4"));
    }
    site.sql_with(&["--home", "new"], &payment(4, 1, 7, 5)).expect("committed");
    assert_eq!(site.sql_with(&["--home", "new"], IDS).expect("verified")["rows"], json!([[1], [4]]));

    assert_stops(&site, &["--home", "home-3"], IDS, from, &names[1]);
    accept(&site, "net/network.json", &names[1]);
    site.sql_with(&["--home", "home-3", "--network", "told.json"], IDS).expect("verified");
}

#[test]
fn a_subscriber_resumes_only_after_a_height_of_the_present_history() {
    let (mut site, from) = with_a_backup(1);
    let sql = "SELECT id FROM entries";
    let seen = site.sql(&payment(2, 1, 7, 5)).expect("committed")["height"].to_string();
    drop(Watcher::start(&site, "first", &["--network", "net/network.json", "--cursor", "cursor"], sql));
    let name = restart(&mut site, 1, from);
    let written = site.sql_with(&["--home", "new"], &payment(3, 1, 7, 5)).expect("committed")["height"].take();

    for resumption in [["--after", &seen], ["--cursor", "cursor"]] {
        let watch = ["watch", "--network", "net/network.json", "--home", "new", "-c", sql];
        assert_says_restarted(&site.run(&[&watch[..], &resumption].concat()).stderr, from, &name);
    }
    let from = from.to_string();
    let options = ["--network", "net/network.json", "--cursor", "later", "--after", &from, "--history", &name];
    let changes = Watcher::start(&site, "second", &options, sql).record(&site, &written);
    assert_eq!(changes[0]["added"], json!([[3]]));
    drop(Watcher::start(&site, "third", &options[..4], sql));
}

#[test]
fn a_mirror_stops_at_a_restart_and_follows_with_a_new_file_if_its_data_is_older() {
    let mut site = Site::openhand(1);
    site.mirror(4, &[]);
    until_ready(&site, 4);
    wait_for_blocks(&site, 40);
    crate::mirrors::kill(&site, 4);
    site.mirror(5, &[]);
    until_ready(&site, 5);
    pay(&site, 1);
    let taken = succeed(&site, "backup take backup --network net/network.json");
    let from = taken.split("height ").nth(1).unwrap().split(',').next().unwrap().parse().unwrap();
    pay(&site, 2);
    wait_for_blocks(&site, 100);
    let name = restart(&mut site, 1, from);

    site.mirror(4, &[]);
    for mirror in [4, 5] {
        until("the mirror stops", || said(&site, mirror).contains("this mirror has stopped"));
        assert!(said(&site, mirror).contains(&name));
    }
    until("the mirror has exited", || status(&site, 5).is_null() && !site.path("net/mirror-5/pid").exists());
    assert_eq!(crate::salvage::read(&site, "net/mirror-5", COUNT)["rows"], json!([[2]]));

    accept(&site, "net/network.json", &name);
    shell(&site, "cp told.json net/network.json");
    site.mirror(4, &[]);
    until_ready(&site, 4);
    site.sql_with(&["--server", &url(&site, 4)], &payment(3, 1, 7, 5)).expect("committed");
}

/// The chain needs its votes, since another validator is down.
#[test]
fn one_validator_of_four_with_the_word_begins_no_history() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    site.kill([2, 3]);
    site.allow_second_history(2, [3]);
    site.serve_aloud(2);
    until("it gives up its call", || !site.path("net/server-2/restart").exists());
    pay(&site, 2);
    assert!(!succeed(&site, "status --network net/network.json").contains("restarted"));
}

/// The first history has grown from one validator to four, so the restart looks like the work of one liar.
#[test]
fn a_mirror_whose_files_prove_a_much_changed_committee_joins_once_it_is_told_to() {
    let (mut site, from) = with_a_backup(1);
    for newcomer in 10..13 {
        let key = join(&mut site, newcomer);
        enact_when_ready(&site, &format!("ADD SERVER '{key}'"));
        until_voting(&site, newcomer);
    }
    site.write("later.json", succeed(&site, "cluster export --network net/network.json"));
    site.kill(10..13);
    let name = restart(&mut site, 1, from);
    shell(&site, "mkdir net/mirror-4; cp net/server-12/servers.json net/mirror-4");
    accept(&site, "later.json", &name);
    shell(&site, "cp told.json net/network.json");
    site.mirror(4, &[]);
    until_ready(&site, 4);
}

/// No folder is a copy, so nothing but the absent validator could show that they lack later writes.
#[test]
fn a_restart_from_original_folders_waits_for_a_validator_that_is_not_named() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    site.kill(0..4);
    for server in 0..3 {
        site.allow_second_history(server, []);
        site.serve_aloud(server);
    }
    let option = format!("--without {} added", crate::following::key_of(&site, 3));
    // It says so every 10 s.
    until("it has waited for over 30 s", || said(&site, 0).matches(&option).count() >= 4);
    assert!(status(&site, 0)["height"].is_null());
    site.serve(3);
    site.sql_with(&["--home", "new"], &payment(2, 1, 7, 5)).expect("committed");
}

/// The committee of epoch 0, which is one key, has retired. It signs an end of epoch 0 that claims the name of the true restart.
#[test]
fn retired_keys_cannot_prove_a_true_name_for_a_chain_of_their_own() {
    let mut site = Site::openhand(1);
    let retired = SecretKey::from_hex(&site.read("net/server-0/key")).unwrap();
    let newcomer = join(&mut site, 10);
    enact_when_ready(&site, &format!("ADD SERVER '{newcomer}'"));
    until_voting(&site, 10);
    site.write("later.json", succeed(&site, "cluster export --network net/network.json"));
    site.kill([0, 10]);
    for server in [0, 10] {
        site.allow_second_history(server, []);
        site.serve_aloud(server);
    }
    until("it has restarted", || said(&site, 10).contains("as history"));
    until_ready(&site, 10);
    let proofs = Exchange::get("/v1/epochs?after=0").pass_to(&url(&site, 10)).unwrap();
    let [first, restart] = EpochProof::decode_all(&proofs.body).unwrap().try_into().unwrap();
    let name = restart.header.next_committee;

    let founding = site.network().founding;
    let sign = |header: Header, next| {
        let signature = retired.sign(&HeaderDomain::new(&founding).message(&header.id()));
        EpochProof { certificate: header.id().certificate(1, &[(0, signature)].into()), header, next }
    };
    let own_committee = EpochConfig { committee: founding.committee.clone(), ..first.next.clone() };
    let false_restart = vec![sign(Header { epoch: 0, ..restart.header.clone() }, own_committee)];
    let false_past = vec![sign(Header { view: 0, ..first.header.clone() }, first.next.clone()), restart.clone()];
    for (chain, is_true) in [(false_restart, false), (false_past, false), (vec![first, restart], true)] {
        let response = Response { body: EpochProof::encode_all(&chain), ..proofs.clone() };
        let liar = relay(move |exchange| exchange.target.contains("epochs?after=0").then(|| response.clone()));
        let later: Network = serde_json::from_str(&site.read("later.json")).unwrap();
        site.write("liar.json", json!(Network { servers: vec![ServerAddress { url: liar }], ..later }).to_string());
        let output =
            troth(&site, &format!("cluster export --network liar.json --allow-outdated --accept-restart {name}"));
        assert_eq!(output.code == 0, is_true, "{}", output.stderr);
    }
}

/// With f liars, its call would begin a third history, and stop every client that has just been told of the second.
#[test]
fn a_validator_that_comes_late_to_a_restart_calls_for_no_other() {
    let (mut site, _) = with_a_backup(4);
    site.kill(0..4);
    for server in 0..4 {
        shell(&site, &format!("rm -r net/server-{server}/data"));
        succeed(&site, &format!("backup restore --lose-later-writes backup net/server-{server}"));
    }
    (0..3).for_each(|server| site.serve_aloud(server));
    (0..3).for_each(|server| until_ready(&site, server));
    let name = listing(&site)["history"].take();
    assert!(name.is_string());
    // The others crashed before they had removed their files.
    shell(&site, "cp -a net/server-3/restart word");
    site.kill(0..3);
    for server in 0..3 {
        shell(&site, &format!("cp -a word net/server-{server}/restart"));
        site.serve_aloud(server);
    }
    site.serve_aloud(3);
    until("the calls have ended", || (0..4).all(|server| !site.path(format!("net/server-{server}/restart")).exists()));
    site.sql_with(&["--home", "new"], &payment(2, 1, 7, 5)).expect("committed");
    assert_eq!(listing(&site)["history"], name);
}

#[test]
fn a_second_restart_gets_its_own_name_although_the_networks_time_is_ahead() {
    let (mut site, from) = with_a_backup(4);
    (0..4).for_each(|server| site.set(server, "clock_ahead_s", 31_536_000));
    let first = restart(&mut site, 4, from);
    tell_all(&site);
    let taken = succeed(&site, "backup take later --network net/network.json");
    shell(&site, "rm -r backup; mv later backup");
    site.kill(0..4);
    for server in 0..4 {
        shell(&site, &format!("rm -r net/server-{server}/data"));
        succeed(&site, &format!("backup restore --lose-later-writes backup net/server-{server}"));
        site.serve(server);
    }
    (0..4).for_each(|server| until_ready(&site, server));
    wait_for_blocks(&site, 8);
    assert_ne!(listing(&site)["history"], first, "{taken}");
}

/// Another client of its home is told to follow the restart, while the import waits for the end of its file.
#[test]
fn an_import_does_not_go_on_in_another_history() {
    use std::{io::Write, process::Stdio};
    let (mut site, from) = with_a_backup(1);
    let options = ["--network", "net/network.json", "--home", "home", "--key", "net/keys/charity-1.key"];
    let mut import = site.troth(&[&["import", "funds", "-"], &options[..]].concat());
    let mut import = import.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // This is more than a pipe holds, so the import has read the schema by the time that it is written.
    let lines = String::from_iter((1000..5000).map(|id| format!("{id},1,The fund with the number {id}\n")));
    import.stdin.as_ref().unwrap().write_all(format!("id,charity,name\n{lines}").as_bytes()).unwrap();
    let name = restart(&mut site, 1, from);
    tell_all(&site);
    pay(&site, 2);
    drop(import.stdin.take());
    let said = String::from_utf8(import.wait_with_output().unwrap().stderr).unwrap();
    assert_eq!(
        site.sql_with(&["--strict"], "SELECT count(*) FROM funds WHERE id >= 1000").expect("verified")["rows"],
        json!([[0]])
    );
    assert_says_restarted(&said, from, &name);
}
