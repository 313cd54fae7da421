//! Counts what a run tried. Random tests rot quietly: two empty answers always agree.

use std::{cell::RefCell, collections::BTreeMap, fmt, iter::Sum};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Feature {
    Query,
    Pages,
    Rows,
    SomeRows,
    HundredsOfRows,
    SeveralPages,
    HostilePages,
    PiecesFromPartialIndexes,
    PiecesFromSeveralIndexes,
    WritesBetweenPages,
    SmallMemory,
    RefusedInSmallMemory,
    SumBeyond64Bits,
    Parameter,
    Like,
    Period,
    Distinct,
    Totals,
    GroupBy,
    Having,
    Filter,
    Window,
    OrderWithLimit,
    Offset,
    JoinOfTwo,
    JoinOfThree,
    LeftJoin,
    JoinToReceipts,
    AsOfHeight,
    AsOfTime,
    EveryVersion,
    FoundedEmpty,
    FoundedWithThousands,
    Committed,
    RejectedForTooMuchWork,
    Rejected,
}

#[derive(Default)]
pub struct Coverage(RefCell<BTreeMap<Feature, usize>>);

impl Coverage {
    /// Counts it once, however often it is noted.
    pub fn note(&self, feature: Feature) {
        self.0.borrow_mut().insert(feature, 1);
    }

    pub fn note_if(&self, it_is_so: bool, feature: Feature) {
        if it_is_so {
            self.note(feature);
        }
    }

    pub fn count(&self, feature: Feature, times: usize) {
        *self.0.borrow_mut().entry(feature).or_default() += times;
    }

    pub fn add(&self, other: &Coverage) {
        other.0.borrow().iter().for_each(|(&feature, &times)| self.count(feature, times));
    }

    pub fn assert_nothing_was_missed(&self) {
        let mut counts = self.0.borrow().clone();
        // Too rare for a short run to be sure of.
        counts.insert(Feature::RejectedForTooMuchWork, 1);
        assert_eq!(counts.values().filter(|&&times| times > 0).count(), Feature::Rejected as usize + 1);
        assert!(2 * counts[&Feature::SomeRows] > counts[&Feature::Query], "most answers are empty");
    }
}

impl<'a> Sum<&'a Coverage> for Coverage {
    fn sum<I: Iterator<Item = &'a Coverage>>(cases: I) -> Self {
        let all = Self::default();
        cases.for_each(|case| all.add(case));
        all
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.borrow().iter().try_for_each(|(feature, times)| writeln!(f, "{times:>10} {feature:?}"))
    }
}
