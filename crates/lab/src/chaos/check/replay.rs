//! Replays the transactions in the order of their versions, and asks each query again when its height is reached.

use super::{Promise, Verdict, plain::Plain};
use crate::chaos::record::{Answer, Ending, Event, Read, Receipt, Signed, Submitted};
use rusqlite::Result;
use std::collections::{BTreeMap, HashMap};
use troth_model::Hash;

/// The last version of a height.
fn end_of(height: u64) -> i64 {
    (height as i64) << 16 | 0xffff
}

pub fn check(events: &[Event], verdict: &mut Verdict) -> Result<()> {
    let mut answers: Vec<_> = events
        .iter()
        .filter_map(|event| if let Event::Read(read) = event { Some((read, read.result.as_ref().ok()?)) } else { None })
        .collect();
    answers.sort_by_key(|(_, answer)| answer.as_of);

    let (mut plain, mut transactions) = (Plain::new()?, included(events, verdict).into_iter().peekable());
    for (read, answer) in answers {
        while let Some((version, one)) = transactions.next_if(|(version, _)| *version <= end_of(answer.as_of)) {
            replay(&mut plain, version, one, verdict)?;
        }
        compare(&plain, read, answer, verdict)?;
    }
    transactions.try_for_each(|(version, one)| replay(&mut plain, version, one, verdict))
}

/// The transactions that blocks included, by version. Whatever a client was told must still be so at the end.
fn included<'a>(events: &'a [Event], verdict: &mut Verdict) -> BTreeMap<i64, (&'a Signed, Ending)> {
    let (mut told, mut settled) = (HashMap::<Hash, Vec<Option<Receipt>>>::new(), HashMap::new());
    for event in events {
        match event {
            Event::Submitted(Submitted { id, result: Ok((seen, receipt)), .. }) => {
                if receipt.is_some_and(|receipt| receipt.version > end_of(seen.height)) {
                    verdict.breach(Promise::Saved, format!("{id} was confirmed under a header older than its block"));
                }
                told.entry(*id).or_default().push(*receipt);
            }
            Event::Settled { id, receipt } => drop(settled.insert(*id, *receipt)),
            _ => {}
        }
    }

    let mut included = BTreeMap::new();
    for event in events {
        let Event::Signed(signed @ Signed { id, .. }) = event else { continue };
        let told = told.remove(id).unwrap_or_default();
        verdict.count("outcomes first learnt at the end", told.is_empty().into());
        verdict.count("outcomes told twice", (told.len() > 1).into());
        let last = settled.get(id);
        match last {
            Some(last) if told.iter().all(|receipt| receipt == last) => {}
            Some(last) => verdict.breach(Promise::Saved, format!("{id} was told as {told:?}, and ended as {last:?}")),
            None => verdict.breach(Promise::Saved, format!("nothing shows what had become of {id} at the end")),
        }
        let Some(Receipt { version, ending }) = last.or(told.first()).copied().flatten() else {
            verdict.count("transactions expired", 1);
            continue;
        };
        if let Some((other, _)) = included.insert(version, (signed, ending)) {
            verdict.breach(Promise::Saved, format!("{id} and {} both have version {version}", other.id));
        }
    }
    included
}

fn replay(plain: &mut Plain, version: i64, (signed, ending): (&Signed, Ending), verdict: &mut Verdict) -> Result<()> {
    let Signed { id, read_height, ranges, statements } = signed;
    let read_until = read_height.map_or(version, end_of);
    let conflicts = ranges.iter().map(|range| plain.conflict(range, read_until).map(|it| it.zip(Some(range))));
    let conflict = conflicts.filter_map(Result::transpose).next().transpose()?;
    let is_lawful = plain.run(statements, version, ending == Ending::Committed)?;

    let (kind, breach) = match (ending, conflict) {
        (Ending::Committed, Some((write, range))) => {
            ("transactions committed", Some((Promise::NoConflicts, format!("though {write} had written to {range:?}"))))
        }
        (Ending::Committed, None) => {
            ("transactions committed", (!is_lawful).then(|| (Promise::RightAnswers, "though it breaks a rule".into())))
        }
        (Ending::Aborted, _) => {
            ("transactions aborted", conflict.is_none().then(|| (Promise::NoConflicts, "with no conflict".into())))
        }
        (Ending::Rejected, _) => {
            ("transactions rejected", is_lawful.then(|| (Promise::RightAnswers, "though it breaks no rule".into())))
        }
    };
    verdict.count(kind, 1);
    verdict.count("transactions committed after reads", (ending == Ending::Committed && read_height.is_some()).into());
    if let Some((promise, why)) = breach {
        verdict.breach(promise, format!("{id} ended {ending:?} at version {version} {why}"));
    }
    Ok(())
}

fn compare(plain: &Plain, read: &Read, answer: &Answer, verdict: &mut Verdict) -> Result<()> {
    let (Read { sql, pinned, .. }, Answer { as_of, pages, rows, lies }) = (read, answer);
    verdict.count("answers", 1);
    verdict.count("answers in several pages", (pages.len() > 1).into());
    verdict.count("answers at a chosen height", pinned.is_some().into());
    verdict.count("lies caught by readers", *lies);

    let is_committed = !pages.is_empty() && pages.iter().all(|page| page.height >= *as_of);
    if !is_committed || pinned.is_some_and(|height| height != *as_of) {
        verdict.breach(Promise::RightAnswers, format!("{sql} asked for {pinned:?}, and got {as_of} under {pages:?}"));
    }
    let expected = plain.ask(sql)?;
    if *rows != expected {
        verdict.breach(Promise::RightAnswers, format!("{sql} at height {as_of} gave {rows:?}, and not {expected:?}"));
    }
    Ok(())
}
