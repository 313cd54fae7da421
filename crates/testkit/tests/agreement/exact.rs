//! Exact numbers for SQLite, whose own sums overflow and whose means are floats.
//!
//! Such a number is a blob that sorts as the number does: its floor in 128 bits, then 36 decimal places of what is left.
//! A mean is rounded by Troth's own code here. PostgreSQL is the oracle for that.

use rusqlite::{
    Connection, Error, Result,
    functions::{Aggregate, Context, FunctionFlags, WindowAggregate},
    types::{Value, ValueRef},
};
use troth_model::{Decimal, Operator};

pub fn number(Decimal { digits, scale }: Decimal) -> Value {
    let one = 10i128.pow(scale.into());
    let fraction = digits.rem_euclid(one) * 10i128.pow(36 - u32::from(scale));
    Value::Blob([(digits.div_euclid(one) ^ i128::MIN).to_be_bytes(), fraction.to_be_bytes()].concat())
}

pub fn teach(sqlite: &Connection) -> Result<()> {
    let pure = FunctionFlags::SQLITE_DETERMINISTIC;
    sqlite.create_scalar_function("exact", 1, pure, |call| Ok(whole(call, 0).map(|n| number(n.into()))))?;
    sqlite.create_scalar_function("exactly", 3, pure, |call| {
        let Some((left, right)) = whole(call, 0).zip(whole(call, 2)) else { return Ok(Value::Null) };
        let result = match call.get::<String>(1)?.as_str() {
            "+" => left + right,
            "-" => left - right,
            _ => left * right,
        };
        Ok(number(result.into()))
    })?;
    sqlite.create_scalar_function("narrow", 1, pure, |call| {
        whole(call, 0).map(i64::try_from).transpose().map_err(|_| Error::UserFunctionError(OVERFLOW.into()))
    })?;
    sqlite.create_window_function("exact_sum", 1, pure, Total { divides: false })?;
    sqlite.create_window_function("exact_avg", 1, pure, Total { divides: true })
}

/// How `narrow` fails if a column cannot hold the number.
pub const OVERFLOW: &str = "it does not fit in 64 bits";

fn whole(call: &Context, argument: usize) -> Option<i128> {
    match call.get_raw(argument) {
        ValueRef::Null => None,
        ValueRef::Integer(n) => Some(n.into()),
        ValueRef::Text(digits) => Some(str::from_utf8(digits).unwrap().parse().unwrap()),
        ValueRef::Blob(blob) => Some(i128::from_be_bytes(blob[..16].try_into().unwrap()) ^ i128::MIN),
        ValueRef::Real(_) => unreachable!("no query makes a float"),
    }
}

struct Total {
    divides: bool,
}

type SumAndCount = (i128, u64);

impl Aggregate<SumAndCount, Option<Value>> for Total {
    fn init(&self, _: &mut Context) -> Result<SumAndCount> {
        Ok((0, 0))
    }

    fn step(&self, call: &mut Context, (sum, count): &mut SumAndCount) -> Result<()> {
        if let Some(n) = whole(call, 0) {
            (*sum, *count) = (*sum + n, *count + 1);
        }
        Ok(())
    }

    fn finalize(&self, _: &mut Context, mut total: Option<SumAndCount>) -> Result<Option<Value>> {
        self.value(total.as_mut())
    }
}

impl WindowAggregate<SumAndCount, Option<Value>> for Total {
    fn value(&self, total: Option<&mut SumAndCount>) -> Result<Option<Value>> {
        let total = total.filter(|(_, count)| *count > 0);
        let mean = |sum: Decimal, count| sum.apply(Operator::Divide, i128::from(count).into()).unwrap();
        Ok(total.map(|&mut (sum, count)| number(if self.divides { mean(sum.into(), count) } else { sum.into() })))
    }

    fn inverse(&self, _: &mut Context, _: &mut SumAndCount) -> Result<()> {
        unreachable!("no row ever leaves OVER ()")
    }
}
