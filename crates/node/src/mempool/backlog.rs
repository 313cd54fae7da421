//! Tells an overload from the backlog that a stall leaves.
//!
//! One lane cannot tell them apart. Members take turns, so the busiest gets least of what it needs until the others
//! have caught up, and its lane grows even while the chain gains. So this looks at the whole queue: after a stall it is
//! longest at the first block, and in an overload at the latest. See `journal/overload.md`.

/// A lane is behind once this many blocks have left it late ones, and the whole queue longer than ever since it was late.
const SETBACKS_MAX: u32 = 5;
/// Or once this many have left it late ones at all.
const LATE_BLOCKS_MAX: u32 = 40;
/// It may then hold what blocks take from it in this many ticks, which is less than a client waits for its receipt.
const LANE_TICKS: f64 = 15.0;
/// And this many more, so that a few which missed their gossip hold up nobody.
pub const STRAGGLERS: usize = 32;
/// It stays behind until it has held nothing late for this many ticks, since refusing is what keeps it short.
const CALM_TICKS: u32 = 10;
/// A whole queue longer than what blocks take in this many ticks is a setback even while it shrinks.
const QUEUE_TICKS: f64 = 50.0;

/// How fast blocks take from the whole queue.
#[derive(Default)]
pub struct Pace {
    /// It fades, and so settles at what they take in [`QUEUE_TICKS`].
    taken: f64,
}

/// The whole queue, as a block left it.
#[derive(Clone, Copy)]
pub struct Left {
    len: usize,
    is_too_long: bool,
}

/// How one lane keeps up.
#[derive(Default)]
pub struct Backlog {
    /// It fades, and so settles at what blocks take from the lane in [`LANE_TICKS`].
    taken: f64,
    spell: Spell,
    /// While it is behind, the ticks of calm that would end that.
    calm_owed: u32,
    /// For how many more ticks it counts as having been too long lately.
    lately_ticks: u32,
}

/// What blocks have done since the lane last held nothing late. A chain that stands still changes nothing here.
#[derive(Default)]
struct Spell {
    blocks: u32,
    setbacks: u32,
    longest_queue: usize,
    /// Only one block counts in a tick. More come only to a server that is catching up, and were made without its queue.
    has_counted: bool,
}

impl Pace {
    pub fn tick(&mut self) {
        self.taken -= self.taken / QUEUE_TICKS;
    }

    pub fn note_block(&mut self, taken: usize, len: usize) -> Left {
        self.taken += taken as f64;
        Left { len, is_too_long: len as f64 > self.taken }
    }
}

impl Backlog {
    pub fn is_too_long(&self, len: usize) -> bool {
        self.calm_owed > 0 && len > STRAGGLERS + self.taken as usize
    }

    /// Each block makes room for a moment, which is no end of the backlog.
    pub fn was_lately_too_long(&self) -> bool {
        self.lately_ticks > 0
    }

    pub fn tick(&mut self, len: usize, is_late: bool) {
        self.lately_ticks = if self.is_too_long(len) { CALM_TICKS } else { self.lately_ticks.saturating_sub(1) };
        self.taken -= self.taken / LANE_TICKS;
        self.spell.has_counted = false;
        if !is_late {
            self.spell = Spell::default();
            self.calm_owed = self.calm_owed.saturating_sub(1);
        }
    }

    pub fn note_block(&mut self, taken: usize, is_late: bool, queue: Left) {
        self.taken += taken as f64;
        if is_late && !std::mem::replace(&mut self.spell.has_counted, true) {
            let spell = &mut self.spell;
            spell.blocks += 1;
            spell.setbacks += u32::from(queue.is_too_long || queue.len > spell.longest_queue);
            spell.longest_queue = spell.longest_queue.max(queue.len);
            if self.calm_owed > 0 || spell.setbacks >= SETBACKS_MAX || spell.blocks >= LATE_BLOCKS_MAX {
                self.calm_owed = CALM_TICKS;
            }
        }
    }
}

#[cfg(test)]
mod tests;
