//! The recipes of `docs/backups.md`, `docs/restoring.md` and `docs/halts.md`, each after no, one and two replacements of a validator.

use crate::{
    finding_peers::{relocate, until_announced},
    following::{COUNT, pay, replace, until_voting},
    governance::rows_from,
    harness::{Site, until},
    mirrors::status,
    restores::shell,
    salvage::read,
};
use serde_json::json;
use std::time::{Duration, Instant};

/// A recipe can have several waits of 20 or 30 s in a row.
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(180);

/// Four validators. Each change of epoch replaces the first of them, and is followed by a payment.
struct Story {
    site: Site,
    validators: Vec<u16>,
    leavers: Vec<u16>,
    payments: u64,
}

impl Story {
    fn new() -> Self {
        let mut story = Self { site: Site::openhand(4), validators: vec![0, 1, 2, 3], leavers: vec![], payments: 0 };
        story.pay();
        story
    }

    fn pay(&mut self) {
        self.payments += 1;
        pay(&self.site, self.payments);
        self.assert_all_have_every_payment();
    }

    fn assert_all_have_every_payment(&self) {
        for &server in &self.validators {
            assert_eq!(rows_from(&self.site, server, COUNT), json!([[self.payments]]));
        }
    }

    fn change_epochs(&mut self, count: u16) {
        for _ in 0..count {
            let old = self.validators.remove(0);
            replace(&mut self.site, old, 10 + old);
            until_voting(&self.site, 10 + old);
            until("the leaver deletes its key", || !self.site.path(format!("net/server-{old}/key")).exists());
            self.validators.push(10 + old);
            self.leavers.push(old);
            self.stop(&[old]);
            self.pay();
        }
    }

    #[track_caller]
    fn troth(&self, command: &str) -> String {
        let output = self.site.run(&Vec::from_iter(command.split(' ')));
        assert_eq!(output.code, 0, "{command}: {}", output.stderr);
        output.stdout
    }

    fn move_data_away(&self, server: u16) {
        shell(&self.site, &format!("mv net/server-{server}/data net/server-{server}/data.kept"));
    }

    /// "Copying a validator's folder".
    fn copy_folder(&mut self, server: u16) {
        self.stop(&[server]);
        shell(&self.site, &format!("mkdir copy-{server} && cp -aLT net/server-{server} copy-{server}"));
        self.start(&[server]);
        self.until_all_are_ready();
    }

    /// They must have stopped.
    fn recover_without_disks(&mut self, lost: &[u16]) {
        for server in lost {
            let copy = "cp $old/key $old/settings.toml $old/network.json $new";
            shell(&self.site, &format!("old=lost-{server} new=net/server-{server}; mv $new $old; mkdir $new; {copy}"));
            self.troth(&format!("disk recover --liars 0 net/server-{server}"));
        }
        self.start(lost);
    }

    fn stop(&self, servers: &[u16]) {
        self.site.kill(servers.iter().map(|&server| server.into()));
    }

    fn start(&mut self, servers: &[u16]) {
        servers.iter().for_each(|&server| self.site.serve(server.into()));
    }

    fn until_all_are_ready(&self) {
        let began = Instant::now();
        for &server in &self.validators {
            while status(&self.site, server)["ready"] != true || status(&self.site, server)["server"].is_null() {
                assert!(began.elapsed() < RECOVERY_TIME_MAX, "server {server}: {}", status(&self.site, server));
                std::thread::sleep(Duration::from_millis(100));
            }
        }
    }

    /// The client is a new one, since the old one may have seen blocks that were given up.
    fn assert_goes_on_with_every_payment(&mut self) {
        shell(&self.site, "rm -r home");
        self.until_all_are_ready();
        self.assert_all_have_every_payment();
        self.pay();
    }
}

fn restoring_a_validator_into_a_running_network(epochs: u16) {
    let mut story = Story::new();
    story.troth("backup take backup --network net/network.json");
    story.change_epochs(epochs);
    for server in [2, story.validators[3]] {
        story.stop(&[server]);
        story.move_data_away(server);
        story.troth(&format!("backup restore backup net/server-{server}"));
        story.start(&[server]);
        story.assert_goes_on_with_every_payment();
    }
}

fn starting_a_whole_network_from_a_backup(epochs: u16) {
    let mut story = Story::new();
    story.troth("backup take backup --network net/network.json");
    story.change_epochs(epochs);
    story.troth("backup take backup --network net/network.json");
    let all = story.validators.clone();
    story.stop(&all);
    all.iter().for_each(|&server| story.move_data_away(server));
    story.troth("backup check backup --network net/network.json");
    for server in &all[1..] {
        story.troth(&format!("backup restore --lose-later-writes backup net/server-{server}"));
    }
    story.start(&all);
    story.assert_goes_on_with_every_payment();
}

/// The founders' copies are from before all changes. Only the last validator to join has its disk.
fn starting_again_from_copies_of_folders(epochs: u16) {
    let mut story = Story::new();
    (0..4).for_each(|server| story.copy_folder(server));
    story.pay();
    story.change_epochs(epochs);
    let (all, intact) = ([story.leavers.clone(), story.validators.clone()].concat(), story.validators[3]);
    story.stop(&story.validators);
    let others = &all[..all.len() - 1];
    for server in others {
        let restore = match server {
            0..4 => format!("cp -aT copy-{server} $new"),
            _ => format!("cp $old/key $old/settings.toml $old/network.json net/server-{intact}/servers.json $new"),
        };
        shell(&story.site, &format!("old=lost-{server} new=net/server-{server}; mv $new $old; mkdir $new; {restore}"));
        story.troth(&format!("disk vouch --despite-lost-votes net/server-{server}"));
    }
    story.start(&[intact]);
    until("the intact validator runs", || !status(&story.site, intact).is_null());
    story.start(others);
    story.assert_goes_on_with_every_payment();
}

/// The state is from before the last change, and the log is another validator's.
fn rebuilding_if_no_backup_is_sound(epochs: u16) {
    let mut story = Story::new();
    story.change_epochs(epochs.saturating_sub(1));
    story.copy_folder(2);
    story.pay();
    story.change_epochs(epochs.min(1));
    let all = story.validators.clone();
    story.stop(&all);
    shell(&story.site, "mkdir mixed; cp -a copy-2/data/state net/server-3/data/log mixed");
    for &server in &all {
        story.move_data_away(server);
        story.troth(&format!("disk rebuild --from mixed net/server-{server}"));
        story.troth(&format!("disk vouch --despite-lost-votes net/server-{server}"));
    }
    story.start(&all);
    story.assert_goes_on_with_every_payment();
    assert_eq!(read(&story.site, "mixed", COUNT)["rows"], json!([[story.payments - 1]]));
}

fn starting_validators_that_are_down_or_were_moved(epochs: u16) {
    let mut story = Story::new();
    story.change_epochs(epochs);
    let all = story.validators.clone();
    story.stop(&all);
    story.start(&all);
    story.assert_goes_on_with_every_payment();
    story.stop(&all);
    for server in &all {
        shell(&story.site, &format!("mv net/server-{server} old; cp -a old net/server-{server}; rm -r old"));
        story.troth(&format!("disk vouch net/server-{server}"));
    }
    story.start(&all);
    story.assert_goes_on_with_every_payment();
}

fn recovering_from_two_lost_disks(epochs: u16) {
    let mut story = Story::new();
    story.change_epochs(epochs);
    let lost = [2, story.validators[3]];
    story.stop(&lost);
    story.recover_without_disks(&lost);
    story.assert_goes_on_with_every_payment();
}

/// The files of those that have lost their disks name no address at which an intact validator listens.
#[test]
fn a_recovery_goes_on_although_all_intact_validators_have_moved() {
    let mut story = Story::new();
    for server in [0, 1] {
        story.stop(&[server]);
        relocate(&story.site, server, 20 + server);
        story.start(&[server]);
        until_announced(&story.site, 20 + server);
    }
    story.stop(&[2, 3]);
    story.recover_without_disks(&[2, 3]);
    story.validators = vec![20, 21, 2, 3];
    story.assert_goes_on_with_every_payment();
}

/// Server 3 stays absent, and only server 0 has the last payment.
#[test]
fn starting_again_from_copies_beside_an_intact_validator_that_has_rebooted() {
    let step = "also run plain `troth disk vouch FOLDER` on each intact one whose machine has rebooted";
    assert!(include_str!("../../../../docs/restoring.md").contains(step), "the guide lacks a step of this test");
    let mut story = Story::new();
    (1..3).for_each(|server| story.copy_folder(server));
    story.pay();
    story.site.power_off(0..4);
    story.validators.pop();
    for server in 1..3 {
        shell(&story.site, &format!("rm -r net/server-{server}; cp -a copy-{server} net/server-{server}"));
        story.site.allow_second_history(server, [3]);
    }
    story.troth("disk vouch net/server-0");
    story.start(&[0]);
    until("the intact validator runs", || !status(&story.site, 0).is_null());
    story.start(&[1, 2]);
    story.assert_goes_on_with_every_payment();
}

macro_rules! after_each_number_of_epochs {
    ($($recipe:ident),*) => {$(
        mod $recipe {
            #[test]
            fn in_the_first_epoch() {
                super::$recipe(0);
            }

            #[test]
            fn after_one_change() {
                super::$recipe(1);
            }

            #[test]
            fn after_two_changes() {
                super::$recipe(2);
            }
        }
    )*};
}

after_each_number_of_epochs!(
    restoring_a_validator_into_a_running_network,
    starting_a_whole_network_from_a_backup,
    starting_again_from_copies_of_folders,
    rebuilding_if_no_backup_is_sound,
    starting_validators_that_are_down_or_were_moved,
    recovering_from_two_lost_disks
);
