//! A proposal in plain words. They are made from its typed changes, so a proposer cannot make them say something else.

use super::fetch::{Entry, Status};
use crate::show::{inert, number};
use troth_model::{Change, Hash, Proposal, Quota, time};

pub fn proposal(id: Hash, Proposal { member, title, changes, .. }: &Proposal) -> String {
    let mut text =
        format!("Proposal {id}\nMember {member} proposed it, and calls it: {}\nIts changes are:", inert(title));
    for (n, one) in (1..).zip(changes) {
        text += &format!("\n  {n}. {}", change(one));
    }
    text
}

pub fn change(change: &Change) -> String {
    match change {
        Change::AddMember { member, key, quota: size } => {
            format!("Admit member {member}, which gets a vote. Its own key is {key}. Its quota is {}.", quota(size))
        }
        Change::DropMember { member } => format!(
            "Drop member {member} for good. It loses its vote, and its own key and all its staff's keys are revoked. Its rows stay."
        ),
        Change::SetQuota { member, quota: size } => format!("Set the quota of member {member} to {}.", quota(size)),
    }
}

pub fn status(entry: &Entry, needed: u64) -> String {
    let approvals = entry.counted_approvals().count();
    let expiry = time::format(entry.proposal.expires_at);
    match entry.status {
        Status::Open => format!("It has {approvals} of the {needed} approvals that it needs, and expires at {expiry}."),
        Status::Enacted { at } => format!("It was enacted at {}.", time::format(at)),
        Status::Expired => format!("It expired at {expiry}, and was never enacted."),
    }
}

fn quota(Quota { bytes, bytes_per_day }: &Quota) -> String {
    format!("{}, of which it gets back {} each day", exact_size(*bytes), exact_size(*bytes_per_day))
}

fn exact_size(bytes: u64) -> String {
    const MB: u64 = 1_000_000;
    if bytes.is_multiple_of(MB) { format!("{} MB", number(bytes / MB)) } else { format!("{} bytes", number(bytes)) }
}
