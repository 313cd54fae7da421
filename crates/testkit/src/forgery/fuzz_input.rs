//! Queries, cuts and lies that follow from a string of bytes, so that a test can draw them and a fuzzer can steer them.

use super::{Forgery, Insider, Node, specimen};
use crate::wasm_twin;
use troth_model::{
    Bucket, Cell, ColumnId, Comparison, Condition, Cursor, Grouping, Height, Link, Measure, Moment, Order, Period,
    Query, Reply, Request, Rows, Scan, Sort, TableId, Timestamp, Totals, Value, Versions, proof::PieceHead, row,
};
use troth_verify::{AnswerBudget, AnswerError};

/// More memory than any answer about the specimen takes.
const AMPLE: usize = 1 << 20;

/// Once its bytes run out, every choice is the plainest.
pub struct FuzzInput<'a, 'b> {
    insider: &'a Insider<'a>,
    bytes: &'b [u8],
}

impl<'a, 'b> FuzzInput<'a, 'b> {
    pub fn new(insider: &'a Insider<'a>, bytes: &'b [u8]) -> Self {
        Self { insider, bytes }
    }

    /// Makes up a query, proves it in some odd way, and then tampers with the proof. Panics if a lie is believed,
    /// or if the real prover's reply is not. Returns whether the phone accepted the odd one.
    pub fn try_a_reply(&mut self) -> bool {
        let (insider, query) = (self.insider, self.query());
        insider.check(&query, &insider.honest(&query).encode()).expect("the truth is believed");
        let mut forgery = insider.prove(&query, |scan| self.head(scan));
        if self.one_in(4) {
            forgery = insider.opened(&forgery);
        }
        (0..self.below(4)).for_each(|_| self.tamper(&mut forgery));
        insider.check(&query, &forgery.encode()).is_ok()
    }

    /// Answers one of [`specimen::QUESTIONS`] in pieces that are cut anywhere, along any order, on any index. Panics if
    /// that changes the rows. Returns how many replies it took.
    pub fn try_an_answer(&mut self) -> usize {
        let (insider, sql) = (self.insider, self.pick(&specimen::QUESTIONS));
        let budget = AnswerBudget { memory_bytes: self.pick(&[AMPLE, 4000, 2000]), ..AnswerBudget::default() };
        let mut same_fuzz_input = Self { ..*self };
        let (mut answer, mut replies) = (specimen::answer(insider.test_chain, sql, budget), 0);
        while let Some(query) = answer.next_query() {
            let odd = insider.check(query, &insider.prove(query, |scan| self.head(scan)).encode());
            let findings = odd.unwrap_or_else(|_| insider.test_chain.ask(query));
            replies += 1;
            match answer.accept(findings) {
                Err(AnswerError::TooLarge(_)) => return replies,
                accepted => accepted.expect(sql),
            }
        }
        let (mut rows, mut truth) = (answer.take_rows(), insider.test_chain.select(&specimen::spelt_out(sql)).rows);
        // A phone's budget cannot be set from JavaScript, and a smaller one leads to other queries.
        if budget.memory_bytes == AMPLE {
            wasm_twin::assert_selects(insider.test_chain, &specimen::spelt_out(sql), Ok(&rows), |request| {
                same_fuzz_input.serve(request)
            });
        }
        if !sql.contains("ORDER BY") {
            for rows in [&mut rows, &mut truth] {
                rows.sort_by_cached_key(|row| format!("{row:?}"));
            }
        }
        assert_eq!(rows, truth, "{sql}");
        replies
    }

    /// An odd reply if that is believed, and otherwise the honest one.
    fn serve(&mut self, request: &Request) -> Option<Vec<u8>> {
        let (insider, test_chain, query) = (self.insider, self.insider.test_chain, &request.query);
        let honest = test_chain.serve(request, test_chain.header().time).ok()?;
        let reading = Reply::decode(&honest).ok()?.reading;
        let odd = Forgery { reading, ..insider.prove(query, |scan| self.head(scan)) }.encode();
        Some(if insider.check(query, &odd).is_ok() { odd } else { honest })
    }

    /// Any that a phone may send, not only those that SQL gives rise to.
    pub fn query(&mut self) -> Query {
        let header = self.insider.test_chain.header();
        let past = Height(self.below(header.height.0 as usize + 1) as u64);
        let as_of = self.pick(&[Moment::Now, Moment::Height(past), Moment::Time(Timestamp(header.time.0 - 600))]);
        Query { as_of, scans: (0..=self.below(2) as u8).map(|earlier| self.scan(earlier)).collect() }
    }

    fn scan(&mut self, earlier: u8) -> Scan {
        let (table, versions) = (TableId(self.pick(&[4, 4, 4, 3, 5, 1])), self.pick(&[Versions::Live, Versions::All]));
        let mut scan = Scan { versions, ..Scan::new(table, self.condition(table, 3)) };
        scan.links =
            (0..earlier).map(|source| Link { column: self.column(), source, source_column: self.column() }).collect();
        scan.after = (0..self.pick(&[0, 0, 1, 2])).map(|_| self.cursor(table)).collect();
        if !self.one_in(3) {
            let sorts = self.order().0;
            let order =
                Order::total(sorts, self.insider.test_chain.catalogue().table(table).expect("it exists"), versions);
            scan.rows = Some(Rows { order, limit: self.below(5).checked_sub(1).map(|limit| limit as u64) });
        }
        if scan.rows.is_none() || self.one_in(3) {
            let buckets = [
                Bucket::Value,
                Bucket::Band(vec![8, 1001]),
                Bucket::Period(Period::Month),
                Bucket::Period(Period::Year),
                Bucket::PrecisePeriod(Period::Hour, 2),
            ];
            let group_by = (0..self.below(3))
                .map(|_| Grouping { column: self.column(), bucket: buckets[self.below(buckets.len())].clone() });
            let (group_by, kinds) = (group_by.collect(), [Measure::Count, Measure::Sum, Measure::Min, Measure::Max]);
            let measures = (0..self.below(3)).map(|_| self.pick(&kinds)(self.column())).collect();
            scan.totals = Some(Totals { group_by, measures, ..Totals::default() });
        }
        scan
    }

    fn condition(&mut self, table: TableId, depth: usize) -> Condition {
        use Comparison::*;
        let column = self.column();
        match self.below(if depth == 0 { 6 } else { 9 }) {
            0 => Condition::TRUE,
            1 | 2 => {
                let comparison = self.pick(&[Less, LessOrEqual, Equal, NotEqual, GreaterOrEqual, Greater]);
                Condition::Compare(column, comparison, self.value(table, column))
            }
            3 => Condition::among(column, (0..self.below(4)).map(|_| self.value(table, column)).collect()),
            4 => Condition::IsNull(column),
            5 => Condition::Like(column, self.pick(&["%", "ric%", "rice", "r_c%", "%e", "z%", "z%b", ""]).into()),
            6 => Condition::Not(self.condition(table, depth - 1).into()),
            7 => Condition::And((0..2).map(|_| self.condition(table, depth - 1)).collect()),
            _ => Condition::Or((0..2).map(|_| self.condition(table, depth - 1)).collect()),
        }
    }

    /// All that a server is free to choose.
    fn head(&mut self, scan: &Scan) -> PieceHead {
        let indexes = self.insider.test_chain.catalogue().table(scan.table).expect("it exists").indexes.len();
        let (index, wanted) = (self.below(indexes) as u8, scan.rows.as_ref());
        let end = match (self.below(3), wanted) {
            (0, _) => None,
            (1, Some(Rows { order, .. })) => {
                Some(Cursor { order: order.clone(), position: self.position(scan.table, order) })
            }
            _ => Some(self.cursor(scan.table)),
        };
        let limited = wanted.filter(|rows| rows.limit.is_some() && self.one_in(2));
        let mut last = limited.map(|rows| self.position(scan.table, &rows.order));
        last.iter_mut().for_each(|position| position.truncate(self.pick(&[9, 9, 1, 0])));
        PieceHead { index, end, last }
    }

    fn tamper(&mut self, forgery: &mut Forgery) {
        let piece = self.below(forgery.pieces.len());
        let tries = &mut forgery.pieces[piece].tries;
        let which = self.below(tries.len());
        let trie = &mut tries[which];
        let (at, other) = (self.below(trie.nodes.len()), self.below(trie.nodes.len()));
        match self.below(8) {
            0..=3 => trie.seal(at),
            4 => trie.remove(at),
            5 if at > 0 && other > 0 => trie.replace(at, trie.nodes[trie.subtree(other)].to_vec()),
            6 if trie.nodes[at] != Node::Empty => {
                let Some(values) = trie.rows().last().map(|(_, row)| row::values(&row)) else { return };
                trie.insert(at, &row::cells(&values));
            }
            _ => {
                let (column, number) = (self.column().index(), self.below(256) as i64);
                trie.alter(at, |row| {
                    if let Some(Cell::Int(n)) = row.get_mut(column) {
                        *n ^= number;
                    }
                });
            }
        }
    }

    fn cursor(&mut self, table: TableId) -> Cursor {
        let order = self.order();
        Cursor { position: self.position(table, &order), order }
    }

    fn order(&mut self) -> Order {
        let sorts = self.pick(&[1, 1, 2, 3, 0]);
        let mut sort = || Sort { column: self.column(), descending: self.one_in(2), nulls_first: self.one_in(2) };
        Order((0..sorts).map(|_| sort()).collect())
    }

    /// That of a row, or near one.
    fn position(&mut self, table: TableId, order: &Order) -> Vec<Value> {
        match self.row(table).filter(|_| !self.one_in(3)) {
            Some(values) => order.position(&row::cells(values)),
            None => order.0.iter().map(|sort| self.value(table, sort.column)).collect(),
        }
    }

    /// One that the column holds, a neighbour of one, or one of the wrong type.
    fn value(&mut self, table: TableId, column: ColumnId) -> Value {
        let column = if self.one_in(8) { self.column() } else { column };
        let held = self.row(table).and_then(|row| row.get(column.index())).cloned().unwrap_or(Value::Null);
        match (held, self.below(4)) {
            (Value::Int(n), step @ 2..) => Value::Int(n.wrapping_add(2 * step as i64 - 5)),
            (Value::Bytes(bytes), 2) => Value::Bytes(bytes[..bytes.len().saturating_sub(1)].to_vec()),
            (Value::Bytes(bytes), 3) => Value::Bytes([bytes, vec![self.pick(&[0, 0xff])]].concat()),
            (held, _) => held,
        }
    }

    fn row(&mut self, table: TableId) -> Option<&'a [Value]> {
        let rows = self.insider.rows(table);
        rows.get(self.below(rows.len().max(1))).map(Vec::as_slice)
    }

    /// Now and then one that no table has.
    fn column(&mut self) -> ColumnId {
        ColumnId(self.pick(&[2, 3, 4, 5, 6, 0, 1, 2, 3, 4, 200]))
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[self.below(among.len())]
    }

    fn one_in(&mut self, chances: usize) -> bool {
        self.below(chances) == chances - 1
    }

    fn below(&mut self, bound: usize) -> usize {
        self.bytes.split_off_first().map_or(0, |&byte| usize::from(byte) % bound)
    }
}
