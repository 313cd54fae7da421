//! Random values, expressions and conditions. Most are small, so that they meet; some lie on the edge of a limit.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Cursor, Expression, Measure, Operator, Order, Period, Sort, TableId,
    Value, Version, Width, time,
};

pub const PARENTS: TableId = TableId(3);
pub const CHILDREN: TableId = TableId(4);
pub const TREE: TableId = TableId(5);

pub struct Generator {
    pub rng: StdRng,
    pub catalogue: Catalogue,
    /// Of the block that is being made.
    pub height: u64,
}

impl Generator {
    pub fn new(seed: u64, catalogue: Catalogue) -> Self {
        Self { rng: StdRng::seed_from_u64(seed), catalogue, height: 0 }
    }

    pub fn below(&mut self, n: usize) -> usize {
        self.rng.random_range(0..n)
    }

    pub fn one_in(&mut self, n: usize) -> bool {
        self.below(n) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn many<T>(&mut self, most: usize, mut one: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.below(most + 1)).map(|_| one(self)).collect()
    }

    pub fn int(&mut self) -> i64 {
        match self.below(12) {
            0 => self.pick(&[i64::MIN, i64::MAX, i64::MIN + 1, -1, *time::SECONDS.start(), *time::SECONDS.end()]),
            1 => 1 << self.below(63),
            2 => (self.below(self.height as usize + 2) << Version::POSITION_BITS) as i64,
            3 => -(self.below(9) as i64),
            _ => self.below(40) as i64,
        }
    }

    /// The lengths lie around those at which summaries, index keys and rows are cut or refused.
    pub fn bytes(&mut self, is_text: bool) -> Vec<u8> {
        let length = match self.below(30) {
            0 => self.pick(&[7, 8, 9, 16, 17, 63, 64, 65, 72, 240, 490, 2100, 65_000, 65_536]),
            1..8 => self.below(200),
            _ => self.below(4),
        };
        let alphabet = if is_text { [1, b'a', 0x7f, 2] } else { [0, 0xff, 0xff, 0x80] };
        let mut bytes = vec![self.pick(&alphabet[..3]); length];
        for byte in bytes.iter_mut().rev().take(2) {
            *byte = self.pick(&alphabet);
        }
        bytes
    }

    pub fn value(&mut self) -> Value {
        match self.below(8) {
            0 => Value::Null,
            1 | 2 => Value::Bytes(self.bytes(true)),
            3 => Value::Bytes(self.bytes(false)),
            _ => Value::Int(self.int()),
        }
    }

    pub fn column(&mut self) -> ColumnId {
        ColumnId(if self.one_in(25) { self.rng.random() } else { self.below(9) as u8 })
    }

    pub fn table(&mut self) -> TableId {
        if self.one_in(8) { TableId(self.below(8) as u16) } else { self.pick(&[PARENTS, CHILDREN, TREE]) }
    }

    pub fn comparison(&mut self) -> Comparison {
        use Comparison::*;
        self.pick(&[Less, LessOrEqual, Equal, NotEqual, GreaterOrEqual, Greater])
    }

    pub fn period(&mut self) -> Period {
        use Period::*;
        self.pick(&[Hour, Day, Week, Month, Quarter, Year])
    }

    pub fn measure(&mut self) -> Measure {
        let column = self.column();
        self.pick(&[Measure::Count(column), Measure::Sum(column), Measure::Min(column), Measure::Max(column)])
    }

    pub fn expression(&mut self, depth: usize) -> Expression {
        use Operator::*;
        match self.below(if depth == 0 { 2 } else { 4 }) {
            0 => Expression::Column(self.column()),
            1 => Expression::Value(self.value()),
            2 => {
                let operator = self.pick(&[Add, Subtract, Multiply, Divide, Remainder]);
                let [left, right] = [(); 2].map(|()| Box::new(self.expression(depth - 1)));
                if self.one_in(2) {
                    Expression::Arithmetic(operator, left, right)
                } else {
                    Expression::Bounded(self.pick(&Width::ALL), operator, left, right)
                }
            }
            _ => Expression::StartOf(self.period(), self.expression(depth - 1).into()),
        }
    }

    pub fn condition(&mut self, depth: usize) -> Condition {
        match self.below(if depth == 0 { 7 } else { 10 }) {
            0..3 => Condition::Compare(self.column(), self.comparison(), self.value()),
            3 => Condition::among(self.column(), self.many(4, Self::value)),
            4 => Condition::IsNull(self.column()),
            5 => {
                let pattern = self.many(4, |generator| generator.pick(&['%', '_', '\\', 'a', '\0', 'é']));
                Condition::Like(self.column(), pattern.into_iter().collect())
            }
            6 => Condition::Formula(self.expression(2), self.comparison(), self.expression(2)),
            7 => Condition::And(self.many(3, |generator| generator.condition(depth - 1))),
            8 => Condition::Or(self.many(3, |generator| generator.condition(depth - 1))),
            _ => Condition::Not(self.condition(depth - 1).into()),
        }
    }

    pub fn order(&mut self) -> Order {
        let sort = |generator: &mut Self| Sort {
            column: generator.column(),
            descending: generator.one_in(2),
            nulls_first: generator.one_in(2),
        };
        Order(self.many(3, sort))
    }

    pub fn cursor(&mut self) -> Cursor {
        Cursor { order: self.order(), position: self.many(3, Self::value) }
    }
}
