//! What it costs to test a condition, or a table's rules, against one summary or one row.

use borsh::BorshSerialize;
use std::{iter::Sum, ops::Add};
use troth_model::{
    Alphabet, ColumnId, Condition, Derived, Expression, Figure, Range, RuleKind, Table, TextFunction, regex,
};

/// What is much smaller than a unit of work is added up in steps, each of about a nanosecond.
const STEPS_PER_UNIT: u64 = 256;

/// In steps, of which [`STEPS_PER_UNIT`] make a unit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Price {
    fixed: u64,
    /// For each 32 bytes of the row. Summaries hold only short values, and no pattern is matched against them.
    per_32_bytes: u64,
}

const COMPARISON_STEPS: u64 = 16;
/// Trying one byte of a pattern against one of a text.
const LIKE_STEPS: u64 = 3;
/// Trying one state of a regular expression against one byte.
const REGEX_STEPS: u64 = 36;
/// Compiling one state, or one byte of the pattern.
const REGEX_BUILD_STEPS: u64 = 128;
/// Looking up one byte's share of a letter in one of Unicode's tables.
const LETTER_STEPS: u64 = 16;
/// Finding a row's group among those that the transaction has touched.
const GROUP_STEPS: u64 = 512;

impl Price {
    pub fn of(condition: &Condition) -> Self {
        match condition {
            Condition::And(parts) | Condition::Or(parts) => Self::comparisons(1, 0) + parts.iter().map(Self::of).sum(),
            Condition::Not(inner) => Self::comparisons(1, 0) + Self::of(inner),
            Condition::IsNull(_) => Self::comparisons(1, 0),
            Condition::Compare(_, _, value) => Self::comparisons(1, value.cell().bytes().map_or(0, <[u8]>::len)),
            Condition::In(_, values) => {
                let longest = values.iter().filter_map(|value| value.cell().bytes()).map(<[u8]>::len).max();
                Self::comparisons(condition.size(), condition.size() * longest.unwrap_or(0))
            }
            Condition::Like(_, pattern) => {
                // Whatever follows a `%` may be tried at every byte of the text.
                let tried = pattern.split_once('%').map_or(0, |(_, rest)| rest.len()) as u64;
                let passes = tried + u64::from(tried > 0 || pattern.contains('_'));
                Self {
                    fixed: COMPARISON_STEPS + LIKE_STEPS * pattern.len() as u64,
                    per_32_bytes: 32 * LIKE_STEPS * passes,
                }
            }
            // It may compare two long constants, or two long columns.
            Condition::Formula(..) => {
                Self { per_32_bytes: 1, ..Self::comparisons(condition.size(), encoded_length(condition)) }
            }
        }
    }

    pub fn of_expression(expression: &Expression) -> Self {
        if !expression.has_call() {
            return Self::comparisons(2 * expression.size(), 0);
        }
        // Each part may be a long constant or a long column, and be compared with another.
        let size = expression.size();
        Self { per_32_bytes: size as u64, ..Self::comparisons(2 * size, encoded_length(expression)) }
    }

    /// An old version is tested twice: as it is, and as it was while it was live.
    pub fn of_range(range: &Range) -> Self {
        let cursor = range.last.iter().map(|last| Self::comparisons(2 * last.order.0.len(), 2 * encoded_length(last)));
        let once = Self::of(&range.condition) + cursor.sum();
        Self { per_32_bytes: 2 * once.per_32_bytes, ..once }
    }

    /// Of the rules that are applied to each row that comes or goes. Their look-ups and scans are charged as they happen.
    pub fn of_rules(table: &Table) -> Self {
        // A filter is tested once for errors, and once for what the row adds to its figure.
        let of_filter = |figure: &Figure| Self::of(&figure.condition) + Self::of(&figure.condition);
        let of_rule = |kind: &RuleKind| match kind {
            RuleKind::System
            | RuleKind::NoUpdate
            | RuleKind::NoDelete
            | RuleKind::NoUpdateOf(_)
            | RuleKind::Actions(_)
            | RuleKind::OwnedBy(_) => Self::comparisons(1, 0),
            // The row is copied to make room for the block's time.
            RuleKind::Check(condition) if condition.mentions(ColumnId::NOW) => {
                Self::of(condition) + Self::comparisons(32, 0)
            }
            RuleKind::Check(condition) => Self::of(condition),
            RuleKind::TextCheck { derived, condition } => Self::of_text_check(derived, condition),
            RuleKind::Unique(columns)
            | RuleKind::UniqueIgnoringCase { columns, .. }
            | RuleKind::References { columns, .. } => {
                Self { per_32_bytes: 2, ..Self::comparisons(2 * columns.len(), 0) }
            }
            RuleKind::UniqueIgnoringUnicodeCase { columns, folded } => {
                // The row's texts are folded, and the spellings of each letter are listed.
                Self {
                    per_32_bytes: 32 * 4 * LETTER_STEPS * folded.len() as u64,
                    ..Self::comparisons(2 * columns.len(), 0)
                }
            }
            RuleKind::Balance(balance) => {
                // The values that name a group are copied, and compared with those of other groups.
                let is_by_text = balance.group_by.iter().any(|by| table.columns[by.index()].kind.holds_bytes());
                Self { fixed: GROUP_STEPS, per_32_bytes: if is_by_text { 128 } else { 0 } }
                    + Self::comparisons(8 * balance.group_by.len(), encoded_length(&balance.claim))
                    + [&balance.claim.left, &balance.claim.right].into_iter().map(Self::of_expression).sum()
                    + balance.figures.iter().map(of_filter).sum()
            }
        };
        table.rules.iter().map(|rule| of_rule(&rule.kind)).sum()
    }

    /// Padding can make a text longer than its row, so each part also pays for that many more bytes.
    fn of_text_check(derived: &[Derived], condition: &Condition) -> Self {
        let padding = |one: &Derived| if let TextFunction::Pad(length) = one.function { length.into() } else { 0 };
        let of_function = |one: &Derived| match (one.function.pattern(), one.function.alphabet()) {
            (Some((pattern, alphabet)), _) => {
                // A letter's classes and cases take about as long to look up as this many states take to try.
                let lookups = if alphabet == Alphabet::Unicode { 4 } else { 0 };
                let size = regex::size(pattern, alphabet).unwrap_or(0) as u64 + lookups;
                Self {
                    fixed: REGEX_BUILD_STEPS * (8 + size + pattern.len() as u64),
                    per_32_bytes: 32 * REGEX_STEPS * size,
                }
            }
            (None, Some(Alphabet::Unicode)) => Self { fixed: 4 * COMPARISON_STEPS, per_32_bytes: 32 * LETTER_STEPS },
            _ => Self { fixed: 4 * COMPARISON_STEPS, per_32_bytes: 64 },
        };
        let all = Self::comparisons(32, 0) + Self::of(condition) + derived.iter().map(of_function).sum();
        // In Unicode, the other case of a letter of two bytes may take three. Further changes of case add no more.
        let may_grow = derived.iter().any(|one| matches!(one.function, TextFunction::Lower | TextFunction::Upper));
        let per_32_bytes = if may_grow { all.per_32_bytes * 3 / 2 } else { all.per_32_bytes };
        Self { fixed: all.fixed + all.per_32_bytes * derived.iter().map(padding).sum::<u64>() / 32, per_32_bytes }
    }

    /// Of testing whether a summary or a row may hold one of the spellings of a text, of which so many letters are compared.
    pub fn of_spellings(letters: usize) -> Self {
        Self { fixed: 2 * LETTER_STEPS * letters as u64, per_32_bytes: 32 * LETTER_STEPS }
    }

    pub fn of_index_conditions(table: &Table) -> Self {
        table
            .indexes
            .iter()
            .filter(|index| !index.is_dropped())
            .filter_map(|index| index.condition.as_ref())
            .map(Self::of)
            .sum()
    }

    /// The units for finding out whether a condition of this price implies conditions of the price `conclusions`. Each
    /// comparison of one meets each of the other, and a list is tried value by value.
    pub fn of_implying(self, conclusions: Self) -> u64 {
        4 * self.fixed / COMPARISON_STEPS * conclusions.fixed / STEPS_PER_UNIT
    }

    /// The units for one summary. Rounding down is safe, because a visit or a look-up costs at least a unit besides.
    pub fn per_summary(self) -> u64 {
        self.fixed / STEPS_PER_UNIT
    }

    /// The units for one row. It is rounded only once: a price under a unit still counts on a long row.
    pub fn per_row(self, row_bytes: usize) -> u64 {
        (self.fixed + self.per_32_bytes * row_bytes as u64 / 32) / STEPS_PER_UNIT
    }

    /// So many comparisons, of constants that take `bytes` in all.
    fn comparisons(count: usize, bytes: usize) -> Self {
        Self { fixed: COMPARISON_STEPS * count as u64 + bytes as u64 / 8, per_32_bytes: 0 }
    }
}

pub fn encoded_length(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

impl Add for Price {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { fixed: self.fixed + other.fixed, per_32_bytes: self.per_32_bytes + other.per_32_bytes }
    }
}

impl Sum for Price {
    fn sum<I: Iterator<Item = Self>>(prices: I) -> Self {
        prices.fold(Self::default(), Self::add)
    }
}
