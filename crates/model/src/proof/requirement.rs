//! The one rule: which subtrees a proof may leave sealed. The server prunes by it, and the client checks by it.

use crate::{
    Bounds, Cell, ColumnId, Comparison, Condition, Cursor, Era, Height, Layout, Match, Scan, Summary, Version,
    Versions, row,
};
use std::borrow::Cow;

/// All that decides what one piece of a scan must show.
#[derive(Clone, Debug)]
pub struct Requirement<'a> {
    pub scan: &'a Scan,
    /// Where the piece ends. `None` if it runs to the end of the scan.
    pub end: Option<Cursor>,
    /// The last row that the limit lets in. `None` if all the piece's rows are shown.
    pub last: Option<Cursor>,
    /// What the scan's links and the height add to its condition.
    implied: Cow<'a, Condition>,
    /// The last version that exists, if the scan looks into the past.
    horizon: Option<Version>,
}

/// What a proof must do with a subtree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Leave it sealed: nothing is wanted of it.
    Nothing,
    /// Leave it sealed: all its rows count towards the totals, and its summary says how.
    Summary,
    /// Open it.
    Open,
    /// Open it to the last leaf: every row is wanted.
    Everything,
}

/// Where a row stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Outside,
    /// In the piece, but not among the rows wanted.
    Counted,
    Shown,
}

impl<'a> Requirement<'a> {
    /// `linked` is from [`Scan::linked`]. `past` is the height asked about, unless that is the header's own.
    pub fn new(scan: &'a Scan, linked: Condition, past: Option<Height>) -> Self {
        let horizon = past.map(Version::end_of);
        let implied = match horizon {
            None => linked,
            Some(horizon) => {
                let begun = Condition::Compare(ColumnId::SINCE, Comparison::LessOrEqual, horizon.0.into());
                let not_ended = (scan.versions == Versions::Live).then_some(Condition::IsNull(ColumnId::UNTIL));
                Condition::And([linked, begun].into_iter().chain(not_ended).collect())
            }
        };
        Self { scan, end: None, last: None, implied: Cow::Owned(implied), horizon }
    }

    /// The whole of `scan`, with the links and the height of this one. The links' values may be many, and are not copied.
    pub fn applied_to<'s>(&'s self, scan: &'s Scan) -> Requirement<'s> {
        Requirement { scan, end: None, last: None, implied: Cow::Borrowed(&self.implied), horizon: self.horizon }
    }

    /// The tries that may hold matching rows. A proof covers each.
    pub fn eras(&self) -> &'static [Era] {
        if self.horizon.is_some() || self.scan.versions == Versions::All {
            &[Era::Live, Era::History]
        } else {
            &[Era::Live]
        }
    }

    /// Every row of the piece meets both.
    pub fn conditions(&self) -> [&Condition; 2] {
        [&self.scan.condition, &self.implied]
    }

    /// Whether [`Self::place`] looks at `column`.
    pub fn mentions(&self, column: ColumnId) -> bool {
        let cursors = self.scan.after.iter().chain(&self.end).map(|cursor| &cursor.order);
        let mut orders = cursors.chain(self.scan.rows.iter().map(|rows| &rows.order));
        self.conditions().iter().any(|condition| condition.mentions(column))
            || orders.any(|order| order.0.iter().any(|sort| sort.column == column))
    }

    /// The rule itself. `summary` has been through [`Self::view_summary`].
    #[inline]
    pub fn need(&self, layout: &Layout, summary: &Summary) -> Need {
        self.need_given(self.in_piece(summary), layout, summary)
    }

    /// The same, for one who already knows [`Self::in_piece`].
    #[inline]
    pub fn need_given(&self, in_piece: Match, layout: &Layout, summary: &Summary) -> Need {
        let shown = match (&self.scan.rows, &self.last) {
            (None, _) => Match::None,
            (Some(_), Some(last)) if in_piece != Match::None => in_piece.min(last.judge(summary)),
            (Some(_), _) => in_piece,
        };
        match (shown, in_piece, &self.scan.totals) {
            (Match::All, ..) => Need::Everything,
            (Match::Some, ..) => Need::Open,
            (Match::None, Match::None, _) | (Match::None, _, None) => Need::Nothing,
            (Match::None, Match::All, Some(totals)) if totals.follow_from(layout, summary) => Need::Summary,
            (Match::None, _, Some(_)) => Need::Open,
        }
    }

    /// How many rows of `summary` lie in the piece.
    #[inline]
    pub fn in_piece(&self, summary: &Summary) -> Match {
        let matching = self.scan.condition.judge(summary);
        if matching == Match::None {
            return Match::None;
        }
        let unseen = self.scan.after.iter().map(|cursor| !cursor.judge(summary));
        let reached = self.end.iter().map(|end| end.judge(summary));
        unseen.chain(reached).fold(matching.min(self.implied.judge(summary)), Match::min)
    }

    /// A row is judged by itself, once it has been through [`Self::view_row`].
    #[inline]
    pub fn place(&self, row: &[Cell]) -> Place {
        let reaches = |cursor: &Cursor| cursor.reaches(row);
        let matches = self.scan.condition.selects(row) && self.implied.selects(row);
        if !matches || self.scan.after.iter().any(reaches) || !self.end.iter().all(reaches) {
            Place::Outside
        } else if self.scan.rows.is_some() && self.last.iter().all(reaches) {
            Place::Shown
        } else {
            Place::Counted
        }
    }

    /// Makes `row` look as it did at the height asked about: if it ended later, it had not ended.
    /// So every page of an answer shows the same, whatever is written meanwhile.
    #[inline]
    pub fn view_row(&self, row: &mut [Cell]) {
        if self.is_future(row::cell(row, ColumnId::UNTIL)) {
            row[ColumnId::UNTIL.index()] = Cell::Null;
        }
    }

    /// The same for a freshly read summary.
    #[inline]
    pub fn view_summary(&self, era: Era, summary: &mut Summary) {
        let until = match summary.bounds(ColumnId::UNTIL) {
            Some(until) if era == Era::History && !self.is_future(until.greatest) => return,
            Some(until) if era == Era::History && !self.is_future(until.least) => None,
            _ => Some(Bounds::all_null(summary.count)),
        };
        summary.set(ColumnId::UNTIL, until);
    }

    fn is_future(&self, version: Cell) -> bool {
        self.horizon.is_some_and(|horizon| version > Cell::Int(horizon.0))
    }
}

#[test]
fn the_last_transaction_of_a_full_block_is_part_of_its_height() {
    let scan = Scan::new(crate::TableId(0), Condition::TRUE);
    let (requirement, last) = (Requirement::new(&scan, Condition::TRUE, Some(Height(1))), Version::end_of(Height(1)).0);
    assert!(!requirement.is_future(Cell::Int(last)) && requirement.is_future(Cell::Int(last + 1)));
}
