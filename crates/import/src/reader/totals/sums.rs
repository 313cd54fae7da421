//! The sums of a file's amounts, which a row of totals may hold.

use crate::reader::{field::Field, number};
use troth_model::{Decimal, Operator};

#[derive(Clone)]
pub struct Sums {
    pub rows: u64,
    /// How many of them had money going out.
    debits: u64,
    /// For each field that holds amounts.
    sums: Vec<Figures>,
}

/// The ways in which an amount is added up: net, without its sign, the money coming in, and the money going out.
pub type Figures = [Decimal; 4];

impl Sums {
    pub fn new(fields: usize) -> Self {
        Self { rows: 0, debits: 0, sums: vec![[0.into(); 4]; fields] }
    }

    pub fn add(&mut self, row: impl Iterator<Item = Figures>) {
        self.rows += 1;
        let row = row.inspect(|[.., debit]| self.debits += u64::from(debit.digits != 0));
        for (sum, figure) in self.sums.iter_mut().flatten().zip(row.flatten()) {
            // No field can hold a sum that overflows, so it does not matter what is kept in its place.
            *sum = sum.apply(Operator::Add, figure).unwrap_or(*sum);
        }
    }

    pub fn are_held_by(&self, row: impl Iterator<Item = Figures>) -> bool {
        self.sums.iter().zip(row).any(holds_a_sum)
    }

    /// Whether each of the row's amounts is 0 or a sum. One that only repeats a lone payment is neither.
    pub fn explain(&self, row: impl Iterator<Item = Figures>) -> bool {
        self.sums.iter().zip(row).all(|(sums, own @ [net, _, credit, debit])| {
            let repeats_payment = self.debits == 1 && credit.digits == 0 && debit.digits != 0;
            !repeats_payment && (net.digits == 0 || holds_a_sum((sums, own)) || holds(net, sums[1]))
        })
    }

    /// Whether the row has both the sum of the money that came in and that of the money that went out.
    pub fn are_both_held_by(&self, row: impl Iterator<Item = Figures>) -> bool {
        self.sums
            .iter()
            .zip(row)
            .any(|(&[.., credits, debits], [.., credit, debit])| holds(credit, credits) && holds(debit, debits))
    }

    pub fn are_held_unsigned_by(&self, row: impl Iterator<Item = Figures>) -> bool {
        self.sums.iter().zip(row).any(|(&[_, unsigned, ..], [net, ..])| holds(net, unsigned))
    }
}

/// A payment of 20 is not the total of two gifts of 10, so the row's own amount keeps its sign.
fn holds_a_sum((&[nets, _, credits, debits], [net, _, credit, debit]): (&Figures, Figures)) -> bool {
    holds(net, nets) || holds(credit, credits) || holds(debit, debits)
}

fn holds(figure: Decimal, sum: Decimal) -> bool {
    figure.digits != 0 && figure.compare(sum).is_eq()
}

pub fn net_amount(field: &Field) -> (i128, u8) {
    let Decimal { digits, scale } = figures(field)[0].trimmed();
    (digits, scale)
}

pub fn figures(field: &Field) -> Figures {
    figures_of(field.sides())
}

pub fn figures_of([credit, debit]: [Decimal; 2]) -> Figures {
    let net = credit.apply(Operator::Subtract, debit).unwrap_or(0.into());
    [net, number::absolute(net), credit, debit]
}
