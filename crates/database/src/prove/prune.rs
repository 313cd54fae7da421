//! Writing a trie with every subtree sealed that the one rule lets be.
//!
//! The rule never seals a row that is shown. So where the search for the last row has found such rows, the nodes above
//! them are opened without being judged.

mod page;

use super::{
    Budget,
    frontier::{Finding, Reached, Survey},
    judge::{Judge, Scope},
    piece::Gathered,
    steps::{Recording, Step, Steps},
    trie::{Stop, Trie},
};
pub use page::Unhashed;
use smallvec::SmallVec;
use troth_model::{
    Match, Need, Place, Requirement, Summary, Value,
    proof::{self, ProofWriter},
    row,
    wire::Reader,
};
use troth_trie::{Node, Opened, ReadBudget, Stretch};

pub struct Pruning<'a, 'out> {
    pub trie: &'a Trie<'a>,
    pub requirement: &'a Requirement<'a>,
    /// It stops once `left.nodes` are used up, or the reply is longer than `left.bytes`.
    pub left: &'a mut Budget,
    pub gathered: Option<&'a mut Gathered>,
    pub writer: ProofWriter<'out>,
    /// It is set only while the subtree that is to be recorded is being written.
    pub recording: Option<&'a mut Recording>,
    pub unhashed: Option<Unhashed<'a>>,
}

/// What to do with one subtree's [part of the proof](super::subproof).
pub enum Reuse<'a> {
    Replay {
        top: Node<'a>,
        steps: &'a [u8],
    },
    /// The `earlier` steps are those of another version of the subtree, with the same last row.
    Record {
        top: Node<'a>,
        recording: &'a mut Recording,
        earlier: Steps<'a>,
    },
}

/// A node that is still to be written.
#[derive(Clone, Copy)]
struct Ahead<'a> {
    node: Node<'a>,
    /// That of the node itself, or of one above it.
    scope: Scope,
    finding: Finding,
}

impl Budget {
    /// Takes nodes of this `weight` from what is left, for a reply that has reached this `length`.
    #[inline(always)]
    fn spend(&mut self, weight: usize, length: usize) -> Result<(), Stop> {
        self.nodes = self.nodes.checked_sub(weight).filter(|_| length <= self.bytes).ok_or(Stop::OverBudget)?;
        Ok(())
    }
}

impl<'a> Pruning<'a, '_> {
    /// `surveyed` is the trie's top in `survey`. The caller must complete the proof with what this returns.
    pub fn write(
        mut self,
        survey: &Survey<'a>,
        surveyed: Option<&Reached<'a>>,
        mut reuse: Option<Reuse<'a>>,
    ) -> Result<Option<Unhashed<'a>>, Stop> {
        let Self { trie, requirement, .. } = self;
        let Some(top) = trie.top else {
            self.left.nodes = self.left.nodes.checked_sub(1).ok_or(Stop::OverBudget)?;
            self.writer.write(proof::Node::Empty)?;
            return Ok(None);
        };
        let known = |&Reached { node, scope, finding, .. }| Ahead { node, scope, finding };
        let (mut ahead, mut judge) = (SmallVec::<[Ahead; 48]>::new(), Judge::default());
        ahead.push(surveyed.map_or(Ahead { node: top, scope: Scope::UNKNOWN, finding: Finding::Nothing }, known));
        // How many of the nodes ahead come after the subtree that is being recorded.
        let (mut unrecorded, mut earlier) = (0, Steps::default());
        while let Some(Ahead { node, mut scope, finding }) = ahead.pop() {
            if ahead.len() < unrecorded {
                self.end_recording();
            } else if let Some(recording) = &mut self.recording {
                recording.end_parts(ahead.len() + 1);
            }
            match reuse.take_if(|(Reuse::Replay { top, .. } | Reuse::Record { top, .. })| top.seal() == node.seal()) {
                Some(Reuse::Replay { steps, .. }) => {
                    self.replay(steps, &mut judge)?;
                    continue;
                }
                Some(Reuse::Record { recording, earlier: steps, .. }) => {
                    (self.recording, unrecorded, earlier) = (Some(recording), ahead.len(), steps);
                }
                None => {}
            }
            let (need, shown) = match finding {
                // The search opens nothing that lies wholly after the last row.
                Finding::Opened(_) => (Need::Open, 0),
                _ if scope.in_piece == Match::None => {
                    judge.skip();
                    (Need::Nothing, 0)
                }
                Finding::AllShown => (Need::Everything, 0),
                Finding::Shown(rows @ 1..) => {
                    // A subtree that is shown whole needs no seals, so its page need not be hashed.
                    let is_whole = u64::from(rows.count_ones()) == Summary::count_in(trie.walk.summary(node))?;
                    (if is_whole { Need::Everything } else { Need::Open }, rows)
                }
                Finding::Shown(0) | Finding::Nothing => {
                    let need;
                    (scope, need) = judge.judge(trie, requirement, node, scope)?;
                    (need, 0)
                }
            };
            if let Some(recording) = &mut self.recording
                && matches!(need, Need::Open | Need::Everything)
                && node.spans_a_base()
            {
                if let Some(steps) = earlier.below(node) {
                    recording.copy_part(earlier, node);
                    self.replay(steps, &mut judge)?;
                    continue;
                }
                recording.begin_part(node, ahead.len());
            }
            match need {
                _ if let Finding::Opened(left) = finding => {
                    self.show(proof::weight(node.seal()), None)?;
                    ahead.extend([known(&survey.0[left + 1]), known(&survey.0[left])]);
                }
                Need::Nothing | Need::Summary => {
                    if need == Need::Summary && self.gathered.is_some() {
                        self.gather_group(judge.decoded(trie, requirement, node)?);
                    }
                    let weight = proof::weight(node.seal());
                    self.spend(weight)?;
                    judge.seal(trie, node.seal(), &mut self.writer)?;
                    if let Some(recording) = &mut self.recording {
                        recording.add(weight, 0, true, node.seal());
                    }
                }
                Need::Everything => self.show_all(node)?,
                Need::Open if self.write_if_bare(node, scope, shown, &mut judge)? => {}
                Need::Open => match trie.open(node)? {
                    Opened::Row(row) => self.show(proof::weight(node.seal()), Some(row))?,
                    Opened::Branch { left, right, .. } => {
                        self.show(proof::weight(node.seal()), None)?;
                        let on_left = if shown == 0 { 0 } else { Summary::count_in(trie.walk.summary(left))? };
                        let child = |node, shown| Ahead { node, scope, finding: Finding::Shown(shown) };
                        ahead.extend([child(right, shown >> on_left), child(left, shown & !(u64::MAX << on_left))]);
                    }
                },
            }
        }
        self.end_recording();
        Ok(self.unhashed)
    }

    #[inline]
    fn end_recording(&mut self) {
        if let Some(recording) = self.recording.take() {
            recording.end_parts(0);
            self.unhashed.iter_mut().for_each(|unhashed| unhashed.complete_recording(recording.steps_mut()));
        }
    }

    #[inline(never)]
    fn replay(&mut self, steps: &[u8], judge: &mut Judge) -> Result<(), Stop> {
        let mut reader = Reader(steps);
        while !reader.0.is_empty() {
            let Step { weight, branches, is_sealed, padded, length } = Step::read(&mut reader)?;
            self.spend(weight)?;
            if !is_sealed && length > 0 {
                self.writer.write_branches_and_row(branches, padded, length);
                continue;
            }
            (0..branches).try_for_each(|_| self.writer.write(proof::Node::Branch))?;
            if is_sealed {
                judge.skip();
                judge.seal(self.trie, &padded[..length], &mut self.writer)?;
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn show_all(&mut self, top: Node<'a>) -> Result<(), Stop> {
        self.trie.visit_stretches(
            top,
            #[inline(always)]
            |Stretch { branches, row, weight }| {
                let Some(row) = row else { return self.show(weight, None) };
                self.spend(weight)?;
                self.writer.write_branches_and_row(branches, row.padded(), row.bytes().len());
                if let Some(recording) = &mut self.recording {
                    recording.add(weight, branches, false, row.bytes());
                }
                if self.gathered.is_some() { self.gather_row(row.bytes()) } else { Ok(()) }
            },
        )
    }

    /// Writes a leaf with its `row`, or a branch.
    #[inline(always)]
    fn show(&mut self, weight: usize, row: Option<&[u8]>) -> Result<(), Stop> {
        self.spend(weight)?;
        match (&mut self.recording, row) {
            (None, _) => {}
            (Some(recording), None) => recording.add_branch(weight),
            (Some(recording), Some(row)) => _ = recording.add(weight, 0, false, row),
        }
        let Some(row) = row else { return Ok(self.writer.write(proof::Node::Branch)?) };
        self.writer.write(proof::Node::Row(row))?;
        if self.gathered.is_some() { self.gather_row(row) } else { Ok(()) }
    }

    #[inline(always)]
    fn spend(&mut self, weight: usize) -> Result<(), Stop> {
        self.left.spend(weight, self.writer.length())
    }

    fn gather_group(&mut self, summary: &Summary) {
        if let (Some(gathered), Some(totals)) = (&mut self.gathered, self.requirement.scan.only_totals()) {
            gathered.extend(totals.of_summary(self.trie.layout, summary).map(|(key, _)| totals.key_as_row(&key)));
        }
    }

    fn gather_row(&mut self, bytes: &[u8]) -> Result<(), Stop> {
        let Some(gathered) = &mut self.gathered else { return Ok(()) };
        let mut row = row::decode(&self.trie.walk.shape().table, bytes)?;
        self.requirement.view_row(&mut row);
        ReadBudget::hold(bytes.len() + row.len() * size_of::<Value>())?;
        match (self.trie.part.place(self.requirement, &row), self.requirement.scan.only_totals()) {
            (Place::Shown, _) => gathered.push(row::values(&row)),
            (Place::Counted, Some(totals)) => gathered.push(totals.key_as_row(&totals.key_of(&row))),
            _ => {}
        }
        Ok(())
    }
}
