//! Random joins, drops, moves and crashes on real processes, which one validator misses. The chain must then go on with a bare
//! quorum that includes that validator.
//!
//! `TROTH_SEED=N` chooses another seed, and `TROTH_STEPS=N` another length.

use crate::{
    finding_peers::{relocate, until_announced},
    following::{COUNT, enact_when_ready, join, key_of, pay, until_voting},
    governance::rows_from,
    harness::{Site, payment, until},
    mirrors::said,
};
use rand::{prelude::*, rngs::StdRng};
use serde_json::json;
use std::{collections::BTreeMap, thread, time::Duration};

struct Storm {
    site: Site,
    random: StdRng,
    /// The validators that run, and the number of the port at which each now is.
    running: BTreeMap<u16, u16>,
    /// Those that have left, and still run as mirrors.
    leavers: Vec<u16>,
    /// The last number that was given to a newcomer or a port.
    last_number: u16,
    payments: u64,
}

impl Storm {
    fn any_validator(&mut self) -> u16 {
        *self.running.keys().choose(&mut self.random).unwrap()
    }

    fn step(&mut self) {
        match (self.random.random_range(0..4), self.running.len()) {
            (0, _) => self.move_one(),
            (1, 3) => self.change_committee(true, false),
            (1, _) => self.change_committee(false, true),
            _ => self.change_committee(true, true),
        }
        self.payments += 1;
        pay(&self.site, self.payments);
        until("today's file is exported", || {
            let exported = self.site.run(&["cluster", "export", "--network", "net/network.json"]);
            (exported.code == 0).then(|| self.site.write("net/network.json", exported.stdout)).is_some()
        });
    }

    fn move_one(&mut self) {
        let server = self.any_validator();
        self.last_number += 1;
        eprintln!("server {server} moves to {}", self.last_number);
        self.site.kill([server.into()]);
        relocate(&self.site, server, self.last_number);
        self.running.insert(server, self.last_number);
        self.site.serve_aloud(server.into());
        until_voting(&self.site, self.last_number);
        until_announced(&self.site, self.last_number);
    }

    fn change_committee(&mut self, adds: bool, drops: bool) {
        let leaver = drops.then(|| self.any_validator());
        let mut changes = Vec::from_iter(leaver.map(|old| format!("DROP SERVER '{}'", key_of(&self.site, old))));
        if adds {
            self.last_number += 1;
            changes.push(format!("ADD SERVER '{}'", join(&mut self.site, self.last_number)));
            self.running.insert(self.last_number, self.last_number);
        }
        eprintln!("{:?} joins and {leaver:?} leaves", adds.then_some(self.last_number));
        enact_when_ready(&self.site, &changes.join("; "));
        if self.random.random() {
            thread::sleep(Duration::from_millis(self.random.random_range(0..300)));
            let count = self.random.random_range(1..=self.running.len());
            let victims = self.some_validators(count);
            self.site.kill(victims.iter().map(|&server| server.into()));
            self.start_in_any_order(victims);
        }
        self.running.retain(|&server, _| Some(server) != leaver);
        self.running.values().for_each(|&port| until_voting(&self.site, port));
        if let Some(old) = leaver {
            until("the leaver deletes its key", || !self.site.path(format!("net/server-{old}/key")).exists());
            self.leavers.push(old);
        }
    }

    fn some_validators(&mut self, count: usize) -> Vec<u16> {
        let mut all = Vec::from_iter(self.running.keys().copied());
        all.shuffle(&mut self.random);
        all.truncate(count);
        all
    }

    fn start_in_any_order(&mut self, mut servers: Vec<u16>) {
        servers.shuffle(&mut self.random);
        eprintln!("{servers:?} start");
        for server in servers {
            thread::sleep(Duration::from_millis(self.random.random_range(0..1500)));
            let pid = format!("net/server-{server}/pid");
            let old = self.site.read(&pid);
            self.site.serve_aloud(server.into());
            until("it has claimed its folder", || !["", &old].contains(&self.site.read(&pid).as_str()));
        }
    }
}

impl Drop for Storm {
    fn drop(&mut self) {
        for &server in self.running.keys().filter(|_| thread::panicking()) {
            if self.site.path(format!("said-{server}")).exists() {
                eprintln!("server {server} said:\n{}", said(&self.site, server));
            }
        }
    }
}

#[test]
fn a_bare_quorum_with_the_most_stale_validator_commits_a_write() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (seed, steps) = (setting("TROTH_SEED", 1), setting("TROTH_STEPS", 4));
    eprintln!("TROTH_SEED={seed} TROTH_STEPS={steps}");
    let mut storm = Storm {
        site: Site::openhand(4),
        random: StdRng::seed_from_u64(seed),
        running: (0..4).map(|server| (server, server)).collect(),
        leavers: Vec::new(),
        last_number: 9,
        payments: 1,
    };
    pay(&storm.site, 1);
    let stale = storm.any_validator();
    storm.site.kill([stale.into()]);
    storm.running.remove(&stale);
    (0..steps).for_each(|_| storm.step());

    // With four or five validators, a quorum is all but one.
    let spare = storm.any_validator();
    storm.running.remove(&spare);
    let count = storm.random.random_range(0..=storm.running.len());
    let restarted = storm.some_validators(count);
    let stopped_leavers = Vec::from_iter(storm.leavers.clone().into_iter().filter(|_| storm.random.random_bool(0.75)));
    storm.site.kill([&[spare][..], &restarted, &stopped_leavers].concat().into_iter().map(usize::from));
    storm.running.insert(stale, stale);
    storm.start_in_any_order([restarted, vec![stale]].concat());
    let began = std::time::Instant::now();
    storm.site.sql_with(&["--timeout", "90", "--expire", "600"], &payment(99, 1, 7, -1)).expect("committed");
    eprintln!("the write took {:?}", began.elapsed());
    assert_eq!(rows_from(&storm.site, stale, COUNT), json!([[storm.payments + 1]]));
}
