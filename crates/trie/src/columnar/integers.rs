//! The code of one field of integers.
//!
//! Each value is split into a *prediction* and a *residual*. The prediction is nothing, the value in the row before, or a
//! multiple of an earlier field of the same row, as a time is of a height. The residual is stored as its distance from a
//! centre, in one of up to four widths. A field with few distinct values stores its place in a dictionary instead.
//!
//! ```text
//! code  = byte(predictor, is_signed, selector bits) signed(centre) byte(width)* what the predictor stores
//! group = first value? selector* distance*
//! ```
//!
//! The selectors of a group come before its distances, so that finding each distance takes only an addition. No group
//! depends on another. All arithmetic wraps, so every sequence of values has a code.

use super::{
    GROUP_ROWS_MAX, MALFORMED, ROWS_MAX,
    bits::{BitReader, BitWriter, NARROW_BITS_MAX, mask_of, width_of},
};
use std::{cmp::Reverse, ops::Range};
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

/// One field's values in one group of rows.
pub type GroupValues = [i64; GROUP_ROWS_MAX];

/// Predictors are compared on so many rows.
const SAMPLED_ROWS: usize = 24;
/// A field is compared with the first two that vary, and with so many of the nearest before it.
const NEAR_FIELDS: usize = 6;
const SELECTOR_BITS_MAX: u8 = 2;
const WIDTHS_MAX: usize = 1 << SELECTOR_BITS_MAX;
/// A slope is a multiple of 2 to the power of minus this.
const SLOPE_FRACTION_BITS: u32 = 32;

const NOTHING: u8 = 0;
const PREVIOUS: u8 = 1;
const LINE: u8 = 2;
const DICTIONARY: u8 = 3;

pub struct IntegerCode {
    predictor: Predictor,
    centre: i64,
    /// Whether residuals lie on both sides of the centre.
    is_signed: bool,
    selector_bits: u8,
    /// Ascending. Only the first `1 << selector_bits` count.
    widths: [u8; WIDTHS_MAX],
}

enum Predictor {
    Nothing,
    /// A group's first value has no residual, and is stored as its distance from `least`.
    Previous {
        least: i64,
        width: u8,
    },
    Line {
        field: usize,
        slope: i64,
    },
    /// The distinct values, with the most frequent first.
    Dictionary(Box<[i64]>),
}

/// A way to code a field, with what it would store.
struct Candidate {
    code: IntegerCode,
    /// One for each row.
    distances: Vec<u64>,
    bits: usize,
}

/// Chooses a code for the last of `fields`, and appends it to `codes` and each group's values to that group's stream.
/// `varying` lists the earlier fields that are not constant.
pub fn encode(fields: &[Vec<i64>], varying: &[usize], groups: &mut [(Range<usize>, BitWriter)], codes: &mut Vec<u8>) {
    let values = fields.last().expect("there is a field to encode");
    let starts = Vec::from_iter(groups.iter().map(|(rows, _)| rows.start));
    let Candidate { code, distances, .. } = choose(values, fields, varying, &starts);
    code.write(codes);
    for (rows, stream) in groups {
        let mut distances = &distances[rows.clone()];
        if let Predictor::Previous { least, width } = code.predictor {
            stream.put(values[rows.start].wrapping_sub(least) as u64, width);
            distances = &distances[1..];
        }
        let selector = |distance: u64| code.widths.iter().take_while(|&&width| width < width_of(distance)).count();
        distances.iter().for_each(|&distance| stream.put(selector(distance) as u64, code.selector_bits));
        distances.iter().for_each(|&distance| stream.put(distance, code.widths[selector(distance)]));
    }
}

fn choose(values: &[i64], fields: &[Vec<i64>], varying: &[usize], starts: &[usize]) -> Candidate {
    let (least, greatest) = bounds(values);
    let plain = Candidate::new(Predictor::Nothing, values.to_vec(), 0);
    if least == greatest {
        return plain;
    }
    let width = width_of(greatest.wrapping_sub(least) as u64);
    let sampled = Vec::from_iter((1..values.len()).step_by(values.len().div_ceil(SAMPLED_ROWS)));
    let cost = |residual: &dyn Fn(usize) -> i64| sampled_bits(sampled.iter().map(|&row| residual(row)));
    let step = |row: usize| values[row].wrapping_sub(values[row.saturating_sub(1)]);
    let off_line = |field: usize, slope, row: usize| values[row].wrapping_sub(times(slope, fields[field][row]));
    let plain_cost = cost(&|row| values[row]);

    let previous = (cost(&step) < plain_cost).then(|| {
        let mut steps = Vec::from_iter((0..values.len()).map(step));
        // These are not stored, and should not widen the code.
        let usual = median(sampled.iter().map(|&row| steps[row]));
        starts.iter().for_each(|&row| steps[row] = usual);
        Candidate::new(Predictor::Previous { least, width }, steps, starts.len() * usize::from(width))
    });

    let (first, near) = varying.split_at(varying.len().min(2));
    let lines = first.iter().chain(near.iter().rev().take(NEAR_FIELDS)).map(|&field| {
        let slope = slope(&fields[field], values);
        (if slope == 0 { usize::MAX } else { cost(&|row| off_line(field, slope, row)) }, field, slope)
    });
    let line = lines.min().filter(|&(cost, ..)| cost < plain_cost).map(|(_, field, slope)| {
        let residuals = (0..values.len()).map(|row| off_line(field, slope, row)).collect();
        Candidate::new(Predictor::Line { field, slope }, residuals, 64)
    });

    let best = [previous, line].into_iter().flatten().fold(plain, Candidate::or_shorter);
    let may_repay_dictionary = best.bits > 10 * values.len();
    may_repay_dictionary.then(|| dictionary(values)).flatten().into_iter().fold(best, Candidate::or_shorter)
}

/// Returns `None` if over half of the values are distinct.
fn dictionary(values: &[i64]) -> Option<Candidate> {
    let mut places = foldhash::HashMap::<i64, i64>::default();
    for &value in values {
        *places.entry(value).or_default() += 1;
        if 2 * places.len() > values.len() {
            return None;
        }
    }
    let mut distinct = Vec::from_iter(places.keys().copied());
    distinct.sort_unstable_by_key(|&value| (Reverse(places[&value]), value));
    places.extend(distinct.iter().copied().zip(0..));
    let bytes: usize = distinct.iter().map(|&value| crate::varint::length(wire::to_zigzag(value))).sum();
    let residuals = values.iter().map(|value| places[value]).collect();
    Some(Candidate::new(Predictor::Dictionary(distinct.into()), residuals, 8 * bytes))
}

/// The median slope between rows that lie far apart, so that a few outliers do not move it.
fn slope(xs: &[i64], ys: &[i64]) -> i64 {
    const PAIRS: usize = 7;
    median((0..PAIRS).map(|pair| {
        let one = pair * xs.len() / PAIRS;
        let other = (one + xs.len() / 2) % xs.len();
        let rise = (i128::from(ys[other]) - i128::from(ys[one])) << SLOPE_FRACTION_BITS;
        rise.checked_div(i128::from(xs[other]) - i128::from(xs[one])).unwrap_or(0) as i64
    }))
}

#[inline(always)]
fn times(slope: i64, x: i64) -> i64 {
    ((i128::from(slope) * i128::from(x)) >> SLOPE_FRACTION_BITS) as i64
}

fn bounds(values: &[i64]) -> (i64, i64) {
    values.iter().fold((i64::MAX, i64::MIN), |(least, greatest), &value| (least.min(value), greatest.max(value)))
}

fn median(values: impl Iterator<Item = i64>) -> i64 {
    let mut values = smallvec::SmallVec::<[i64; SAMPLED_ROWS]>::from_iter(values.take(SAMPLED_ROWS));
    let middle = values.len() / 2;
    *values.select_nth_unstable(middle).1
}

/// Roughly the bits that these residuals take.
fn sampled_bits(residuals: impl Iterator<Item = i64> + Clone) -> usize {
    let centre = median(residuals.clone());
    residuals.map(|residual| usize::from(width_of(wire::to_zigzag(residual.wrapping_sub(centre))))).sum()
}

/// The selector's bits and the widths with which `distances` take the fewest bits, and that number of bits.
fn best_widths(distances: impl Iterator<Item = u64>) -> (u8, [u8; WIDTHS_MAX], usize) {
    let mut counts = [0; 65];
    distances.for_each(|distance| counts[usize::from(width_of(distance))] += 1);
    // Each width that occurs, and how many distances fit in it.
    let fitting = (0..).zip(counts).filter(|&(_, count)| count > 0).scan(0, |all, (width, count): (u8, usize)| {
        *all += count;
        Some((width, *all))
    });
    let fitting = Vec::from_iter(fitting);
    let &(widest, all) = fitting.last().expect("a field has a value");

    // For each of those, the best widths so far for the distances that fit in it.
    let mut best =
        Vec::from_iter(fitting.iter().map(|&(width, count)| (usize::from(width) * count, [width; WIDTHS_MAX])));
    let mut chosen = (0, [widest; WIDTHS_MAX], usize::from(widest) * all);
    for added in 1..WIDTHS_MAX {
        for (last, &(width, count)) in fitting.iter().enumerate().rev() {
            for below in 0..last {
                let bits = best[below].0 + usize::from(width) * (count - fitting[below].1);
                if bits < best[last].0 {
                    best[last] = (bits, best[below].1);
                    best[last].1[added..].fill(width);
                }
            }
        }
        let selector_bits = width_of(added as u64);
        let (bits, widths) = best[fitting.len() - 1];
        let bits = bits + usize::from(selector_bits) * all;
        if bits < chosen.2 {
            chosen = (selector_bits, widths, bits);
        }
    }
    chosen
}

impl Candidate {
    /// `further_bits` is what the predictor itself stores.
    fn new(predictor: Predictor, residuals: Vec<i64>, further_bits: usize) -> Self {
        let middle = median(residuals.iter().copied().step_by(residuals.len().div_ceil(SAMPLED_ROWS)));
        let distances = |centre: i64, is_signed| {
            let differences = residuals.iter().map(move |residual| residual.wrapping_sub(centre));
            differences.map(move |difference| if is_signed { wire::to_zigzag(difference) } else { difference as u64 })
        };
        let (least, greatest) = bounds(&residuals);
        let centres = [(least, false), (middle, true)].into_iter().take(if least == greatest { 1 } else { 2 });
        let centred = centres.map(|(centre, is_signed)| (centre, is_signed, best_widths(distances(centre, is_signed))));
        let (centre, is_signed, (selector_bits, widths, bits)) =
            centred.min_by_key(|&(.., (.., bits))| bits).expect("there is a centre");
        Self {
            distances: distances(centre, is_signed).collect(),
            code: IntegerCode { predictor, centre, is_signed, selector_bits, widths },
            bits: bits + further_bits,
        }
    }

    fn or_shorter(self, other: Self) -> Self {
        if other.bits < self.bits { other } else { self }
    }
}

impl IntegerCode {
    fn write(&self, out: &mut Vec<u8>) {
        let kind = match self.predictor {
            Predictor::Nothing => NOTHING,
            Predictor::Previous { .. } => PREVIOUS,
            Predictor::Line { .. } => LINE,
            Predictor::Dictionary(_) => DICTIONARY,
        };
        out.push(kind | u8::from(self.is_signed) << 2 | self.selector_bits << 3);
        wire::put_signed(out, self.centre);
        out.extend_from_slice(&self.widths[..1 << self.selector_bits]);
        match &self.predictor {
            Predictor::Nothing => {}
            &Predictor::Previous { least, width } => {
                wire::put_signed(out, least);
                out.push(width);
            }
            &Predictor::Line { field, slope } => {
                wire::put_varint(out, field as u64);
                wire::put_signed(out, slope);
            }
            Predictor::Dictionary(values) => {
                wire::put_varint(out, values.len() as u64);
                values.iter().for_each(|&value| wire::put_signed(out, value));
            }
        }
    }

    /// Reads the code of a field that has `earlier_fields` before it.
    pub fn read(reader: &mut Reader, earlier_fields: usize) -> Result<Self, Malformed> {
        let width = |reader: &mut Reader| Some(reader.byte()?).filter(|&width| width <= 64).ok_or(MALFORMED);
        let flags = reader.byte()?;
        let selector_bits = Some(flags >> 3).filter(|&bits| bits <= SELECTOR_BITS_MAX).ok_or(MALFORMED)?;
        let centre = reader.signed()?;
        let mut widths = [0; WIDTHS_MAX];
        for place in &mut widths[..1 << selector_bits] {
            *place = width(reader)?;
        }
        let predictor = match flags & 3 {
            NOTHING => Predictor::Nothing,
            PREVIOUS => Predictor::Previous { least: reader.signed()?, width: width(reader)? },
            LINE => Predictor::Line { field: super::at_most(reader, earlier_fields - 1)?, slope: reader.signed()? },
            _ => {
                let values = (0..super::at_most(reader, ROWS_MAX)?).map(|_| reader.signed());
                Predictor::Dictionary(values.collect::<Result<_, _>>()?)
            }
        };
        Ok(Self { predictor, centre, is_signed: flags & 4 != 0, selector_bits, widths })
    }

    /// Reads the `values` of a group's `rows`, of which there is at least one. `earlier` has that group's earlier fields.
    /// The values after the last row are arbitrary, so that loops can take whole vectors.
    #[inline(always)]
    pub fn decode(
        &self,
        stream: &mut BitReader,
        earlier: &[GroupValues],
        values: &mut GroupValues,
        rows: usize,
    ) -> Result<(), Malformed> {
        let first = match self.predictor {
            Predictor::Previous { least, width } => Some(least.wrapping_add(stream.get(width) as i64)),
            _ => None,
        };
        self.read_residuals(stream, values, usize::from(first.is_some())..rows);
        let values = &mut values[..rows];
        match &self.predictor {
            Predictor::Nothing => {}
            Predictor::Previous { .. } => {
                let mut previous = first.unwrap_or(0);
                values[0] = previous;
                for value in &mut values[1..] {
                    previous = previous.wrapping_add(*value);
                    *value = previous;
                }
            }
            &Predictor::Line { field, slope } => {
                for (value, &x) in values.iter_mut().zip(&earlier[field]) {
                    *value = value.wrapping_add(times(slope, x));
                }
            }
            Predictor::Dictionary(distinct) => {
                for value in values {
                    *value = *distinct.get(*value as usize).ok_or(MALFORMED)?;
                }
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn read_residuals(&self, stream: &mut BitReader, residuals: &mut GroupValues, rows: Range<usize>) {
        let Self { centre, selector_bits, widths, .. } = *self;
        let widest = widths[0].max(widths[1]).max(widths[2]).max(widths[3]);
        if (selector_bits, widest) == (0, 0) {
            *residuals = [centre; _];
            return;
        }
        // A copy of the reader can stay in registers.
        let (mut rest, distances) = (*stream, &mut residuals[rows]);
        let selector_mask = mask_of(selector_bits) as usize % WIDTHS_MAX;
        let mut selectors = rest.get(selector_bits * distances.len() as u8);
        let mut next_width = || {
            let width = widths[selectors as usize & selector_mask];
            selectors >>= selector_bits;
            width
        };
        if widest > NARROW_BITS_MAX {
            for distance in distances {
                *distance = rest.get(next_width()) as i64;
            }
        } else if selector_bits == 0 {
            rest.get_narrow(distances, || widest);
        } else {
            rest.get_narrow(distances, next_width);
        }
        *stream = rest;
        let sign_bits = u64::from(self.is_signed);
        for residual in residuals {
            let distance = *residual as u64;
            *residual = centre.wrapping_add((distance >> sign_bits ^ (distance & sign_bits).wrapping_neg()) as i64);
        }
    }
}

#[test]
fn every_kind_of_sequence_comes_back_and_a_regular_one_takes_few_bits() {
    use rand::prelude::*;
    const ROWS: usize = 200;
    let mut random = StdRng::seed_from_u64(1);
    let xs = Vec::from_iter((0..ROWS).map(|_| random.random_range(0..1i64 << 30)));
    let extremes = [i64::MIN, i64::MAX, 0, -1];
    let mut draw =
        |value: &mut dyn FnMut(usize, &mut StdRng) -> i64| Vec::from_iter((0..ROWS).map(|row| value(row, &mut random)));
    let cases = [
        (draw(&mut |_, _| i64::MIN), 0),
        (draw(&mut |_, random| random.random()), 64),
        (draw(&mut |_, random| *extremes.choose(random).unwrap()), 2),
        (draw(&mut |row, _| (i64::MAX - 500).wrapping_add(7 * row as i64)), 3),
        (draw(&mut |row, _| 250 * xs[row] + 99), 0),
        (
            draw(&mut |row, random| {
                xs[row] - if random.random_bool(0.1) { random.random_range(0..1 << 20) } else { 0 }
            }),
            4,
        ),
        (draw(&mut |row, _| (1u64 << (row % 64)) as i64), 32),
    ];
    for (case, (values, bits_max)) in cases.into_iter().enumerate() {
        let spans = [0..1, 1..33].into_iter().chain((33..ROWS).step_by(24).map(|start| start..ROWS.min(start + 24)));
        let (mut groups, mut code) = (Vec::from_iter(spans.map(|rows| (rows, BitWriter::default()))), Vec::new());
        encode(&[xs.clone(), values.clone()], &[0], &mut groups, &mut code);
        let code = IntegerCode::read(&mut Reader(&code), 1).unwrap();
        let mut bits = 0;
        for (rows, stream) in groups {
            let bytes = [stream.finish(), vec![0; super::PADDING_BYTES]].concat();
            let earlier = std::array::from_fn(|row| xs.get(rows.start + row).copied().unwrap_or(0));
            let (mut stream, mut decoded) = (BitReader::at(&bytes, 0), [0; _]);
            code.decode(&mut stream, &[earlier], &mut decoded, rows.len()).unwrap();
            assert_eq!(decoded[..rows.len()], values[rows], "case {case}");
            bits += stream.position;
        }
        assert!(bits <= bits_max * ROWS, "case {case} takes {bits} bits");
    }
}
