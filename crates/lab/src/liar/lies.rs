//! Well-formed lies. Each decodes as well as the truth, so only the verifier's reasoning can catch it.

use troth_model::{
    Catalogue, Cell, Comparison, Condition, Cursor, Ending, Hash, Moment, Query, Receipt, Reply, Request,
    SignedTransaction, Value, Version, row,
};
use troth_testkit::forgery::{Forgery, Node, Pruned};

/// Does something to the row at this place in a proof.
pub type Edit = fn(&mut Pruned, usize);

pub fn omit(trie: &mut Pruned, at: usize) {
    trie.seal(at);
}

pub fn alter(trie: &mut Pruned, at: usize) {
    trie.alter(at, |row| {
        if let Some(Cell::Int(n)) = row.iter_mut().rfind(|cell| cell.int().is_some()) {
            *n ^= 1;
        }
    });
}

/// The reply `truth`, with `edit` applied to the first live row that the first scan wants. `None` if it has none.
pub fn with_one_row(edit: Edit, query: &Query, catalogue: &Catalogue, truth: &[u8]) -> Option<Vec<u8>> {
    let (mut forgery, scan) = (Forgery::read(query, catalogue, truth).ok()?, query.scans.first()?);
    // A query as of a time is answered with a header first.
    let piece = forgery.pieces.get_mut(usize::from(matches!(query.as_of, Moment::Time(_))))?;
    let order = scan.rows.as_ref().map(|rows| rows.order.clone());
    let last = order.zip(piece.head.last.clone()).map(|(order, position)| Cursor { order, position });
    let trie = piece.tries.first_mut()?;
    let at = trie.find(|row| scan.condition.selects(row) && last.iter().all(|last| last.reaches(row)))?;
    edit(trie, at);
    Some(forgery.encode())
}

/// The reply `truth`, with so much sealed that its bounds suggest another percentile. `None` if it is of none.
pub fn with_loose_percentile(query: &Query, catalogue: &Catalogue, truth: &[u8]) -> Option<Vec<u8>> {
    query.scans.first()?.by_spans()?;
    let sent =
        Reply::decode(truth).ok()?.catalogue.get(size_of::<Hash>()..).and_then(|sent| Catalogue::decode(sent).ok());
    let mut forgery = Forgery::read(query, sent.as_ref().unwrap_or(catalogue), truth).ok()?;
    let trie = forgery.pieces.last_mut()?.tries.first_mut()?;
    let is_lowest = |nodes: &[Node]| nodes[0] == Node::Branch && !nodes[1..].contains(&Node::Branch);
    let lowest =
        Vec::from_iter(trie.nodes.windows(3).enumerate().filter(|(_, nodes)| is_lowest(nodes)).map(|(at, _)| at));
    lowest.into_iter().rev().for_each(|at| trie.seal(at));
    Some(forgery.encode())
}

/// The proof that `transaction` has no receipt, with a receipt added that says it committed.
pub fn with_receipt(transaction: &[u8], catalogue: &Catalogue, absent: &[u8]) -> Option<Vec<u8>> {
    let header = Reply::decode(absent).ok()?.header;
    let signed = SignedTransaction::decode(header.network, transaction).ok()?;
    let (id, key, version) = (signed.id(), signed.signer(), Version::new(header.height, 0));
    let receipt = Receipt { id, version, member: 0, key, ending: Ending::Committed, proposal: None };

    let mut forgery = Forgery::read(&Receipt::query(id), catalogue, absent).ok()?;
    match forgery.trie() {
        trie if trie.nodes == [Node::Empty] => {
            trie.nodes = vec![Node::Row(row::encode(&receipt.to_row(header.time, &mut Vec::new())))]
        }
        trie => trie.insert(0, &receipt.to_row(header.time, &mut Vec::new())),
    }
    Some(forgery.encode())
}

/// The reply `stale`, with the true time reading of `fresh`, so that only its header gives it away.
pub fn with_reading_of(fresh: &[u8], stale: &[u8]) -> Option<Vec<u8>> {
    Some(Reply { reading: Reply::decode(fresh).ok()?.reading, ..Reply::decode(stale).ok()? }.encode())
}

/// The same request, but with the first number that a column must equal raised by one.
pub fn neighbour(mut request: Request) -> Request {
    fn raise(condition: &mut Condition) -> bool {
        match condition {
            Condition::And(parts) => parts.iter_mut().any(raise),
            Condition::Compare(_, Comparison::Equal, Value::Int(n)) => {
                *n = n.wrapping_add(1);
                true
            }
            _ => false,
        }
    }
    request.query.scans.iter_mut().any(|scan| raise(&mut scan.condition));
    request
}
