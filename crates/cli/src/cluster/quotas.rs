//! The storage quotas of a founding.

use anyhow::{Context, Result, ensure};
use std::{num::NonZeroU32, str::FromStr};
use troth_database::Quota;

const MB: u64 = 1_000_000;
/// These are for a trial: one member can import about 100 million of Openhand's rows.
const QUOTA_MB: u64 = 50_000;
const QUOTA_MB_PER_DAY: u64 = 1_000;

#[derive(clap::Args)]
pub struct Quotas {
    /// How much each member, or the one named, may make every server store at once. May be repeated [default: 50000]
    ///
    /// A write of one short row counts for about 1,200 bytes. docs/quotas.md says how to size quotas, disks and memory.
    #[arg(long, value_name = "[MEMBER=]MB", value_delimiter = ',')]
    quota: Vec<Figure>,
    /// How much of its used quota each member, or the one named, gets back in a day. May be repeated [default: 1000]
    #[arg(long, value_name = "[MEMBER=]MB", value_delimiter = ',')]
    quota_per_day: Vec<Figure>,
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

impl Quotas {
    pub fn are_given(&self) -> bool {
        !self.quota.is_empty() || !self.quota_per_day.is_empty()
    }

    pub fn of(&self, member: i64) -> Quota {
        let bytes = |figures: &[Figure], default| {
            let given = |whom| figures.iter().find(|figure| figure.member.map(i64::from) == whom);
            MB * given(Some(member)).or(given(None)).map_or(default, |figure| figure.megabytes.get().into())
        };
        Quota { bytes: bytes(&self.quota, QUOTA_MB), bytes_per_day: bytes(&self.quota_per_day, QUOTA_MB_PER_DAY) }
    }

    /// Also checks that the figures suit a network with so many members.
    pub fn describe(&self, members: usize) -> Result<String> {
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
        let quotas = || (0..members as i64).map(|member| self.of(member));
        let sum = |part: fn(Quota) -> u64| quotas().map(|quota| part(quota) / MB).sum::<u64>();
        Ok(format!(
            "The members' storage quotas come to {} MB, and {} MB more each day. The largest is {} MB.",
            sum(|quota| quota.bytes),
            sum(|quota| quota.bytes_per_day),
            quotas().map(|quota| quota.bytes / MB).max().unwrap_or(0),
        ))
    }
}
