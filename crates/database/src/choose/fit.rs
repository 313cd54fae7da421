//! How well an index's key and summaries suit a scan, judged from the schema alone.

use super::goal::{Columns, Goal, set_of};
use troth_model::{ColumnId, Comparison, Condition, KeyPart, RuleKind, Table, Term};
use troth_trie::Shape;

#[derive(Default)]
pub struct Fit {
    pub index: u8,
    pub summarised: Columns,
    /// The leading columns of the key that the scan pins to one value.
    pinned: Columns,
    /// The leading columns of the key that gather the wanted rows into a few runs.
    narrowed: Columns,
    /// Whether one of those is cut into periods, or shares a quadtree, so that the runs have ragged edges.
    is_coarse: bool,
    /// Whether the wanted rows lie in the scan's order, or in a quadtree that has its column for an axis.
    pub is_ordered: bool,
}

impl Fit {
    pub fn new(shape: &Shape, goal: &Goal) -> Self {
        let summarised = set_of(shape.layout().slots.iter().map(|slot| slot.column));
        let mut fit = Self { index: shape.id.index, summarised, is_ordered: goal.sorted_by == 0, ..Self::default() };
        // A column that has one value throughout a partial index is as good as the first of its key.
        if let Some(condition) = &shape.index().condition {
            condition.for_each_conjunct(&mut |conjunct| {
                if let Condition::Compare(column, Comparison::Equal, _) | Condition::IsNull(column) = conjunct {
                    fit.pinned |= set_of([*column]) & goal.pinned;
                }
            });
            fit.narrowed = fit.pinned;
        }
        let mut is_one_run = true;
        for part in shape.key.parts() {
            let columns = set_of(part.terms().map(Term::column));
            let is_column = matches!(part, KeyPart::One(Term::Column(_)));
            if is_column && columns & goal.pinned != 0 {
                fit.pinned |= if is_one_run { columns } else { 0 };
                fit.narrowed |= columns;
                continue;
            }
            let is_quadtree = matches!(part, KeyPart::Interleave(..)) && fit.narrowed & goal.listed == 0;
            fit.is_ordered |= (is_one_run || is_quadtree) && columns & goal.sorted_by != 0;
            is_one_run = false;
            if columns & goal.tested == 0 {
                break;
            }
            fit.narrowed |= columns;
            fit.is_coarse |= !is_column;
            // After a range, later parts scatter the rows. After a list or a period they still gather them.
            if !(is_column && columns & goal.listed != 0 || matches!(part, KeyPart::One(Term::Period(..)))) {
                break;
            }
        }
        fit
    }

    /// Whether it gathers the rows and gives their order and their totals, as far as the `known` columns go.
    fn serves(&self, goal: &Goal, known: Columns) -> bool {
        goal.tested & known & !self.narrowed == 0
            && goal.totalled & known & !self.summarised == 0
            && (self.is_ordered || goal.limit().is_none())
    }

    /// Greater is better.
    pub fn suitability(&self) -> impl Ord + use<> {
        (self.pinned.count_ones(), self.narrowed.count_ones(), self.is_ordered)
    }
}

/// The index that no other could improve on by much in bytes of proof, if the schema shows one. The scan's rows meet all the
/// `conditions`. Every common query comes this way, so it looks at as few indexes as it can.
pub fn plain_choice_to_prove<'s, S: Iterator<Item = &'s Shape>>(
    shapes: impl Fn() -> S,
    goal: &Goal,
    conditions: &[&Condition],
) -> Option<u8> {
    let table = &shapes().next()?.table;
    if table.indexes.len() == 1 || set_of(table.primary_key.iter().copied()) & !goal.pinned == 0 {
        return Some(0);
    }
    if let Some(index) = for_changes(shapes(), goal, conditions) {
        return Some(index);
    }
    // No key shows which index suits an OR across columns, a formula or groups.
    let is_plain = goal.entangled == 0
        && goal.totals.is_none_or(|totals| totals.group_by.is_empty())
        && !conditions.iter().any(|condition| condition.may_be_undefined());
    let (mut ragged, mut ragged_count) = (None, 0);
    for shape in shapes() {
        let fit = Fit::new(shape, goal);
        let is_made_for = is_plain && fit.serves(goal, Columns::MAX);
        if (is_made_for || by_unique_key(table, std::slice::from_ref(&fit), goal).is_some())
            && shape.index().covers(conditions)
        {
            if !is_made_for || !has_ragged_edges(shape, goal) {
                return Some(fit.index);
            }
            (ragged, ragged_count) = (Some(fit.index), ragged_count + 1);
        }
    }
    ragged.filter(|_| ragged_count == 1)
}

/// For a subscriber's poll, which asks for the versions that began or ended lately. Every index summarises the versions, so
/// one that gathers the watched rows opens only the paths to their changes. Pricing would cost far more than that proof.
fn for_changes<'s>(mut shapes: impl Iterator<Item = &'s Shape>, goal: &Goal, conditions: &[&Condition]) -> Option<u8> {
    let versions = set_of([ColumnId::SINCE, ColumnId::UNTIL]);
    let is_poll = goal.entangled == versions && goal.totals.is_none() && goal.limit().is_none();
    // A range, as of amounts, may rule out more than any key gathers, so such a poll is priced.
    if !is_poll || goal.pinned == 0 || goal.tested != goal.pinned | versions {
        return None;
    }
    let gathers = |shape: &&Shape| Fit::new(shape, goal).pinned == goal.pinned && shape.index().covers(conditions);
    shapes.find(gathers).map(|shape| shape.id.index)
}

/// Whether the scan cuts through one of the periods that the index fills with quadtrees.
fn has_ragged_edges(shape: &Shape, goal: &Goal) -> bool {
    let mut cuts_a_period = false;
    shape.key.parts().any(|part| {
        if let KeyPart::One(Term::Period(period, column)) = part {
            cuts_a_period = !goal.takes_whole(period, column);
        }
        cuts_a_period && matches!(part, KeyPart::Interleave(..))
    })
}

/// For execution, the index that no count could improve on by much, if there is one. `fits` has one for each usable index.
pub fn plain_choice(table: &Table, fits: &[Fit], goal: &Goal) -> Option<u8> {
    if fits.len() == 1 || set_of(table.primary_key.iter().copied()) & !goal.pinned == 0 {
        return Some(0);
    }
    made_for(fits, goal)
        .or_else(|| by_unique_key(table, fits, goal))
        .or_else(|| only_help(fits, goal))
        .map(|fit| fit.index)
}

/// Its key gathers the rows by every tested column that any index knows of, and it gives their order and their totals.
fn made_for<'f>(fits: &'f [Fit], goal: &Goal) -> Option<&'f Fit> {
    let known = fits.iter().fold(0, |known, fit| known | fit.summarised);
    if goal.entangled & known != 0 || goal.totals.is_some_and(|totals| !totals.group_by.is_empty()) {
        return None;
    }
    fits.iter().filter(|fit| fit.serves(goal, known)).min_by_key(|fit| (fit.is_coarse, !fit.is_ordered))
}

/// It leads to at most one live row. Foreign keys are checked so, once for each row that is written.
fn by_unique_key<'f>(table: &Table, fits: &'f [Fit], goal: &Goal) -> Option<&'f Fit> {
    let unique = table.rules.iter().find_map(|rule| match &rule.kind {
        RuleKind::Unique(columns) => Some(set_of(columns.iter().copied())).filter(|key| key & !goal.equal == 0),
        _ => None,
    })?;
    fits.iter().find(|fit| unique & !fit.pinned == 0)
}

/// Its key narrows the search, and no other index can rule out a single row.
fn only_help<'f>(fits: &'f [Fit], goal: &Goal) -> Option<&'f Fit> {
    let mut helpful = fits.iter().filter(|fit| fit.summarised & goal.tested != 0);
    helpful.next().filter(|fit| fit.pinned != 0 && helpful.next().is_none() && goal.limit().is_none())
}
