//! New tables, new columns and dropped indexes.

use crate::*;
use troth_model::{
    Change, Column, ColumnId, Condition, Governance, KeyPart, Rule, RuleKind, SchemaChange, SchemaEdit, Statement,
    Table, TableId, Term, Type, wire,
};

const GRANTS: &str = "
    CREATE TYPE stage AS ENUM ('asked', 'paid');
    CREATE TABLE grants (
        id BIGINT PRIMARY KEY, note BIGINT REFERENCES notes, parent BIGINT REFERENCES grants, code VARCHAR(9) UNIQUE,
        stage stage NOT NULL DEFAULT 'asked', at TIMESTAMPTZ, amount BIGINT CHECK (amount <> 0),
        FOR EACH (note) CHECK (sum(amount) >= 0));
    CREATE INDEX grants_by_month ON grants (month(at), interleave(magnitude(amount), at));
    CREATE INDEX paid_grants ON grants (at) WHERE stage = 'paid';";

pub fn schema_change(network: &Network, sql: &str) -> SchemaChange {
    let statements = network.chain.statements(&format!("PROPOSE 't' AS $$ {sql} $$"));
    let [Statement::Govern(Governance::Propose { changes, .. })] = &statements[..] else { panic!("{statements:?}") };
    changes[0].schema().unwrap().clone()
}

#[test]
fn a_new_table_has_its_indexes_and_constraints_and_was_empty_in_the_past() {
    let mut network = Network::new();
    assert_eq!(network.run(1, "INSERT INTO notes VALUES (1, 1)"), COMMITTED);
    network.pass(&format!("{GRANTS} {}", add(40)));
    for (values, ending) in [
        ("1, 1, NULL, 'a', 'paid', '2026-03-01', 5", COMMITTED),
        ("2, 9, NULL, 'b', 'paid', '2026-03-01', 5", "missing_parent"),
        ("2, 1, 7, 'b', 'paid', '2026-03-01', 5", "missing_parent"),
        ("2, 1, 1, 'a', 'paid', '2026-03-01', 5", "unique_violation"),
        ("2, 1, 1, 'b', 'paid', '2026-03-01', 0", "check_violation"),
        ("2, 1, 1, 'b', 'paid', '2026-03-01', -6", "group_violation"),
    ] {
        assert_eq!(network.run(40, &format!("INSERT INTO grants VALUES ({values})")), ending, "{values}");
    }
    assert_eq!(network.run(1, "DELETE FROM notes"), "still_referenced");
    let (_, grants) = network.chain.catalogue().find("grants").unwrap();
    assert!(grants.indexes.iter().all(|index| index.condition.is_some() == (index.name == "paid_grants")));
    assert_eq!(network.rows("SELECT code, stage FROM grants WHERE at >= '2026-03-01'"), ["a paid"]);
    assert_eq!(network.rows("SELECT count(*) FROM grants AS OF HEIGHT 1"), ["0"]);
}

#[test]
fn a_signed_insert_and_a_paged_answer_straddle_a_new_column_and_a_dropped_index() {
    let mut network = Network::new();
    let rows = Vec::from_iter((0..2000).map(|id| format!("({id}, 1, 'old')")));
    assert_eq!(network.run(1, &format!("INSERT INTO notes VALUES {}", rows.join(", "))), COMMITTED);
    let [same_block, later] =
        [5000, 5001].map(|id| network.sign(1, &format!("INSERT INTO notes VALUES ({id}, 1, 'late')")));
    network.chain.budget.nodes = 400;
    let mut answer = network.chain.answer("SELECT * FROM notes WHERE owner = 1", Default::default());
    answer.accept(network.chain.ask(answer.next_query().unwrap())).unwrap();
    assert!(answer.next_query().is_some());

    let id = network.approved("ALTER TABLE notes ADD COLUMN size INT, ADD tag TEXT NULL; DROP INDEX notes_by_owner");
    let block = [network.sign(0, &format!("ENACT '{id}'")), same_block];
    assert_eq!(network.chain.commit(&block), []);
    assert_eq!(code(&network.include(later)), COMMITTED);
    assert_eq!(network.run(1, "UPDATE notes SET size = id WHERE owner = 1 AND id >= 1999"), COMMITTED);
    assert_eq!(
        network.rows("SELECT id, memo, size, tag IS NULL FROM notes WHERE owner = 1 AND id > 1997 ORDER BY id"),
        ["1998 old  true", "1999 old 1999 true", "5000 late 5000 true", "5001 late 5001 true"]
    );

    while let Some(query) = answer.next_query() {
        answer.accept(network.chain.ask(query)).unwrap();
    }
    let rows = answer.take_rows();
    assert!(rows.len() == 2000 && rows.iter().all(|row| row.len() == 3));
}

#[test]
fn a_change_of_the_schema_voids_the_others_and_can_be_replayed() {
    let mut network = Network::new();
    let first = network.chain.catalogue().clone();
    let mut enacted = vec![schema_change(&network, GRANTS)];
    let ids = [GRANTS, "ALTER TABLE notes ADD n INT; DROP MEMBER 39", RAISE].map(|changes| network.approved(changes));
    let block = ids.map(|id| network.sign(0, &format!("ENACT '{id}'")));
    assert_eq!(network.chain.commit(&block), []);
    let endings = block.map(|one| code(&network.chain.receipt(one.id()).unwrap()));
    assert_eq!(endings, [COMMITTED, "schema_has_changed", COMMITTED]);
    assert_eq!(network.enact(ids[1]), "schema_has_changed");
    assert_eq!(network.rows("SELECT count(*) FROM troth_members"), ["40"]);

    enacted.push(schema_change(&network, "DROP INDEX grants_by_month"));
    network.pass("DROP INDEX grants_by_month");
    assert_eq!(
        enacted.iter().try_fold(first, |before, change| change.apply(&before)).as_ref(),
        Ok(network.chain.catalogue())
    );
}

#[test]
fn what_cannot_be_done_is_refused_when_it_is_proposed() {
    let mut network = Network::new();
    network.pass(GRANTS);
    for (changes, words) in [
        ("CREATE INDEX paid_grants ON notes (memo)", "exists already"),
        ("CREATE INDEX ON troth_keys (staff)", "the network's own"),
        ("ALTER TABLE notes ALTER memo TYPE VARCHAR(9)", "cannot change"),
        ("ALTER TABLE notes ADD PRIMARY KEY (owner)", "one primary key"),
        ("ALTER TABLE notes DROP CONSTRAINT notes_pkey", "has no constraint"),
        ("ALTER TABLE troth_keys DROP CONSTRAINT troth_keys_system", "the network's own"),
        (
            "ALTER TABLE notes ADD UNIQUE (owner); ALTER TABLE grants ADD FOREIGN KEY (amount) REFERENCES notes (owner)",
            "not checked yet",
        ),
        ("ALTER TABLE notes ADD n INT PRIMARY KEY", "cannot have this"),
        ("ALTER TABLE notes ADD n TIMESTAMPTZ DEFAULT now()", "must be a constant"),
        ("ALTER TABLE notes ADD memo INT", "exists already"),
        ("ALTER TABLE notes DROP COLUMN id", "primary key cannot be dropped"),
        ("ALTER TABLE troth_keys ADD n INT", "the network's own"),
        ("CREATE TYPE stage AS ENUM ('x')", "exists already"),
        ("CREATE TABLE notes (id INT PRIMARY KEY)", "exists already"),
        ("ALTER TYPE stage ADD VALUE 'paid'", "exists already"),
        ("ALTER TYPE stage ADD VALUE 'x' BEFORE 'paid'", "can only come last"),
        ("ALTER TYPE stage ADD VALUE 'x' AFTER 'asked'", "can only come last"),
        ("ALTER TYPE stage RENAME VALUE 'paid' TO 'x'", "dropped or renamed"),
        ("ALTER TYPE nothing ADD VALUE 'x'", "no column has"),
        ("ALTER TYPE troth_ending ADD VALUE 'x'", "the network's own"),
        ("DROP TABLE notes", "depends on it"),
        ("DROP TYPE stage", "cannot do this"),
        ("DROP INDEX notes_pkey", "needs it"),
        ("DROP INDEX grants_code_idx", "needs it"),
        ("DROP INDEX grants_note_idx", "needs it"),
        ("DROP INDEX troth_keys_by_member", "the network's own"),
        ("DROP INDEX nothing", "there is no index"),
    ] {
        let sql = format!("PROPOSE 't' AS $$ {changes} $$");
        let error = troth_sql::parse(&sql, &[], network.chain.catalogue()).unwrap_err();
        assert!(error.to_string().contains(words), "{changes}: {error}");
    }
}

#[test]
fn a_table_that_sql_could_not_have_declared_is_rejected() {
    let mut network = Network::new();
    let honest = schema_change(&network, GRANTS);
    let SchemaEdit::CreateTable { id, table } = &honest.edits[0] else { panic!("{honest:?}") };
    fn rule(table: &mut Table, kind: RuleKind) {
        table.rules.push(Rule { name: "r".into(), kind });
    }
    let tamperings: [fn(&mut Table); 14] = [
        |table| table.name = "troth_servers".into(),
        |table| table.primary_key.clear(),
        |table| table.indexes.swap(0, 1),
        |table| table.columns[8].kind = Type::Bytes,
        |table| table.columns[8].nullable = false,
        |table| table.columns.push(Column::optional("id", Type::Integer)),
        |table| table.add_index("i", &[KeyPart::One(Term::Column(ColumnId(4)))], &[]),
        |table| table.indexes[0].condition = Some(Condition::TRUE),
        |table| table.indexes[1].condition = Some(Condition::TRUE),
        |table| table.indexes.last_mut().unwrap().condition = Some(Condition::IsNull(ColumnId::UNTIL)),
        |table| table.indexes.last_mut().unwrap().condition = Some(Condition::IsNull(ColumnId(99))),
        |table| rule(table, RuleKind::System),
        |table| rule(table, RuleKind::Check(Condition::IsNull(ColumnId(99)))),
        |table| {
            let columns = vec![ColumnId(2)];
            rule(table, RuleKind::References { parent_columns: columns.clone(), parent: TableId(99), columns });
        },
    ];
    for (n, tamper) in tamperings.into_iter().enumerate() {
        let mut table = table.clone();
        tamper(&mut table);
        let change = SchemaChange { edits: vec![SchemaEdit::CreateTable { id: *id, table }], ..honest };
        let statement =
            Statement::Govern(Governance::Propose { title: "t".into(), changes: vec![Change::Schema(change)] });
        let transaction = network.chain.sign(&key(0), vec![statement]);
        assert_eq!(code(&network.include(transaction)), "invalid_schema_edit", "tampering {n}");
    }
}

#[test]
fn no_altered_byte_of_a_change_makes_a_server_panic() {
    let network = Network::new();
    let bytes = wire::encode(&schema_change(
        &network,
        &format!(
            "{GRANTS} ALTER TABLE notes ADD n stage UNIQUE CHECK (n <> 'paid'); DROP INDEX notes_by_owner;
            CREATE INDEX ON notes (memo) WHERE owner > 1; ALTER TABLE notes DROP CONSTRAINT notes_owner_owner,
            ADD FOREIGN KEY (owner) REFERENCES grants, ADD FOR EACH (n) CHECK (sum(owner) > 0)"
        ),
    ));
    let mut accepted = 0;
    for (place, flipped) in (0..bytes.len()).flat_map(|place| [1, 2, 3, 4, 8, 128].map(|bits| (place, bits))) {
        let mut bytes = bytes.clone();
        bytes[place] ^= flipped;
        if let Ok(change) = wire::decode::<SchemaChange>(&bytes, usize::MAX, "change")
            && let Ok(catalogue) = change.apply(network.chain.catalogue())
        {
            network.chain.state().with_catalogue(catalogue).unwrap();
            accepted += 1;
        }
    }
    assert!(accepted > 100, "many alterations only change a name");
}

const TYPED: &str = "CREATE TYPE stage AS ENUM ('asked', 'paid');
    CREATE TABLE typed (id BIGINT PRIMARY KEY, flag BOOLEAN, code VARCHAR(2), stage stage, small SMALLINT, at TIMESTAMPTZ, raw BYTEA);";

#[test]
fn a_constraint_that_would_be_shown_as_another_is_rejected() {
    use troth_model::{Comparison::NotEqual, Expression, Value};
    let network = Network::new();
    let [id, flag, code, stage] = [2, 3, 4, 5].map(ColumnId);
    for condition in [
        Condition::Compare(flag, NotEqual, Value::Int(2)),
        Condition::among(flag, vec![Value::Int(0), Value::Int(2)]),
        Condition::Compare(code, NotEqual, Value::Bytes(vec![0xff])),
        Condition::Compare(stage, NotEqual, "paid".into()),
        Condition::Not(Condition::Like(id, "1%".into()).into()),
        Condition::Formula(Expression::Column(id), NotEqual, Expression::Column(code)),
    ] {
        let mut change = schema_change(&network, TYPED);
        let SchemaEdit::CreateTable { table, .. } = &mut change.edits[0] else { panic!("{change:?}") };
        table.rules.push(Rule { name: "r".into(), kind: RuleKind::Check(condition.clone()) });
        let refusal = change.apply(network.chain.catalogue()).err();
        assert_eq!(refusal, Some(Reason::InvalidSchemaEdit { number: 1 }), "{condition:?}");
    }
}

#[test]
fn a_proposal_takes_the_checks_that_a_schema_file_takes() {
    let network = Network::new();
    for check in [
        "flag AND NOT flag AND flag <> false AND flag = (NOT flag) AND flag IN (true, NULL)",
        "code <> 'too long' AND code LIKE 'a%' AND code = code AND code IN ('abc', 'é')",
        "stage > 'asked' AND stage IN ('paid') AND stage = stage AND stage IS NOT NULL",
        "small < 10000000000 AND small > 7.5 AND small * 2 < id AND small <> NULL",
        "at > '2026-01-01' AND month(at) = '2026-03-01' AND day(at) = at AND at + 60 > at",
        r"raw <> '\xff00' AND raw = raw",
    ] {
        let sql = format!("{TYPED} ALTER TABLE typed ADD CHECK ({check});");
        let mut file = troth_sql::Schema::new();
        file.read(&sql).unwrap();
        let proposed = schema_change(&network, &sql).apply(network.chain.catalogue()).unwrap();
        assert_eq!(proposed.tables().last(), file.finish().tables().last());
    }
}

#[test]
fn a_cast_that_limits_a_column_is_shown() {
    let network = Network::new();
    for (check, shown) in [
        ("id::smallint >= 0", "(id + 0)::smallint >= 0"),
        ("(id + small)::int > 0", "((id + small) + 0)::integer > 0"),
        ("small + small < small + 1", "small + small < small + 1"),
    ] {
        let change = schema_change(&network, &format!("{TYPED} ALTER TABLE typed ADD CHECK ({check});"));
        let SchemaEdit::CreateTable { table, .. } = &change.edits[0] else { panic!("{change:?}") };
        let RuleKind::Check(condition) = &table.rules[0].kind else { panic!("{table:?}") };
        assert_eq!(troth_sql::spell::condition(table, condition), shown);
    }
}

#[test]
fn short_rows_pay_for_their_padding_before_it_is_made() {
    let mut network = Network::new();
    let columns: String = (1..Table::COLUMNS_MAX).map(|n| format!(", c{n} INT")).collect();
    network.pass(&format!("CREATE TABLE wide (id INT PRIMARY KEY{columns})"));
    let (table, _) = network.chain.catalogue().find("wide").unwrap();
    for (count, ending) in [(100_000, "too_much_work"), (2, "unique_violation"), (1, COMMITTED)] {
        let insert = network.chain.sign(&key(1), vec![Statement::Insert { table, rows: vec![vec![0.into()]; count] }]);
        assert_eq!(code(&network.include(insert)), ending);
    }
}

/// Otherwise a server could prove from the empty tries of a dropped index that no row exists.
#[test]
fn no_proof_under_a_header_after_a_drop_passes_by_the_catalogue_from_before() {
    let mut network = Network::new();
    let before = network.chain.catalogue().clone();
    network.pass("DROP INDEX notes_by_owner");
    let answer = network.chain.answer("SELECT * FROM notes WHERE owner = 1", Default::default());
    let query = answer.next_query().unwrap();
    let bytes = network.chain.reply(query).unwrap();
    let reply = troth_model::Reply::decode(&bytes).unwrap();
    let header = network.chain.trust.certify(reply.header, reply.certificate).unwrap();
    let rejection_by = |catalogue| troth_verify::verify(query, &header, catalogue, reply.proofs).err();
    assert_eq!(rejection_by(network.chain.catalogue()), None);
    assert_eq!(rejection_by(&before), Some(troth_verify::Rejection::WrongRoot));
}

#[test]
fn a_new_table_may_get_its_primary_key_as_pg_dump_writes_it() {
    let network = Network::new();
    let dumped = "CREATE TABLE t (id INT NOT NULL); ALTER TABLE ONLY t ADD CONSTRAINT t_pkey PRIMARY KEY (id);";
    assert_eq!(schema_change(&network, dumped), schema_change(&network, "CREATE TABLE t (id INT PRIMARY KEY)"));
}
