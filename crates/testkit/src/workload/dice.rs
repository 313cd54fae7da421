//! Random numbers that stay the same on every machine and in every version.
//!
//! Libraries of distributions may change their output between releases, and the system's `ln` differs between
//! platforms. So this is SplitMix64, with the pure-Rust `libm`.

use std::{f64::consts::TAU, ops::Range};

/// What the numbers are for. Each purpose has its own, so drawing more for one disturbs no other.
#[derive(Clone, Copy)]
pub enum Stream {
    Role = 1,
    Entry = 2,
    Question = 3,
    QuestionArrival = 4,
    WriteArrival = 5,
    Phone = 6,
    Waking = 7,
    History = 8,
    Client = 20,
    Fault = 21,
    CompanyArrival = 22,
}

pub struct Dice(u64);

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

impl Dice {
    /// The dice for the `n`th thing of `stream`.
    pub fn new(seed: u64, stream: Stream, n: u64) -> Self {
        Self([stream as u64, n].into_iter().fold(seed, |state, word| Self(state).next() ^ word))
    }

    pub fn resume(state: u64) -> Self {
        Self(state)
    }

    #[expect(clippy::should_implement_trait, reason = "it never ends, so it returns no `Option`")]
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next()) * u128::from(bound)) >> 64) as u64
    }

    pub fn within(&mut self, range: Range<u64>) -> u64 {
        range.start + self.below(range.end - range.start)
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.below(100) < chance
    }

    /// Above 0, and at most 1.
    pub fn fraction(&mut self) -> f64 {
        ((self.next() >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    /// Every factor of ten in the range is as likely as any other.
    pub fn log_uniform(&mut self, least: i64, greatest: i64) -> i64 {
        (least as f64 * libm::exp(self.fraction() * libm::log(greatest as f64 / least as f64))) as i64
    }

    pub fn lognormal(&mut self, median: f64, sigma: f64) -> f64 {
        let normal = libm::sqrt(-2.0 * libm::log(self.fraction())) * libm::cos(TAU * self.fraction());
        median * libm::exp(sigma * normal)
    }
}

/// Zipf(1): the item numbered `k`, from 0, is drawn in proportion to `1 / (k + 1)`.
#[derive(Debug)]
pub struct Zipf {
    running_totals: Vec<f64>,
}

impl Zipf {
    pub fn new(items: u64) -> Self {
        let add = |total: &mut f64, rank| {
            *total += 1.0 / rank as f64;
            Some(*total)
        };
        Self { running_totals: (1..=items).scan(0.0, add).collect() }
    }

    pub fn draw(&self, dice: &mut Dice) -> u64 {
        let point = dice.fraction() * self.total();
        self.running_totals.partition_point(|&total| total < point) as u64
    }

    pub fn share(&self, item: u64) -> f64 {
        1.0 / (item + 1) as f64 / self.total()
    }

    fn total(&self) -> f64 {
        *self.running_totals.last().expect("there is at least one item")
    }
}
