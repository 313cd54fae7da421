//! Random queries, as a stranger could send them.

use crate::generator::Generator;
use troth_model::{Bucket, Condition, Grouping, Height, Link, Moment, Query, Rows, Scan, Timestamp, Totals, Versions};

impl Generator {
    pub fn query(&mut self) -> Query {
        let as_of = match self.below(3) {
            0 => Moment::Now,
            1 => Moment::Height(Height(self.below(self.height as usize + 2) as u64)),
            _ => Moment::Time(Timestamp(self.int() as u64)),
        };
        Query { as_of, scans: self.many(3, Self::scan) }
    }

    fn scan(&mut self) -> Scan {
        Scan {
            table: self.table(),
            versions: self.pick(&[Versions::Live, Versions::All]),
            condition: if self.one_in(2) { Condition::TRUE } else { self.condition(2) },
            links: self.many(1, Self::link),
            after: self.many(1, Self::cursor),
            rows: (!self.one_in(4)).then(|| self.rows()),
            totals: self.one_in(2).then(|| self.totals()),
        }
    }

    fn link(&mut self) -> Link {
        Link { column: self.column(), source: self.below(3) as u8, source_column: self.column() }
    }

    fn rows(&mut self) -> Rows {
        Rows { order: self.order(), limit: self.pick(&[None, Some(0), Some(1), Some(7), Some(70), Some(u64::MAX)]) }
    }

    fn totals(&mut self) -> Totals {
        let grouping = |generator: &mut Self| Grouping {
            column: generator.column(),
            bucket: if generator.one_in(3) { Bucket::Period(generator.period()) } else { Bucket::Value },
        };
        Totals { group_by: self.many(2, grouping), measures: self.many(2, Self::measure), ..Totals::default() }
    }
}
