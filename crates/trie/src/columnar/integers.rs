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
//!
//! Predictors are compared on a sample of the rows, and only those that do about best are tried on all of them.

use super::{
    Care, GROUP_ROWS_MAX, MALFORMED, ROWS_MAX,
    bits::{BitReader, BitWriter, NARROW_BITS_MAX, mask_of, width_of},
};
use fearless_simd::{Level, dispatch};
use foldhash::HashMapExt;
use smallvec::SmallVec;
use std::ops::Range;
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

/// A way to code a field, with roughly the bits that the sampled rows would take.
#[derive(Clone, Copy)]
struct Guess {
    bits: usize,
    predictor: u8,
    /// The field and the slope of a line.
    line: (usize, i64),
    /// The median residual, if distances are to be signed.
    middle: Option<i64>,
}

type Sample<T> = SmallVec<[T; SAMPLED_ROWS]>;

/// Chooses a code for the last of `fields`, and appends it to `codes` and each group's values to that group's stream.
/// `varying` lists the earlier fields that are not constant. It returns whether this one varies.
pub fn encode(
    fields: &[Vec<i64>],
    varying: &[usize],
    care: Care,
    groups: &mut [(Range<usize>, BitWriter)],
    codes: &mut Vec<u8>,
) -> bool {
    let values = fields.last().expect("there is a field to encode");
    dispatch!(Level::new(), _ => encode_values(values, fields, varying, care, groups, codes))
}

#[inline(always)]
fn encode_values(
    values: &[i64],
    fields: &[Vec<i64>],
    varying: &[usize],
    care: Care,
    groups: &mut [(Range<usize>, BitWriter)],
    codes: &mut Vec<u8>,
) -> bool {
    let (least, greatest) = bounds(values);
    if least == greatest {
        let (predictor, widths) = (Predictor::Nothing, [0; _]);
        IntegerCode { predictor, centre: least, is_signed: false, selector_bits: 0, widths }.write(codes);
        return false;
    }
    let width = width_of(greatest.wrapping_sub(least) as u64);
    let mut best = None::<Candidate>;
    for guess in best_guesses(values, fields, varying, groups.len() * usize::from(width), care.doubt_bits) {
        let (predictor, residuals, further_bits) = match (guess.predictor, guess.line) {
            (NOTHING, _) => (Predictor::Nothing, values.to_vec(), 0),
            (PREVIOUS, _) => {
                let mut steps = values.to_vec();
                for (step, before) in steps[1..].iter_mut().zip(values) {
                    *step = step.wrapping_sub(*before);
                }
                // These are not stored, and should not widen the code.
                let usual = median(sampled_rows(values.len()).map(|row| steps[row]));
                groups.iter().for_each(|(rows, _)| steps[rows.start] = usual);
                (Predictor::Previous { least, width }, steps, groups.len() * usize::from(width))
            }
            (_, (field, slope)) => {
                let off_line = values.iter().zip(&fields[field]).map(|(y, &x)| y.wrapping_sub(times(slope, x)));
                (Predictor::Line { field, slope }, off_line.collect(), 64)
            }
        };
        Candidate::new(predictor, residuals, guess.middle, further_bits).replace_longer(&mut best);
    }
    if best.as_ref().is_some_and(|best| best.bits > 10 * values.len())
        && let Some(dictionary) = dictionary(values)
    {
        dictionary.replace_longer(&mut best);
    }

    let Candidate { code, distances, .. } = best.expect("there is a guess");
    code.write(codes);
    let [first, second, third, _] = code.widths;
    for (rows, stream) in groups {
        let mut distances = &distances[rows.clone()];
        if let Predictor::Previous { least, width } = code.predictor {
            stream.put(values[rows.start].wrapping_sub(least) as u64, width);
            distances = &distances[1..];
        }
        let (mut selectors, mut widths) = (0, [0; GROUP_ROWS_MAX]);
        for (&distance, own_width) in distances.iter().zip(&mut widths).rev() {
            let width = width_of(distance);
            let selector = usize::from(first < width) + usize::from(second < width) + usize::from(third < width);
            selectors = selectors << code.selector_bits | selector as u64;
            *own_width = code.widths[selector];
        }
        stream.put(selectors, code.selector_bits * distances.len() as u8);
        stream.put_all(distances, &widths);
    }
    true
}

fn sampled_rows(rows: usize) -> impl Iterator<Item = usize> {
    (1..rows).step_by(rows.div_ceil(SAMPLED_ROWS))
}

/// The ways that are worth trying on all the rows. `first_bits` is what the first values of the groups take by themselves.
#[inline(always)]
fn best_guesses(
    values: &[i64],
    fields: &[Vec<i64>],
    varying: &[usize],
    first_bits: usize,
    doubt_bits: usize,
) -> SmallVec<[Guess; 6]> {
    let rows = Sample::from_iter(sampled_rows(values.len()));
    let share = |bits: usize| bits * rows.len() / values.len();
    let plain = Guess::both(NOTHING, (0, 0), rows.iter().map(|&row| values[row]), 0);
    let steps = rows.iter().map(|&row| values[row].wrapping_sub(values[row - 1]));
    let mut guesses = SmallVec::<[Guess; 6]>::from_slice(&plain);
    guesses.extend(Guess::both(PREVIOUS, (0, 0), steps, share(first_bits)));
    let fewest = |guesses: &[Guess]| guesses.iter().map(|guess| guess.bits).fold(usize::MAX, usize::min);

    let (first, near) = varying.split_at(varying.len().min(2));
    let mut best_line = None::<[Guess; 2]>;
    for &field in first.iter().chain(near.iter().rev().take(NEAR_FIELDS)) {
        let Some(slope) = slope(&fields[field], values) else { continue };
        let off_line = rows.iter().map(|&row| values[row].wrapping_sub(times(slope, fields[field][row])));
        let line = Guess::both(LINE, (field, slope), off_line, share(64));
        best_line = best_line.filter(|best| fewest(best) <= fewest(&line)).or(Some(line));
    }
    guesses.extend(best_line.into_iter().flatten());
    let most = fewest(&guesses) + rows.len() * doubt_bits;
    guesses.retain(|guess| guess.bits <= most);
    guesses.truncate(if doubt_bits == 0 { 1 } else { usize::MAX });
    guesses
}

/// Returns `None` if over half of the values are distinct.
fn dictionary(values: &[i64]) -> Option<Candidate> {
    // Counting distinct hashes of 12 bits shows that for most fields, and is far quicker than the table.
    let mut hashes = [0u64; 64];
    for &value in values {
        let hash = (value as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 52;
        hashes[hash as usize / 64] |= 1 << (hash % 64);
    }
    if 2 * hashes.iter().map(|bits| bits.count_ones() as usize).sum::<usize>() > values.len() {
        return None;
    }
    let mut places = foldhash::HashMap::<i64, i64>::with_capacity(values.len() / 2 + 1);
    for &value in values {
        *places.entry(value).or_default() += 1;
        if 2 * places.len() > values.len() {
            return None;
        }
    }
    let mut counted = Vec::from_iter(places.iter().map(|(&value, &count)| (-count, value)));
    counted.sort_unstable();
    let distinct = Vec::from_iter(counted.into_iter().map(|(_, value)| value));
    places.extend(distinct.iter().copied().zip(0..));
    let bytes: usize = distinct.iter().map(|&value| crate::varint::length(wire::to_zigzag(value))).sum();
    let residuals = values.iter().map(|value| places[value]).collect();
    Some(Candidate::new(Predictor::Dictionary(distinct.into()), residuals, None, 8 * bytes))
}

/// The median slope between rows that lie far apart, so that a few outliers do not move it. There is none if the slopes
/// around it differ by more than it.
fn slope(xs: &[i64], ys: &[i64]) -> Option<i64> {
    const PAIRS: usize = 7;
    let mut pairs: [_; PAIRS] = std::array::from_fn(|pair| {
        let one = pair * xs.len() / PAIRS;
        let other = Some(one + xs.len() / 2).filter(|&other| other < xs.len()).unwrap_or(one / 2);
        let [rise, run] = [ys, xs].map(|values| values[other].wrapping_sub(values[one]));
        (if run == 0 { 0.0 } else { rise as f64 / run as f64 }, rise, run)
    });
    pairs.sort_unstable_by(|one, other| one.0.total_cmp(&other.0));
    let [.., (below, ..), (rough, rise, run), (above, ..), _, _] = pairs;
    let slope = (above - below < rough.abs()).then(|| (i128::from(rise) << SLOPE_FRACTION_BITS) / i128::from(run));
    slope.map(|slope| slope as i64)
}

#[inline(always)]
fn times(slope: i64, x: i64) -> i64 {
    ((i128::from(slope) * i128::from(x)) >> SLOPE_FRACTION_BITS) as i64
}

#[inline(always)]
fn bounds(values: &[i64]) -> (i64, i64) {
    values.iter().fold((i64::MAX, i64::MIN), |(least, greatest), &value| (least.min(value), greatest.max(value)))
}

fn median(values: impl Iterator<Item = i64>) -> i64 {
    let mut values = Sample::from_iter(values.take(SAMPLED_ROWS));
    let middle = values.len() / 2;
    *values.select_nth_unstable(middle).1
}

/// The selector's bits and the widths with which `distances` take the fewest bits, and that number of bits.
#[inline(always)]
fn best_widths(distances: &[u64]) -> (u8, [u8; WIDTHS_MAX], usize) {
    // Neighbours mostly have the same width, and would wait for each other at one counter.
    let mut counts = [[0u32; 4]; 65];
    for (row, &distance) in distances.iter().enumerate() {
        counts[usize::from(width_of(distance))][row % 4] += 1;
    }
    // Each width that occurs, and how many distances fit in it.
    let (mut fitting, mut all) = (SmallVec::<[(u8, usize); 65]>::new(), 0);
    for (width, counts) in (0..).zip(counts) {
        if counts != [0; 4] {
            all += counts.iter().sum::<u32>() as usize;
            fitting.push((width, all));
        }
    }
    let fitting = &fitting[..];
    let &(widest, _) = fitting.last().expect("a field has a value");

    // For each of those, the best widths so far for the distances that fit in it.
    let alone = fitting.iter().map(|&(width, count)| (usize::from(width) * count, [width; WIDTHS_MAX]));
    let best = &mut SmallVec::<[_; 65]>::from_iter(alone)[..];
    let mut chosen = (0, [widest; WIDTHS_MAX], usize::from(widest) * all);
    for added in 1..WIDTHS_MAX {
        for (last, &(width, count)) in fitting.iter().enumerate().rev() {
            // With the place in the same number as the bits, finding the fewest takes no branch.
            let mut fewest = usize::MAX;
            for (below, (best, fitting)) in best[..last].iter().zip(fitting).enumerate() {
                fewest = fewest.min((best.0 + usize::from(width) * (count - fitting.1)) << 8 | below);
            }
            if fewest >> 8 < best[last].0 {
                best[last] = (fewest >> 8, best[fewest & 0xff].1);
                best[last].1[added..].fill(width);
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

impl Guess {
    /// With distances from the least of the sampled `residuals`, and from their median.
    #[inline(always)]
    fn both(predictor: u8, line: (usize, i64), residuals: impl Iterator<Item = i64>, further_bits: usize) -> [Self; 2] {
        let residuals = Sample::from_iter(residuals);
        let (least, middle) = (bounds(&residuals).0, median(residuals.iter().copied()));
        let (mut unsigned_bits, mut signed_bits) = (further_bits, further_bits);
        for residual in residuals {
            unsigned_bits += usize::from(width_of(residual.wrapping_sub(least) as u64));
            signed_bits += usize::from(width_of(wire::to_zigzag(residual.wrapping_sub(middle))));
        }
        [(unsigned_bits, None), (signed_bits, Some(middle))].map(|(bits, middle)| Self {
            bits,
            predictor,
            line,
            middle,
        })
    }
}

impl Candidate {
    /// Distances are from `middle`, or else from the least residual. `further_bits` is what the predictor itself stores.
    #[inline(always)]
    fn new(predictor: Predictor, residuals: Vec<i64>, middle: Option<i64>, further_bits: usize) -> Self {
        let is_signed = middle.is_some();
        let centre = if let Some(middle) = middle { middle } else { bounds(&residuals).0 };
        let mut distances = Vec::from_iter(residuals.into_iter().map(i64::cast_unsigned));
        for distance in &mut distances {
            let difference = distance.cast_signed().wrapping_sub(centre);
            *distance = if is_signed { wire::to_zigzag(difference) } else { difference as u64 };
        }
        let (selector_bits, widths, bits) = best_widths(&distances);
        let code = IntegerCode { predictor, centre, is_signed, selector_bits, widths };
        Self { code, distances, bits: bits + further_bits }
    }

    fn replace_longer(self, best: &mut Option<Self>) {
        if best.as_ref().is_none_or(|best| self.bits < best.bits) {
            *best = Some(self);
        }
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
                let mut values = vec![0; super::at_most(reader, ROWS_MAX)?];
                for value in &mut values {
                    *value = wire::from_zigzag(crate::varint::read(reader)?);
                }
                Predictor::Dictionary(values.into())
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
        encode(&[xs.clone(), values.clone()], &[0], Care::LASTING, &mut groups, &mut code);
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
