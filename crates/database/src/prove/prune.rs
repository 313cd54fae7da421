//! Writing a trie with every subtree sealed that the one rule lets be.

use super::{
    Budget,
    piece::{Gathered, Stop, Trie},
};
use troth_model::{
    Demand, Match, Need, Place, Summary,
    proof::{self, ProofWriter},
    row,
};
use troth_trie::Opened;

/// What a node's ancestors have already settled about it.
#[derive(Clone, Copy, PartialEq)]
enum Known {
    Nothing,
    InPiece,
    Wanted,
}

/// Stops once `left.nodes` are used up, or `out` is longer than `left.bytes`.
pub fn write(
    trie: &Trie,
    demand: &Demand,
    left: &mut Budget,
    mut gathered: Option<&mut Gathered>,
    out: &mut Vec<u8>,
) -> Result<(), Stop> {
    let mut writer = ProofWriter::new(trie.layout, out);
    let Some(top) = trie.top else {
        left.nodes = left.nodes.checked_sub(1).ok_or(Stop::OverBudget)?;
        return Ok(writer.write(proof::Node::Empty)?);
    };
    let (mut ahead, mut summary) = (Vec::with_capacity(64), Summary::default());
    ahead.push((top, Known::Nothing));
    while let Some((node, mut known)) = ahead.pop() {
        let weight = proof::weight(node.seal());
        left.nodes =
            left.nodes.checked_sub(weight).filter(|_| writer.length() <= left.bytes).ok_or(Stop::OverBudget)?;
        if known != Known::Wanted {
            trie.read(node, demand, &mut summary)?;
            let in_piece = if known == Known::InPiece { Match::All } else { demand.in_piece(&summary) };
            known = match demand.need_given(in_piece, trie.layout, &summary) {
                need @ (Need::Nothing | Need::Summary) => {
                    if let (Need::Summary, Some(gathered), Some(totals)) =
                        (need, &mut gathered, demand.scan.only_totals())
                    {
                        gathered
                            .extend(totals.of_summary(trie.layout, &summary).map(|(key, _)| totals.key_as_row(&key)));
                    }
                    writer.write(proof::Node::Sealed(node.seal()))?;
                    continue;
                }
                Need::Everything => Known::Wanted,
                Need::Open if in_piece == Match::All => Known::InPiece,
                Need::Open => Known::Nothing,
            };
        }
        match trie.walk.open(node)? {
            Opened::Branch { left, right, .. } => {
                writer.write(proof::Node::Branch)?;
                ahead.extend([(right, known), (left, known)]);
            }
            Opened::Row(bytes) => {
                writer.write(proof::Node::Row(bytes))?;
                let Some(gathered) = &mut gathered else { continue };
                let mut row = row::decode(&trie.walk.shape().table, bytes)?;
                demand.view_row(&mut row);
                match (demand.place(&row), demand.scan.only_totals()) {
                    (Place::Shown, _) => gathered.push(row::values(&row)),
                    (Place::Counted, Some(totals)) => gathered.push(totals.key_as_row(&totals.key_of(&row))),
                    _ => {}
                }
            }
        }
    }
    Ok(())
}
