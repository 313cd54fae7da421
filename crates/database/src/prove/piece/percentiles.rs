//! Proving percentiles by opening only the subtrees that straddle them. [`Span`]'s module says why that is enough.
//!
//! The trie is first opened until each subtree lies outside the scan or within one group. For each wanted rank, a search then
//! narrows the bounds on its value, opening the largest subtrees between them until they meet. The proof shows only a part of
//! what that search has opened: the largest subtrees that straddle the value, until the counts on each side settle it.

use super::Piece;
use crate::{
    choose::{Fit, Goal},
    prove::{
        Budget,
        trie::{Stop, Trie, unless_over_budget},
    },
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};
use troth_model::{
    Era, Need, Part, Percentile, Place, Requirement, Span, SpanScan, Summary, Table, Value,
    proof::{self, PieceHead, ProofWriter},
    row, wire,
};
use troth_trie::{Node, Opened, ReadBudget, StoreError};

/// So many of the indexes are searched within so many nodes, round by round. A poor one thus costs little while there is a good one.
const ROUNDS: [(usize, usize); 3] = [(4, 1024), (3, 8192), (2, usize::MAX)];
/// The search may meet this many nodes for each that the proof may have.
const SEARCH_FACTOR: usize = 4;
/// And it may look at a span so many times, since each rank and each round goes over the spans again.
const LOOKS_FACTOR: usize = 32;
/// It gives up if most values are still undecided once it has one span for so many nodes that it may meet. The index then
/// hardly sorts the values, and a proof would have to open each of those spans much further.
const NODES_PER_UNDECIDED_SPAN: usize = 32;

impl Piece<'_> {
    /// Writes the whole piece by spans. It writes nothing, and returns false, if the scan wants no percentiles or no index suits.
    pub(super) fn prove_by_spans(&self, table: &Table, budget: Budget, out: &mut Vec<u8>) -> Result<bool, StoreError> {
        // A later scan would be linked to the values that stand in for others.
        let Some(by) = self.requirement.scan.by_spans().filter(|by| by.ranks_integers(table) && !self.gathers) else {
            return Ok(false);
        };
        let requirement = self.requirement.applied_to(&by.scan);
        let (schema, goal) = (&self.state.0.schema, Goal::of(&requirement));
        let shapes = schema.ready_tries(by.scan.table, Era::Live).map(|trie| &schema.shapes[trie]);
        let mut shapes = Vec::from_iter(shapes.filter(|shape| {
            shape.layout().slot(by.column).is_some() && Part::whole(0).lies_within(shape.index(), &requirement)
        }));
        shapes.sort_by_cached_key(|shape| {
            let (fit, gathers_values) = (Fit::new(shape, &goal), shape.key.columns().any(|key| key == by.column));
            Reverse(((goal.tested | goal.totalled) & !fit.summarised == 0, gathers_values, fit.suitability()))
        });
        for (indexes, nodes) in ROUNDS {
            let mut best: Option<Vec<u8>> = None;
            for shape in shapes.iter().take(indexes) {
                let budget =
                    Budget { nodes: nodes.min(budget.nodes), bytes: best.as_ref().map_or(budget.bytes, Vec::len) };
                best = unless_over_budget(self.proof_by_spans(&by, &requirement, shape.id.index, budget))?.or(best);
            }
            if let Some(proof) = best {
                out.extend(proof);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn proof_by_spans(
        &self,
        by: &SpanScan,
        requirement: &Requirement,
        index: u8,
        budget: Budget,
    ) -> Result<Vec<u8>, Stop> {
        let parts = [Part::whole(index)];
        let tries = Trie::of_parts(self.state, requirement, &parts, self.opened_bytes_max());
        let (met_max, looks_left) = (SEARCH_FACTOR * budget.nodes, LOOKS_FACTOR * budget.nodes);
        let mut search = Search { tries: &tries, requirement, met: Vec::new(), met_max, looks_left };
        let tops = Vec::from_iter(tries.iter().enumerate().map(|(n, trie)| trie.top.map(|top| search.meet(n, top))));
        for mut spans in search.groups(tops.iter().flatten().copied().collect(), budget.nodes)?.into_values() {
            let count = spans.iter().map(|(_, span)| span.count).sum();
            for rank in Percentile::ranks(by.percentiles, count) {
                let value = search.value_at(spans.clone(), rank)?;
                spans = search.show_until(spans, rank, |span| span.least < value, |span| span.greatest < value)?;
                let above = count - 1 - rank;
                spans = search.show_until(spans, above, |span| span.greatest > value, |span| span.least > value)?;
            }
        }

        let (mut out, mut nodes) = (wire::encode(&PieceHead { index, end: None, last: None }), 0);
        for (trie, top) in tries.iter().zip(tops) {
            nodes += search.write(top, &mut ProofWriter::new(trie.layout, &mut out))?;
            self.state.0.tries.path(trie.position).for_each(|sibling| out.extend_from_slice(&sibling.0));
        }
        if nodes <= budget.nodes && out.len() <= budget.bytes { Ok(out) } else { Err(Stop::OverBudget) }
    }
}

/// Subtrees that hold values of one group, each by its place in [`Search::met`].
type Spans = Vec<(usize, Span)>;

struct Search<'t> {
    tries: &'t [Trie<'t>],
    /// That of the [`SpanScan`].
    requirement: &'t Requirement<'t>,
    met: Vec<Met<'t>>,
    met_max: usize,
    looks_left: usize,
}

/// A node that the search has met.
struct Met<'t> {
    trie: usize,
    node: Node<'t>,
    inside: Option<Inside<'t>>,
    /// Whether the proof opens it.
    is_shown: bool,
}

#[derive(Clone, Copy)]
enum Inside<'t> {
    Row(&'t [u8]),
    /// The places of a branch's children.
    Children([usize; 2]),
}

impl<'t> Search<'t> {
    fn meet(&mut self, trie: usize, node: Node<'t>) -> usize {
        self.met.push(Met { trie, node, inside: None, is_shown: false });
        self.met.len() - 1
    }

    fn look_at(&mut self, spans: &Spans) -> Result<(), Stop> {
        self.looks_left = self.looks_left.checked_sub(spans.len()).ok_or(Stop::OverBudget)?;
        Ok(())
    }

    fn open(&mut self, place: usize) -> Result<Inside<'t>, Stop> {
        let Met { trie, node, inside, .. } = self.met[place];
        let inside = match inside {
            Some(inside) => return Ok(inside),
            None if self.met.len() > self.met_max => return Err(Stop::OverBudget),
            None => match self.tries[trie].open(node)? {
                Opened::Row(row) => Inside::Row(row),
                Opened::Branch { left, right } => Inside::Children([left, right].map(|child| self.meet(trie, child))),
            },
        };
        ReadBudget::hold(2 * (size_of::<Met>() + size_of::<(usize, Span)>()))?;
        self.met[place].inside = Some(inside);
        Ok(inside)
    }

    /// Shows all that the one rule needs opened, within `nodes_max`. Returns the subtrees and the rows of each group.
    fn groups(&mut self, mut ahead: Vec<usize>, nodes_max: usize) -> Result<BTreeMap<Vec<Value>, Spans>, Stop> {
        let totals = self.requirement.scan.totals.as_ref().expect("spans are totals");
        let mut groups = BTreeMap::<_, Spans>::new();
        while let Some(place) = ahead.pop() {
            let (trie, mut summary) = (&self.tries[self.met[place].trie], Summary::default());
            trie.read(self.met[place].node, self.requirement, &mut summary)?;
            let found = match self.requirement.need(trie.layout, &summary) {
                Need::Nothing => None,
                Need::Summary => totals.of_summary(trie.layout, &summary),
                Need::Open | Need::Everything if self.met.len() > nodes_max => return Err(Stop::OverBudget),
                Need::Open | Need::Everything => {
                    self.met[place].is_shown = true;
                    match self.open(place)? {
                        Inside::Children(children) => {
                            ahead.extend(children);
                            None
                        }
                        Inside::Row(bytes) => {
                            let mut row = row::decode(&trie.walk.shape().table, bytes)?;
                            self.requirement.view_row(&mut row);
                            ReadBudget::hold(bytes.len())?;
                            (self.requirement.place(&row) != Place::Outside).then(|| totals.of_row(&row))
                        }
                    }
                }
            };
            if let Some((key, group)) = found {
                groups.entry(key).or_default().extend(Span::of(&group).map(|span| (place, span)));
            }
        }
        Ok(groups)
    }

    /// The halves of a subtree that has several different values. Whatever lies within a group's subtree is of that group.
    fn halves(&mut self, place: usize) -> Result<Spans, Stop> {
        let Inside::Children(children) = self.open(place)? else { unreachable!("a row has one value") };
        let totals = self.requirement.scan.totals.as_ref().expect("spans are totals");
        let (trie, mut summary, mut halves) = (&self.tries[self.met[place].trie], Summary::default(), Spans::new());
        for child in children {
            trie.read(self.met[child].node, self.requirement, &mut summary)?;
            // Bounds on text are cut outwards, so a half can fail the rule where the whole has met it.
            let found = (self.requirement.need(trie.layout, &summary) == Need::Summary)
                .then(|| totals.of_summary(trie.layout, &summary));
            let (_, group) = found.flatten().ok_or(Stop::OverBudget)?;
            halves.extend(Span::of(&group).map(|span| (child, span)));
        }
        Ok(halves)
    }

    /// Finds the value at `rank`. Each round drops the subtrees that lie outside its bounds, and halves the largest of the rest.
    fn value_at(&mut self, mut spans: Spans, mut rank: u64) -> Result<i64, Stop> {
        let count = spans.iter().map(|(_, span)| span.count).sum::<u64>();
        loop {
            self.look_at(&spans)?;
            let bounds = Span::bounds_at(&mut Vec::from_iter(spans.iter().map(|(_, span)| *span)), rank);
            let [least, greatest] = bounds.expect("the rank is that of a value");
            if least == greatest {
                return Ok(least);
            }
            rank -= spans.iter().filter(|(_, span)| span.greatest < least).map(|(_, span)| span.count).sum::<u64>();
            spans.retain(|(_, span)| span.greatest >= least && span.least <= greatest);
            let weight = |span: &Span| if span.least < span.greatest { span.count } else { 0 };
            let undecided = spans.iter().map(|(_, span)| weight(span)).sum::<u64>();
            if spans.len() > self.met_max / NODES_PER_UNDECIDED_SPAN && undecided > count / 2 {
                return Err(Stop::OverBudget);
            }
            let largest = spans.iter().map(|(_, span)| weight(span)).max().unwrap_or(0);
            for (place, _) in Vec::from_iter(spans.extract_if(.., |(_, span)| 2 * weight(span) > largest)) {
                spans.extend(self.halves(place)?);
            }
        }
    }

    /// Shows subtrees, the largest first, until those that `may_pass` a value hold at most `count_max` values together.
    /// Nothing is gained by opening one that `must_pass` it.
    fn show_until(
        &mut self,
        mut spans: Spans,
        count_max: u64,
        may_pass: impl Fn(&Span) -> bool,
        must_pass: impl Fn(&Span) -> bool,
    ) -> Result<Spans, Stop> {
        let (mut straddling, mut settled, mut count) = (BinaryHeap::new(), Spans::new(), 0);
        loop {
            self.look_at(&spans)?;
            for (place, span) in spans {
                count += if may_pass(&span) { span.count } else { 0 };
                if may_pass(&span) && !must_pass(&span) {
                    straddling.push((span, place));
                } else {
                    settled.push((place, span));
                }
            }
            if count <= count_max {
                settled.extend(straddling.into_iter().map(|(span, place)| (place, span)));
                return Ok(settled);
            }
            let (span, place) = straddling.pop().expect("no more values truly pass the one at a rank");
            count -= span.count;
            self.met[place].is_shown = true;
            spans = self.halves(place)?;
        }
    }

    /// Writes one trie, and returns the weight of its nodes.
    fn write(&self, top: Option<usize>, writer: &mut ProofWriter) -> Result<usize, Stop> {
        let Some(top) = top else { return Ok(writer.write(proof::Node::Empty).map(|()| 1)?) };
        let (mut ahead, mut nodes) = (vec![top], 0);
        while let Some(place) = ahead.pop() {
            let Met { node, inside, is_shown, .. } = self.met[place];
            nodes += proof::weight(node.seal());
            writer.write(match inside.filter(|_| is_shown) {
                None => proof::Node::Sealed(node.seal()),
                Some(Inside::Row(row)) => proof::Node::Row(row),
                Some(Inside::Children([left, right])) => {
                    ahead.extend([right, left]);
                    proof::Node::Branch
                }
            })?;
        }
        Ok(nodes)
    }
}
