//! Decides in what order each scan's rows are asked for, and how many.

use troth_model::{Order, Rows, Sort, Table};

use super::Lowering;
use crate::{Formula, Plan, SortKey, Source};

pub fn want_rows(plan: &mut Plan, tables: &[&Table]) {
    // A constant decides nothing.
    plan.order.retain(|key| !matches!(key.by, Formula::Constant(_)));
    for (source, table) in plan.sources.iter_mut().zip(tables) {
        source.scan.rows = Some(Rows { order: Order::total([], table, source.scan.versions), limit: None });
    }
    // Without ORDER BY any order will do, but the server must not get to choose which rows a page shows.
    let order_matters = !plan.order.is_empty() || plan.limit.is_some() || plan.offset > 0 || !plan.windows.is_empty();
    if plan.aggregation.is_some() || !order_matters {
        return;
    }

    // DISTINCT keeps whichever copy of a row arrives first, and a server chooses that. So the copy's primary key must
    // not decide the row's place.
    if plan.distinct {
        let by_output = |output: &Formula| SortKey { by: output.clone(), descending: false, nulls_first: false };
        plan.order.extend(plan.outputs.iter().map(by_output));
        return;
    }

    let limit = plan.rows_needed().map(|rows| rows.max(1));
    let keeps_every_row = plan.filter == Formula::TRUE && plan.windows.is_empty();
    let orders: Vec<_> =
        plan.sources.iter().zip(tables).map(|(source, table)| order_within(&plan.order, source, table)).collect();
    match (&mut plan.sources[..], &orders[..]) {
        // If some of these rows are dropped later, the client asks for the next ones.
        ([first, ..], [Some(order), ..]) => {
            first.scan.rows = Some(Rows { order: order.clone(), limit });
            plan.read_in_order = true;
        }
        // With one key, every row that this scan finds has a partner, so only its first rows can be among the answer's.
        ([_, second], [_, Some(order)]) if keeps_every_row && !second.join.left && second.join.keys.len() == 1 => {
            second.scan.rows = Some(Rows { order: order.clone(), limit });
        }
        _ => {}
    }
    if plan.read_in_order && plan.sources.len() == 1 {
        plan.order.clear();
    } else {
        break_ties(plan, tables);
    }
}

/// `keys` as an order of one table's rows, if they are all plain columns of it.
fn order_within(keys: &[SortKey], source: &Source, table: &Table) -> Option<Order> {
    let sort = |key: &SortKey| {
        let column = Lowering(source.slots.clone()).cell(&key.by)?;
        Some(Sort { column, descending: key.descending, nulls_first: key.nulls_first })
    };
    Some(Order::total(keys.iter().map(sort).collect::<Option<Vec<_>>>()?, table, source.scan.versions))
}

/// Ends the client's order in every table's primary key, so that how the rows were cut into pieces decides nothing.
fn break_ties(plan: &mut Plan, tables: &[&Table]) {
    let mut sources: Vec<_> = plan.sources.iter().zip(tables).collect();
    // The key of a table that is asked for in order must come first, as it does in that scan.
    if !plan.read_in_order {
        sources.reverse();
    }
    for (source, table) in sources {
        plan.order.extend(Order::total([], table, source.scan.versions).0.into_iter().map(|sort| SortKey {
            by: Formula::Slot(source.slots.start + sort.column.index()),
            descending: sort.descending,
            nulls_first: sort.nulls_first,
        }));
    }
}
