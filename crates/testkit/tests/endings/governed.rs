//! A history in which some transaction ends for each reason that only proposals can give. The golden chains pin how
//! those are stored.

use crate::history::History;
use troth_model::{
    Announcement, Approval, Capacity, Change, ColumnId, Condition, Ending, EpochChange, Erasability, Erasure,
    Governance, Hash, Height, Quota, Range, Reads, Reason, Rules, SchemaChange, SchemaEdit, Site, Statement, TableId,
    Timestamp, Transaction, WitnessList,
};
use troth_testkit::TestChain;

impl History {
    pub fn governed() -> Self {
        let mut history = Self { test_chain: TestChain::new(""), receipts: Vec::new() };
        let nothing = Hash::default();
        history.govern("no_governance", Governance::Enact { proposal: nothing });

        let mut schema = troth_sql::Schema::new();
        schema.read("CREATE TABLE log (id BIGINT PRIMARY KEY); REVOKE DELETE ON log FROM PUBLIC").unwrap();
        let catalogue = schema.finish().with_quotas_and_governance();
        let store = std::sync::Arc::new(troth_trie::MemoryStore::default());
        history.test_chain = TestChain::found(catalogue, store, &std::env::temp_dir(), 64 << 20, |genesis| {
            genesis.add_quotas(|member| {
                if member == 39 { Quota { bytes: 20_000, bytes_per_day: 1 } } else { Quota::UNREACHABLE }
            })
        })
        .unwrap();
        history.leave_a_scope();
        history.propose_badly();
        history.change_the_servers_badly();
        history.erase_badly();
        history.write_by_an_old_schema();
        history.propose_a_bad_schema();
        history.sql("unknown_proposal", &format!("ENACT '{nothing}'"));
        history.sql("proposal_not_alone", &format!("APPROVE '{nothing}'; ENACT '{nothing}'"));

        let raise = || vec![Change::SetQuota { member: 2, quota: Quota::RESERVE }];
        let [first, second] = [history.approved(raise()), history.approved(raise())];
        history.sql("committed", &format!("ENACT '{second}'"));
        history.sql("already_enacted", &format!("ENACT '{second}'"));
        history.sql("proposal_superseded", &format!("ENACT '{first}'"));
        let other = Approval::new(&TestChain::key(2), second);
        history.sql("invalid_approval", &format!("APPROVE '{first}' SIGNED BY '{other}'"));
        let unapproved = history.propose("committed", raise()).unwrap();
        history.sql("too_few_approvals", &format!("ENACT '{unapproved}'"));

        let capacity = |bytes| Change::SetCapacity(Capacity { disk_bytes: bytes, memory_bytes: bytes });
        history.propose("over_capacity", vec![capacity(1)]);
        history.propose("capacity_has_changed", vec![capacity(1), capacity(2)]);

        let most = history.approved((8..40).map(|member| Change::DropMember { member }).collect());
        history.sql("committed", &format!("ENACT '{most}'"));
        history.propose("no_member_left", (0..8).map(|member| Change::DropMember { member }).collect());
        history.test_chain.commit_at(Timestamp(2 * TestChain::FOUNDED.0), &[]);
        history.sql("proposal_expired", &format!("ENACT '{first}'"));
        history.fill_the_committee();
        history.read_long_before_writing();
        history
    }

    fn leave_a_scope(&mut self) {
        self.sql("write_revoked", "DELETE FROM log");
        let staff = TestChain::key(77);
        let (key, proof) = (staff.public(), staff.prove_possession(self.test_chain.network.id, 39));
        let mut sql =
            |code, signer, sql: &str| self.send(code, &TestChain::key(signer), self.test_chain.statements(sql));
        sql("committed", 39, &format!("GRANT KEY '{key}' TO 'Ana' WITH PROOF '{proof}' FOR UPDATE"));
        sql("write_out_of_scope", 77, "DELETE FROM log");
        sql("statement_out_of_scope", 77, &format!("REVOKE KEY '{key}'"));
        sql("committed", 39, &format!("ALTER KEY '{key}' QUOTA 1 PERCENT"));
        sql("key_over_quota", 77, "DELETE FROM log");
        sql("committed", 39, &format!("ALTER KEY '{key}' VALID UNTIL '2000-01-01'"));
        sql("key_expired", 77, "DELETE FROM log");
        let scope = troth_model::KeyScope { quota_percent: Some(0), ..Default::default() };
        self.send("invalid_scope", &TestChain::key(39), vec![Statement::SetScope { key, scope }]);
    }

    fn erase_badly(&mut self) {
        let create =
            "PROPOSE 'People' AS $$ CREATE TABLE people (id INT PRIMARY KEY, name TEXT, note TEXT, code TEXT UNIQUE);
            ALTER TABLE people ALTER name SET ERASABLE $$";
        let Statement::Govern(Governance::Propose { changes, .. }) = self.test_chain.statements(create).remove(0)
        else {
            unreachable!("it is a proposal")
        };
        let id = self.approved(changes);
        self.sql("committed", &format!("ENACT '{id}'"));
        let (table, erase) =
            (self.test_chain.catalogue().find("people").unwrap().0, "ERASE name FROM people WHERE id = 1");
        let (note, code) = (ColumnId(4), ColumnId(5));
        let erasure = Erasure { table, columns: vec![note], condition: Condition::TRUE };
        self.send("not_erasable", &TestChain::key(1), vec![Statement::Erase(erasure)]);
        let edits = vec![SchemaEdit::AllowErasure { table, column: code, erasability: Erasability::ByProposal }];
        let change = SchemaChange { base: self.test_chain.catalogue().schema_hash(), edits };
        self.propose("erasure_against_rule", vec![Change::Schema(change)]);
        self.sql("invalid_erasure", &format!("DELETE FROM people; {erase}"));
        self.sql("committed", "INSERT INTO people VALUES (1, 'Ana')");
        self.sql("committed", erase);
        self.test_chain.commit_at(self.test_chain.header().time.after(std::time::Duration::from_secs(60)), &[]);
        self.sql("erasure_window_closed", erase);
    }

    fn read_long_before_writing(&mut self) {
        for (rules, code) in [(Rules::V2, "too_much_work"), (Rules::NEWEST, "reads_too_old")] {
            let mut schema = troth_sql::Schema::with_rules(rules);
            schema.read("CREATE TABLE t (id BIGSERIAL PRIMARY KEY, s TEXT)").unwrap();
            self.test_chain = TestChain::with_catalogue(schema.finish());
            let scan = self.test_chain.statements(&format!("DELETE FROM t WHERE s LIKE '%{}b%'", "a".repeat(50)));
            let [Statement::Delete { table, condition }] = &scan[..] else { panic!("{scan:?}") };
            let range = Range { table: *table, condition: condition.clone(), last: None };
            let insert = format!("INSERT INTO t (s) VALUES ('{}');", "a".repeat(4000)).repeat(25);
            (0..10).for_each(|_| self.sql("committed", &insert));

            let now = self.test_chain.header().height;
            // Only the first is short of work because of others' writes.
            for (code, height, ranges, statements) in [
                (code, Height(0), 1, Vec::new()),
                ("committed", now, 1, Vec::new()),
                ("too_much_work", now, 1, scan.clone()),
                ("too_much_work", now, 5000, scan.clone()),
            ] {
                let reads = Some(Reads { height, ranges: vec![range.clone(); ranges] });
                let unsigned =
                    Transaction { reads, ..self.test_chain.sign(&TestChain::key(1), statements).transaction() };
                let signed = unsigned.sign(self.test_chain.network.id, &TestChain::key(1));
                assert_eq!(self.test_chain.commit(std::slice::from_ref(&signed)), []);
                let receipt = self.test_chain.receipt(signed.id()).unwrap();
                assert_eq!(receipt.ending.reason().map_or("committed", Reason::code), code);
                assert_eq!(matches!(receipt.ending, Ending::Aborted(_)), code == "reads_too_old");
                self.receipts.push(receipt);
            }
        }
    }

    fn propose_badly(&mut self) {
        let drop = |member| Change::DropMember { member };
        let add = |member, bytes| Change::AddMember {
            member,
            key: TestChain::key(99).public(),
            quota: Quota { bytes, bytes_per_day: 1 },
        };
        for title in [String::new(), "t".repeat(257), "a\0b".into()] {
            self.govern("invalid_title", Governance::Propose { title, changes: vec![drop(2)] });
        }
        self.propose("wrong_change_count", Vec::new());
        self.propose("wrong_change_count", (0..33).map(drop).collect());
        self.propose("member_named_twice", vec![drop(2), add(2, 1)]);
        self.propose("invalid_quota", vec![add(40, u64::MAX)]);
        self.propose("key_taken", vec![add(40, 1), add(41, 1)]);
        self.propose("member_number_taken", vec![add(2, 1)]);
        self.propose("unknown_member", vec![drop(40)]);
    }

    fn fill_the_committee(&mut self) {
        let key =
            |n: u8| troth_model::SecretKey::from_seed(troth_model::digest(troth_model::Domain::Draw, &[n]).0).public();
        let mut keys = Vec::from_iter((0..=u8::MAX).map(key));
        keys.sort();
        let catalogue = troth_sql::Schema::new().finish().with_quotas_and_governance();
        let store = std::sync::Arc::new(troth_trie::MemoryStore::default());
        TestChain::load(catalogue, store.clone(), &std::env::temp_dir(), |genesis| {
            genesis.add_quotas(|_| Quota::UNREACHABLE)
        })
        .unwrap();
        self.test_chain = TestChain::open_with_stored_committee(store, troth_model::Committee(keys));
        let added = vec![TestChain::newcomer_key(0).public()];
        self.propose("too_many_servers", vec![Change::Epoch(EpochChange { added, ..EpochChange::default() })]);
    }

    fn change_the_servers_badly(&mut self) {
        let validators = self.test_chain.network.founding.committee.0.clone();
        let newcomer = TestChain::newcomer_key(0).public();
        let change = |added: &[_], dropped: &[_], rules| {
            vec![Change::Epoch(EpochChange { added: added.into(), dropped: dropped.into(), rules })]
        };
        self.propose("server_named_twice", change(&[newcomer], &[newcomer], None));
        self.propose("unknown_server", change(&[], &[newcomer], None));
        self.propose("too_many_dropped", change(&[], &validators[..4], None));
        let site = |name: &str| vec![Change::SetSite(Site { server: validators[0], name: name.into() })];
        self.propose("invalid_site", site(""));
        let [earlier, later] = ["a", "b"].map(|name| self.approved(site(name)));
        self.sql("committed", &format!("ENACT '{later}'"));
        self.sql("site_has_changed", &format!("ENACT '{earlier}'"));
        let list = |keys: &[_], tolerated| vec![Change::SetWitnesses(WitnessList { keys: keys.into(), tolerated })];
        self.propose("invalid_witnesses", list(&[newcomer, newcomer], 5));
        self.propose("witness_bound", list(&[newcomer], 3));
        self.propose("witnesses_have_changed", [list(&[], 0), list(&[], 0)].concat());
        self.propose("older_rules", change(&[], &[], Some(1)));
        let announcement = Announcement { url: None, peer_address: None, rules: 2, incarnation: None };
        self.govern("not_server_key", Governance::Announce { announcement, last_at: None });

        let unready = self.approved(change(&[newcomer], &[], None));
        self.sql("server_not_ready", &format!("ENACT '{unready}'"));
        let unknown_rules = self.approved(change(&[], &[], Some(u16::MAX)));
        self.sql("too_few_servers_ready", &format!("ENACT '{unknown_rules}'"));
        let same = self.approved(change(&[], &[], Some(Rules::NEWEST.version)));
        self.sql("committed", &format!("ENACT '{same}'"));
        self.sql("epoch_has_ended", &format!("ENACT '{unready}'"));
    }

    fn write_by_an_old_schema(&mut self) {
        let catalogue = self.test_chain.catalogue();
        let change = troth_sql::change_of_schema("ALTER TABLE log RENAME id TO n", catalogue, troth_sql::Zone::Utc);
        let mut insert = troth_client::TransactionBody::from(self.test_chain.statements("INSERT INTO log VALUES (1)"));
        insert.meaning.planned_at = Some(catalogue.altered_at());
        let id = self.approved(vec![Change::Schema(change.unwrap())]);
        self.sql("committed", &format!("ENACT '{id}'"));
        self.send("table_altered", &TestChain::key(1), insert);
    }

    fn propose_a_bad_schema(&mut self) {
        let edit = |history: &Self, sql: &str| {
            let mut schema = troth_sql::Schema::new();
            schema.read(sql).unwrap();
            let id = TableId(history.test_chain.catalogue().tables().len() as u16);
            SchemaEdit::CreateTable { id, table: schema.finish().tables().last().unwrap().clone() }
        };
        let change = |history: &Self, edit| {
            vec![Change::Schema(SchemaChange { base: history.test_chain.catalogue().hash(), edits: vec![edit] })]
        };
        let create = |history: &Self, n: usize, bytes: usize| {
            let sql = format!("CREATE TABLE t{n} (id INT PRIMARY KEY, memo TEXT DEFAULT '{}')", "x".repeat(bytes));
            change(history, edit(history, &sql))
        };
        let first = TableId(self.test_chain.catalogue().tables().len() as u16);
        let outdated = create(self, 99, 0);
        self.propose("proposal_too_large", create(self, 0, 62_000));
        for n in 0..17 {
            let id = self.approved(create(self, n, 60_000));
            self.sql("committed", &format!("ENACT '{id}'"));
        }
        self.propose("schema_too_large", create(self, 17, 60_000));
        self.propose("schema_has_changed", outdated);
        self.propose("name_taken", create(self, 0, 0));
        self.propose("index_needed", change(self, SchemaEdit::DropIndex { table: first, index: 0 }));
        self.propose("invalid_schema_edit", change(self, SchemaEdit::DropIndex { table: TableId(0), index: 1 }));
    }

    fn approved(&mut self, changes: Vec<Change>) -> Hash {
        let proposal = self.propose("committed", changes).unwrap();
        let relayed = (0..27).map(|member| Approval::new(&TestChain::key(member), proposal)).collect();
        self.govern("committed", Governance::Approve { proposal, relayed });
        proposal
    }

    fn propose(&mut self, code: &str, changes: Vec<Change>) -> Option<Hash> {
        self.govern(code, Governance::Propose { title: "title".into(), changes });
        let proposal = self.receipts.last().unwrap().proposal;
        assert_eq!(proposal.is_some(), code == "committed");
        proposal
    }

    fn govern(&mut self, code: &str, statement: Governance) {
        self.send(code, &TestChain::key(1), vec![Statement::Govern(statement)]);
    }
}
