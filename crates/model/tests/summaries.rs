//! What a summary claims is true of every row below it. All that a client believes of hidden rows rests on this.

use proptest::{collection::vec, prelude::*, sample::select};
use troth_model::{
    Bucket, Cell, Column, ColumnId, Comparison, Condition, Cursor, Era, Expression, Grouping, Layout, Match, Measure,
    Operator, Order, Period, Slot, Sort, Summary, Table, Totals, Type, Value, row,
    wire::{self, Reader},
};

const NUMBER: ColumnId = ColumnId(2);
const TEXT: ColumnId = ColumnId(3);
const UNSUMMARISED: ColumnId = ColumnId(4);

/// Text bounds are cut at two bytes, so that cutting happens all the time.
fn layout() -> Layout {
    let mut table = Table::new("t");
    table.add_column(Column::optional("number", Type::Integer));
    table.add_column(Column::optional("text", Type::Text { chars_max: None }));
    table.set_primary_key(&[], &[NUMBER, TEXT]);
    let mut layout = table.indexes[0].layout(Era::Live).clone();
    layout.slots[2].bytes_kept = Some(2);
    layout
}

fn number() -> impl Strategy<Value = Value> {
    prop_oneof![1 => Just(Value::Null), 6 => (-2..3i64).prop_map(Value::Int), 1 => select(vec![i64::MIN, 4000, i64::MAX]).prop_map(Value::Int)]
}

fn text() -> impl Strategy<Value = Value> {
    prop_oneof![1 => Just(Value::Null), 6 => vec(select(vec![0, b'a', b'a', b'b', 0xff]), 0..5).prop_map(Value::Bytes)]
}

fn rows() -> impl Strategy<Value = Vec<Vec<Value>>> {
    vec((number(), text(), number()).prop_map(|(a, b, c)| vec![0.into(), Value::Null, a, b, c]), 1..5)
}

fn condition() -> impl Strategy<Value = Condition> {
    use Comparison::*;
    let comparison = || select(vec![Less, LessOrEqual, Equal, NotEqual, GreaterOrEqual, Greater]);
    let leaf = prop_oneof![
        (select(vec![NUMBER, NUMBER, UNSUMMARISED]), comparison(), number())
            .prop_map(|(a, b, c)| Condition::Compare(a, b, c)),
        (comparison(), text()).prop_map(|(comparison, value)| Condition::Compare(TEXT, comparison, value)),
        vec(number(), 0..4).prop_map(|values| Condition::among(NUMBER, values)),
        vec(text(), 0..4).prop_map(|values| Condition::among(TEXT, values)),
        select(vec![NUMBER, TEXT, UNSUMMARISED]).prop_map(Condition::IsNull),
        r"[ab%%_\\]{0,4}".prop_map(|pattern| Condition::Like(TEXT, pattern)),
        (comparison(), number()).prop_map(|(comparison, value)| {
            let [above, below] = [UNSUMMARISED, NUMBER].map(|column| Box::new(Expression::Column(column)));
            let quotient = Expression::Arithmetic(Operator::Divide, above, below);
            Condition::Formula(quotient, comparison, Expression::Value(value))
        }),
    ];
    leaf.prop_recursive(3, 8, 3, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(Condition::And),
            vec(inner.clone(), 0..3).prop_map(Condition::Or),
            inner.prop_map(|inner| Condition::Not(inner.into())),
        ]
    })
}

fn with_summary(rows: &[Vec<Value>], check: impl FnOnce(&Layout, &Summary)) {
    let layout = layout();
    let one = |row: &Vec<Value>| {
        let mut bytes = Vec::new();
        layout.summarise(&row::cells(row), &mut bytes);
        bytes
    };
    let both = |left: Vec<u8>, right: Vec<u8>| {
        let mut bytes = Vec::new();
        layout.merge(&left, &right, &mut bytes).unwrap();
        bytes
    };
    let (bytes, mut summary) = (rows.iter().map(one).reduce(both).unwrap(), Summary::default());
    layout.read(&mut Reader(&bytes), &mut summary).unwrap();
    check(&layout, &summary);
}

fn assert_borne_out(claim: Match, mut each_row: impl Iterator<Item = bool>) {
    match claim {
        Match::None => assert!(!each_row.any(|holds| holds)),
        Match::All => assert!(each_row.all(|holds| holds)),
        Match::Some => {}
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn of_conditions(rows in rows(), condition in condition()) {
        assert_eq!(wire::decode(&wire::encode(&condition), usize::MAX, "condition"), Ok(condition.clone()));
        with_summary(&rows, |_, summary| {
            assert_borne_out(condition.judge(summary), rows.iter().map(|row| condition.selects(&row::cells(row))));
            // Nor may a summary hide a row that would fail a write.
            let is_passed_over = |row: &Vec<Value>| condition.strictly_selects(&row::cells(row)) == Ok(false);
            assert!(condition.judge(summary) != Match::None || rows.iter().all(is_passed_over));
        });
    }

    /// Servers seal all that this lets them, so a judge that were only more cautious would refuse honest proofs.
    #[test]
    fn and_of_one_number_it_claims_all_that_is_true(number in number(), listed in vec(number(), 0..4), negated: bool) {
        let row = vec![0.into(), Value::Null, number, Value::Null];
        let among = Condition::among(NUMBER, listed);
        let condition = if negated { Condition::Not(among.into()) } else { among };
        let truth = if condition.selects(&row::cells(&row)) { Match::All } else { Match::None };
        with_summary(&[row], |_, summary| assert_eq!(condition.judge(summary), truth));
    }

    #[test]
    fn of_cursors(rows in rows(), at in rows(), sorts in vec((2..5u8, any::<bool>(), any::<bool>()), 0..4)) {
        let sort = |(column, descending, nulls_first)| Sort { column: ColumnId(column), descending, nulls_first };
        let order = Order(sorts.into_iter().map(sort).collect());
        let cursor = Cursor { position: order.position(&row::cells(&at[0])), order };
        for row in &rows {
            assert_eq!(cursor.reaches(&row::cells(row)), cursor.order.compare(row, &at[0]).is_le());
        }
        with_summary(&rows, |_, summary| {
            assert_borne_out(cursor.judge(summary), rows.iter().map(|row| cursor.reaches(&row::cells(row))));
        });
    }

    #[test]
    fn of_totals(rows in rows(), by in 0..5usize, measure in 0..7usize) {
        let group_by = [(NUMBER, Bucket::Value), (NUMBER, Bucket::Period(Period::Hour)), (NUMBER, Bucket::Band(vec![-1, 0, 3])), (TEXT, Bucket::Value)];
        let group_by = group_by.map(|(column, bucket)| Grouping { column, bucket });
        use Measure::*;
        let measure = [Count(NUMBER), Sum(NUMBER), Min(NUMBER), Max(NUMBER), Min(TEXT), Max(TEXT), Sum(UNSUMMARISED)][measure];
        let totals = Totals { group_by: group_by.get(by).into_iter().cloned().collect(), measures: vec![measure], ..Totals::default() };
        with_summary(&rows, |layout, summary| {
            assert_eq!(totals.follow_from(layout, summary), totals.of_summary(layout, summary).is_some());
            let Some(claimed) = totals.of_summary(layout, summary) else { return };
            let added = rows.iter().map(|row| totals.of_row(&row::cells(row))).reduce(|(key, mut group), (other_key, more)| {
                assert_eq!(key, other_key);
                group.merge(more);
                (key, group)
            });
            assert_eq!(Some(claimed), added);
        });
    }
}

#[test]
fn the_last_column_of_the_widest_table_has_bounds_too() {
    let last = ColumnId(127);
    let layout = Layout { slots: vec![Slot { column: last, nullable: false, bytes_kept: None, summed: false }] };
    let (mut bytes, mut summary) = (Vec::new(), Summary::default());
    layout.summarise(&[Cell::Int(7); 128], &mut bytes);
    layout.read(&mut Reader(&bytes), &mut summary).unwrap();
    assert_eq!(summary.bounds(last).map(|bounds| bounds.least), Some(Cell::Int(7)));
}
