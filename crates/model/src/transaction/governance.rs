//! Changing a network by agreement. A member proposes changes, over two thirds of the members approve them, and then any
//! member enacts them.
//!
//! A proposal holds typed changes and never SQL, so every program shows and applies the same thing. Its id is a hash of the
//! network and of the whole proposal, so an approval of the id is an approval of exactly those changes on that network.

use crate::{
    Announcement, Capacity, Domain, EpochChange, Erasure, Hash, PublicKey, Quota, Reason, Rules, SchemaChange,
    SchemaEdit, SecretKey, Signature, Site, WitnessList, digest, wire,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, time::Duration};

/// The statements that only rules with [`crate::Rules::has_governance`] allow in a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Governance {
    /// Stores a proposal, and puts its id into the receipt. It does not approve it.
    Propose { title: String, changes: Vec<Change> } = 0,
    /// Stores the `relayed` approvals. If there are none, it stores the approval of the transaction's signer.
    Approve { proposal: Hash, relayed: Vec<Approval> } = 1,
    /// Makes all of the proposal's changes, or none.
    Enact { proposal: Hash } = 2,
    /// Updates the row of the server whose key signs it, and leaves no receipt. `last_at` must be the row's `announced_at`, so
    /// it cannot be replayed.
    Announce { announcement: Announcement, last_at: Option<i64> } = 3,
    /// Takes the oldest pending [`crate::Job`] one step further, if there is one.
    AdvanceJob = 4,
    /// Takes back a vote of the transaction's signer, even one that has only been signed so far.
    RevokeVote(Vote) = 5,
}

/// What a member can agree to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Vote {
    Approval { proposal: Hash } = 0,
    Consent { old: PublicKey, new: PublicKey } = 1,
}

/// One of the things that a proposal does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Change {
    /// The number must never have been used. `key` becomes the member's own key.
    AddMember {
        member: u16,
        key: PublicKey,
        quota: Quota,
    } = 0,
    /// Revokes the member's own key and those of its staff. The rows that it wrote stay.
    DropMember {
        member: u16,
    } = 1,
    SetQuota {
        member: u16,
        quota: Quota,
    } = 2,
    /// It takes effect at the end of its block.
    Schema(SchemaChange) = 3,
    /// It makes its block the last of the epoch.
    Epoch(EpochChange) = 4,
    /// The members' quotas, with this proposal's changes to them, must fit in it.
    SetCapacity(Capacity) = 80,
    /// Sets the period of [`crate::Notice`].
    Notice {
        seconds: u16,
    } = 104,
    /// Replaces the list.
    SetWitnesses(WitnessList) = 120,
    /// The server must be a validator, or a candidate.
    SetSite(Site) = 136,
    /// It takes effect at the end of its block, after any change of the schema, which can give the columns their marks.
    Erase(Erasure) = 224,
}

/// What the members approve, as the network stores it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The hash of the transaction that proposed it, so that no two proposals have the same id.
    pub transaction: Hash,
    /// The member that proposed it.
    pub member: i64,
    /// From this second since 1970 on, it can be neither approved nor enacted.
    pub expires_at: i64,
    /// The proposer's own words, which need not be true of the changes.
    pub title: String,
    pub changes: Vec<Change>,
}

/// A signature of a proposal's id by a member's own key. It can be made offline, and any member can relay it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    pub key: PublicKey,
    pub signature: Signature,
}

/// The least number that is over two thirds of `members`.
pub fn supermajority(members: u64) -> u64 {
    members * 2 / 3 + 1
}

impl Change {
    /// See [`crate::RuleKind::is_newer_than`].
    pub(crate) fn has_constraint_newer_than(&self, rules: &Rules) -> bool {
        let Self::Schema(change) = self else { return false };
        change.edits.iter().any(|edit| match edit {
            SchemaEdit::CreateTable { table, .. } => table.all_rules().any(|rule| rule.kind.is_newer_than(rules)),
            SchemaEdit::AddRule { rule, .. } => rule.kind.is_newer_than(rules),
            SchemaEdit::CreateMaterializedView { .. } | SchemaEdit::DropMaterializedView { .. } => {
                !rules.has_materialized_views
            }
            SchemaEdit::Alter(_) | SchemaEdit::NextStage => !rules.has_alterations,
            _ => false,
        })
    }
}

impl Proposal {
    /// How long a proposal stays open.
    pub const LIFE: Duration = Duration::from_secs(30 * 86_400);
    pub const TITLE_BYTES_MAX: usize = 256;
    pub const CHANGES_MAX: usize = 32;
    /// A whole proposal must fit in a row.
    pub const CHANGES_BYTES_MAX: usize = 60 << 10;

    pub fn id(&self, network: Hash) -> Hash {
        digest(Domain::Proposal, &wire::encode(&(network, self)))
    }

    /// The checks that need no state. Changes that pass them are independent of each other, so their order does not matter.
    pub fn check(title: &str, changes: &[Change]) -> Result<(), Reason> {
        let sizes = changes.iter().map(Change::statement_count);
        if !(1..=Self::TITLE_BYTES_MAX).contains(&title.len()) || title.contains('\0') {
            return Err(Reason::InvalidTitle { limit: Self::TITLE_BYTES_MAX as u32 });
        } else if sizes.clone().any(|size| size == 0) || !(1..=Self::CHANGES_MAX).contains(&sizes.sum()) {
            return Err(Reason::WrongChangeCount { limit: Self::CHANGES_MAX as u32 });
        } else if wire::encode(&changes).len() > Self::CHANGES_BYTES_MAX {
            return Err(Reason::ProposalTooLarge { limit: Self::CHANGES_BYTES_MAX as u32 });
        } else if changes.iter().filter_map(Change::schema).count() > 1 {
            // The first would move the base of the second.
            return Err(Reason::SchemaHasChanged);
        } else if changes.iter().filter_map(Change::epoch).count() > 1
            || changes.iter().filter_map(Change::notice).count() > 1
        {
            return Err(Reason::EpochHasEnded);
        } else if changes.iter().filter_map(Change::capacity).count() > 1 {
            return Err(Reason::CapacityHasChanged);
        } else if changes.iter().filter_map(Change::witnesses).count() > 1 {
            return Err(Reason::WitnessesHaveChanged);
        }
        changes.iter().filter_map(Change::witnesses).try_for_each(WitnessList::check)?;
        changes.iter().filter_map(Change::epoch).try_for_each(EpochChange::check)?;
        for (n, change) in changes.iter().enumerate() {
            if let Some(site) = change.site() {
                Site::check_name(&site.name)?;
                if changes[..n].iter().filter_map(Change::site).any(|earlier| earlier.server == site.server) {
                    return Err(Reason::ServerNamedTwice { key: site.server });
                }
            }
            let Some(member) = change.member() else { continue };
            if changes[..n].iter().any(|earlier| earlier.member() == Some(member)) {
                return Err(Reason::MemberNamedTwice { member });
            } else if change.quota().is_some_and(|quota| !quota.is_valid()) {
                return Err(Reason::InvalidQuota { member });
            } else if let Some(key) =
                change.key().filter(|&key| changes[..n].iter().any(|earlier| earlier.key() == Some(key)))
            {
                return Err(Reason::KeyTaken { key });
            }
        }
        Ok(())
    }
}

impl Change {
    pub fn schema(&self) -> Option<&SchemaChange> {
        if let Self::Schema(change) = self { Some(change) } else { None }
    }

    pub fn epoch(&self) -> Option<&EpochChange> {
        if let Self::Epoch(change) = self { Some(change) } else { None }
    }

    pub fn erasure(&self) -> Option<&Erasure> {
        if let Self::Erase(erasure) = self { Some(erasure) } else { None }
    }

    pub fn notice(&self) -> Option<u16> {
        if let Self::Notice { seconds } = self { Some(*seconds) } else { None }
    }

    pub fn capacity(&self) -> Option<Capacity> {
        if let Self::SetCapacity(capacity) = self { Some(*capacity) } else { None }
    }

    pub fn site(&self) -> Option<&Site> {
        if let Self::SetSite(site) = self { Some(site) } else { None }
    }

    pub fn witnesses(&self) -> Option<&WitnessList> {
        if let Self::SetWitnesses(list) = self { Some(list) } else { None }
    }

    fn statement_count(&self) -> usize {
        match self {
            Self::AddMember { .. }
            | Self::DropMember { .. }
            | Self::SetQuota { .. }
            | Self::SetCapacity(_)
            | Self::SetSite(_)
            | Self::SetWitnesses(_)
            | Self::Erase(_)
            | Self::Notice { .. } => 1,
            Self::Schema(change) => change.edits.len(),
            Self::Epoch(change) => change.added.len() + change.dropped.len() + usize::from(change.rules.is_some()),
        }
    }

    /// The member that it changes, if it changes one.
    pub fn member(&self) -> Option<i64> {
        match self {
            Self::AddMember { member, .. } | Self::DropMember { member } | Self::SetQuota { member, .. } => {
                Some((*member).into())
            }
            _ => None,
        }
    }

    pub fn quota(&self) -> Option<Quota> {
        match self {
            Self::AddMember { quota, .. } | Self::SetQuota { quota, .. } => Some(*quota),
            _ => None,
        }
    }

    fn key(&self) -> Option<PublicKey> {
        if let Self::AddMember { key, .. } = self { Some(*key) } else { None }
    }
}

impl Approval {
    pub fn new(key: &SecretKey, proposal: Hash) -> Self {
        Self { key: key.public(), signature: key.sign(&message(proposal)) }
    }

    pub fn is_for(&self, proposal: Hash) -> bool {
        self.key.signed(&message(proposal), &self.signature)
    }
}

/// As `APPROVE ... SIGNED BY` takes it.
impl fmt::Display for Approval {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{}", self.key, self.signature)
    }
}

/// Its prefix is that of no other signature, so none can pass for this one.
fn message(proposal: Hash) -> Vec<u8> {
    [b"troth approval ".as_slice(), &proposal.0].concat()
}
