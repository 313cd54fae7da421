//! A catalogue that was made without the schema reader cannot hold a constraint that nobody enforces either.

use troth_model::{
    Balance, Catalogue, Claim, ColumnId, Comparison, Condition, Expression, Figure, Measure, Rule, RuleKind, Table,
    TableId, system::keys,
};
use troth_testkit::TestChain;

const OWN: TableId = TableId(3);
const ID: ColumnId = ColumnId(2);

fn is_accepted(change: impl FnOnce(&mut Table)) -> bool {
    let mut tables = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)").catalogue().tables().to_vec();
    change(&mut tables[usize::from(OWN.0)]);
    Catalogue::decode(Catalogue::new(tables).bytes()).is_ok()
}

fn is_rule_accepted(kind: RuleKind) -> bool {
    is_accepted(|table| table.rules.push(Rule { name: "rule".into(), kind }))
}

fn balance(group: ColumnId, condition: Condition, measure: Option<Measure>) -> RuleKind {
    let figure = Expression::Column(ColumnId(0));
    let claim = Claim { left: figure.clone(), comparison: Comparison::Equal, right: figure };
    RuleKind::Balance(Balance { group_by: vec![group], figures: vec![Figure { condition, measure }], claim })
}

#[test]
fn a_rule_on_a_hidden_column_is_refused() {
    for (column, is_sound) in [(ID, true), (ColumnId::SINCE, false), (ColumnId::UNTIL, false)] {
        for rule in [
            RuleKind::Check(Condition::Not(Condition::IsNull(column).into())),
            RuleKind::OwnedBy(column),
            RuleKind::Unique(vec![column]),
            RuleKind::References { columns: vec![column], parent: OWN, parent_columns: vec![ID] },
            RuleKind::References { columns: vec![ID], parent: OWN, parent_columns: vec![column] },
            balance(column, Condition::TRUE, None),
            balance(ID, Condition::IsNull(column), None),
            balance(ID, Condition::TRUE, Some(Measure::Sum(column))),
        ] {
            assert_eq!(is_rule_accepted(rule.clone()), is_sound, "{rule:?}");
        }
        assert_eq!(is_accepted(|table| table.primary_key = vec![column]), is_sound);
        assert_eq!(is_accepted(|table| table.columns[column.index()].default = 1.into()), is_sound);
    }
    assert!(!is_accepted(|table| table.columns[ColumnId::UNTIL.index()].nullable = false));
}

#[test]
fn other_rules_that_validators_do_not_enforce_are_refused() {
    for rule in [
        // Revoking a key does not look for rows that refer to it.
        RuleKind::References { columns: vec![ID], parent: keys::TABLE, parent_columns: vec![keys::MEMBER] },
        RuleKind::References { columns: vec![ID], parent: TableId(9), parent_columns: vec![ID] },
        RuleKind::References { columns: vec![ID], parent: OWN, parent_columns: Vec::new() },
        RuleKind::OwnedBy(ColumnId(9)),
        balance(ID, Condition::TRUE, Some(Measure::Max(ID))),
    ] {
        assert!(!is_rule_accepted(rule.clone()), "{rule:?}");
    }
}
