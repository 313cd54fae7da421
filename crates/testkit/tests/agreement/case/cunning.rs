//! Pages that are true, but cut as no honest server would: along any columns, in any index, with any last row.

use super::Case;
use crate::coverage::Feature;
use troth_database::Budget;
use troth_model::{ColumnId, Cursor, Order, Query, Scan, Sort, Split, Value, proof::PieceHead, row};
use troth_testkit::forgery::Insider;
use troth_verify::{ScanResults, Verified};

impl Case {
    /// One verified reply to `query`. On small tables, where proving by brute force is quick, most are hostile.
    pub(super) fn page(&self, query: &Query) -> Verified<ScanResults> {
        let query = self.over_the_wire(query);
        let is_small = self.tables.iter().map(|table| table.known.len()).sum::<usize>() < 500;
        let is_plain = query.scans.iter().all(|scan| scan.after.len() < 6);
        let cunning = (is_small && is_plain && self.dice.percent(60)).then(|| self.cunning_page(&query)).flatten();
        let page = cunning.unwrap_or_else(|| self.test_chain.ask(&query));
        for (piece, scan) in page.pieces.iter().zip(&query.scans) {
            let table = self.test_chain.catalogue().table(scan.table).expect("it is declared");
            let mut used = table.ready_indexes().filter(|(index, _)| piece.cost.indexes >> index & 1 == 1);
            let is_partial = used.any(|(_, index)| index.condition.is_some());
            self.coverage.count(Feature::PiecesFromPartialIndexes, is_partial.into());
            self.coverage.count(Feature::PiecesFromSeveralIndexes, (piece.cost.indexes.count_ones() > 1).into());
        }
        page
    }

    /// A random head may promise what the rows do not bear out, so it gets a few tries.
    fn cunning_page(&self, query: &Query) -> Option<Verified<ScanResults>> {
        let mut test_chain = self.test_chain.clone();
        test_chain.budget = Budget::DEFAULT;
        let insider = Insider::new(&test_chain);
        let attempt = |_| {
            insider
                .check(
                    query,
                    &insider.prove_split(query, |scan| (self.any_head(&insider, scan), self.any_split(scan))).encode(),
                )
                .ok()
        };
        (0..4).find_map(attempt).inspect(|_| self.coverage.count(Feature::HostilePages, 1))
    }

    /// Deals the alternatives of one OR out among any indexes.
    fn any_split(&self, scan: &Scan) -> Option<Split> {
        let (dice, alternatives) = (&self.dice, scan.condition.alternatives());
        let indexes = self.test_chain.catalogue().table(scan.table).expect("it is declared").indexes.len();
        let conjunct = dice.some_of(1..=1, (0..alternatives.len()).filter(|&n| alternatives[n].len() > 1)).pop()?;
        let mut parts = dice.several(2..=3, || (dice.below(indexes) as u8, 0));
        for alternative in 0..alternatives[conjunct].len().min(Split::ALTERNATIVES_MAX) {
            let part = dice.below(parts.len());
            parts[part].1 |= 1 << alternative;
        }
        parts.retain(|&(_, taken)| taken != 0);
        Some(Split { conjunct: conjunct as u8, parts }).filter(|split| split.parts_of(&scan.condition).is_some())
    }

    fn any_head(&self, insider: &Insider, scan: &Scan) -> PieceHead {
        let dice = &self.dice;
        let rows = insider.rows(scan.table);
        let table = self.test_chain.catalogue().table(scan.table).expect("it is declared");
        let any_sort = || Sort {
            column: ColumnId(dice.below(table.columns.len() + 1) as u8),
            descending: dice.percent(50),
            nulls_first: dice.percent(50),
        };
        let place = |order: &Order| {
            let mut position = order.position(
                &rows.get(dice.below(rows.len() + 1)).map_or_else(Default::default, |values| row::cells(values)),
            );
            position
                .iter_mut()
                .filter(|_| dice.percent(5))
                .for_each(|value| *value = dice.pick(&[Value::Null, 0.into(), "".into()]));
            position
        };
        let end = dice.maybe(70, || {
            let order = match &scan.rows {
                Some(rows) if dice.percent(45) => rows.order.clone(),
                _ => Order(dice.several(0..=3, any_sort)),
            };
            Cursor { position: place(&order), order }
        });
        let last = scan.rows.as_ref().filter(|rows| rows.limit.is_some() && dice.percent(50)).map(|rows| {
            let mut position = place(&rows.order);
            position.truncate(dice.pick(&[0, 1, 9, 9]));
            position
        });
        PieceHead { index: dice.below(table.indexes.len()) as u8, end, last }
    }
}
