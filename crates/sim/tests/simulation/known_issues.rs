//! Open bugs, by their ids in `journal/bugs/`. Each test asserts what should hold, and is expected to fail until that is so.

use crate::{SECOND, commit};
use std::time::Duration;
use troth_model::{Catalogue, Column, Rules, Table, Type, system};
use troth_sim::Simulation;

/// Whether a new note commits through server 0 within `limit`.
pub async fn commits_within(limit: Duration, simulation: &Simulation, id: i64) -> bool {
    tokio::select! {
        biased;
        _ = commit(simulation, 0, id) => true,
        () = simulation.wait(limit) => false,
    }
}

/// The links form a line, whose ends the quorum needs.
#[test]
#[should_panic(expected = "G35:")]
fn a_quorum_whose_members_need_two_relays_commits_a_write() {
    Simulation::run(1, 5, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(4).await;
        simulation.cut_between(&[0], &[2]).await;
        simulation.cut_between(&[1], &[3]).await;
        simulation.wait(12 * SECOND).await;
        assert!(commits_within(30 * SECOND, simulation, 2).await, "one relay is not enough for a ring");
        simulation.cut_between(&[0], &[3]).await;
        simulation.wait(12 * SECOND).await;
        assert!(commits_within(30 * SECOND, simulation, 3).await, "G35: the chain waits");
    });
}

#[test]
#[should_panic(expected = "G64:")]
fn the_fullest_catalogue_of_the_first_rules_can_be_upgraded() {
    let table = |number: usize, columns: usize| {
        let mut table = Table::new(&format!("table_{number}"));
        let id = table.add_column(Column::required("id", Type::Integer));
        (0..columns)
            .for_each(|column| _ = table.add_column(Column::required(&format!("c{column:062}"), Type::Integer)));
        table.set_primary_key(&[id], &[]);
        table
    };
    let (mut tables, of) =
        (system::tables().to_vec(), |tables: &[Table]| Catalogue::with_rules(Rules::V1, tables.into()));
    for columns in [100, 0] {
        while of(&tables).bytes().len() <= Catalogue::BYTES_MAX {
            tables.push(table(tables.len(), columns));
        }
        tables.pop();
    }
    assert!(of(&tables[..tables.len() / 2]).upgraded().is_some());
    let fullest = Catalogue::decode(of(&tables).bytes()).unwrap();
    assert!(fullest.upgraded().is_some(), "G64: it has no room for the tables of governance");
}
