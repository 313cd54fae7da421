//! The schema and the rows that a case describes, in a database whose segments are all cached.

use crate::case::{Case, Gene::*};
use std::{sync::Arc, time::Duration};
use troth_database::{Database, MemoryBudget, State, StateBuilder};
use troth_model::{
    ColumnId, Committee, Genesis, Header, Reads, SecretKey, SignedTransaction, Statement, TableId, Timestamp,
    Transaction, Value,
};
use troth_trie::MemoryStore;

pub const ID: ColumnId = ColumnId(2);
/// The number of the chain in its deepest row, and -1 in the others.
pub const CHAIN: ColumnId = ColumnId(3);
pub const COUNTER: ColumnId = ColumnId(4);
pub const BODY: ColumnId = ColumnId(5);
pub const TWIN: ColumnId = ColumnId(6);
/// The first of the further columns.
pub const EXTRA: ColumnId = ColumnId(7);

/// A world has fewer rows than its case asks for if they would take more than about this many steps to load.
const LOADING_STEPS_MAX: usize = 1_000_000_000;

pub struct World {
    pub table: TableId,
    pub chains: usize,
    rows: RowMaker,
    key: SecretKey,
    database: Database,
    state: State,
    header: Header,
}

struct RowMaker {
    case: Case,
    depth: usize,
    text: Value,
}

impl World {
    /// `None` if the schema is refused, or leaves the primary key too little room.
    pub fn new(case: &Case) -> Option<Self> {
        let mut schema = troth_sql::Schema::new();
        declarations(case).iter().try_for_each(|text| schema.read(text)).ok()?;
        let catalogue = schema.finish();
        let (table, declared) = catalogue.find("t").expect("it is declared");
        // The number of a row's chain and the end of its key take up to 9 bytes.
        let key_bytes = declared.primary_key_bytes_max().checked_sub(9).filter(|&room| room > 1)?;
        let parent = catalogue.find("parent").expect("it is declared").0;
        let store = Arc::new(MemoryStore::default());
        let mut genesis = StateBuilder::new(store.clone(), catalogue, &std::env::temp_dir()).expect("a scratch folder");

        let count = case[Rows].min(LOADING_STEPS_MAX / steps_to_load_a_row(case)).max(1);
        let rows = RowMaker::new(case, count, key_bytes);
        let chains = count / rows.depth;
        let key = SecretKey::from_seed([1; 32]);
        genesis.add_key(0, key.public()).expect("the key is sound");
        genesis.insert(parent, [0.into(), rows.text.clone()]).expect("the row is sound");
        for chain in 0..chains {
            (1..=rows.depth).for_each(|level| genesis.insert(table, rows.row(chain, level)).expect("it is sound"));
        }
        genesis.finish().expect("the rows meet every rule");

        let (database, state) = Database::open(store, MemoryBudget::of_cache(4 << 30)).expect("the store works");
        let committee = Committee(vec![key.public()]);
        let catalogue = state.catalogue().hash();
        let header = Genesis { time: Timestamp(0), committee, catalogue, tries: state.tries() }.header();
        Some(Self { table, chains, rows, key, database, state, header })
    }

    /// The deepest row of a chain.
    pub fn deepest(&self, chain: usize) -> Vec<Value> {
        self.rows.row(chain, self.rows.depth)
    }

    /// A row that does not exist, and belongs below the deepest of its chain.
    pub fn absent(&self, chain: usize) -> Vec<Value> {
        self.rows.row(chain, self.rows.depth + 1)
    }

    pub fn sign(&self, (reads, statements): (Option<Reads>, Vec<Statement>)) -> SignedTransaction {
        let expiry = self.header.time.after(Duration::from_secs(60));
        let transaction = Transaction { signer: self.key.public(), salt: [0; 16], expiry, reads, statements };
        transaction.sign(self.header.network, &self.key)
    }

    /// Returns the work that it was charged. The state stays as it was.
    pub fn execute(&self, transaction: &SignedTransaction) -> u64 {
        let time = self.header.time.after(Duration::from_secs(1));
        let executed = self.database.execute(&self.state, &self.header, time, std::slice::from_ref(transaction));
        executed.expect("the store works").work[&0]
    }
}

impl RowMaker {
    fn new(case: &Case, rows: usize, key_bytes: usize) -> Self {
        let mut case = *case;
        case.limit(KeyPrefix, key_bytes - 1);
        let bits = if case[KeyPrefix] == 0 { 42 } else { (8 >> case[Leftward]) * (key_bytes - case[KeyPrefix]) - 1 };
        case.limit(Text, 60_000 - 80 * case[Integers]);
        let letter = if case[Accents] == 1 { "é" } else { "aa" };
        let text = letter.repeat(case[Text] / 4).as_str().into();
        Self { case, depth: case[Depth].min(bits).min(rows).max(1), text }
    }

    /// Each level of a chain agrees with the next in one bit more than with the one before.
    fn row(&self, chain: usize, level: usize) -> Vec<Value> {
        let scattered = (chain as u64).wrapping_mul(0x9e37_79b9) % (1 << 20);
        let number = (scattered << 43 | 1 << 43 >> level.min(43)) as i64;
        let id = match self.case[KeyPrefix] {
            0 => number.into(),
            prefix => {
                let path = match self.case[Leftward] {
                    0 => [vec![0xff; level / 8], vec![!(0x80 >> (level % 8))]].concat(),
                    _ => [vec![1; level / 4], vec![1 | 0x80 >> (level % 4 * 2)]].concat(),
                };
                Value::Bytes([&vec![7; prefix], &scattered.to_be_bytes()[5..], &path].concat())
            }
        };
        let extra = if self.case[Labels] == 1 { format!("{number:064b}").as_str().into() } else { number.into() };
        let chain = if level >= self.depth { chain as i64 } else { -1 };
        let first = [id, chain.into(), 0.into(), self.text.clone(), self.text.clone()];
        first.into_iter().chain(std::iter::repeat_n(extra, self.case[Integers])).collect()
    }
}

fn declarations(case: &Case) -> Vec<String> {
    let mut all = Vec::from_iter(
        (0..case[Tables]).map(|n| format!("CREATE TABLE other{n} (id BIGINT PRIMARY KEY, CHECK (id > 0));")),
    );
    all = vec![all.concat(), "CREATE TABLE parent (id BIGINT PRIMARY KEY, body TEXT, UNIQUE (id, body))".into()];

    let extras = Vec::from_iter((0..case[Integers]).map(|n| format!("c{n}")));
    let included = match case[Included] {
        0 => String::new(),
        _ => format!("INCLUDE (counter{})", String::from_iter(extras.iter().map(|name| format!(", {name}")))),
    };
    let key_type = if case[KeyPrefix] == 0 { "BIGINT" } else { "BYTEA" };
    let extra_type = if case[Labels] == 0 { "BIGINT" } else { "TEXT" };
    let mut parts = vec![format!("id {key_type}, chain BIGINT, counter BIGINT, body TEXT, twin TEXT")];
    parts.extend(extras.iter().map(|name| format!("{name} {extra_type}")));
    parts.push(format!("PRIMARY KEY (id) {included}"));
    parts.extend((case[Unique] == 1).then(|| "UNIQUE (counter, id)".into()));
    parts.extend((0..case[Checks]).map(|n| match case[CheckPattern] {
        0 => format!("CHECK (chain * chain / {} + counter * counter / 3 <> -1)", n + 1),
        length => format!("CHECK (body NOT LIKE '%{}b')", "_".repeat(length - 1)),
    }));
    let foreign_key = match case[ByText] {
        0 => "FOREIGN KEY (counter) REFERENCES parent (id)",
        _ => "FOREIGN KEY (counter, body) REFERENCES parent (id, body)",
    };
    parts.extend((0..case[ForeignKeys]).map(|_| foreign_key.into()));
    all.push(format!("CREATE TABLE t ({})", parts.join(", ")));

    all.extend((0..case[Indexes].min(29)).map(|n| {
        let column = extras.get(n % extras.len().max(1)).map_or("chain", String::as_str);
        format!("CREATE INDEX t{n} ON t ({column}) {included}")
    }));
    let child = |n| format!("CREATE TABLE child{n} (id BIGINT PRIMARY KEY, up {key_type} REFERENCES t (id));");
    all.push(String::from_iter((0..case[Children].min(1000 - case[Tables])).map(child)));
    let group = if case[ByText] == 0 { "id" } else { "id, body" };
    let figure = if case[Harmless] == 0 { "count(*) * 1" } else { "count(*)" };
    let balance = |n| format!("ALTER TABLE t ADD FOR EACH ({group}) CHECK ({figure} > -{n} - 1)");
    all.extend((0..case[Balances]).map(balance));
    all
}

fn steps_to_load_a_row(case: &Case) -> usize {
    let extra_bytes = case[Integers] * if case[Labels] == 0 { 8 } else { 64 };
    let bytes = case[Text] + case[KeyPrefix] + case[Depth] / 8 * case[KeyPrefix].min(1) + extra_bytes;
    let stored = (1 + case[Indexes] + case[Unique]) * (1000 + 3 * bytes + 10 * extra_bytes * case[Included]);
    let checked = case[Checks] * (50 + case[Text] * case[CheckPattern]);
    stored + checked + (case[Balances] * 8 + case[ForeignKeys]) * (500 + 2 * case[Text] * case[ByText])
}
