//! Writing a trie with every subtree sealed that the one rule lets be.

use super::{
    Budget,
    frontier::{Reached, Survey},
    piece::{Gathered, Stop, Trie},
};
use troth_model::{
    Demand, Match, Need, Place, Summary,
    proof::{self, ProofWriter},
    row,
};
use troth_trie::{Node, Opened};

pub struct Pruning<'a> {
    pub trie: &'a Trie<'a>,
    pub demand: &'a Demand<'a>,
    /// It stops once `left.nodes` are used up, or the reply is longer than `left.bytes`.
    pub left: &'a mut Budget,
    pub gathered: Option<&'a mut Gathered>,
    pub writer: ProofWriter<'a>,
}

/// A node that is still to be written.
enum Ahead<'a> {
    /// The search for the last row has judged it already.
    Surveyed(&'a Reached<'a>),
    /// With how much of its parent lies in the piece.
    Unseen(Node<'a>, Match),
}

impl<'a> Pruning<'a> {
    /// `surveyed` is the trie's top in `survey`.
    pub fn write(mut self, survey: &'a Survey<'a>, surveyed: Option<&'a Reached<'a>>) -> Result<(), Stop> {
        let Self { trie, demand, .. } = self;
        let Some(top) = trie.top else {
            self.left.nodes = self.left.nodes.checked_sub(1).ok_or(Stop::OverBudget)?;
            return Ok(self.writer.write(proof::Node::Empty)?);
        };
        let (mut ahead, mut summary) = (Vec::with_capacity(64), Summary::default());
        ahead.push(surveyed.map_or(Ahead::Unseen(top, Match::Some), Ahead::Surveyed));
        while let Some(next) = ahead.pop() {
            let (node, children) = match next {
                Ahead::Surveyed(reached) => (reached.node, survey.children(reached)),
                Ahead::Unseen(node, _) => (node, None),
            };
            let (need, in_piece) = match next {
                Ahead::Surveyed(Reached { in_piece: Match::None, .. }) => (Need::Nothing, Match::None),
                // The search opens nothing that lies wholly after the last row.
                Ahead::Surveyed(Reached { in_piece: Match::Some, .. }) if children.is_some() => {
                    (Need::Open, Match::Some)
                }
                Ahead::Surveyed(&Reached { in_piece: known, .. }) | Ahead::Unseen(_, known) => {
                    trie.read(node, demand, &mut summary)?;
                    let is_settled = known == Match::All || matches!(next, Ahead::Surveyed(_));
                    let in_piece = if is_settled { known } else { demand.in_piece(&summary) };
                    (demand.need_given(in_piece, trie.layout, &summary), in_piece)
                }
            };
            match (need, children) {
                (Need::Nothing, _) => self.seal(node)?,
                (Need::Summary, _) => {
                    self.gather_group(&summary);
                    self.seal(node)?;
                }
                (Need::Everything, _) => trie.walk.visit_all(node, |node, row| self.show(node, row))?,
                (Need::Open, Some([left, right])) => {
                    self.show(node, None)?;
                    ahead.extend([Ahead::Surveyed(right), Ahead::Surveyed(left)]);
                }
                (Need::Open, None) => match trie.walk.open(node)? {
                    Opened::Row(row) => self.show(node, Some(row))?,
                    Opened::Branch { left, right, .. } => {
                        self.show(node, None)?;
                        ahead.extend([Ahead::Unseen(right, in_piece), Ahead::Unseen(left, in_piece)]);
                    }
                },
            }
        }
        Ok(())
    }

    fn seal(&mut self, node: Node) -> Result<(), Stop> {
        self.spend_on(node)?;
        Ok(self.writer.write(proof::Node::Sealed(node.seal()))?)
    }

    /// Writes a leaf with its `row`, or a branch.
    #[inline(always)]
    fn show(&mut self, node: Node, row: Option<&[u8]>) -> Result<(), Stop> {
        self.spend_on(node)?;
        let Some(row) = row else { return Ok(self.writer.write(proof::Node::Branch)?) };
        self.writer.write(proof::Node::Row(row))?;
        if self.gathered.is_some() { self.gather_row(row) } else { Ok(()) }
    }

    #[inline(always)]
    fn spend_on(&mut self, node: Node) -> Result<(), Stop> {
        let nodes = self.left.nodes.checked_sub(proof::weight(node.seal()));
        self.left.nodes = nodes.filter(|_| self.writer.length() <= self.left.bytes).ok_or(Stop::OverBudget)?;
        Ok(())
    }

    fn gather_group(&mut self, summary: &Summary) {
        if let (Some(gathered), Some(totals)) = (&mut self.gathered, self.demand.scan.only_totals()) {
            gathered.extend(totals.of_summary(self.trie.layout, summary).map(|(key, _)| totals.key_as_row(&key)));
        }
    }

    fn gather_row(&mut self, bytes: &[u8]) -> Result<(), Stop> {
        let Some(gathered) = &mut self.gathered else { return Ok(()) };
        let mut row = row::decode(&self.trie.walk.shape().table, bytes)?;
        self.demand.view_row(&mut row);
        match (self.demand.place(&row), self.demand.scan.only_totals()) {
            (Place::Shown, _) => gathered.push(row::values(&row)),
            (Place::Counted, Some(totals)) => gathered.push(totals.key_as_row(&totals.key_of(&row))),
            _ => {}
        }
        Ok(())
    }
}
