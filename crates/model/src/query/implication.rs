//! Whether one condition implies another, which decides whether a partial index holds every row that a scan asks for.
//!
//! A wrong "yes" would let a server hide rows, while a wrong "no" only passes an index over. So the reasoning is simple and
//! incomplete. It is about a condition being *true* or being *false*, and never "not true", so that SQL's unknown cannot
//! slip through a NOT. Execution chooses indexes by it, so it is part of the rules.

use crate::{Cell, Comparison, Condition, Value, row::Cells};
use std::cmp::Ordering;

/// The values of a longer list are not tried one by one.
const LISTED_MAX: usize = 16;

/// A set of the nodes of the conclusion, with a bit for each in post-order.
type Nodes = u64;

/// A condition, and the truth that it has or is to have.
type Fact<'a> = (&'a Condition, bool);

impl Condition {
    /// Whether this is sure to be true of every row of which all the `premises` are true.
    ///
    /// It must have at most 64 nodes. The time grows with its size times that of the premises.
    pub fn follows_from(&self, premises: &[&Self]) -> bool {
        let mut known = premises.iter().fold(0, |known, premise| known | implied_nodes((premise, true), self));
        close((self, true), None, &mut known, &mut 1)
    }
}

/// The nodes of `conclusion` that have the truth required of them wherever the premise holds.
fn implied_nodes((premise, truth): Fact, conclusion: &Condition) -> Nodes {
    let of_part = |part| implied_nodes((part, truth), conclusion);
    let (mut known, atom) = match (premise, truth) {
        (Condition::Not(inner), _) => return implied_nodes((inner, !truth), conclusion),
        (Condition::Or(parts), true) | (Condition::And(parts), false) => {
            return parts.iter().fold(Nodes::MAX, |common, part| common & of_part(part));
        }
        (Condition::And(parts), true) | (Condition::Or(parts), false) => {
            (parts.iter().fold(0, |all, part| all | of_part(part)), None)
        }
        atom => (0, Some(atom)),
    };
    close((conclusion, true), atom, &mut known, &mut 1);
    known
}

/// Adds to `known` the nodes that follow from `atom` or from their children, and says whether this node is known.
fn close((node, truth): Fact, atom: Option<Fact>, known: &mut Nodes, next_bit: &mut Nodes) -> bool {
    let mut count =
        |parts: &[Condition]| parts.iter().filter(|part| close((part, truth), atom, known, next_bit)).count();
    let follows = match (node, truth) {
        (Condition::And(parts), true) | (Condition::Or(parts), false) => count(parts) == parts.len(),
        (Condition::Or(parts), true) | (Condition::And(parts), false) => count(parts) > 0,
        (Condition::Not(inner), _) => close((inner, !truth), atom, known, next_bit),
        wanted => atom.is_some_and(|atom| atom_implies(atom, wanted)),
    };
    *known |= if follows { *next_bit } else { 0 };
    let is_known = *known & *next_bit != 0;
    *next_bit <<= 1;
    is_known
}

fn atom_implies(given: Fact, wanted: Fact) -> bool {
    use Condition::{Compare, In, IsNull, Like};
    let (Compare(column, ..) | In(column, _) | IsNull(column) | Like(column, _)) = *given.0 else {
        return given == wanted;
    };
    if !matches!(wanted.0, Compare(other, ..) | In(other, _) | IsNull(other) | Like(other, _) if *other == column) {
        return false;
    }
    let holds_at =
        |value: &Value| wanted.0.truth(&Cells::from_elem(value.cell(), column.index() + 1)) == Some(wanted.1);
    match (given, wanted) {
        _ if given == wanted => true,
        // Matching a pattern against a stranger's long text would be slow.
        (_, (Like(..), _)) => false,
        ((Compare(_, comparison, value), truth), _) if orderings(*comparison, truth) == [false, true, false] => {
            holds_at(value)
        }
        ((In(_, values), true), _) if values.len() <= LISTED_MAX => {
            values.iter().filter(|value| **value != Value::Null).all(holds_at)
        }
        // A NULL makes each of these unknown, except that it is not among no values at all.
        ((In(_, values), _), (IsNull(_), false)) => !values.is_empty(),
        ((Compare(..) | Like(..), _), (IsNull(_), false)) => true,
        ((Compare(_, has, bound), truth), (Compare(_, needs, limit), wanted_truth)) if limit.cell() != Cell::Null => {
            let has @ [has_less, _, has_greater] = orderings(*has, truth);
            // How a value that meets the first comparison can stand to the limit of the second.
            let possible = match bound.cell().cmp(&limit.cell()) {
                Ordering::Equal => has,
                Ordering::Less => [true, has_greater, has_greater],
                Ordering::Greater => [has_less, has_less, true],
            };
            possible
                .into_iter()
                .zip(orderings(*needs, wanted_truth))
                .all(|(is_possible, suffices)| suffices || !is_possible)
        }
        _ => false,
    }
}

/// Whether the comparison has `truth` for a lesser, an equal and a greater value.
fn orderings(comparison: Comparison, truth: bool) -> [bool; 3] {
    [Ordering::Less, Ordering::Equal, Ordering::Greater].map(|ordering| comparison.holds(ordering) == truth)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ColumnId, Expression, row};
    use Comparison::*;
    use Condition::*;
    use proptest::prelude::*;

    const A: ColumnId = ColumnId(0);
    const B: ColumnId = ColumnId(1);

    /// Every value that the conditions below can tell from the others.
    fn values() -> Vec<Value> {
        let texts = ["", "a", "ab", "b"].map(Value::from);
        [Value::Null].into_iter().chain((-1..=5).map(Value::Int)).chain(texts).collect()
    }

    fn atoms(column: ColumnId) -> Vec<Condition> {
        let constants = [Value::Null, 0.into(), 2.into(), 4.into(), "a".into()];
        let mut atoms = vec![IsNull(column), Like(column, "a%".into()), Like(column, "%b".into())];
        for comparison in [Less, LessOrEqual, Equal, NotEqual, GreaterOrEqual, Greater] {
            atoms.extend(constants.iter().map(|value| Compare(column, comparison, value.clone())));
            atoms.push(Formula(Expression::Column(column), comparison, Expression::Column(B)));
        }
        let subset = |bits: usize| (0..4).filter(|n| bits >> n & 1 == 1).map(|n| constants[n].clone()).collect();
        atoms.extend((0..16).map(|bits| Condition::among(column, subset(bits))));
        atoms
    }

    fn assert_is_sound(premise: &Condition, conclusion: &Condition) {
        if conclusion.follows_from(&[premise]) {
            for row in values().into_iter().flat_map(|a| values().into_iter().map(move |b| [a.clone(), b])) {
                let row = row::cells(&row);
                assert!(!premise.selects(&row) || conclusion.selects(&row), "{premise:?}, {conclusion:?}, {row:?}");
            }
        }
    }

    #[test]
    fn no_atom_implies_another_that_some_row_tells_it_from() {
        let both_ways = |atom: Condition| [Not(atom.clone().into()), atom];
        let all = Vec::from_iter([A, B].into_iter().flat_map(atoms).flat_map(both_ways));
        all.iter().for_each(|premise| all.iter().for_each(|conclusion| assert_is_sound(premise, conclusion)));
    }

    fn conditions() -> impl Strategy<Value = Condition> {
        prop::sample::select([atoms(A), atoms(A), atoms(B)].concat()).prop_recursive(3, 12, 3, |part| {
            let parts = || prop::collection::vec(part.clone(), 0..=3);
            prop_oneof![parts().prop_map(And), parts().prop_map(Or), part.clone().prop_map(|part| Not(part.into()))]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(10_000))]

        #[test]
        fn an_implication_holds_for_every_row(premise in conditions(), conclusion in conditions()) {
            assert_is_sound(&premise, &conclusion);
            assert!(conclusion.follows_from(&[&And(vec![premise, conclusion.clone()])]));
        }
    }

    #[test]
    fn the_usual_implications_are_found() {
        let is = |column, comparison, n: i64| Compare(column, comparison, n.into());
        let list = |values: &[i64]| Condition::among(A, values.iter().map(|&n| n.into()).collect());
        for (premise, conclusion) in [
            (is(A, Greater, 5), is(A, GreaterOrEqual, 3)),
            (Not(is(A, LessOrEqual, 5).into()), is(A, Greater, 5)),
            (is(A, Less, 0), is(A, NotEqual, 0)),
            (is(A, NotEqual, 0), Not(IsNull(A).into())),
            (list(&[1, 2]), list(&[1, 2, 3])),
            (Or(vec![is(A, Equal, 1), is(A, Equal, 3)]), list(&[1, 2, 3])),
            (And(vec![is(B, Equal, 1), is(A, Equal, 3)]), Or(vec![And(vec![list(&[3]), is(B, Less, 2)]), IsNull(B)])),
        ] {
            assert!(conclusion.follows_from(&[&premise]), "{premise:?}, {conclusion:?}");
        }
    }
}
