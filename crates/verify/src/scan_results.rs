//! Checking the proofs of one reply.

use crate::{CertifiedHeader, Piece, Rejection, Verified, piece::Proofs};
use std::borrow::Cow;
use troth_model::{
    Catalogue, Cell, Condition, Header, Height, Malformed, Moment, PublicKey, Query, Receipt, Requirement, Scan,
    Signer, Timestamp, TransactionId, Value, row, system::headers, wire,
};

/// What one reply shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanResults {
    pub asked: Query,
    /// The height whose state the rows are.
    pub as_of: Height,
    /// One for each scan of the query.
    pub pieces: Vec<Piece>,
}

/// Checks `proofs` as the answer to `asked`, which must be what *we* asked, never a server's echo of it.
///
/// `catalogue` must have been proven, under this header or an earlier one. Success proves that it is this header's.
pub fn verify(
    asked: &Query,
    header: &CertifiedHeader,
    catalogue: &Catalogue,
    proofs: &[u8],
) -> Result<Verified<ScanResults>, Rejection> {
    if asked.scans.is_empty() {
        return Err(Malformed("query: it has no scan").into());
    }
    let (height, time) = (header.header().height, header.header().time);
    let mut proofs = Proofs::new(proofs, catalogue, header.header().state, asked.rows_max(catalogue));
    let as_of = match asked.as_of {
        Moment::Now => height,
        Moment::Height(past) if past <= height => past,
        Moment::Time(past) if past < time => height_at(past, &mut proofs)?,
        _ => return Err(Rejection::NotYet(height)),
    };

    let mut pieces = Vec::<Piece>::with_capacity(asked.scans.len());
    for scan in &asked.scans {
        // A join's condition comes from rows that are already verified, so the server cannot steer it.
        let earlier: Vec<_> = pieces.iter().zip(&asked.scans).map(|(piece, scan)| rows_to_link(piece, scan)).collect();
        let linked = scan.linked(|source| earlier.get(source).map_or(&[], |rows| rows));
        pieces.push(proofs.next_piece(Requirement::new(scan, linked, (as_of < height).then_some(as_of)))?);
    }
    let tries = proofs.finish()?;
    Ok(Verified::new(ScanResults { asked: asked.clone(), as_of, pieces }, header.clone(), tries))
}

/// Checks the answer to [`Receipt::query`]. `None` proves that no block up to this header includes the transaction.
pub fn receipt(
    id: TransactionId,
    header: &CertifiedHeader,
    catalogue: &Catalogue,
    proofs: &[u8],
) -> Result<Verified<Option<Receipt>>, Rejection> {
    let findings = verify(&Receipt::query(id), header, catalogue, proofs)?;
    let network = header.header().network;
    let found = only_row(&findings.pieces[0])?.map(|row| Receipt::from_row(network, &row).ok_or(Malformed("receipt")));
    Ok(findings.implies(found.transpose()?))
}

/// Checks the answer to [`Signer::query`]. `None` proves that no member has the key.
pub fn signer(
    key: PublicKey,
    header: &CertifiedHeader,
    catalogue: &Catalogue,
    proofs: &[u8],
) -> Result<Verified<Option<Signer>>, Rejection> {
    let findings = verify(&Signer::query(key), header, catalogue, proofs)?;
    let found = only_row(&findings.pieces[0])?.map(|row| Signer::from_row(&row).ok_or(Malformed("key")));
    Ok(findings.implies(found.transpose()?))
}

/// Checks the answer to [`Header::query`]. `None` proves that the history of `header` has no block at `height`.
pub fn past_header(
    height: Height,
    header: &CertifiedHeader,
    catalogue: &Catalogue,
    proofs: &[u8],
) -> Result<Verified<Option<Header>>, Rejection> {
    let findings = verify(&Header::query(height), header, catalogue, proofs)?;
    let found = match only_row(&findings.pieces[0])?.as_deref().map(|row| row::cell(row, headers::HEADER)) {
        // A header cannot be in the state that it commits to.
        _ if height == header.header().height => Some(header.header().clone()),
        Some(Cell::Bytes(bytes)) => Some(wire::decode(bytes, bytes.len(), "header")?),
        _ => None,
    };
    Ok(findings.implies(found))
}

/// Checks the answer to [`Header::query_newest`]. It gives `header`, and then headers that are proven to be its ancestors.
pub fn newest_headers(
    count: u64,
    header: &CertifiedHeader,
    catalogue: &Catalogue,
    proofs: &[u8],
) -> Result<Verified<Vec<Header>>, Rejection> {
    let findings = verify(&Header::query_newest(count), header, catalogue, proofs)?;
    let mut found = vec![header.header().clone()];
    for values in &findings.pieces[0].rows {
        if let Cell::Bytes(bytes) = row::cell(&row::cells(values), headers::HEADER) {
            found.push(wire::decode(bytes, bytes.len(), "header")?);
        }
    }
    Ok(findings.implies(found))
}

/// Reads the answer to one unlinked `scan`, as of a height, under a header that nobody vouches for. It proves nothing.
/// It is for a server that repairs a segment, and checks the rows against the seal that it has saved.
pub fn unproven_piece(
    scan: &Scan,
    as_of: Height,
    header: &Header,
    catalogue: &Catalogue,
    proofs: &[u8],
) -> Result<Piece, Rejection> {
    if as_of > header.height {
        return Err(Rejection::NotYet(header.height));
    }
    let requirement = Requirement::new(scan, Condition::TRUE, (as_of < header.height).then_some(as_of));
    let rows_max = Query { as_of: Moment::Height(as_of), scans: vec![scan.clone()] }.rows_max(catalogue);
    Proofs::new(proofs, catalogue, header.state, rows_max).next_piece(requirement)
}

fn rows_to_link<'a>(piece: &'a Piece, scan: &Scan) -> Cow<'a, [Vec<Value>]> {
    match scan.only_totals() {
        Some(totals) => piece.groups.keys().map(|key| totals.key_as_row(key)).collect(),
        None => Cow::Borrowed(&piece.rows),
    }
}

fn height_at(time: Timestamp, proofs: &mut Proofs) -> Result<Height, Rejection> {
    let piece = proofs.next_piece(Requirement::new(&Scan::last_header_by(time), Condition::TRUE, None))?;
    let height = only_row(&piece)?.and_then(|header| row::cell(&header, headers::HEIGHT).int());
    Ok(Height(height.ok_or(Rejection::BeforeFounding)? as u64))
}

/// The result of a lookup. It must come whole, or a server could end the piece just short of the row.
fn only_row(piece: &Piece) -> Result<Option<row::Cells<'_>>, Malformed> {
    match piece.end {
        None => Ok(piece.rows.first().map(|values| row::cells(values))),
        Some(_) => Err(Malformed("proof: a lookup was cut into pages")),
    }
}
