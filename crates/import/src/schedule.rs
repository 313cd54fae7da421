//! An order in which to send the groups, so that a file that keeps the table's rules as a whole is stored whole.
//!
//! Groups are posted to the [`Ledger`] in the order of the file. One that an account does not allow waits for that
//! account to change, as a payment waits for a later donation, or a row for its parent. Those that still wait at the end
//! need each other, or are bad. Each is joined with others until every account allows them, and they become one group.
//!
//! The result is cut into *stages*. The groups of a stage may commit in any order, so they can be sent side by side.

use super::{
    gather,
    groups::Size,
    ledger::{self, AccountId, Ledger, Posting},
    scratch::{Items, Run, Shelf, Sorted, Spool},
    source::Line,
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
};

pub struct Schedule {
    /// With their groups numbered anew, in the order of sending.
    pub lines: Run<Line>,
    /// How many lines the servers are expected to reject, and the first of them.
    pub doomed: Option<(u64, u64)>,
}

/// A group, with one posting for each account that it touches.
#[derive(BorshSerialize, BorshDeserialize)]
struct Unit {
    lines: Vec<Line>,
    postings: Vec<Posting>,
}

/// Where a unit lies on its shelf. These are in the order of the file.
type UnitId = u64;

/// Postings, summed by their accounts.
#[derive(Default)]
struct Postings(BTreeMap<AccountId, Posting>);

struct Scheduler<'a> {
    ledger: Ledger<'a>,
    units: Shelf<Unit>,
    /// Each waiting unit, under an account that does not allow it.
    waiting: BTreeSet<(AccountId, UnitId)>,
    output: Spool<Line>,
    last_group: u64,
    stage: u64,
    doomed: Option<(u64, u64)>,
}

/// `lines` and `postings` are both in the order of their groups.
pub fn schedule(
    ledger: Ledger,
    mut lines: Items<Line>,
    mut postings: Sorted<(u64, Posting)>,
    dir: &Path,
) -> Result<Schedule> {
    let (units, output) = (Shelf::new(dir)?, Spool::new(dir)?);
    let mut scheduler =
        Scheduler { ledger, units, waiting: BTreeSet::new(), output, last_group: 0, stage: 1, doomed: None };
    let mut next_line = lines.read()?;
    let mut next_posting = postings.read()?;
    while let Some(group) = next_line.as_ref().map(|line| line.group) {
        let mut own_lines = Vec::new();
        while let Some(line) = next_line.take_if(|line| line.group == group) {
            own_lines.push(line);
            next_line = lines.read()?;
        }
        let mut sums = Postings::default();
        while let Some((_, posting)) = next_posting.take_if(|(of, _)| *of == group) {
            sums.add(&posting);
            next_posting = postings.read()?;
        }
        // A group with an unreadable line is never sent.
        let is_sent = own_lines.iter().all(|line| line.row.is_ok());
        scheduler.offer(Unit { lines: own_lines, postings: sums.0.into_values().filter(|_| is_sent).collect() })?;
    }
    scheduler.join_the_rest()?;
    Ok(Schedule { lines: scheduler.output.end_run()?, doomed: scheduler.doomed })
}

impl Scheduler<'_> {
    fn offer(&mut self, unit: Unit) -> io::Result<()> {
        if let Some(account) = self.obstacle(&unit)? {
            self.waiting.insert((account, self.units.push(&unit)?));
            return Ok(());
        }
        let mut changed = self.send(unit)?;
        while let Some(account) = changed.pop() {
            // The units behind one that must go on waiting wait too, so that each change costs little.
            while let Some(&(_, id)) = self.waiting.range((account, 0)..=(account, UnitId::MAX)).next() {
                let unit = self.units.get(id)?;
                match self.obstacle(&unit)? {
                    Some(same) if same == account => break,
                    Some(other) => _ = self.waiting.insert((other, id)),
                    None => changed.extend(self.send(unit)?.into_iter().filter(|&other| other != account)),
                }
                self.waiting.remove(&(account, id));
            }
        }
        Ok(())
    }

    /// The first account that does not allow the unit.
    fn obstacle(&self, unit: &Unit) -> io::Result<Option<AccountId>> {
        for posting in &unit.postings {
            if !self.ledger.allows(posting)? {
                return Ok(Some(posting.account));
            }
        }
        Ok(None)
    }

    /// Returns the accounts that it changed.
    fn send(&mut self, Unit { lines, postings }: Unit) -> io::Result<Vec<AccountId>> {
        self.begin_group(&postings)?;
        self.write(lines)?;
        Ok(postings.iter().map(|posting| posting.account).collect())
    }

    fn begin_group(&mut self, postings: &[Posting]) -> io::Result<()> {
        for posting in postings {
            if !self.ledger.commutes(posting, self.stage)? {
                self.stage += 1;
                break;
            }
        }
        self.last_group += 1;
        postings.iter().try_for_each(|posting| self.ledger.post(posting, self.stage))
    }

    fn write(&mut self, lines: Vec<Line>) -> io::Result<()> {
        lines
            .into_iter()
            .try_for_each(|line| self.output.push(&Line { group: self.last_group, stage: self.stage, ..line }))
    }

    fn join_the_rest(&mut self) -> Result<()> {
        let mut rest = Rest::default();
        for (_, id) in std::mem::take(&mut self.waiting) {
            rest.units.insert(id);
            for posting in self.units.get(id)?.postings {
                rest.by_account.insert((posting.account, !self.ledger.allows(&posting)?, id));
            }
        }
        while let Some(&first) = rest.units.first() {
            let mut members = BTreeSet::new();
            let mut sums = Postings::default();
            let mut broken = BTreeSet::new();
            let mut next = Some(first);
            while let Some(id) = next {
                let unit = self.units.get(id)?;
                rest.remove(id, &unit);
                members.insert(id);
                for posting in &unit.postings {
                    if self.ledger.allows(sums.add(posting))? {
                        broken.remove(&posting.account);
                    } else {
                        broken.insert(posting.account);
                    }
                }
                next = broken.first().and_then(|&account| rest.touching(account));
            }
            if broken.is_empty() { self.send_together(members, sums)? } else { self.send_apart(members)? }
        }
        Ok(())
    }

    fn send_together(&mut self, members: BTreeSet<UnitId>, sums: Postings) -> Result<()> {
        self.begin_group(&Vec::from_iter(sums.0.into_values()))?;
        let mut size = Size::default();
        let mut first_line = None;
        for id in members {
            let lines = self.units.get(id)?.lines;
            size = lines.iter().fold(size, |size, line| size + line.size());
            gather::limit_size(size, *first_line.get_or_insert(lines[0].number))?;
            self.write(lines)?;
        }
        Ok(())
    }

    /// No lines of the file make these sound. They are sent all the same, so that the servers give the reason.
    fn send_apart(&mut self, members: BTreeSet<UnitId>) -> io::Result<()> {
        for id in members {
            let unit = self.units.get(id)?;
            if self.obstacle(&unit)?.is_none() {
                self.send(unit)?;
                continue;
            }
            let (count, first) = self.doomed.get_or_insert((0, u64::MAX));
            *count += unit.lines.len() as u64;
            *first = unit.lines[0].number.min(*first);
            // It has a stage of its own, since the table may have changed so that it commits.
            self.stage += 1;
            self.last_group += 1;
            self.write(unit.lines)?;
            self.stage += 1;
        }
        Ok(())
    }
}

/// The units that could not be sent alone.
#[derive(Default)]
struct Rest {
    units: BTreeSet<UnitId>,
    /// The flag says that the account does not allow the unit alone, which makes it less likely to help.
    by_account: BTreeSet<(AccountId, bool, UnitId)>,
}

impl Rest {
    fn touching(&self, account: AccountId) -> Option<UnitId> {
        self.by_account.range((account, false, 0)..=(account, true, UnitId::MAX)).next().map(|&(_, _, id)| id)
    }

    fn remove(&mut self, id: UnitId, unit: &Unit) {
        self.units.remove(&id);
        for posting in &unit.postings {
            self.by_account.remove(&(posting.account, false, id));
            self.by_account.remove(&(posting.account, true, id));
        }
    }
}

impl Postings {
    /// Returns the sum for the posting's account.
    fn add(&mut self, Posting { account, shares }: &Posting) -> &Posting {
        let sum =
            self.0.entry(*account).or_insert_with(|| Posting { account: *account, shares: vec![0; shares.len()] });
        ledger::add(&mut sum.shares, shares);
        sum
    }
}
