//! Decides how many blocks a replay offers to each batch.
//!
//! A batch is a guess, and one that turns out wrong is wasted. Any member can bring that about, so each wrong guess doubles the
//! number of blocks that are then executed one by one.

use troth_model::Height;

/// Only so many blocks are delivered ahead of a save, and two batches must fit in them.
const BLOCKS_MAX: usize = crate::consensus::UNSAVED_BLOCKS_MAX.get() / 2;
/// A batch is offered so many more blocks than the last one took. Any that it does not take may have to be read again.
const SPARE_BLOCKS: usize = 2;
/// After a wrong guess, at most so many times as many blocks as it took are executed one by one.
const REST_FACTOR_MAX: u64 = 32;

pub struct Batches {
    /// For the interior nodes of one batch.
    pub node_bytes_max: u64,
    last_blocks: usize,
    rest_factor: u64,
    rests_through: Height,
}

impl Batches {
    /// A batch is to be about what starts a save, so that the next one runs during that. Its tails and images take as much as its nodes.
    pub fn new(unsaved_bytes: usize) -> Self {
        Self {
            node_bytes_max: unsaved_bytes as u64 / 2,
            last_blocks: SPARE_BLOCKS,
            rest_factor: 1,
            rests_through: Height(0),
        }
    }

    /// The most blocks for a batch that begins at `height`.
    pub fn blocks_from(&self, height: Height) -> usize {
        if height > self.rests_through { (self.last_blocks + SPARE_BLOCKS).min(BLOCKS_MAX) } else { 0 }
    }

    pub fn note_right(&mut self, blocks: usize) {
        (self.last_blocks, self.rest_factor) = (blocks, 1.max(self.rest_factor / 2));
    }

    /// The first block could not be in a batch. If the next ones are like it, few are to be read in vain.
    pub fn note_empty(&mut self) {
        self.last_blocks = 0;
    }

    /// The batch began at `height`.
    pub fn note_wrong(&mut self, height: Height, blocks: usize) {
        self.rests_through = Height(height.0 + self.rest_factor * blocks as u64 - 1);
        self.rest_factor = REST_FACTOR_MAX.min(2 * self.rest_factor);
    }
}

#[test]
fn wrong_guesses_waste_ever_less_and_right_ones_make_batches_longer() {
    let (mut batches, mut wasted) = (Batches::new(0), 0);
    for height in (1..=1000).map(Height) {
        if let blocks @ 1.. = batches.blocks_from(height) {
            batches.note_wrong(height, blocks);
            wasted += blocks;
        }
    }
    assert!((20..=50).contains(&wasted), "{wasted}");
    (0..20).for_each(|_| batches.note_right(batches.blocks_from(Height(2000))));
    assert_eq!((batches.blocks_from(Height(2000)), batches.rest_factor), (BLOCKS_MAX, 1));
    batches.note_empty();
    assert_eq!(batches.blocks_from(Height(2000)), SPARE_BLOCKS);
}
