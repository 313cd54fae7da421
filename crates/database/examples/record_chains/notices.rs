//! The capacity, sites and witnesses, changes that wait for their notice, and a naming block.

use crate::{
    epochs::announce,
    recorder::{FOUNDERS, Recorder, key},
};
use std::time::Duration;
use troth_model::{Announcement, Change, Rules, Site, WitnessList};

const NEWCOMER: i64 = FOUNDERS.end;
const NOTICE: Duration = Duration::from_secs(300);

pub fn record() -> Recorder {
    let quotas = [(100_000_000, 1_000_000); 7];
    let mut chain = Recorder::new(&quotas, Vec::new());
    chain.commit([]);
    capacity(&mut chain);
    sites(&mut chain);
    notices(&mut chain);
    witnesses(&mut chain);
    chain.name_history();
    chain.expect("committed", chain.sql(1, "INSERT INTO funds VALUES (1, 1)"));
    chain
}

/// Enacts one of two equal proposals, which outdates the other.
fn pass_beside_a_rival(chain: &mut Recorder, sql: &str, ending_of_rival: &str) {
    let rival = chain.approved(sql);
    chain.pass(sql);
    chain.expect(ending_of_rival, chain.enactment(rival));
}

fn capacity(chain: &mut Recorder) {
    pass_beside_a_rival(chain, "SET CAPACITY DISK 30 GB MEMORY 30 GB", "capacity_has_changed");
    let quota = |chain: &Recorder, mb| {
        chain.proposal(chain.changes(&format!("ALTER MEMBER 1 QUOTA {mb} MB PLUS 1 MB PER DAY")))
    };
    chain.straddle("over_capacity", 1..100_000, quota);
    let memory = |chain: &Recorder, less| {
        chain.proposal(chain.changes(&format!("SET CAPACITY DISK 30 GB MEMORY {} MB", 30_000 - less)))
    };
    chain.straddle("over_capacity", 0..29_999, memory);
}

fn sites(chain: &mut Recorder) {
    let server = key(FOUNDERS.start).public();
    pass_beside_a_rival(chain, &format!("ALTER SERVER '{server}' SITE 'north'"), "site_has_changed");
    let named = |chain: &Recorder, bytes: i64| {
        chain.proposal(vec![Change::SetSite(Site { server, name: "s".repeat(bytes as usize) })])
    };
    chain.straddle("invalid_site", 1..100, named);
}

fn notices(chain: &mut Recorder) {
    chain.pass(&format!("SET NOTICE {} SECONDS", NOTICE.as_secs()));
    let admission = format!("ADD SERVER '{}' SITE 'south'", key(NEWCOMER).public());
    // The first time, the newcomer has fallen silent when the change is due, so it is given up.
    for halt in [Announcement::LIFE, Duration::ZERO] {
        let (id, rival) = (chain.approved(&admission), chain.approved("SET NOTICE 5 SECONDS"));
        announce(chain, NEWCOMER..NEWCOMER + 1, Rules::NEWEST.version);
        chain.expect("committed", chain.enactment(id));
        chain.expect("epoch_has_ended", chain.enactment(rival));
        chain.time = chain.time.after(NOTICE + halt - Duration::from_secs(2));
        for _ in 0..16 {
            chain.commit([]);
        }
    }
    assert_eq!(chain.replica.header.epoch, 1);
}

fn witnesses(chain: &mut Recorder) {
    let keys = Vec::from_iter((6000..6003).map(|number| key(number).public()));
    let list =
        |chain: &Recorder, keys, tolerated| chain.proposal(vec![Change::SetWitnesses(WitnessList { keys, tolerated })]);
    chain.expect("invalid_witnesses", list(chain, vec![keys[0]; 2], 2));
    for tolerated in [1, 3] {
        chain.expect("witness_bound", list(chain, keys.clone(), tolerated));
    }
    let sql = format!("SET WITNESSES '{}', '{}', '{}' TOLERATING 2 FAULTS", keys[0], keys[1], keys[2]);
    pass_beside_a_rival(chain, &sql, "witnesses_have_changed");
    chain.pass("DROP WITNESSES");
    chain.pass(&sql);
}
