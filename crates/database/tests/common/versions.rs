//! Reads a whole table from a state.

use troth_database::{Budget, State};
use troth_model::{
    Condition, Era, Header, Moment, Order, Query, Reply, Rows, Scan, TableId, Versions,
    proof::{Node, PieceHead, ProofReader},
    row, state,
    wire::Reader,
};

/// Every version of every row, taken from a proof that seals nothing.
pub fn versions(state: &State, header: &Header, id: TableId) -> Vec<Vec<u8>> {
    let table = state.catalogue().table(id).unwrap();
    let all = Some(Rows { order: Order(Vec::new()), limit: None });
    let scan = Scan { versions: Versions::All, rows: all, ..Scan::new(id, Condition::TRUE) };
    let query = Query { as_of: Moment::Now, scans: vec![scan] };
    let mut proof = Vec::new();
    state
        .prove_query(Budget { nodes: 1 << 30, bytes: 1 << 40 }, &query, &Reply::head(header, &[]), &mut proof)
        .unwrap();

    let mut reader = Reader(&proof);
    let index = &table.indexes[usize::from(PieceHead::read(&mut reader).unwrap().index)];
    let mut rows = Vec::new();
    for era in [Era::Live, Era::History] {
        let mut nodes = ProofReader::new(table, index.layout(era), &mut reader);
        let mut unread = 1;
        while unread > 0 {
            unread -= 1;
            match nodes.read(&mut row::Cells::new()).unwrap() {
                Node::Branch => unread += 2,
                Node::Row(bytes) => rows.push(bytes.to_vec()),
                Node::Empty => {}
                Node::Sealed(_) => panic!("the proof of a whole table seals some rows"),
            }
        }
        reader.take(32 * state::path_length(state.catalogue().trie_count())).unwrap();
    }
    rows
}
