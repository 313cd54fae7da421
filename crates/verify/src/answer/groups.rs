//! GROUP BY and aggregates, from rows and from the totals that summaries proved.

use std::collections::BTreeMap;
use std::mem;

use troth_sql::{Aggregation, Operand, Total, ValueError};

use super::{AnswerError, Row, budget};

#[derive(Clone, Debug, Default)]
pub struct Groups(BTreeMap<Vec<Operand>, Vec<Total>>);

impl Groups {
    /// Takes roughly the memory that the row adds from `room`, and fails if that is not enough.
    pub fn add(
        &mut self,
        Aggregation { keys, aggregates, .. }: &Aggregation,
        row: &Row,
        room: &mut usize,
    ) -> Result<(), AnswerError> {
        let (mut key, mut room_if_new) = (Vec::with_capacity(keys.len()), *room);
        for part in keys {
            budget::spend(&mut room_if_new, Operand::bytes_of([&*key.push_mut(part.evaluate(&row.values)?)]))?;
        }
        if key.iter().any(|part| part.spelling() != (0, 0)) {
            self.lengthen_key(&key);
        }
        let totals = self.0.entry(key).or_insert_with(|| {
            *room = room_if_new.saturating_sub(64 + aggregates.len() * mem::size_of::<Total>());
            vec![Total::NONE; aggregates.len()]
        });
        totals.iter_mut().zip(aggregates).try_for_each(|(total, aggregate)| {
            budget::spend(room, total.add(aggregate, &row.values, row.group.as_ref())?)
        })
    }

    /// Gives the group that equals `key`, if there is one, at least as many decimal places.
    #[inline(never)]
    fn lengthen_key(&mut self, key: &[Operand]) {
        if let Some((known, totals)) = self.0.remove_entry(key) {
            self.0.insert(known.into_iter().zip(key.iter().cloned()).map(|(a, b)| a.or_longer(b)).collect(), totals);
        }
    }

    /// Each group's aggregates and then its keys, in the order of the keys.
    pub fn finish(mut self, aggregation: &Aggregation) -> impl Iterator<Item = Result<Vec<Operand>, ValueError>> {
        if aggregation.keys.is_empty() && self.0.is_empty() {
            self.0.insert(Vec::new(), vec![Total::NONE; aggregation.aggregates.len()]);
        }
        self.0.into_iter().map(|(key, totals)| {
            let results = totals.iter().zip(&aggregation.aggregates).map(|(total, aggregate)| total.result(aggregate));
            results.chain(key.into_iter().map(Ok)).collect()
        })
    }

    /// Roughly the memory that they take.
    pub fn bytes(&self) -> usize {
        let group = |(key, totals): (&Vec<Operand>, &Vec<Total>)| {
            64 + Operand::bytes_of(key) + totals.iter().map(Total::bytes).sum::<usize>()
        };
        self.0.iter().map(group).sum()
    }
}

/// `collect` would leave room for at least four, which the budget does not count.
pub fn collect_exact(
    operands: impl ExactSizeIterator<Item = Result<Operand, ValueError>>,
) -> Result<Vec<Operand>, ValueError> {
    let mut all = Vec::with_capacity(operands.len());
    for operand in operands {
        all.push(operand?);
    }
    Ok(all)
}
