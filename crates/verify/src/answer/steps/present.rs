//! Lets materialized views serve the later steps of a compound query.
//!
//! A view proves only the height of its own header, and the chain has usually moved on by the time that a later step is asked.
//! That step would then need every row. So the answer forgets all that it has read and *begins again*, at a newer height. Its
//! first query now *carries* that step's scan behind its own, and one header proves both. When the evaluation comes to that
//! step again, the piece is at hand. If the new height has changed the step's scan, the answer begins once more.
//!
//! Only an answer about the present can do this, and only until it has a row. A transaction must keep to its height.
//! And the statement may mean something else under another catalogue. If the new beginning meets one, the answer returns to
//! the height that it has left, and reads every step there.

use std::sync::Arc;

use troth_model::{Catalogue, Condition, Hash, Height, Query, Requirement, Rows, Scan, Wanted};

use crate::Piece;

/// An answer that keeps meeting new scans reads the last of them from an index.
const BEGINNINGS_MAX: usize = 12;
/// After more proof than this, an index gets its chance at a step before that proof is given up.
const CHEAP_BYTES: u64 = 16 << 10;

#[derive(Clone, Debug, Default)]
pub struct Carried {
    /// The first query ends with these. The one that was needed last comes last.
    scans: Vec<Scan>,
    /// What the first reply has proven, once it has come.
    proven: Option<Arc<[(Scan, Piece)]>>,
    beginnings: usize,
    /// How many bytes of proof had been spent when the answer last began.
    bytes_before: u64,
    /// The hash of the very first reply's catalogue, which gives the statement its meaning.
    catalogue: Option<Hash>,
    /// The height of the beginning before this one.
    height_left: Option<Height>,
    has_met_another_catalogue: bool,
    /// Whether the answer may not choose another height.
    pub is_pinned: bool,
}

impl Carried {
    /// Takes the catalogue of a beginning's first reply, and says whether an earlier beginning had another.
    #[inline(never)]
    pub fn meets_another(&mut self, catalogue: &Catalogue) -> bool {
        if self.height_left.is_none() {
            self.catalogue = Some(catalogue.hash());
        }
        self.has_met_another_catalogue = self.catalogue != Some(catalogue.hash());
        self.has_met_another_catalogue
    }

    /// It is `None` unless this beginning has met another catalogue.
    pub fn height_to_return_to(&self) -> Option<Height> {
        self.height_left.filter(|_| self.has_met_another_catalogue)
    }

    /// Takes the pieces of the carried scans off the end of the first reply.
    /// It also keeps the piece of the query's `own` first scan if a view can serve that, since a later step may be the same.
    pub fn take_pieces(&mut self, own: &Scan, pieces: &mut Vec<Piece>, catalogue: &Catalogue) {
        if self.proven.is_none() {
            let carried = self.scans.iter().cloned().zip(pieces.split_off(pieces.len() - self.scans.len()));
            let is_kept = pieces[0].end.is_none() && self.may_carry(own, catalogue);
            self.proven = Some(carried.chain(is_kept.then(|| (own.clone(), pieces[0].clone()))).collect());
        }
    }

    fn proven(&self) -> impl Iterator<Item = &(Scan, Piece)> {
        self.proven.iter().flat_map(|proven| proven.iter())
    }

    /// The piece that the first reply has proven for `scan`, or for a scan that wants all of its groups.
    pub fn piece_for(&self, scan: &Scan) -> Option<&Piece> {
        let whole = with_all_groups(scan);
        self.proven().find(|(own, _)| own == scan || *own == whole).map(|(_, piece)| piece)
    }

    /// Whether the first reply has cut a carried scan into pages. A liar could do that to leave the others with every row.
    pub fn is_cut(&self) -> bool {
        self.proven().any(|(_, piece)| piece.end.is_some())
    }

    /// Whether to begin again for `scan` before it has been asked, once `spent_bytes` of proof have been read in all.
    pub fn is_worth_carrying(&self, scan: &Scan, spent_bytes: u64, catalogue: &Catalogue) -> bool {
        let is_cheap = spent_bytes.saturating_sub(self.bytes_before) <= CHEAP_BYTES;
        self.may_carry(scan, catalogue) && (is_cheap || has_view_for(scan, true, catalogue))
    }

    pub fn may_carry(&self, scan: &Scan, catalogue: &Catalogue) -> bool {
        !self.is_pinned
            && self.beginnings < BEGINNINGS_MAX
            && self.piece_for(scan).is_none()
            && has_view_for(scan, false, catalogue)
    }

    /// Returns what a new beginning carries, which includes `scan`, and adds that to its `first` query.
    /// It is `None` if that query has no room.
    pub fn with(&self, scan: &Scan, first: &mut Query, height_left: Height, spent_bytes: u64) -> Option<Self> {
        let (whole, mut scans) = (with_all_groups(scan), self.scans.clone());
        // A bound in HAVING that comes from an earlier step can differ at every height.
        let is_same_step = |own: &mut Scan| with_all_groups(own) == whole && first_groups(own) == first_groups(scan);
        let is_unsteady = scans.extract_if(.., is_same_step).count() > 0;
        scans.push(if is_unsteady { whole } else { scan.clone() });
        while first.scans.len() + scans.len() > Query::SCANS_MAX
            || !troth_sql::scans_fit_in_request(first.scans.iter().chain(&scans))
        {
            scans.remove(0);
            scans.last()?;
        }
        first.scans.extend_from_slice(&scans);
        let (beginnings, catalogue, height_left) = (self.beginnings + 1, self.catalogue, Some(height_left));
        Some(Self { scans, beginnings, bytes_before: spent_bytes, catalogue, height_left, ..Self::default() })
    }

    /// Roughly the memory of the pieces.
    pub fn bytes(&self) -> usize {
        self.proven().map(|(_, piece)| piece.cost.bytes + 256 * piece.groups.len()).sum()
    }
}

fn with_all_groups(scan: &Scan) -> Scan {
    let mut whole = scan.clone();
    whole.totals.iter_mut().for_each(|totals| totals.wanted = Wanted::All);
    whole
}

/// The order and the limit of the groups that it wants.
fn first_groups(scan: &Scan) -> Option<&Rows> {
    if let Wanted::Some { first, .. } = &scan.totals.as_ref()?.wanted { Some(first) } else { None }
}

/// Whether some view can stand for `scan` under its own header.
fn has_view_for(scan: &Scan, is_narrowed: bool, catalogue: &Catalogue) -> bool {
    let Some(table) = catalogue.table(scan.table).filter(|_| scan.links.is_empty()) else { return false };
    let requirement = Requirement::new(scan, Condition::TRUE, None);
    let mut views = table.indexes.iter().filter_map(|index| index.materialized_view(table));
    views.any(|view| requirement.over(table, &view, is_narrowed).is_some())
}
