//! The storage quotas of a genesis, and the servers' capacity in which they must fit.
//!
//! Every party must work out the same genesis, so the defaults follow from the schema and the options alone, and never from this machine.

use anyhow::{Context, Result, ensure};
use std::{num::NonZeroU32, str::FromStr};
use troth_database::{CAPACITY_DAYS, MemoryBudget, Quota, capacity_needed, most_memory_for};
use troth_model::{Capacity, Catalogue, Rules};

const MB: u64 = 1_000_000;
/// Under the defaults, no member can fill a server with this much room within [`RENEWAL_DAYS`].
const LEAST_SERVER: Room = Room { disk_mb: 12_000, memory_mb: 4_000 };
const RENEWAL_DAYS: u64 = 365;
const DEFAULT_MB_PER_DAY_MAX: u64 = 10;
/// A default quota holds so many of its daily renewals.
const DEFAULT_DAYS_HELD: u64 = 100;
/// The capacity that a genesis states if the options give none, and its quotas need no more.
const DEFAULT_CAPACITY: Capacity = Capacity { disk_bytes: 24_000 * MB, memory_bytes: 8_000 * MB };
/// Defaults use at most this part of the capacity, so that a proposal can add a member or raise a quota.
const DEFAULT_PERCENT_USED: u64 = 80;
/// A default quota is a multiple of this, and is not lowered below it.
const DEFAULT_STEP_BYTES: u64 = 50 * MB;
/// Only release 0.1.0 founded networks under rules 1, and a party may have to work out such a genesis again.
const DEFAULT_OF_RULES_1: Quota = Quota { bytes: 50_000 * MB, bytes_per_day: 1_000 * MB };

#[derive(clap::Args)]
pub struct Quotas {
    /// How much each member, or the one named, may make every server store at once. May be repeated [default: up to 1000]
    ///
    /// A write of one short row counts for about 1,200 bytes. The defaults fit in the servers' capacity, so they are lower
    /// for many members, or if the schema has wide indexes. docs/quotas.md says how to size quotas, disks and memory.
    #[arg(long, value_name = "[MEMBER=]MB", value_delimiter = ',')]
    quota: Vec<Figure>,
    /// How much of its used quota each member, or the one named, gets back in a day. May be repeated [default: up to 10]
    #[arg(long, value_name = "[MEMBER=]MB", value_delimiter = ',')]
    quota_per_day: Vec<Figure>,
    /// The disk that the least server keeps free for the members' writes [default: 24000, or more if the quotas need it]
    #[arg(long, value_name = "MB")]
    server_disk: Option<NonZeroU32>,
    /// The memory that it keeps for them [default: 8000, or more if the quotas need it]
    #[arg(long, value_name = "MB")]
    server_memory: Option<NonZeroU32>,
}

#[derive(Clone)]
struct Figure {
    /// `None` stands for all that have no figure of their own.
    member: Option<u16>,
    megabytes: NonZeroU32,
}

impl FromStr for Figure {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (member, megabytes) = text.split_once('=').map_or((None, text), |(member, rest)| (Some(member), rest));
        let parse =
            || Some(Self { member: member.map(str::parse).transpose().ok()?, megabytes: megabytes.parse().ok()? });
        parse().context("write MB or MEMBER=MB, with a whole number of megabytes above 0")
    }
}

struct Room {
    disk_mb: u64,
    memory_mb: u64,
}

impl Room {
    /// The most that one member can take within [`RENEWAL_DAYS`], with its quota and its two small accounts.
    fn taken_by(quota: Quota, catalogue: &Catalogue) -> Self {
        let renewal = quota.bytes_per_day + 2 * Quota::RESERVE.bytes_per_day;
        let bytes = quota.bytes + Quota::OVERRUN_BYTES + RENEWAL_DAYS * renewal;
        let memory_mb = most_memory_for(catalogue, bytes).div_ceil(MB) * MemoryBudget::SERVER_BYTES_PER_INDEX_BYTE;
        Self { disk_mb: bytes / MB * Quota::DISK_BYTES_PER_BYTE, memory_mb }
    }
}

/// The largest quota that [`LEAST_SERVER`] can bear with this schema, or else the smallest.
fn default_for_one_member(catalogue: &Catalogue) -> Quota {
    if catalogue.rules() == Rules::V1 {
        return DEFAULT_OF_RULES_1;
    }
    let renewed_by = |megabytes| Quota { bytes: DEFAULT_DAYS_HELD * megabytes * MB, bytes_per_day: megabytes * MB };
    let fits = |quota: &Quota| {
        let Room { disk_mb, memory_mb } = Room::taken_by(*quota, catalogue);
        disk_mb <= LEAST_SERVER.disk_mb && memory_mb <= LEAST_SERVER.memory_mb
    };
    (1..=DEFAULT_MB_PER_DAY_MAX).rev().map(renewed_by).find(fits).unwrap_or(renewed_by(1))
}

/// Returns the capacity of which `needed` is [`DEFAULT_PERCENT_USED`], in whole megabytes.
fn with_margin(needed: Capacity) -> Capacity {
    let widened = |bytes: u64| (bytes.div_ceil(MB) * 100).div_ceil(DEFAULT_PERCENT_USED).saturating_mul(MB);
    Capacity { disk_bytes: widened(needed.disk_bytes), memory_bytes: widened(needed.memory_bytes) }
}

impl Quotas {
    pub fn are_given(&self) -> bool {
        !self.quota.is_empty() || !self.quota_per_day.is_empty() || self.server_disk.or(self.server_memory).is_some()
    }

    /// Returns the quota of each member that the options give none, and the capacity if the rules state one.
    pub fn settle(&self, members: usize, catalogue: &Catalogue) -> Result<(Quota, Option<Capacity>)> {
        let mut default = default_for_one_member(catalogue);
        let [disk, memory] =
            [self.server_disk, self.server_memory].map(|given| given.map(|megabytes| MB * u64::from(megabytes.get())));
        if !catalogue.rules().has_capacity {
            ensure!(
                disk.or(memory).is_none(),
                "this network's rules state no capacity; leave out --server-disk and --server-memory"
            );
            return Ok((default, None));
        }
        let given_or = |otherwise: Capacity| Capacity {
            disk_bytes: disk.unwrap_or(otherwise.disk_bytes),
            memory_bytes: memory.unwrap_or(otherwise.memory_bytes),
        };
        // One member's own figure does not lower the others' defaults. It raises the capacity, or is refused.
        let fits =
            |quota| given_or(DEFAULT_CAPACITY).covers(with_margin(capacity_needed(catalogue, vec![quota; members])));
        while default.bytes > DEFAULT_STEP_BYTES && !fits(default) {
            default.bytes -= DEFAULT_STEP_BYTES;
        }
        let needed = capacity_needed(catalogue, (0..members as i64).map(|member| self.of(member, default)));
        let ample = with_margin(needed);
        let stated = given_or(Capacity {
            disk_bytes: ample.disk_bytes.max(DEFAULT_CAPACITY.disk_bytes),
            memory_bytes: ample.memory_bytes.max(DEFAULT_CAPACITY.memory_bytes),
        });
        ensure!(
            stated.covers(needed),
            "the members' quotas need {needed} on each server, and the capacity is {stated}; \
             lower --quota and --quota-per-day, or raise --server-disk and --server-memory"
        );
        Ok((default, Some(stated)))
    }

    pub fn of(&self, member: i64, default: Quota) -> Quota {
        let bytes = |figures: &[Figure], default| {
            let given = |whom| figures.iter().find(|figure| figure.member.map(i64::from) == whom);
            given(Some(member)).or(given(None)).map_or(default, |figure| MB * u64::from(figure.megabytes.get()))
        };
        Quota {
            bytes: bytes(&self.quota, default.bytes),
            bytes_per_day: bytes(&self.quota_per_day, default.bytes_per_day),
        }
    }

    /// Also checks that the figures suit a network with so many members.
    pub fn describe(&self, members: usize, catalogue: &Catalogue) -> Result<String> {
        for (option, figures) in [("--quota", &self.quota), ("--quota-per-day", &self.quota_per_day)] {
            for (n, Figure { member, .. }) in figures.iter().enumerate() {
                let whom = member.map_or("all members".into(), |member| format!("member {member}"));
                ensure!(
                    usize::from(member.unwrap_or(0)) < members,
                    "{option} names {whom}, but there is no such member"
                );
                ensure!(figures[..n].iter().all(|other| other.member != *member), "{option} is given twice for {whom}");
            }
        }
        let (default, capacity) = self.settle(members, catalogue)?;
        let quotas = || (0..members as i64).map(|member| self.of(member, default));
        let costliest = quotas().max_by_key(|quota| quota.bytes + RENEWAL_DAYS * quota.bytes_per_day);
        let Room { disk_mb, memory_mb } = Room::taken_by(costliest.unwrap_or(default), catalogue);
        let sum = |part: fn(Quota) -> u64| quotas().map(|quota| part(quota) / MB).sum::<u64>();
        let together = capacity.map(|stated| {
            let needed = capacity_needed(catalogue, quotas());
            format!(
                " In {CAPACITY_DAYS} days all together can take {needed}. Every server must keep {stated} for them."
            )
        });
        Ok(format!(
            "The members' storage quotas come to {} MB, and {} MB more each day. The largest is {} MB. \
             In a year one member can take at most {disk_mb} MB of each server's disk, and {memory_mb} MB of its memory.{}",
            sum(|quota| quota.bytes),
            sum(|quota| quota.bytes_per_day),
            quotas().map(|quota| quota.bytes / MB).max().unwrap_or(0),
            together.unwrap_or_default(),
        ))
    }
}
