//! A member may sign any bytes. Whatever they say, no server panics, all agree, and the rules hold.

use crate::{dice::Dice, setting};
use troth_client::TransactionBody;
use troth_model::{
    Claim, ColumnId, Comparison, Condition, Cursor, Ending, Expression, Figure, Guard, Height, Measure, Operator,
    Order, Period, PublicKey, Range, Reads, Signature, SignedTransaction, Sort, Statement, TableId, Value,
};
use troth_testkit::{
    TestChain,
    openhand::{SCHEMA, SOLVENCY},
};

const BROKEN_RULES: [&str; 3] = [
    "SELECT fund FROM entries GROUP BY fund HAVING sum(CASE WHEN kind = 'payment' THEN amount ELSE -amount::numeric END) > 0",
    "SELECT e.id FROM entries e LEFT JOIN funds f ON f.id = e.fund WHERE f.id IS NULL OR f.charity <> e.charity",
    "SELECT e.id FROM entries e JOIN troth_receipts r ON r._since = e._since WHERE r.member <> e.charity",
];

#[test]
fn nonsense_is_rejected_or_keeps_the_rules() {
    let mut test_chain = TestChain::new(&[SCHEMA, SOLVENCY].concat());
    let forger =
        Forger(Dice::new(setting("TROTH_SEED", 0)), TestChain::key(101).prove_possession(test_chain.network.id, 1));
    let mut endings = [0; 3];
    for _ in 0..setting("TROTH_BLOCKS", 300) {
        let mut sign = || test_chain.sign(&TestChain::key(forger.0.pick(&[1, 1, 1, 2, 101])), forger.intent());
        let sent = forger.0.several(20..=40, &mut sign);
        let arrived =
            sent.iter().chain(&sent[..2]).map(|one| SignedTransaction::decode(test_chain.network.id, one.bytes()));
        let candidates = arrived.collect::<Result<Vec<_>, _>>().unwrap();

        let (parent, header) = (test_chain.state().clone(), test_chain.header().clone());
        test_chain.commit(&candidates);
        let receipts: Vec<_> =
            sent.iter().filter_map(|one| Some((test_chain.receipt(one.id())?, one.clone()))).collect();
        let block: Vec<_> = receipts.iter().map(|(_, one)| one.clone()).collect();
        let voter = test_chain.database.execute(&parent, &header, test_chain.header().time, &block).unwrap();
        assert_eq!(voter.state.root(), test_chain.header().state, "what the leader left out had an effect");

        BROKEN_RULES.iter().for_each(|sql| assert_eq!(test_chain.select(sql).rows.len(), 0, "{sql}"));
        for (receipt, _) in receipts {
            endings[match receipt.ending {
                Ending::Committed => 0,
                Ending::Aborted(_) => 1,
                Ending::Rejected(_) => 2,
            }] += 1;
        }
    }
    let versions = test_chain.select("SELECT id FROM entries FOR SYSTEM_TIME ALL").rows.len();
    println!("committed, aborted, rejected: {endings:?}; {versions} versions of entries");
    assert!(endings.iter().all(|&count| count > 100) && versions > 50);
}

#[test]
fn work_that_is_refused_does_not_fill_the_block() {
    let mut test_chain = TestChain::new(SCHEMA);
    let funds = Vec::from_iter((0..1000).map(|id| format!("({id}, 1)"))).join(",");
    assert_eq!(test_chain.write(1, &format!("INSERT INTO funds (id, charity) VALUES {funds}")), Ending::Committed);

    let set = vec![(ColumnId(5), Expression::Value(0.into())); 100_000];
    let greedy = test_chain
        .sign(&TestChain::key(1), vec![Statement::Update { table: TableId(3), set, condition: Condition::TRUE }]);
    let modest =
        test_chain.sign(&TestChain::key(2), test_chain.statements("INSERT INTO funds (id, charity) VALUES (-1, 2)"));
    assert_eq!(test_chain.commit(&[greedy.clone(), modest]), []);
    assert!(
        matches!(test_chain.receipt(greedy.id()).unwrap().ending, Ending::Rejected(why) if why.to_string().contains("too much work"))
    );
}

/// Makes what no SQL would: wrong types, columns and tables that do not exist, and the ends of every range.
/// It also holds the one proof of possession that it puts in every grant.
struct Forger(Dice, Signature);

impl Forger {
    fn intent(&self) -> TransactionBody {
        let height = Height(self.0.pick(&[0, 1, 20, 100, 1 << 47, u64::MAX]));
        let reads = self.0.maybe(25, || Reads { height, ranges: self.0.several(0..=2, || self.range()) });
        TransactionBody {
            stamped_at: None,
            meaning: Default::default(),
            computed_insert: None,
            reads,
            statements: self.0.several(0..=2, || self.statement()),
        }
    }

    fn range(&self) -> Range {
        let sort = || Sort { column: self.column(), descending: self.0.percent(50), nulls_first: self.0.percent(50) };
        let last =
            self.0.maybe(50, || Cursor { order: Order(self.0.several(0..=3, sort)), position: self.values(0, 3) });
        Range { table: self.table(), condition: self.condition(2), last }
    }

    fn statement(&self) -> Statement {
        let (table, condition) = (self.table(), self.condition(2));
        let key = self.0.pick(&[
            TestChain::key(1).public(),
            TestChain::key(101).public(),
            PublicKey([0; 32]),
            PublicKey([255; 32]),
        ]);
        match self.0.below(40) {
            0..16 => Statement::Insert { table, rows: self.0.several(0..=2, || self.row(table)) },
            16..28 => Statement::Update {
                table,
                condition,
                set: self.0.several(0..=2, || (self.column(), self.expression(2))),
            },
            28..30 => Statement::Delete { table, condition },
            30 => Statement::Authorise { key, name: "é".repeat(self.0.pick(&[0, 3, 200])), proof: self.1 },
            31 => Statement::Revoke { key },
            _ => {
                let measure =
                    || self.0.pick(&[Measure::Count, Measure::Sum, Measure::Min, Measure::Max])(self.column());
                let figure =
                    || (self.table(), Figure { condition: self.condition(1), measure: self.0.maybe(80, measure) });
                let claim =
                    Claim { left: self.expression(2), comparison: self.comparison(), right: self.expression(1) };
                Statement::Guard(Guard { figures: self.0.several(0..=4, figure), claim })
            }
        }
    }

    /// Most are nearly right, or nothing would get past the first check.
    fn row(&self, table: TableId) -> Vec<Value> {
        let (small, one) = (|| Value::Int(self.0.within(0..=3)), || Value::Int(1));
        let mut row = match table {
            TableId(3) => vec![small(), one(), "".into(), small()],
            _ => [
                vec![self.0.within(0..=200).into(), one(), small(), self.0.within(0..=1).into(), self.value()],
                vec![small(); 4],
                vec!["".into()],
            ]
            .concat(),
        };
        match (self.0.below(10), self.0.below(row.len())) {
            (0, _) => row = self.values(0, 11),
            (1..4, place) => row[place] = self.value(),
            _ => {}
        }
        row
    }

    fn condition(&self, depth: u8) -> Condition {
        let parts = || self.0.several(0..=3, || self.condition(depth - 1));
        match self.0.below(if depth == 0 { 7 } else { 10 }) {
            0 => Condition::equal(ColumnId(2), self.value()),
            1 | 2 => Condition::Compare(self.column(), self.comparison(), self.value()),
            3 => Condition::among(self.column(), self.values(0, 3)),
            4 => Condition::IsNull(self.column()),
            5 => Condition::Like(self.column(), self.0.pick(&["", "%", "\\", "_é%", "%_%\\"]).into()),
            6 => Condition::Formula(self.expression(2), self.comparison(), self.expression(1)),
            7 => Condition::Not(self.condition(depth - 1).into()),
            8 => Condition::And(parts()),
            _ => Condition::Or(parts()),
        }
    }

    fn expression(&self, depth: u8) -> Expression {
        use Operator::*;
        let inner = || Box::new(self.expression(depth - 1));
        match self.0.below(if depth == 0 { 2 } else { 5 }) {
            0 => Expression::Column(self.column()),
            1 => Expression::Value(self.value()),
            2 => {
                Expression::StartOf(self.0.pick(&[Period::Hour, Period::Week, Period::Quarter, Period::Year]), inner())
            }
            _ => Expression::Arithmetic(self.0.pick(&[Add, Subtract, Multiply, Divide, Remainder]), inner(), inner()),
        }
    }

    fn comparison(&self) -> Comparison {
        use Comparison::*;
        self.0.pick(&[Less, LessOrEqual, Equal, NotEqual, GreaterOrEqual, Greater])
    }

    fn table(&self) -> TableId {
        TableId(self.0.pick(&[0, 1, 2, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4, 5, u16::MAX]))
    }

    fn column(&self) -> ColumnId {
        ColumnId(if self.0.percent(95) { self.0.below(12) as u8 } else { self.0.pick(&[12, 127, 128, 255]) })
    }

    fn values(&self, least: i64, most: i64) -> Vec<Value> {
        self.0.several(least..=most, || self.value())
    }

    fn value(&self) -> Value {
        match self.0.below(10) {
            0 => Value::Null,
            1 => Value::Bytes(vec![self.0.pick(&[0, b'a', 0x80, 0xff]); self.0.pick(&[0, 1, 6, 32, 600])]),
            2 | 3 => Value::Int(self.0.pick(&[i64::MIN, i64::MIN + 1, -1, 1 << 40, i64::MAX])),
            _ => Value::Int(self.0.within(0..=4)),
        }
    }
}
