//! Boundaries between epochs, as a client sees them. The state's own tables of servers and epochs do not change.

use super::TestChain;
use troth_model::{Committee, EpochConfig, EpochProof, Reply, SecretKey};

impl TestChain {
    /// Makes a block that ends the epoch, after which `replaced` of the validators have new keys.
    pub fn end_epoch(&mut self, replaced: u8) -> EpochProof {
        let (mut servers, number) = (self.servers.clone(), self.trust.epoch() + 1);
        for place in 0..replaced {
            let mut seed = [place; 32];
            seed[..8].copy_from_slice(&number.to_le_bytes());
            servers[usize::from(place)] = SecretKey::from_seed(seed);
        }
        servers.sort_by_key(SecretKey::public);
        let committee = Committee(servers.iter().map(SecretKey::public).collect());
        let next = EpochConfig { rules: self.catalogue().rules().version, number, committee };

        self.advance(self.header.time.after(Self::BLOCK_INTERVAL), &[]);
        self.header.next_committee = next.hash();
        let certified = self.certify(&self.header);
        let proof = EpochProof { header: self.header.clone(), certificate: certified.certificate().into(), next };
        self.head = Reply::head(&self.header, certified.certificate());
        self.certified = Some(certified);
        self.trust = self.trust.follow(std::slice::from_ref(&proof)).expect("a quorum signed");
        self.servers = servers;
        proof
    }

    /// Those of the newest epoch, in order.
    pub fn server_keys(&self) -> &[SecretKey] {
        &self.servers
    }

    /// Keys for the servers that a proposal adds.
    pub fn newcomer_key(number: u8) -> SecretKey {
        let mut seed = [number; 32];
        seed[0] = !number;
        SecretKey::from_seed(seed)
    }

    /// Hands the chain to the next committee, if the newest block has enacted one. It must have 9 to 12 servers.
    pub(super) fn follow_enacted_epoch(&mut self) {
        let (Some(next), Some(certified)) = (self.enacted_epoch.clone(), &self.certified) else { return };
        self.servers.extend((0..Self::SERVERS).map(Self::newcomer_key));
        self.servers.retain(|key| next.committee.0.contains(&key.public()));
        self.servers.sort_by_key(SecretKey::public);
        self.servers.dedup_by_key(|key| key.public());
        let proof = EpochProof { header: self.header.clone(), certificate: certified.certificate().into(), next };
        self.trust = self.trust.follow(&[proof]).expect("a quorum signed");
    }
}
