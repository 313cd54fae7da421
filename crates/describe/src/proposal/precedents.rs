//! Whether what has happened since a proposal was made keeps it from being enacted.

use std::collections::{BTreeMap, BTreeSet};
use troth_model::{Change, Hash, Height, Proposal, PublicKey, Version};

#[derive(Default)]
pub struct Precedents {
    /// The first height of the newest epoch.
    pub epoch_start: Height,
    /// By every number that a member has had, the version that admitted it or last set its quota, unless it was dropped.
    pub members: BTreeMap<i64, Option<Version>>,
    /// Those of the proposals' [`new_keys`] that are or were a member's or its staff's.
    pub keys_of_members: BTreeSet<PublicKey>,
    /// Those that the rules keep for a server.
    pub keys_of_servers: BTreeSet<PublicKey>,
}

impl Precedents {
    /// Why a proposal that was `proposed` at that version can no longer be enacted. `schema` is the present schema's hash.
    pub fn obstacle(&self, proposal: &Proposal, proposed: Version, schema: Hash) -> Option<&'static str> {
        const KEY_TAKEN: &str = "one of its keys has been given another role";
        let of_change = |change: &Change| match (change, change.member().and_then(|member| self.members.get(&member))) {
            (Change::Schema(change), _) if change.base != schema => Some("the schema has changed"),
            (Change::Epoch(_) | Change::Notice { .. }, _) if proposed.height() < self.epoch_start => {
                Some("it was written for an earlier epoch")
            }
            (Change::AddMember { .. }, Some(_)) => Some("its newcomer's number has been taken"),
            (Change::AddMember { key, .. }, _) if self.keys_of_servers.contains(key) => Some(KEY_TAKEN),
            (_, Some(None)) => Some("a member that it names has been dropped"),
            (Change::SetQuota { .. }, Some(&Some(set))) if set > proposed => {
                Some("another proposal has changed that quota")
            }
            _ => None,
        };
        let has_used_key = new_keys(proposal).any(|key| self.keys_of_members.contains(key));
        proposal.changes.iter().find_map(of_change).or(has_used_key.then_some(KEY_TAKEN))
    }
}

/// The keys to which a proposal gives a role.
pub fn new_keys(proposal: &Proposal) -> impl Iterator<Item = &PublicKey> {
    proposal.changes.iter().flat_map(|change| match change {
        Change::AddMember { key, .. } => std::slice::from_ref(key),
        Change::Epoch(change) => &change.added,
        _ => &[],
    })
}
