//! The members' quotas must fit in the servers' capacity.

use super::{COMMITTED, Network, add, catalogue, code, key};
use std::sync::Arc;
use troth_database::capacity_needed;
use troth_model::{Capacity, Change, Governance, Quota, Rules, Statement};
use troth_testkit::TestChain;
use troth_trie::MemoryStore;

const MB: u64 = 1_000_000;
/// With a week's renewals and what a member can store beyond its quota, each of the 40 counts for 169 MB.
const QUOTA: Quota = Quota { bytes: 100 * MB, bytes_per_day: MB };
/// It leaves room for 1,000 MB more of quota.
const CAPACITY: Capacity = Capacity { disk_bytes: 2 * (40 * 169 + 1000) * MB, memory_bytes: 5000 * MB };

fn found(capacity: Capacity) -> Result<Network, String> {
    let store = Arc::new(MemoryStore::default());
    let chain = TestChain::found(catalogue(Rules::NEWEST), store, &std::env::temp_dir(), 64 << 20, |genesis| {
        genesis.add_quotas_within(capacity, |_| QUOTA)
    });
    chain.map(|chain| Network { chain }).map_err(|error| error.to_string())
}

fn quota(member: u8, megabytes: u64, per_day: u64) -> String {
    format!("ALTER MEMBER {member} QUOTA {megabytes} MB PLUS {per_day} MB PER DAY;")
}

#[test]
fn a_genesis_cannot_grant_more_than_its_capacity() {
    let needed = capacity_needed(&catalogue(Rules::NEWEST), [QUOTA; 40]);
    assert_eq!(needed.disk_bytes, 2 * 40 * 169 * MB);
    assert_eq!(found(needed).unwrap().chain.state().capacity(), Ok(Some(needed)));
    for less in [
        Capacity { disk_bytes: needed.disk_bytes - 1, ..needed },
        Capacity { memory_bytes: needed.memory_bytes - 1, ..needed },
    ] {
        assert!(found(less).err().unwrap().contains("the quotas would need 13520 MB of disk"));
    }
}

#[test]
fn no_proposal_can_grant_more_than_the_capacity() {
    let mut network = found(CAPACITY).unwrap();
    for (changes, ending) in [
        (quota(1, 1100, 1), COMMITTED),
        (quota(1, 1101, 1), "over_capacity"),
        (quota(1, 600, 1) + &quota(2, 601, 1), "over_capacity"),
        (quota(1, 1, 200), "over_capacity"),
        (quota(1, 1100, 1) + &add(40), "over_capacity"),
        (quota(1, 1269, 1) + "DROP MEMBER 2", COMMITTED),
        (quota(1, 2000, 1) + "SET CAPACITY DISK 20 GB MEMORY 5 GB", COMMITTED),
        (quota(1, 2000, 1) + "SET CAPACITY DISK 20 GB MEMORY 3 GB", "over_capacity"),
        (quota(1, 200, 1) + "CREATE TABLE wide (id TEXT PRIMARY KEY)", "over_capacity"),
        ("SET CAPACITY DISK 13 GB MEMORY 5 GB".into(), "over_capacity"),
    ] {
        assert_eq!(network.try_to_propose(&changes), ending, "{changes}");
    }
    let most = Quota { bytes: i64::MAX as u64, bytes_per_day: i64::MAX as u64 };
    let changes = (1..4).map(|member| Change::SetQuota { member, quota: most }).collect();
    let overflowing = vec![Statement::Govern(Governance::Propose { title: "All".into(), changes })];
    let overflowing = network.chain.sign(&key(0), overflowing);
    assert_eq!(code(&network.include(overflowing)), "over_capacity");
}

#[test]
fn proposals_that_each_fit_cannot_both_be_enacted_even_in_one_block() {
    let mut network = found(CAPACITY).unwrap();
    let ids = [1, 2].map(|member| network.approved(&quota(member, 700, 1)));
    let block = ids.map(|id| network.sign(0, &format!("ENACT '{id}'")));
    assert_eq!(network.chain.commit(&block), []);
    assert_eq!(block.map(|one| code(&network.chain.receipt(one.id()).unwrap())), [COMMITTED, "over_capacity"]);
    assert_eq!(network.enact(ids[1]), "over_capacity");
    let older = network.approved("SET CAPACITY DISK 90 GB MEMORY 90 GB");
    network.pass("SET CAPACITY DISK 20 GB MEMORY 5 GB");
    assert_eq!(network.enact(ids[1]), COMMITTED);
    assert_eq!(network.enact(older), "capacity_has_changed");
    assert_eq!(network.rows("SELECT * FROM troth_capacity"), ["20000000000 5000000000"]);
}

#[test]
fn quotas_that_a_wider_index_has_left_over_the_capacity_can_only_shrink() {
    let mut network = found(CAPACITY).unwrap();
    network.pass("CREATE TABLE wide (id TEXT PRIMARY KEY)");
    assert_eq!(network.try_to_propose(&quota(1, 101, 1)), "over_capacity");
    network.pass(&quota(1, 99, 1));
    network.pass("DROP MEMBER 2");
}

#[test]
fn a_running_network_states_its_capacity_once_it_has_voted_for_the_rules() {
    let mut network = Network::under(Rules::V3);
    let sql = "PROPOSE 'Room' AS $$ SET CAPACITY DISK 20 GB MEMORY 5 GB $$";
    assert!(troth_sql::parse(sql, &[], network.chain.catalogue()).unwrap_err().to_string().contains("version 4"));
    let early = network.chain.sign(&key(0), Network::new().chain.statements(sql));
    assert!(early.check_allowed_by(Rules::V3).is_err() && early.check_allowed_by(Rules::V4).is_ok());

    network.adopt_the_newest_rules();
    assert_eq!(network.chain.state().capacity(), Ok(None));
    assert_eq!(network.run(0, sql), "over_capacity");
    for members in [0..20, 20..40] {
        network.pass(&members.map(|member| quota(member, 100, 1)).collect::<String>());
    }
    network.pass("SET CAPACITY DISK 20 GB MEMORY 5 GB");
    assert_eq!(network.try_to_propose(&quota(1, 9000, 1)), "over_capacity");
}
