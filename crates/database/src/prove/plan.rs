//! Which indexes prove a scan. Unless one was plainly made for it, the proofs are priced in bytes, and the smallest wins.
//!
//! Nothing but the size of a reply depends on this, so unlike execution's choice it is no part of the rules.

use super::{
    Budget,
    quote::{self, Candidate, Quote, SMALL_PROOF_BYTES},
    search,
    trie::{Trie, unless_over_budget},
};
use crate::{
    State,
    choose::{self, Fit, Goal},
};
use std::cmp::Reverse;
use troth_model::{Condition, Cursor, Era, Order, Part, Requirement, Scan, Sort, Split};
use troth_trie::{Shape, StoreError};

/// The most nodes that pricing reads for all splits together, and again for the whole. A large scan gets fewer.
const NODES_MAX: usize = 48_000;
/// How many of a condition's ORs are tried.
const SPLITS_TRIED_MAX: usize = 2;
/// The search for a page's last row gets so many nodes in so many of the indexes, round by round.
const SEARCH_ROUNDS: [(usize, usize); 2] = [(1024, 6), (8192, 3)];
/// How much of the segments that search may open for each of its nodes.
const OPENED_BYTES_PER_NODE: usize = 2048;

pub struct Plan {
    pub split: Option<Split>,
    /// The first has the most rows.
    pub parts: Vec<Part>,
    /// Present if the only part is a materialized view. It says whether the proof is narrowed to the groups that are wanted.
    pub is_narrowed: Option<bool>,
}

impl Plan {
    pub fn whole(index: u8) -> Self {
        Self { split: None, parts: vec![Part::whole(index)], is_narrowed: None }
    }

    /// Whether one index seems to prove the whole scan in at most `bytes_max`.
    pub fn is_within(state: &State, requirement: &Requirement, bytes_max: usize) -> Result<bool, StoreError> {
        let row_bytes = quote::usual_row_bytes(state, requirement.scan.table)?;
        let nodes_left = NODES_MAX * 32 / requirement.scan.size().max(32);
        let mut planner = Planner { state, requirement: requirement.clone(), cursors: &[], row_bytes, nodes_left };
        Ok(planner.cheapest(Part::whole(0), bytes_max as f64)?.is_some() && planner.nodes_left > 0)
    }

    /// The scan's table exists. Every page of a split scan repeats all parts but the first, so those may take only
    /// `later_bytes_max`. With 0, the scan is not split.
    pub fn new(state: &State, requirement: &Requirement, later_bytes_max: usize) -> Result<Self, StoreError> {
        if let Some(index) = choose::plain_index_to_prove(state, requirement) {
            return Ok(Self::whole(index));
        }
        // The whole scan is priced, and not what remains of it, so that its pages keep to one index.
        let scan = Scan { after: Vec::new(), ..requirement.scan.clone() };
        let from_start = requirement.applied_to(&scan);
        let row_bytes = quote::usual_row_bytes(state, scan.table)?;
        let nodes_max = NODES_MAX * 32 / scan.size().max(32);
        let cursors = &requirement.scan.after;
        let mut planner = Planner { state, requirement: from_start, cursors, row_bytes, nodes_left: nodes_max };

        let alternatives = scan.condition.alternatives();
        let may_split = later_bytes_max > 0 && state.rules().has_split_proofs;
        let splits = (0..=u8::MAX).zip(&alternatives).filter(|_| may_split);
        let splits =
            splits.filter_map(|(conjunct, alternatives)| Some((conjunct, alternatives, sides_of(alternatives)?)));
        let (mut best, mut best_bytes) = (Self::whole(0), f64::INFINITY);
        for (n, (conjunct, alternatives, sides)) in splits.take(SPLITS_TRIED_MAX).enumerate() {
            if n == 0
                && let Some(small) = planner.cheapest(Part::whole(0), 2.0 * SMALL_PROOF_BYTES)?
            {
                return Ok(Self::whole(small.index));
            }
            if let Some((split, bytes)) = planner.split(conjunct, alternatives, sides, later_bytes_max as f64)?
                && bytes < best_bytes
                && planner.nodes_left > 0
            {
                let parts = split.parts_of(&scan.condition).expect("the sides hold each alternative once");
                (best, best_bytes) = (Self { split: Some(split), parts, is_narrowed: None }, bytes);
            }
        }
        planner.nodes_left = nodes_max;
        Ok(planner.cheapest(Part::whole(0), best_bytes)?.map_or(best, |whole| Self::whole(whole.index)))
    }
}

/// The order in which a piece is cut along an index.
pub fn order_of(shape: &Shape, scan: &Scan) -> Order {
    Order::total(shape.key.columns().map(Sort::ascending), &shape.table, scan.versions)
}

/// Gathers the alternatives that test the same columns, since one index suits them all. Each side has a bit for each of its
/// own. `None` if there is nothing to split.
fn sides_of(alternatives: &[&Condition]) -> Option<Vec<u64>> {
    if alternatives.len() > Split::ALTERNATIVES_MAX {
        return None;
    }
    let mut sides = Vec::<(_, u64)>::new();
    for (n, alternative) in alternatives.iter().enumerate() {
        let columns = choose::tested_by(alternative);
        match sides.iter().position(|side| side.0 == columns) {
            None if sides.len() < Split::PARTS_MAX => sides.push((columns, 1 << n)),
            alike => sides[alike.unwrap_or(0)].1 |= 1 << n,
        }
    }
    (sides.len() > 1).then(|| sides.into_iter().map(|(_, taken)| taken).collect())
}

struct Planner<'a> {
    state: &'a State,
    /// Without its cursors.
    requirement: Requirement<'a>,
    cursors: &'a [Cursor],
    row_bytes: f64,
    nodes_left: usize,
}

impl Planner<'_> {
    /// A split by these `sides`, and about how many bytes it takes.
    fn split(
        &mut self,
        conjunct: u8,
        alternatives: &[&Condition],
        sides: Vec<u64>,
        later_bytes_max: f64,
    ) -> Result<Option<(Split, f64)>, StoreError> {
        let mut alone = Vec::new();
        for taken in sides {
            let own = Split::any_of(alternatives, taken);
            let Some(quote) = self.cheapest(Part { own: own.clone(), ..Part::whole(0) }, f64::INFINITY)? else {
                return Ok(None);
            };
            alone.push((quote, taken, own));
        }
        // A later part may have to show its rows, to prove which of them an earlier one has counted. So the largest goes first.
        alone.sort_by(|one, other| other.0.rows.total_cmp(&one.0.rows));
        let (mut parts, mut later_bytes) = (vec![(alone[0].0.index, alone[0].1)], 0.0);
        for (n, (_, taken, own)) in alone.iter().enumerate().skip(1) {
            let earlier = alone[..n].iter().map(|(.., own)| own.clone()).collect();
            let part = Part { index: 0, own: own.clone(), earlier };
            let Some(quote) = self.cheapest(part, later_bytes_max - later_bytes)? else { return Ok(None) };
            later_bytes += quote.bytes;
            parts.push((quote.index, *taken));
        }
        Ok(Some((Split { conjunct, parts }, alone[0].0.bytes + later_bytes)))
    }

    /// The index that proves the rows of `part` in the fewest bytes, unless that is more than `bytes_max`.
    fn cheapest(&mut self, part: Part, bytes_max: f64) -> Result<Option<Quote>, StoreError> {
        let (schema, scan) = (&self.state.0.schema, self.requirement.scan);
        let whole = self.requirement.clone();
        let mut goal = Goal::of(&whole);
        goal.narrow(&part.own);
        let shapes = schema.ready_tries(scan.table, Era::Live).map(|trie| &schema.shapes[trie]);
        let shapes = shapes.filter(|shape| part.lies_within(shape.index(), &self.requirement));
        let mut choices = Vec::from_iter(
            shapes.map(|shape| (shape, Fit::new(shape, &goal), Part { index: shape.id.index, ..part.clone() })),
        );
        // Where prices tie, as they do in an empty table, the key that suits best wins.
        choices.sort_by_key(|(_, fit, _)| {
            Reverse(((goal.tested | goal.sorted_by) & !fit.summarised == 0, fit.suitability()))
        });

        let mut requirement = self.requirement.clone();
        let last = self.last_row(&Vec::from_iter(choices.iter().map(|(.., part)| part)), bytes_max)?;
        let is_page_known = last.is_some();
        requirement.last = last.flatten();
        let candidates = choices.iter().map(|(shape, fit, part)| {
            let in_order = match goal.listing.filter(|_| fit.is_ordered) {
                // The price is that of all rows, and this index can stop at the limit.
                Some(_) if !is_page_known => 0.125,
                // Each page of any other index opens again the subtrees that straddle the end of the page before it.
                Some(listing) if listing.limit.is_none() => 0.75,
                _ => 1.0,
            };
            // Prices are estimates, and a close call must not change sides between two pages.
            let is_begun = self.cursors.iter().any(|cursor| cursor.order == order_of(shape, scan));
            let tries = Trie::of_parts(self.state, &requirement, std::slice::from_ref(part), usize::MAX);
            Candidate { tries, summarised: fit.summarised, bias: if is_begun { in_order / 2.0 } else { in_order } }
        });
        quote::cheapest(
            &Vec::from_iter(candidates),
            &requirement,
            &goal,
            self.row_bytes,
            bytes_max,
            &mut self.nodes_left,
        )
    }

    /// The last row that the limit lets in, which is the same in every index. It is `Some(None)` if all rows are let in,
    /// and `None` if no index finds out quickly.
    fn last_row(&mut self, parts: &[&Part], bytes_max: f64) -> Result<Option<Option<Cursor>>, StoreError> {
        for (nodes, indexes) in SEARCH_ROUNDS {
            // A proof takes over 16 bytes for each node that this search meets.
            let nodes = nodes.min(self.nodes_left / 2 / indexes).min((bytes_max / 16.0) as usize);
            let budget = Budget { nodes, bytes: Budget::DEFAULT.bytes };
            for &part in parts.iter().take(indexes) {
                let opened_bytes_max = nodes * OPENED_BYTES_PER_NODE;
                let tries = Trie::of_parts(self.state, &self.requirement, std::slice::from_ref(part), opened_bytes_max);
                match unless_over_budget(search::last_within_limit(&tries, &self.requirement, budget))? {
                    Some((last, survey)) => {
                        self.nodes_left = self.nodes_left.saturating_sub(survey.0.len());
                        return Ok(Some(last));
                    }
                    None => self.nodes_left -= nodes,
                }
            }
        }
        Ok(None)
    }
}
