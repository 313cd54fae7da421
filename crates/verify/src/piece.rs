//! Checking one piece of a scan.
//!
//! The proof is the trie with most subtrees replaced by their seals. Rebuilding the root shows that the rows and the
//! seals are real. Holding each seal to the one rule shows that no wanted row hides behind one.
//!
//! The root comes first. Until it has checked out, the proof is only decoded and hashed, so a liar cannot have the
//! query evaluated on rows that it made up to be slow.

mod percentiles;

use crate::{Rejection, answer::is_order_of_an_index};
use std::collections::BTreeMap;
use troth_model::{
    Catalogue, Condition, Cursor, Era, Group, Hash, Index, Layout, Malformed, Match, Need, Part, Place, Requirement,
    Split, Summary, Table, TrieId, Value, Wanted,
    proof::{self, NODES_MAX, Node, PieceHead, ProofReader},
    row::{self, Cells},
    seal, state,
    wire::Reader,
};

/// All that a scan asks for, from its `after` cursors up to `end`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Piece {
    /// Whole rows, hidden columns first, in the scan's order and within its limit.
    pub rows: Vec<Vec<Value>>,
    /// The totals of each group that has a row in the piece.
    pub groups: BTreeMap<Vec<Value>, Group>,
    /// Where the piece ends. `None` if nothing of the scan remains.
    pub end: Option<Cursor>,
    pub cost: Cost,
}

/// What a piece's proof was made of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// A bit for each of the table's indexes that the server chose.
    pub indexes: u32,
    /// Rows sent, whether wanted or not.
    pub rows: usize,
    pub seals: usize,
    pub bytes: usize,
    /// For a piece that was cut short, about how many of those bytes were of rows and seals between its cursors, wanted
    /// or not. A row counts at most once for each index and once besides, so padding does not add to this.
    pub progress_bytes: usize,
    /// For such a piece, how many rows of its index it has got past, and how many that may match are still ahead.
    pub rows_passed: u64,
    pub rows_ahead: u64,
}

/// The proofs of one reply that are still to be checked.
pub(crate) struct Proofs<'a> {
    reader: Reader<'a>,
    catalogue: &'a Catalogue,
    state_root: Hash,
    /// The hash of all tries, once a proof has led to the state root.
    tries: Hash,
    nodes_left: usize,
    rows_left: usize,
}

/// Takes the key and the totals of one row or sealed subtree that counts. Its root has been checked.
type EachLeaf<'e> = &'e mut dyn FnMut(Vec<Value>, Group);

/// The leaves of a pruned trie.
#[derive(Default)]
struct Leaves<'a> {
    rows: Vec<&'a [u8]>,
    /// The summaries of the sealed subtrees, end to end.
    summaries: Vec<u8>,
}

impl<'a> Proofs<'a> {
    pub fn new(bytes: &'a [u8], catalogue: &'a Catalogue, state_root: Hash, rows_max: usize) -> Self {
        Self {
            reader: Reader(bytes),
            catalogue,
            state_root,
            tries: Hash::default(),
            nodes_left: NODES_MAX,
            rows_left: rows_max,
        }
    }

    pub fn next_piece(&mut self, requirement: Requirement) -> Result<Piece, Rejection> {
        let bytes_before = self.reader.0.len();
        let head = PieceHead::read(&mut self.reader)?;
        let table = self.catalogue.table(requirement.scan.table).ok_or(Malformed("query: it names no table"))?;
        let wanted = requirement.scan.totals.as_ref().map(|totals| &totals.wanted);
        let mut piece = match table.indexes.get(usize::from(head.index)) {
            Some(index) if index.is_view() => self.piece_of_view(&requirement, head, table, index)?,
            _ if matches!(wanted, Some(Wanted::Percentiles(_))) => {
                self.piece_of_percentiles(requirement, head, table)?
            }
            _ => self.piece(requirement, head, table, None, None)?,
        };
        piece.cost.bytes = bytes_before - self.reader.0.len();
        Ok(piece)
    }

    /// Checks a proof from the materialized view that `index` of `table` is, against the scan that stands for the one asked.
    /// It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    fn piece_of_view(
        &mut self,
        asked: &Requirement,
        head: PieceHead,
        table: &Table,
        index: &Index,
    ) -> Result<Piece, Rejection> {
        let is_narrowed = self.reader.get("head of a proof")?;
        let view = index.materialized_view(table).ok_or(Rejection::UnknownCatalogue)?;
        // A cursor is in the columns of the base table, so no piece of a view can end at one.
        let over = asked.over(table, &view, is_narrowed).filter(|_| head.end.is_none()).ok_or(Rejection::UnfitView)?;
        let requirement = Requirement::new(&over.scan, Condition::TRUE, None);
        let mut piece = self.piece(requirement, head, &view.groups, view.groups.indexes.first(), None)?;
        piece.groups.values_mut().for_each(|group| *group = over.group(group));
        for row in std::mem::take(&mut piece.rows) {
            let (key, group) = over.group_of_row(&row);
            piece.groups.insert(key, group);
        }
        Ok(piece)
    }

    /// `table` is the one that the proof's rows belong to. For the groups of a view, `of_view` is its only index.
    /// If `each_leaf` is given, it takes the totals in place of the piece.
    fn piece(
        &mut self,
        mut requirement: Requirement,
        head: PieceHead,
        table: &Table,
        of_view: Option<&Index>,
        each_leaf: Option<EachLeaf>,
    ) -> Result<Piece, Rejection> {
        let scan = requirement.scan;
        let index = Self::follow_head(head, &mut requirement)?;
        let parts = match index {
            Split::INDEX if self.catalogue.rules().has_split_proofs => {
                Split::read(&mut self.reader)?.parts_of(&scan.condition).ok_or(Rejection::BadSplit)?
            }
            _ => vec![Part::whole(index)],
        };

        let follows_index =
            requirement.end.as_ref().is_some_and(|end| is_order_of_an_index(&end.order, scan, self.catalogue));
        let mut found = Found {
            requirement: &requirement,
            follows_index,
            each_leaf,
            piece: Piece::default(),
            rows_left: self.rows_left,
        };
        for part in &parts {
            let index = of_view.map_or_else(|| index_of(part, table, &requirement), Ok)?;
            for &era in requirement.eras() {
                let layout = index.layout(era);
                let (root, leaves) = self.rebuild(table, layout)?;
                self.check_root(TrieId { table: scan.table, index: part.index, era }, &root)?;
                found.seals(part, layout, era, &leaves.summaries)?;
                found.rows(part, table, &leaves.rows)?;
            }
            found.piece.cost.indexes |= 1 << part.index;
        }

        self.rows_left = found.rows_left;
        let piece = found.into_piece()?;
        Ok(Piece { end: requirement.end, ..piece })
    }

    /// Returns the hash of all tries.
    pub fn finish(self) -> Result<Hash, Malformed> {
        self.reader.finish().map(|()| self.tries)
    }

    /// Takes the server's word on where the piece and the page end. The rule then holds it to that word.
    fn follow_head(PieceHead { index, end, last }: PieceHead, requirement: &mut Requirement) -> Result<u8, Rejection> {
        if let Some(end) = &end {
            if !end.is_well_formed() {
                return Err(Malformed("cursor").into());
            }
            if requirement.scan.after.iter().any(|seen| seen.order == end.order && !end.passes(seen)) {
                return Err(Rejection::NoProgress);
            }
        }
        requirement.end = end;
        // The order is the query's own. Only the place in it is the server's.
        requirement.last = match (last, &requirement.scan.rows) {
            (None, _) => None,
            (Some(position), Some(rows)) if rows.limit.is_some() => {
                Some(Cursor { order: rows.order.clone(), position })
            }
            (Some(_), _) => return Err(Malformed("proof: it limits a scan that has no limit").into()),
        };
        Ok(index)
    }

    /// Reads a pruned trie, and returns its root's seal and its leaves.
    fn rebuild(&mut self, table: &Table, layout: &Layout) -> Result<(Vec<u8>, Leaves<'a>), Malformed> {
        let mut nodes = ProofReader::new(table, layout, &mut self.reader);
        let mut leaves = Leaves::default();
        let (mut row, mut parent) = (Cells::new(), Vec::new());
        // The seals that await a sibling, end to end; and for each open branch, where its children's seals start.
        let mut seals = Vec::with_capacity(2048);
        let mut branches = Vec::<(usize, Option<usize>)>::with_capacity(64);
        let mut spend = |nodes: usize| {
            let left = self.nodes_left.checked_sub(nodes).ok_or(Malformed("proof: it has too many nodes"));
            left.map(|left| self.nodes_left = left)
        };
        // A forged bound is hashed again at every branch above it, so one that no true seal could hold is refused.
        let seal_bytes_max = seal::HASH_BYTES + layout.summary_bytes_max();
        let weigh = |seal: &[u8]| {
            (seal.len() <= seal_bytes_max).then(|| proof::weight(seal)).ok_or(Malformed("proof: a summary is too long"))
        };
        loop {
            let start = seals.len();
            match nodes.read(&mut row)? {
                Node::Empty => {}
                Node::Branch => {
                    spend(1)?;
                    branches.push((start, None));
                    continue;
                }
                Node::Row(bytes) => {
                    seal::leaf(layout, bytes, &row, &mut seals);
                    leaves.rows.push(bytes);
                }
                Node::Sealed(seal) => {
                    seals.extend_from_slice(seal);
                    leaves.summaries.extend_from_slice(seal::summary(seal));
                }
            }
            spend(weigh(&seals[start..])?)?;
            while let Some(&(left, Some(right))) = branches.last() {
                seal::branch(layout, &seals[left..], right - left, &mut parent)?;
                spend(weigh(&parent)? - 1)?;
                seals.truncate(left);
                seals.append(&mut parent);
                branches.pop();
            }
            let Some((_, right)) = branches.last_mut() else { break };
            *right = Some(seals.len());
        }
        nodes.finish()?;
        Ok((seals, leaves))
    }

    /// Ties the trie to the signed header, as this very index of this very table.
    fn check_root(&mut self, trie: TrieId, root: &[u8]) -> Result<(), Rejection> {
        let path =
            (0..state::path_length(self.catalogue.trie_count())).map(|_| self.reader.get("path to the state root"));
        let path = path.collect::<Result<Vec<Hash>, _>>()?;
        self.tries = state::climb(state::trie_hash(root), self.catalogue.trie_number(trie), &path);
        let root = state::root(self.catalogue.hash(), self.tries);
        if root == self.state_root { Ok(()) } else { Err(Rejection::WrongRoot) }
    }
}

/// The state root commits to the tries of an unfinished, a dropped or a partial index too. A true proof from one of those
/// could show that rows are absent which the table has.
fn index_of<'t>(part: &Part, table: &'t Table, requirement: &Requirement) -> Result<&'t Index, Rejection> {
    match table.indexes.get(usize::from(part.index)) {
        None => Err(Malformed("proof: it names no index").into()),
        Some(index) if index.is_view() => Err(Rejection::UnfitView),
        Some(index) if !index.is_ready() => Err(Rejection::IndexNotReady),
        Some(index) if !part.lies_within(index, requirement) => Err(Rejection::OutsidePartialIndex),
        Some(index) => Ok(index),
    }
}

/// What the proven leaves of a piece's tries have shown so far.
struct Found<'d, 'e> {
    requirement: &'d Requirement<'d>,
    /// Whether the piece is cut in the order of an index.
    follows_index: bool,
    each_leaf: Option<EachLeaf<'e>>,
    piece: Piece,
    rows_left: usize,
}

impl Found<'_, '_> {
    fn seals(&mut self, part: &Part, layout: &Layout, era: Era, summaries: &[u8]) -> Result<(), Rejection> {
        let totals = self.requirement.scan.totals.as_ref();
        let mut summaries = Reader(summaries);
        let mut summary = Summary::default();
        while !summaries.0.is_empty() {
            self.piece.cost.seals += 1;
            let ((), bytes) = summaries.spanned(|reader| layout.read(reader, &mut summary))?;
            self.requirement.view_summary(era, &mut summary);
            let may_match = || self.requirement.scan.condition.judge(&summary).min(part.own.judge(&summary));
            let rows = if self.requirement.end.is_some() && may_match() != Match::None { summary.count } else { 0 };
            self.note_progress(part, seal::HASH_BYTES + bytes.len(), rows, |cursor| cursor.judge(&summary));
            match self.requirement.need_given(part.in_piece(self.requirement, &summary), layout, &summary) {
                Need::Nothing => {}
                Need::Summary => self.count(totals.and_then(|totals| totals.of_summary(layout, &summary)))?,
                // Otherwise a server could drop one payment, and the root would still match.
                Need::Open | Need::Everything => return Err(Rejection::Incomplete { hidden: summary.count }),
            }
        }
        Ok(())
    }

    fn rows(&mut self, part: &Part, table: &Table, rows: &[&[u8]]) -> Result<(), Malformed> {
        self.piece.cost.rows += rows.len();
        let mut row = Cells::new();
        for bytes in rows {
            row::read(table, &mut Reader(bytes), &mut row)?;
            self.requirement.view_row(&mut row);
            self.note_progress(
                part,
                bytes.len(),
                1,
                |cursor| if cursor.reaches(&row) { Match::All } else { Match::None },
            );
            match part.place(self.requirement, &row) {
                Place::Outside => continue,
                Place::Counted => {}
                Place::Shown => {
                    self.spend_row()?;
                    self.piece.rows.push(row::values(&row));
                }
            }
            self.count(self.requirement.scan.totals.as_ref().map(|totals| totals.of_row(&row)))?;
        }
        Ok(())
    }

    /// `reached` says how much of a leaf comes no later than a cursor.
    fn note_progress(&mut self, part: &Part, bytes: usize, rows: u64, reached: impl Fn(&Cursor) -> Match) {
        // Each part could show the same rows again, so only the first counts.
        let Some(end) = self.requirement.end.as_ref().filter(|_| part.earlier.is_empty()) else { return };
        // A walk along an index cannot skip the rows that cursors in other orders have passed, as in a sort's second round.
        let mut cursors =
            self.requirement.scan.after.iter().filter(|seen| !self.follows_index || seen.order == end.order);
        match reached(end) {
            Match::All if cursors.all(|seen| reached(seen) == Match::None) => {
                self.piece.cost.progress_bytes += bytes;
                self.piece.cost.rows_passed += rows;
            }
            Match::All => {}
            Match::Some | Match::None => self.piece.cost.rows_ahead += rows,
        }
    }

    fn count(&mut self, rows: Option<(Vec<Value>, Group)>) -> Result<(), Malformed> {
        let Some((key, more)) = rows else { return Ok(()) };
        if let Some(each_leaf) = &mut self.each_leaf {
            each_leaf(key, more);
            return self.spend_row();
        }
        match self.piece.groups.get_mut(&key) {
            Some(group) => group.merge(more),
            None => {
                self.spend_row()?;
                self.piece.groups.insert(key, more);
            }
        }
        Ok(())
    }

    fn spend_row(&mut self) -> Result<(), Malformed> {
        self.rows_left = self.rows_left.checked_sub(1).ok_or(Malformed("proof: it shows too many rows"))?;
        Ok(())
    }

    fn into_piece(mut self) -> Result<Piece, Rejection> {
        let Some(wanted) = &self.requirement.scan.rows else { return Ok(self.piece) };
        // Rows after `last` were left sealed, which is fair only if the page is already full.
        if let (Some(_), Some(limit)) = (&self.requirement.last, wanted.limit)
            && (self.piece.rows.len() as u64) < limit
        {
            return Err(Rejection::ShortPage { got: self.piece.rows.len(), limit });
        }
        wanted.arrange(&mut self.piece.rows);
        Ok(self.piece)
    }
}
