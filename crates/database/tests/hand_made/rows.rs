//! Reads every row of the leader's state, and checks the schema's constraints by brute force.

use crate::{
    generator::{CHILDREN, PARENTS, TREE},
    network::Network,
};
use std::collections::BTreeMap;
use troth_model::{Ending, Receipt, TableId, Value, row, system};

/// A row's values by the names of their columns.
type Row = BTreeMap<String, Value>;

pub fn check_constraints(network: &Network) {
    let committed = receipts(network).into_iter().filter(|receipt| receipt.ending == Ending::Committed);
    let writers: BTreeMap<_, _> = committed.map(|receipt| (receipt.version.0, receipt.member)).collect();
    for row in [PARENTS, CHILDREN].into_iter().flat_map(|table| versions(network, table)) {
        for version in [&row["_since"], &row["_until"]].into_iter().filter_map(int) {
            assert_eq!(Some(writers[&version]), int(&row["owner"]), "another member wrote {row:?}");
        }
    }

    let [parents, children, tree] = [PARENTS, CHILDREN, TREE].map(|table| {
        let mut rows = versions(network, table);
        rows.retain(|row| row["_until"] == Value::Null);
        rows
    });
    for row in &parents {
        let meets_check = |n: i64| n != 3 && n.checked_mul(n).is_some_and(|square| square / (n - 3) != 16);
        assert!(int(&row["n"]).is_none_or(meets_check), "{row:?} fails its CHECK");
        let namesakes = parents.iter().filter(|other| other["name"] == row["name"]).count();
        assert!(row["name"] == Value::Null || namesakes == 1, "{row:?} is not unique");
    }
    let mut sums = BTreeMap::<_, i128>::new();
    for row in &children {
        let is_parent = |parent: &Row| parent["id"] == row["parent"] && parent["owner"] == row["owner"];
        assert!(row["parent"] == Value::Null || parents.iter().any(is_parent), "{row:?} has no parent");
        assert!(!row["name"].cell().bytes().unwrap().contains(&0), "{row:?} holds a NUL");
        *sums.entry(&row["parent"]).or_default() += i128::from(int(&row["n"]).unwrap_or(0));
    }
    assert!(sums.values().all(|sum| *sum >= 0), "a group is not solvent: {sums:?}");
    for row in &tree {
        let has_parent = tree.iter().any(|parent| parent["id"] == row["parent"]);
        assert!(row["parent"] == Value::Null || has_parent, "{row:?} has no parent");
    }
}

pub fn receipts(network: &Network) -> Vec<Receipt> {
    let table = network.leader.state.catalogue().table(system::receipts::TABLE).unwrap();
    let receipt =
        |bytes: &Vec<u8>| Receipt::from_row(network.header.network, &row::decode(table, bytes).unwrap()).unwrap();
    encoded_versions(network, system::receipts::TABLE).iter().map(receipt).collect()
}

fn versions(network: &Network, id: TableId) -> Vec<Row> {
    let table = network.leader.state.catalogue().table(id).unwrap();
    let named = |bytes: &Vec<u8>| {
        let names = table.columns.iter().map(|column| column.name.clone());
        names.zip(row::values(&row::decode(table, bytes).unwrap())).collect()
    };
    encoded_versions(network, id).iter().map(named).collect()
}

pub fn encoded_versions(network: &Network, id: TableId) -> Vec<Vec<u8>> {
    crate::versions::versions(&network.leader.state, &network.header, id)
}

fn int(value: &Value) -> Option<i64> {
    value.cell().int()
}
