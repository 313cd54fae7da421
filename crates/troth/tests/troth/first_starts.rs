//! A chain begins only on a word that its first start uses up.

use crate::{
    harness::{Site, payment},
    mirrors::status,
    restores::{shell, until_advised, until_ready},
};
use troth_cli::cluster::local;
use troth_server::Plan;

const AGREED: [&str; 4] = ["--parties", "parties.txt", "--schema", "schema.sql"];

fn founded() -> Site {
    let site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    let addresses = Vec::from_iter((0..4).map(|n| format!("127.0.0.1:{}", site.ports.first() + n))).join(",");
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &addresses, "--load", "funds=funds.csv"]).code, 0);
    site
}

fn assert_no_chain_begins(site: &mut Site) {
    (0..4).for_each(|server| site.serve_aloud(server));
    (0..4).for_each(|server| until_advised(site, server, "suspected", "troth disk vouch"));
    assert!((0..4).all(|server| status(site, server)["height"].is_null()), "a chain has begun");
}

#[test]
fn validators_that_are_deployed_again_without_their_volumes_begin_no_second_chain() {
    let mut site = founded();
    shell(&site, "cp -a net image");
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(&site, server));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    for keeps_memory in [true, false] {
        if keeps_memory {
            site.kill(0..4)
        } else {
            site.power_off(0..4)
        }
        shell(&site, "rm -rf net operator; cp -a image net");
        assert_no_chain_begins(&mut site);
    }
}

#[test]
fn new_folders_on_other_machines_begin_once_a_quorum_is_vouched_for() {
    let mut site = founded();
    site.lose_memory(0..4);
    assert_no_chain_begins(&mut site);
    site.kill(0..3);
    assert_eq!(site.run(&["disk", "vouch", "net/server-0", "net/server-1", "net/server-2"]).code, 0);
    (0..3).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(&site, server));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
}

/// Each start gets one call further, so the last is killed just after it has erased the word from the machine's memory.
#[test]
fn kills_during_the_first_start_leave_no_need_for_a_command() {
    let mut site = founded();
    let library = crate::failing_calls::build_library(&site);
    for server in 0..4 {
        let [word] = &site.memory_of(server)[..] else { panic!("a new folder has one word") };
        for call in (0..).take_while(|_| word.exists()) {
            assert!(call < 200, "the word is never used up");
            let mut serve = site.troth(&["serve", &format!("net/server-{server}")]);
            serve.env("LD_PRELOAD", &library).env("FAIL_AT", call.to_string()).env("FAIL_WITH", "0");
            assert_eq!(serve.output().unwrap().status.code(), None, "it was not killed");
        }
    }
    (0..4).for_each(|server| site.serve_aloud(server));
    (0..4).for_each(|server| until_ready(&site, server));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
}

/// `script` runs once the keys are made, and before the founding. The chain has begun, and its servers have stopped.
pub fn founded_by_parties(script: &str) -> Site {
    let mut site = Site::new();
    let new_key = |name: &str| site.run(&["key", "new", &format!("{name}.key")]).stdout;
    let server = |n: u16| format!("server 127.0.0.1:{} {}", site.ports.first() + n, new_key(&n.to_string()));
    site.write("parties.txt", String::from_iter((0..4).map(server)) + "member 0 " + &new_key("member"));
    site.write("schema.sql", "CREATE TABLE t (id BIGINT PRIMARY KEY);");
    shell(&site, script);
    assert_eq!(site.run(&[&["cluster", "init", "net"], &AGREED[..]].concat()).code, 0);
    assert_eq!(join_all(&site), [true; 4]);
    (0..3).for_each(|server| site.serve(server));
    (0..3).for_each(|server| until_ready(&site, server));
    site.kill(0..3);
    site.lose_memory(0..4);
    site
}

/// Returns whether each server may start without a further command.
pub fn join_all(site: &Site) -> [bool; 4] {
    [0, 1, 2, 3].map(|n| {
        let (folder, key) = (format!("net/server-{n}"), format!("{n}.key"));
        let join = ["cluster", "join", &folder, "--network", "net/network.json", "--key", &key];
        let joined = site.run(&[&join[..], &AGREED].concat());
        assert_eq!(joined.code, 0, "{}", joined.stderr);
        !joined.stderr.contains("has NEVER run")
    })
}

#[test]
fn keys_that_join_their_network_a_second_time_begin_no_second_chain() {
    let mut site = founded_by_parties("tar cf vault.tar ?.key");
    // Two keys are where they were, and two come out of a vault.
    shell(&site, "rm -rf net/server-? operator *.joined-* [23].key; tar xf vault.tar 2.key 3.key");
    assert_eq!(join_all(&site), [false; 4]);
    assert_no_chain_begins(&mut site);
}

#[test]
#[should_panic(expected = "K33:")]
fn keys_in_images_from_before_the_founding_get_no_second_first_start() {
    let site = founded_by_parties("mkdir image; cp ?.key image");
    shell(&site, "rm -rf net/server-? operator *.joined-*; mv image/* .");
    assert_eq!(join_all(&site), [false; 4], "K33: they may begin a second chain");
}

#[test]
fn the_genesis_is_not_built_again_in_a_folder_that_has_voted() {
    let mut site = Site::new();
    let servers = local::loopback(site.ports.first(), 1).unwrap();
    let plan =
        Plan { catalogue: troth_sql::Schema::new().finish(), members: 0, member_name: "charity".into(), servers };
    troth_server::found(&site.path("net"), plan, |_| Ok::<_, troth_server::Error>(())).unwrap();
    site.serve(0);
    until_ready(&site, 0);
    site.kill([0]);
    shell(&site, "rm -r net/server-0/data");
    let rebuilt = troth_server::rebuild_genesis(&site.path("net/server-0"), &[], |_| Ok::<_, troth_server::Error>(()));
    assert!(rebuilt.unwrap_err().to_string().contains("would vote twice"));
}
