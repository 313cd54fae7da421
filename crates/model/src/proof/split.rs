//! A piece that is proven in parts, each from its own index. No one index narrows `fund = 77 OR party = 123`, but one
//! narrows `fund = 77`, and another the rows with `party = 123` that the first part has left.
//!
//! The server says only which alternatives go to which index. The parts' conditions are made here, from the client's own
//! scan, so that every row of the piece lies in exactly one part.

use crate::{Cell, Condition, Index, Malformed, Match, Place, Requirement, Summary, wire::Reader};

/// It follows a [`super::PieceHead`] that names the index [`Split::INDEX`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split {
    /// Which of the [`Condition::alternatives`] of the scan's condition is split.
    pub conjunct: u8,
    /// Each part's index, and a bit for each of the alternatives that it proves.
    pub parts: Vec<(u8, u64)>,
}

/// The rows of a piece that one index proves.
#[derive(Clone, Debug)]
pub struct Part {
    pub index: u8,
    /// It is true of each row of the part.
    pub own: Condition,
    /// Each is false or unknown of each row of the part.
    pub earlier: Vec<Condition>,
}

impl Split {
    /// No table has an index with this number.
    pub const INDEX: u8 = u8::MAX;
    pub const PARTS_MAX: usize = 8;
    pub const ALTERNATIVES_MAX: usize = u64::BITS as usize;

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let (conjunct, count) = (reader.byte()?, reader.byte()?);
        let parts = (0..count).map(|_| Ok((reader.byte()?, reader.varint()?))).collect::<Result<_, _>>()?;
        Ok(Self { conjunct, parts })
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend([self.conjunct, self.parts.len() as u8]);
        for &(index, alternatives) in &self.parts {
            out.push(index);
            crate::wire::put_varint(out, alternatives);
        }
    }

    /// `None` unless each alternative is in exactly one part. Otherwise a server could drop one side of the OR.
    pub fn parts_of(&self, condition: &Condition) -> Option<Vec<Part>> {
        let alternatives = condition.alternatives().into_iter().nth(self.conjunct.into())?;
        if !(2..=Self::PARTS_MAX).contains(&self.parts.len())
            || !(2..=Self::ALTERNATIVES_MAX).contains(&alternatives.len())
        {
            return None;
        }
        let mut unproven = u64::MAX >> (Self::ALTERNATIVES_MAX - alternatives.len());
        let mut parts = Vec::<Part>::new();
        for &(index, taken) in &self.parts {
            if taken == 0 || taken & !unproven != 0 {
                return None;
            }
            unproven &= !taken;
            let earlier = parts.iter().map(|part| part.own.clone()).collect();
            parts.push(Part { index, own: Self::any_of(&alternatives, taken), earlier });
        }
        (unproven == 0).then_some(parts)
    }

    /// The OR of the `alternatives` that have a bit in `taken`.
    pub fn any_of(alternatives: &[&Condition], taken: u64) -> Condition {
        let taken = alternatives.iter().enumerate().filter(|(n, _)| taken >> n & 1 == 1);
        let mut taken = Vec::from_iter(taken.map(|(_, &alternative)| alternative.clone()));
        if taken.len() == 1 { taken.remove(0) } else { Condition::Or(taken) }
    }
}

impl Part {
    /// The only part of a piece that is not split.
    pub fn whole(index: u8) -> Self {
        Self { index, own: Condition::TRUE, earlier: Vec::new() }
    }

    /// Whether `index` is sure to hold every row of this part of the piece.
    pub fn lies_within(&self, index: &Index, requirement: &Requirement) -> bool {
        let [asked, implied] = requirement.conditions();
        index.covers(&[asked, implied, &self.own])
    }

    /// How many rows of `summary` lie in this part of the piece.
    #[inline]
    pub fn in_piece(&self, requirement: &Requirement, summary: &Summary) -> Match {
        match requirement.in_piece(summary) {
            Match::None => Match::None,
            in_piece => {
                let left = self.earlier.iter().map(|earlier| !earlier.judge(summary));
                left.fold(in_piece.min(self.own.judge(summary)), Match::min)
            }
        }
    }

    /// Where `row` stands, to this part of the piece.
    #[inline]
    pub fn place(&self, requirement: &Requirement, row: &[Cell]) -> Place {
        let is_own = self.own.selects(row) && !self.earlier.iter().any(|earlier| earlier.selects(row));
        if is_own { requirement.place(row) } else { Place::Outside }
    }
}

impl Condition {
    /// For each of the conditions that this one joins by AND, those that it joins by OR.
    pub fn alternatives(&self) -> Vec<Vec<&Self>> {
        fn gather<'a>(condition: &'a Condition, alternatives: &mut Vec<&'a Condition>) {
            match condition {
                Condition::Or(parts) => parts.iter().for_each(|part| gather(part, alternatives)),
                other => alternatives.push(other),
            }
        }
        let mut all = Vec::new();
        self.for_each_conjunct(&mut |conjunct| gather(conjunct, all.push_mut(Vec::new())));
        all
    }
}
