//! Proving a query, scan by scan. This mirrors `troth_verify::verify`.

mod frontier;
mod judge;
mod piece;
mod plan;
mod prune;
mod quote;
mod ranges;
mod ranks;
mod search;
mod steps;
mod subproof;
mod trie;

use crate::State;
use piece::{Gathered, Piece};
use troth_model::{
    Condition, Header, Height, Moment, PAGE_ENDS_BYTES_MAX, Query, Reply, Request, Requirement, Scan, Timestamp, Value,
    proof::NODES_MAX,
    row,
    system::headers,
    wire::{self, Reader},
};
use troth_trie::{ReadBudget, StoreError};

/// Each link copies a column of an earlier piece. A piece that more links draw on is made smaller in proportion.
const COPIES_MAX: usize = 4;

/// How much a server means to spend on one reply. A scan that needs more is answered in pieces.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub nodes: usize,
    pub bytes: usize,
}

impl Budget {
    pub const DEFAULT: Self = Self { nodes: 50_000, bytes: 2 << 20 };
    /// What a client will read, less room for the header and a catalogue.
    const UTMOST: Self = Self { nodes: NODES_MAX, bytes: Reply::BYTES_MAX - (2 << 20) };

    /// The budget for a client that has asked for smaller pages.
    pub fn for_request(self, request: &Request) -> Self {
        self.share(1 << request.page_halvings.min(Request::PAGE_HALVINGS_MAX))
    }

    pub(crate) fn share(self, among: usize) -> Self {
        Self { nodes: self.nodes / among, bytes: self.bytes / among }
    }
}

// A page in the order of the primary key always fits: its two ends, half a budget of rows, and the row that ends it.
const _: () = assert!(PAGE_ENDS_BYTES_MAX + Budget::DEFAULT.bytes / 2 + 2 * row::BYTES_MAX <= Budget::UTMOST.bytes);

#[derive(Debug, thiserror::Error)]
pub enum ProveError {
    #[error("the query cannot be answered: {0}")]
    Unanswerable(&'static str),
    #[error("the query asks about a moment that height {0} has not reached")]
    NotYet(Height),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl State {
    /// Appends the whole reply to `out`. `head` is the [`Reply::head`] of this state's header.
    pub fn prove(&self, request: &Request, head: &[u8], out: &mut Vec<u8>) -> Result<(), ProveError> {
        self.prove_within(Budget::DEFAULT, request, head, out)
    }

    pub fn prove_within(
        &self,
        budget: Budget,
        request: &Request,
        head: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<(), ProveError> {
        self.begin_reply(request, head, out);
        self.prove_lineage(request.catching_up.then_some(request.floor), head, out)?;
        self.prove_query(budget.for_request(request), &request.query, head, out)
    }

    /// Appends the head of the reply, and the catalogue unless the client has it.
    pub fn begin_reply(&self, request: &Request, head: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(head);
        let is_known = request.catalogue == self.catalogue().hash();
        wire::put_bytes(out, &if is_known { Vec::new() } else { self.catalogue().with_proof(self.tries()) });
    }

    /// Appends the next part, which is the same for every client that is catching up from that `floor`.
    pub fn prove_lineage(&self, floor: Option<Height>, head: &[u8], out: &mut Vec<u8>) -> Result<(), ProveError> {
        let mut lineage = Vec::new();
        if let Some(floor) = floor
            && header_in(head)?.needs_lineage_to(floor)
        {
            let query = Header::query(floor);
            let requirement = Requirement::new(&query.scans[0], Condition::TRUE, None);
            let piece = Piece { state: self, requirement, gathers: false, nodes_max: NODES_MAX };
            piece.prove(Budget::DEFAULT, Budget::DEFAULT, &mut lineage)?;
        }
        wire::put_bytes(out, &lineage);
        Ok(())
    }

    /// Appends the rest, which is the same for every client.
    pub fn prove_query(&self, budget: Budget, query: &Query, head: &[u8], out: &mut Vec<u8>) -> Result<(), ProveError> {
        let Query { as_of, scans } = query;
        query.check_bounds().map_err(ProveError::Unanswerable)?;
        let as_of_time = matches!(as_of, Moment::Time(_));
        let (budget, utmost) = (budget.share(scans.len()), Budget::UTMOST.share(scans.len() + usize::from(as_of_time)));

        // Half of a piece's nodes can be rows or groups. It may also show the row that ends it, and a group of all its rows.
        let nodes_max = 2 * ((query.rows_max(self.catalogue()) - 1) / scans.len()).saturating_sub(2);

        let as_of = match *as_of {
            Moment::Now => self.height(),
            Moment::Height(past) if past <= self.height() => past,
            Moment::Time(past) if past < header_in(head)?.time => match self.prove_height_at(past, utmost, out)? {
                Some(height) => height,
                None => return Ok(()), // That piece proves that the time is before the founding.
            },
            _ => return Err(ProveError::NotYet(self.height())),
        };

        let mut gathered = Vec::<Gathered>::new();
        for (n, scan) in scans.iter().enumerate() {
            let rows_of = |source: usize| gathered.get(source).map_or(&[][..], Vec::as_slice);
            let copied = scan.links.iter().flat_map(|link| {
                rows_of(link.source.into()).iter().filter_map(|row| row.get(link.source_column.index()))
            });
            ReadBudget::hold(
                copied.map(|value| size_of::<Value>() + value.cell().bytes().map_or(0, <[u8]>::len)).sum(),
            )?;
            let linked = scan.linked(rows_of);
            let requirement = Requirement::new(scan, linked, (as_of < self.height()).then_some(as_of));
            let links_from_here =
                |later: &Scan| later.links.iter().filter(|link| usize::from(link.source) == n).count();
            let copies = scans[n + 1..].iter().map(links_from_here).max().unwrap_or(0);
            let gathers = copies > 0;
            let budget = Budget { bytes: budget.bytes * COPIES_MAX / copies.max(COPIES_MAX), ..budget };
            gathered.push(Piece { state: self, requirement, gathers, nodes_max }.prove(budget, utmost, out)?);
        }
        Ok(())
    }

    fn prove_height_at(
        &self,
        time: Timestamp,
        budget: Budget,
        out: &mut Vec<u8>,
    ) -> Result<Option<Height>, ProveError> {
        let scan = Scan::last_header_by(time);
        let piece = Piece {
            state: self,
            requirement: Requirement::new(&scan, Condition::TRUE, None),
            gathers: true,
            nodes_max: NODES_MAX,
        };
        let rows = piece.prove(budget, budget, out)?;
        let height = rows.first().and_then(|header| header[headers::HEIGHT.index()].cell().int());
        Ok(height.map(|height| Height(height as u64)))
    }
}

fn header_in(head: &[u8]) -> Result<Header, StoreError> {
    let (_format, _no_reading, header) = Reader(head).get::<(u8, u8, Header)>("head of a reply")?;
    Ok(header)
}
