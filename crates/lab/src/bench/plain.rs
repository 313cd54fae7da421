//! A plain database to compare answers with: the ledger's rows, the confirmed writes, and loops over them.
//!
//! It shares no code with Troth's SQL, indexes or verifier, so a mistake that prover and verifier both make shows here.

use super::histogram::{differences, running_sums};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    ops::Range,
};
use troth_model::{Datum, Height, Version};
use troth_testkit::workload::{Entry, Kind, Ledger, PAGE_ROWS, Question};

/// An answer that a phone accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub question: Question,
    pub as_of: Height,
    /// Of its rows.
    fingerprint: [u8; 32],
}

/// What became of the writes, by their numbers. Those proven to have changed nothing are left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "SavedHistory", into = "SavedHistory")]
pub struct History {
    pub committed: Vec<(Version, u64)>,
    /// Sent, but with no receipt in time.
    pub unknown: Vec<u64>,
}

/// Columns in the order of the writes' numbers, which compress to about two bytes a write.
#[derive(Serialize, Deserialize)]
struct SavedHistory {
    number_steps: Vec<u64>,
    heights: Vec<Height>,
    positions: Vec<u16>,
    unknown: Vec<u64>,
}

impl From<History> for SavedHistory {
    fn from(History { mut committed, unknown }: History) -> Self {
        committed.sort_by_key(|&(_, n)| n);
        let (heights, positions) = committed.iter().map(|(version, _)| (version.height(), version.position())).unzip();
        Self { number_steps: differences(committed.iter().map(|&(_, n)| n)), heights, positions, unknown }
    }
}

impl From<SavedHistory> for History {
    fn from(SavedHistory { number_steps, heights, positions, unknown }: SavedHistory) -> Self {
        let versions = heights.into_iter().zip(positions).map(|(height, position)| Version::new(height, position));
        Self { committed: versions.zip(running_sums(number_steps)).collect(), unknown }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    Wrong,
    /// It differs, but a write whose fate is unknown could be why.
    Undecided,
}

impl Sample {
    pub fn new(question: Question, as_of: Height, mut rows: Vec<Vec<Datum>>) -> Self {
        // `whole` asks for no order, so any is right.
        if let Question::Whole { .. } = question {
            rows.sort_by_key(|row| if let Some(&Datum::Integer(id)) = row.first() { id } else { -1 });
        }
        Self { question, as_of, fingerprint: fingerprint(&rows) }
    }
}

fn fingerprint(rows: &[Vec<Datum>]) -> [u8; 32] {
    blake3::hash(format!("{rows:?}").as_bytes()).into()
}

/// A verdict for each sample. It takes one pass over the ledger, however many samples there are.
pub fn judge<'a>(ledger: &Ledger, history: &History, samples: &'a [Sample]) -> Vec<(&'a Sample, Verdict)> {
    let mut cases = HashMap::<Subject, Case>::new();
    for sample in samples {
        cases.entry(Subject::of(&sample.question)).or_default().samples.push(sample);
    }
    let asked = |entry: &Entry| Subject::all_of(entry).filter(|subject| cases.contains_key(subject));
    let about = |entry: Entry, n| asked(&entry).map(move |subject| (subject, n));
    let written = |n| about(*ledger.write(n).entry(), n);

    let founding: Vec<_> = ledger.entries().enumerate().flat_map_iter(|(n, entry)| about(entry, n as u64)).collect();
    let committed = history.committed.par_iter();
    let committed: Vec<_> = committed.flat_map_iter(|&(version, n)| written(n).map(move |w| (version, w))).collect();
    let unknown: Vec<_> = history.unknown.par_iter().flat_map_iter(|&n| written(n)).collect();

    founding.into_iter().for_each(|(subject, id)| cases.entry(subject).or_default().founding.push(id));
    committed.into_iter().for_each(|(at, (subject, n))| cases.entry(subject).or_default().committed.push((at, n)));
    unknown.into_iter().for_each(|(subject, _)| cases.entry(subject).or_default().in_doubt = true);
    cases.into_par_iter().flat_map_iter(|(_, case)| case.judge(ledger)).collect()
}

/// The rows that could ever matter to a question. No correction moves a row from one subject to another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    PaymentsOfFund(i64),
    Party(i64),
    Id(i64),
}

impl Subject {
    fn of(question: &Question) -> Self {
        use Question::*;
        match *question {
            Page { fund, .. } | Free { fund, .. } | Total { fund, .. } | Whole { fund, .. } => {
                Self::PaymentsOfFund(fund)
            }
            Mine { donor } => Self::Party(donor),
            Row { id } => Self::Id(id),
        }
    }

    fn all_of(entry: &Entry) -> impl Iterator<Item = Self> + use<> {
        let payment = (entry.kind == Kind::Payment).then_some(Self::PaymentsOfFund(entry.fund));
        [Self::Party(entry.party), Self::Id(entry.id)].into_iter().chain(payment)
    }
}

/// All that bears on one subject.
#[derive(Default)]
struct Case<'a> {
    samples: Vec<&'a Sample>,
    founding: Vec<u64>,
    committed: Vec<(Version, u64)>,
    in_doubt: bool,
}

impl<'a> Case<'a> {
    fn judge(mut self, ledger: &Ledger) -> Vec<(&'a Sample, Verdict)> {
        self.samples.sort_by_key(|sample| sample.as_of);
        self.committed.sort();
        let mut rows: BTreeMap<_, _> =
            self.founding.iter().map(|&n| ledger.entry(n)).map(|entry| (entry.id, entry)).collect();
        let mut writes = self.committed.iter().peekable();
        let judge = |sample: &'a Sample| {
            while let Some(&(_, n)) = writes.next_if(|(version, _)| version.height() <= sample.as_of) {
                let entry = *ledger.write(n).entry();
                rows.insert(entry.id, entry);
            }
            match fingerprint(&answer(&sample.question, rows.values())) == sample.fingerprint {
                true => (sample, Verdict::Right),
                false => (sample, if self.in_doubt { Verdict::Undecided } else { Verdict::Wrong }),
            }
        };
        self.samples.iter().copied().map(judge).collect()
    }
}

/// `rows` are those of the question's subject, in the order of their ids. Stable sorts leave ties that way.
fn answer<'a>(question: &Question, rows: impl Iterator<Item = &'a Entry>) -> Vec<Vec<Datum>> {
    let over = |least: i64, days: &Range<i64>, row: &Entry| row.amount > least && days.contains(&row.at);
    let mut rows: Vec<_> = rows
        .filter(|row| match question {
            Question::Page { month, .. } | Question::Whole { month, .. } => over(Question::LARGE, month, row),
            Question::Free { over: least, days, .. } => over(*least, days, row),
            Question::Total { year, .. } => year.contains(&row.at),
            Question::Mine { .. } | Question::Row { .. } => true,
        })
        .collect();
    let sum = rows.iter().map(|row| i128::from(row.amount)).reduce(|sum, amount| sum + amount);
    let totals = vec![Datum::Integer(rows.len() as i128), sum.map_or(Datum::Null, Datum::Integer)];
    match question {
        Question::Page { .. } => {
            rows.sort_by_key(|row| Reverse(row.amount));
            rows.iter().take(PAGE_ROWS).map(|row| [row.shown(), totals.clone()].concat()).collect()
        }
        Question::Mine { .. } | Question::Free { .. } => {
            rows.sort_by_key(|row| Reverse(row.at));
            rows.iter().take(PAGE_ROWS).map(|row| row.shown()).collect()
        }
        Question::Total { .. } => vec![totals],
        Question::Row { .. } | Question::Whole { .. } => rows.iter().map(|row| row.shown()).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_testkit::workload::{Scale, Write};

    fn ledger() -> Ledger {
        Ledger::new(1, Scale::thin(2, 10_000, 1_800_000_000))
    }

    fn verdict(history: &History, question: Question, as_of: u64, rows: Vec<Vec<Datum>>) -> Verdict {
        judge(&ledger(), history, &[Sample::new(question, Height(as_of), rows)])[0].1
    }

    #[test]
    fn a_row_dropped_repeated_or_changed_is_wrong() {
        let large = |row: &Entry| row.fund == 0 && row.kind == Kind::Payment && row.amount > Question::LARGE;
        let truth: Vec<_> = ledger().entries().filter(large).map(|row| row.shown()).collect();
        let verdict = |rows| verdict(&History::default(), Question::Whole { fund: 0, month: 0..i64::MAX }, 0, rows);
        assert_eq!(verdict(truth.iter().rev().cloned().collect()), Verdict::Right);
        assert_eq!(verdict(truth[1..].to_vec()), Verdict::Wrong);
        assert_eq!(verdict([&truth[..1], &truth].concat()), Verdict::Wrong);
        let mut changed = truth;
        changed[3][4] = Datum::Integer(100_001);
        assert_eq!(verdict(changed), Verdict::Wrong);
    }

    #[test]
    fn a_write_counts_from_the_height_of_its_receipt() {
        let ledger = ledger();
        let n = (0..).find(|&n| matches!(ledger.write(n), Write::Correct(_))).unwrap();
        let new = *ledger.write(n).entry();
        let old = ledger.entry(new.id as u64);
        let verdict =
            |history, as_of, row: Entry| verdict(history, Question::Row { id: new.id }, as_of, vec![row.shown()]);

        let confirmed = History { committed: vec![(Version::new(Height(5), 0), n)], unknown: vec![] };
        assert_eq!([verdict(&confirmed, 4, old), verdict(&confirmed, 5, new)], [Verdict::Right; 2]);
        assert_eq!([verdict(&confirmed, 4, new), verdict(&confirmed, 5, old)], [Verdict::Wrong; 2]);
        let unknown = History { committed: vec![], unknown: vec![n] };
        assert_eq!([verdict(&unknown, 5, old), verdict(&unknown, 5, new)], [Verdict::Right, Verdict::Undecided]);
    }
}
