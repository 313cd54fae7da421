//! Random transactions. Enough of them are sound that the tables fill, and the rest meet those rows.

use crate::generator::{CHILDREN, Generator};
use rand::RngExt;
use std::collections::BTreeMap;
use troth_database::Allowance;
use troth_model::{
    Claim, Column, ColumnId, Condition, Figure, Guard, Hash, Height, Range, Reads, SecretKey, Signature,
    SignedTransaction, Statement, TableId, Timestamp, Transaction, Type, Value,
};

/// The first keys are the members' own. The others are strangers' until a member grants them.
pub const MEMBERS: usize = 2;
const KEYS: usize = 8;

pub fn key(number: usize) -> SecretKey {
    SecretKey::from_seed([number as u8; 32])
}

impl Generator {
    /// Its signature is blank, since signatures are checked before a block is executed.
    pub fn transaction(&mut self, network: Hash) -> SignedTransaction {
        let signer = if self.one_in(10) { self.below(KEYS) } else { self.below(MEMBERS) };
        let member = (signer % MEMBERS) as i64;
        let transaction = Transaction {
            signer: key(signer).public(),
            salt: self.rng.random(),
            expiry: Timestamp(if self.one_in(30) { self.int() as u64 } else { 1000 }),
            reads: self.one_in(6).then(|| self.reads()),
            statements: self.many(3, |generator| generator.statement(network, member)),
        };
        transaction.signed_with(network, |_| Signature([0; 64]))
    }

    /// Often too small for all the candidates.
    pub fn allowance(&mut self) -> Allowance {
        Allowance { block: 1 << (14 + self.below(9)), member: 1 << (13 + self.below(9)), used: BTreeMap::new() }
    }

    fn reads(&mut self) -> Reads {
        let range = |generator: &mut Self| Range {
            table: generator.table(),
            condition: generator.condition(2),
            last: generator.one_in(2).then(|| generator.cursor()),
        };
        Reads { height: Height(self.below(self.height as usize + 1) as u64), ranges: self.many(2, range) }
    }

    fn statement(&mut self, network: Hash, member: i64) -> Statement {
        let table = self.table();
        match self.below(20) {
            0..11 => Statement::Insert { table, rows: self.many(2, |generator| generator.row(table, member)) },
            11..15 => {
                let set = self.many(2, |generator| (generator.column(), generator.expression(1)));
                Statement::Update { table, set, condition: self.choice_of_rows(table, member) }
            }
            15..17 => Statement::Delete { table, condition: self.choice_of_rows(table, member) },
            17 => Statement::Guard(self.guard()),
            18 => {
                let key = key(self.below(KEYS));
                Statement::Authorise {
                    key: key.public(),
                    name: "staff".into(),
                    proof: key.prove_possession(network, member),
                }
            }
            _ => Statement::Revoke { key: key(self.below(KEYS)).public() },
        }
    }

    fn row(&mut self, table: TableId, member: i64) -> Vec<Value> {
        let Some(table) = self.catalogue.table(table).cloned().filter(|_| !self.one_in(60)) else {
            return self.many(300, Self::value);
        };
        let cell = |column: &Column| match column.kind {
            _ if self.one_in(80) => self.value(),
            _ if column.name == "owner" => member.into(),
            _ if column.nullable && self.one_in(2) => Value::Null,
            Type::Text { .. } | Type::Bytes => Value::Bytes(self.bytes(column.kind != Type::Bytes)),
            _ => self.int().into(),
        };
        table.declared().iter().map(cell).collect()
    }

    /// Mostly narrowed to one id among the member's own rows, or few writes would commit.
    fn choice_of_rows(&mut self, table: TableId, member: i64) -> Condition {
        let condition = self.condition(2);
        if self.one_in(4) {
            return condition;
        }
        let id = if table == CHILDREN { 3 } else { 2 };
        let is_own = Condition::equal(ColumnId(id + 1), member.into());
        Condition::And(vec![is_own, condition, Condition::equal(ColumnId(id), self.int().into())])
    }

    fn guard(&mut self) -> Guard {
        let figure = |generator: &mut Self| {
            let measure = (!generator.one_in(4)).then(|| generator.measure());
            (generator.table(), Figure { condition: generator.condition(2), measure })
        };
        let claim = Claim { left: self.expression(2), comparison: self.comparison(), right: self.expression(2) };
        Guard { figures: self.many(3, figure), claim }
    }
}
