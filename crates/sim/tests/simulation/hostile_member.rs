//! A member races its own transactions against whatever makes them inadmissible, to have honest leaders blamed for them.

use crate::{SECOND, commit, leaders::leaders_named};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_model::{
    Announcement, Change, EpochChange, Governance, KeyScope, Rules, SecretKey, Statement, TableId, Transaction, Value,
};
use troth_sim::Simulation;

const SERVERS: usize = 4;

struct Member {
    random: StdRng,
    key: SecretKey,
}

impl Member {
    /// Any server may get it, and may refuse it. Some transactions expire before a block can hold them.
    fn send(&mut self, simulation: &Simulation, key: &SecretKey, statements: Vec<Statement>) {
        let life = if self.random.random_ratio(1, 20) { SECOND / 4 } else { 120 * SECOND };
        let (salt, expiry) = (self.random.random(), simulation.now().after(life));
        let transaction = Transaction { signer: key.public(), salt, expiry, reads: None, statements };
        let intake = &simulation.service(self.random.random_range(0..SERVERS)).intake;
        let _ = intake.offer(transaction.sign(simulation.network().id, key));
    }

    /// Takes `key` through every role that needs no approval, while that key writes and announces itself.
    async fn use_up(&mut self, simulation: &Simulation, key: &SecretKey) {
        let change = EpochChange { added: vec![key.public()], dropped: Vec::new(), rules: None };
        let propose =
            Statement::Govern(Governance::Propose { title: "A".into(), changes: vec![Change::Epoch(change)] });
        let proof = key.prove_possession(simulation.network().id, 1);
        let grant = Statement::Authorise { key: key.public(), name: String::new(), proof };
        let revoke = Statement::Revoke { key: key.public() };
        let scope = match self.random.random() {
            true => KeyScope { valid_until: Some(1), ..KeyScope::default() },
            false => KeyScope { quota_percent: Some(1), ..KeyScope::default() },
        };
        let limit = Statement::SetScope { key: key.public(), scope };
        let at_once = vec![grant.clone(), limit.clone(), revoke.clone()];
        for statements in [vec![propose], at_once, vec![grant], vec![limit], vec![revoke]] {
            if self.random.random_ratio(1, 5) {
                continue;
            }
            self.send(simulation, &self.key.clone(), statements);
            for _ in 0..self.random.random_range(10..20) {
                let statement = self.write_or_announcement();
                self.send(simulation, key, vec![statement]);
                simulation.wait(SECOND / 16).await;
            }
        }
    }

    fn write_or_announcement(&mut self) -> Statement {
        if self.random.random_ratio(1, 3) {
            let announcement = Announcement { url: None, peer_address: None, rules: 2, incarnation: None };
            return Statement::Govern(Governance::Announce { announcement, last_at: None });
        }
        Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; 70_000])]] }
    }
}

#[test]
fn no_race_of_a_members_gets_an_honest_leader_suspended() {
    for (seed, rules) in
        Rules::ALL.iter().filter(|rules| rules.has_governance).flat_map(|rules| [(1, rules), (2, rules)])
    {
        let story = async |simulation: &mut Simulation| {
            for server in 0..SERVERS {
                simulation.start(server).await;
            }
            simulation.delay_links(SECOND / 10).await;
            let mut member = Member { random: StdRng::seed_from_u64(seed), key: SecretKey::from_seed([1; 32]) };
            for number in 100..110 {
                commit(simulation, 0, number.into()).await;
                member.use_up(simulation, &SecretKey::from_seed([number; 32])).await;
            }
            commit(simulation, 0, 0).await;
        };
        let named = leaders_named("has ordered junk", || Simulation::run_governed(seed, (SERVERS, 0), rules, story));
        assert_eq!(named, [].into(), "with seed {seed} under rules {}", rules.version);
    }
}
