//! A history in which some transaction ends for each reason. Its schema has every kind of type, index and rule, so its
//! root pins their encodings too.

use std::{env, sync::Arc};
use troth_client::TransactionBody;
use troth_database::Quota;
use troth_model::{
    ColumnId, Condition, Consent, Expression, Height, PublicKey, Range, Reads, Reason, Receipt, Rules, SecretKey,
    Statement, TableId, Value, system,
};
use troth_testkit::TestChain;

const SCHEMA: &str = "
    CREATE TYPE mood AS ENUM ('sad', 'glad');
    CREATE TABLE accounts (
        id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, balance BIGINT DEFAULT 0 CHECK (balance >= 0),
        name VARCHAR(5) UNIQUE, OWNED BY (owner));
    CREATE TABLE notes (
        id TEXT PRIMARY KEY, account BIGINT REFERENCES accounts, amount BIGINT, memo TEXT,
        CONSTRAINT solvent FOR EACH (account) CHECK (sum(amount) >= 0));
    CREATE TABLE typed (at TIMESTAMPTZ, flag BOOLEAN, mood mood, hash BYTEA, n BIGINT CHECK (9 / (n - 1) <> 0),
        PRIMARY KEY (at, flag, mood, hash));
    CREATE INDEX ON typed (month(at), interleave(magnitude(n), at));";
const ACCOUNTS: TableId = TableId(3);
const TYPED: TableId = TableId(5);
const MEMBER: u8 = 1;

pub struct History {
    pub test_chain: TestChain,
    pub receipts: Vec<Receipt>,
}

impl History {
    pub fn new() -> Self {
        let quota = |member| Quota { bytes: if member == 0 { 1 } else { 1 << 30 }, bytes_per_day: 1000 };
        // The pinned root is that of the released rules.
        let mut schema = troth_sql::Schema::with_rules(Rules::V1);
        schema.read(SCHEMA).unwrap();
        let store = Arc::new(troth_trie::MemoryStore::default());
        let test_chain =
            TestChain::found(schema.finish().with_quotas(), store, &env::temp_dir(), 64 << 20, |genesis| {
                genesis.add_quotas(quota)
            })
            .unwrap();
        let mut history = Self { test_chain, receipts: Vec::new() };
        history.break_constraints();
        history.pass_limits();
        history.write_by_hand();
        history.read_first();
        history.manage_keys();
        history.replace_a_key();
        ["committed", "over_quota"].into_iter().for_each(|code| history.send(code, &TestChain::key(0), Vec::new()));
        history
    }

    fn break_constraints(&mut self) {
        let typed = r"INSERT INTO typed VALUES ('2026-03-01', true, 'glad', '\x01ff', 0)";
        self.sql("committed", "INSERT INTO accounts VALUES (1, 1, 10, 'one'); INSERT INTO notes VALUES ('long', 1, 0)");
        self.sql("committed", typed);
        self.sql("unique_violation", typed);
        self.sql("unique_violation", "INSERT INTO accounts VALUES (1, 1)");
        self.sql("unique_violation", "INSERT INTO accounts VALUES (2, 1, 0, 'one')");
        self.sql("check_violation", "UPDATE accounts SET balance = balance - 11");
        self.sql("not_owner", "INSERT INTO accounts VALUES (2, 2)");
        self.sql("missing_parent", "INSERT INTO notes VALUES ('b', 8)");
        self.sql("still_referenced", "DELETE FROM accounts");
        self.sql("group_violation", "INSERT INTO notes VALUES ('b', 1, -5)");
        self.sql("guard_failed", "ASSERT (SELECT name FROM accounts WHERE id = 1) = 'two'");
        self.sql("undefined_value", "UPDATE accounts SET balance = balance + 9223372036854775807");
        self.sql("undefined_value", "UPDATE typed SET n = 1 / n");
        self.sql("undefined_condition", "DELETE FROM typed WHERE 1 / n = 1");
        self.sql(
            "undefined_guard",
            "ASSERT (SELECT count(*) FROM typed) / (SELECT count(*) FROM typed WHERE n = 1) = 1",
        );
        self.sql("undefined_constraint", "UPDATE typed SET n = 1");
    }

    fn pass_limits(&mut self) {
        self.sql("index_key_too_large", &format!("INSERT INTO notes VALUES ('{}')", "k".repeat(600)));
        self.sql("row_too_large", &format!("INSERT INTO notes VALUES ('b', 1, 0, '{}')", "m".repeat(70_000)));
        let copy = "UPDATE notes SET amount = amount + 1;".repeat(2000);
        self.sql("too_much_work", &format!("INSERT INTO notes VALUES ('b', 1, 0, '{}'); {copy}", "m".repeat(60_000)));
    }

    /// Statements that SQL would refuse to make.
    fn write_by_hand(&mut self) {
        let account = |owner: Value, name: Value| Statement::Insert {
            table: ACCOUNTS,
            rows: vec![vec![5.into(), owner, 0.into(), name]],
        };
        let set = |table, column, value: Value| Statement::Update {
            table,
            set: vec![(ColumnId(column), Expression::Value(value))],
            condition: Condition::TRUE,
        };
        for (code, statement) in [
            ("unknown_table", Statement::Delete { table: TableId(999), condition: Condition::TRUE }),
            ("system_table", Statement::Delete { table: system::receipts::TABLE, condition: Condition::TRUE }),
            ("wrong_column_count", Statement::Insert { table: ACCOUNTS, rows: vec![vec![5.into()]] }),
            ("unsettable_column", set(ACCOUNTS, 0, 0.into())),
            ("not_null", account(Value::Null, Value::Null)),
            ("wrong_type", account("one".into(), Value::Null)),
            ("wrong_type", set(TYPED, 4, 9.into())),
            ("text_too_long", account(1.into(), "sixsix".into())),
            ("nul_in_text", account(1.into(), "a\0b".into())),
        ] {
            self.send(code, &TestChain::key(MEMBER), vec![statement]);
        }
    }

    fn read_first(&mut self) {
        let read = |height, table| TransactionBody {
            stamped_at: None,
            meaning: Default::default(),
            computed_insert: None,
            reads: Some(Reads {
                height: Height(height),
                ranges: vec![Range { table, condition: Condition::TRUE, last: None }],
            }),
            statements: Vec::new(),
        };
        self.send("conflict", &TestChain::key(MEMBER), read(1, ACCOUNTS));
        self.send("conflict", &TestChain::key(MEMBER), read(1, system::headers::TABLE));
        self.send("future_read", &TestChain::key(MEMBER), read(9999, ACCOUNTS));
    }

    fn manage_keys(&mut self) {
        let staff = SecretKey::from_seed([100; 32]);
        let revoke = format!("REVOKE KEY '{}'", staff.public());
        let network = self.test_chain.network.id;
        let grant = |key: &SecretKey, name: &str| Statement::Authorise {
            key: key.public(),
            name: name.into(),
            proof: key.prove_possession(network, MEMBER.into()),
        };
        let unproven = |key| Statement::Authorise { key, name: "Ana".into(), proof: staff.sign(b"") };
        let own = TestChain::key(MEMBER);
        self.send("key_name_too_long", &own, vec![grant(&staff, &"n".repeat(300))]);
        self.send("weak_key", &own, vec![unproven(PublicKey([0; 32]))]);
        self.send("key_not_proven", &own, vec![unproven(staff.public())]);
        self.send("committed", &own, vec![grant(&staff, "Ana")]);
        self.send("key_taken", &own, vec![grant(&staff, "Ana")]);
        self.send("not_member_key", &staff, self.test_chain.statements(&revoke));
        self.sql("committed", &revoke);
        self.sql("not_staff_key", &revoke);
        self.send("key_revoked", &own, vec![grant(&staff, "Ana")]);

        // The revoked key does not count towards the limit.
        let seed = |n: u32| std::array::from_fn(|byte| if byte < 4 { n.to_le_bytes()[byte] } else { 7 });
        let grants =
            Vec::from_iter((0..=system::keys::STAFF_KEYS_MAX).map(|n| grant(&SecretKey::from_seed(seed(n)), "Ben")));
        // Each signature is charged for, so one transaction cannot make validators check this many.
        self.send("too_much_work", &own, grants[1..].to_vec());
        grants[1..].chunks(250).for_each(|some| self.send("committed", &own, some.to_vec()));
        self.send("too_many_keys", &own, grants[..1].to_vec());
    }

    fn replace_a_key(&mut self) {
        let (network, old, new) =
            (self.test_chain.network.id, TestChain::key(2).public(), TestChain::key(200).public());
        let replace = |members| {
            let consents =
                (0..members).map(|member| Consent::new(&TestChain::key(member), network, old, new)).collect();
            Statement::Replace { old, new, consents }
        };
        let own = TestChain::key(MEMBER);
        self.send("too_few_consents", &own, vec![replace(26)]);
        self.send("replacement_not_alone", &own, vec![replace(27), replace(27)]);
        self.send("committed", &own, vec![replace(27)]);
        self.send("not_own_key", &own, vec![replace(27)]);
    }

    pub fn sql(&mut self, code: &str, sql: &str) {
        self.send(code, &TestChain::key(MEMBER), self.test_chain.statements(sql));
    }

    /// Runs one transaction in a block of its own. `code` is the reason that it must end for, or "committed".
    pub fn send(&mut self, code: &str, key: &SecretKey, intent: impl Into<TransactionBody>) {
        let transaction = self.test_chain.sign(key, intent);
        assert_eq!(self.test_chain.commit(std::slice::from_ref(&transaction)), []);
        let receipt = self.test_chain.receipt(transaction.id()).unwrap();
        assert_eq!(receipt.ending.reason().map_or("committed", Reason::code), code, "{receipt:?}");
        self.receipts.push(receipt);
    }
}
