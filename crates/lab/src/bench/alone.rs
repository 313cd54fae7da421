//! One server's database, measured without a cluster: the bulk load, the disk, blocks, and each class of question.

mod scales;
mod soak;

pub use soak::{Lap, Soak};

use super::{Percentiles, spread::Spread};
use crate::{
    Interrupt, Solo,
    openhand::{self, OpenhandError, Rules},
    workload::{Class, Entry, Fund, Kind, Ledger, Question, result_bytes},
};
use rayon::prelude::*;
use scales::Scales;
use std::{
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};
use troth_database::GenesisError;
use troth_model::{Ending, Period, SecretKey, SignedTransaction, Statement, Value, time};
use troth_trie::{DiskStore, StoreError};
use troth_verify::AnswerBudget;

/// The status line and headers that a server puts before a reply, rounded up.
const HTTP_HEAD_BYTES: u64 = 120;
/// A second's writes at peak.
pub const BLOCK_ROWS: u64 = 5000;
/// A server at peak saves about this often.
const BLOCKS_A_SAVE: u32 = 4;

pub struct Alone {
    solo: Solo,
    ledger: Arc<Ledger>,
    writes: u64,
    scales: Arc<Scales>,
    folder: PathBuf,
}

/// What a bulk load took.
pub struct Loaded {
    pub time: Duration,
    pub disk_bytes: u64,
}

/// What one class of question costs. Times are in microseconds.
pub struct Costs {
    pub bytes: Percentiles,
    /// Of the class's limit, at the median or at p99, whichever comes closer.
    pub share_of_byte_limit: f64,
    /// The first time, when pages may have to come from the store.
    pub proving: Percentiles,
    pub proving_again: Percentiles,
    pub verifying: Percentiles,
}

#[derive(Default)]
struct Asked {
    bytes: u64,
    result_bytes: u64,
    /// Proving, proving again, and verifying.
    times: [Duration; 3],
}

impl Alone {
    pub fn load(ledger: &Ledger, folder: &Path, interrupt: &Interrupt) -> Result<Loaded, OpenhandError> {
        let (began, store) = (Instant::now(), Arc::new(DiskStore::open(folder).map_err(GenesisError::from)?));
        let rows = |genesis: &mut _| openhand::fill(genesis, ledger, interrupt);
        Solo::found(openhand::catalogue(Rules::Solvent), store, folder, 0, rows)?;
        Ok(Loaded { time: began.elapsed(), disk_bytes: troth_server::disk_bytes(folder) })
    }

    /// `folder` is as [`Self::load`] left it.
    pub fn open(ledger: Ledger, folder: &Path, cache_bytes: u64) -> Result<Self, StoreError> {
        let scales = Arc::new(Scales::new(Arc::new(DiskStore::open(folder)?)));
        let solo = Solo::open(scales.clone(), cache_bytes)?;
        Ok(Self { solo, ledger: ledger.into(), writes: 0, scales, folder: folder.into() })
    }

    /// Milliseconds for a block of [`BLOCK_ROWS`] one-row transactions: to execute and hash it, and its share of a save.
    pub fn write(&mut self, saves: u32) -> Result<[Percentiles; 2], GenesisError> {
        let [mut executing, mut saving] = [(); 2].map(|()| Spread::default());
        for _ in 0..saves {
            for _ in 0..BLOCKS_A_SAVE {
                let sign = |n| signed(&self.solo, &self.ledger, self.writes + n);
                let block: Vec<_> = (0..BLOCK_ROWS).into_par_iter().map(sign).collect();
                executing.add_wait(Some(self.commit(&block)));
            }
            let (saved, took) = timed(|| self.solo.database.save());
            saving.add_wait(saved.map(|_| Some(took / BLOCKS_A_SAVE))?);
        }
        Ok([executing.percentiles(), saving.percentiles()])
    }

    /// Returns how long the block took to execute and hash.
    fn commit(&mut self, block: &[SignedTransaction]) -> Duration {
        let (left_out, took) = timed(|| self.solo.commit(block));
        assert_eq!(left_out, []);
        if let Some(first) = block.first() {
            assert_eq!(self.solo.receipt(first.id()).map(|receipt| receipt.ending), Some(Ending::Committed));
        }
        self.writes += block.len() as u64;
        took
    }

    pub fn costs(&self, class: Class, questions: u64) -> Costs {
        let [mut bytes, mut of_p50, mut of_p99] = [(); 3].map(|()| Spread::default());
        let mut times = [(); 3].map(|()| Spread::default());
        // Each class draws its own funds and months, so that one does not warm the cache for the next.
        for n in (class as u64 * questions..).take(questions as usize) {
            let asked = self.ask(&self.ledger.question(n, self.writes, &[class]));
            bytes.add(asked.bytes as f64);
            of_p50.add(asked.bytes as f64 / class.bytes_allowed_at_p50(asked.result_bytes) as f64);
            of_p99.add(asked.bytes as f64 / class.bytes_allowed_at_p99(asked.result_bytes) as f64);
            times.iter_mut().zip(asked.times).for_each(|(spread, time)| spread.add(time.as_secs_f64() * 1e6));
        }
        let [proving, proving_again, verifying] = times.map(|spread| spread.percentiles());
        let share_of_byte_limit = of_p50.percentiles().p50.max(of_p99.percentiles().p99);
        Costs { bytes: bytes.percentiles(), share_of_byte_limit, proving, proving_again, verifying }
    }

    fn ask(&self, question: &Question) -> Asked {
        let (mut answer, mut asked) = (self.solo.answer(&question.sql(), AnswerBudget::default()), Asked::default());
        while let Some(query) = answer.next_query().cloned() {
            let [(_, first), (reply, again)] =
                [(); 2].map(|()| timed(|| self.solo.reply(&query).expect("it is answerable")));
            let (rows, verifying) = timed(|| {
                answer
                    .accept(self.solo.check(&query, &reply).expect("the reply is honest"))
                    .expect("it is within budget");
                answer.take_rows()
            });
            asked.bytes += HTTP_HEAD_BYTES + reply.len() as u64;
            asked.result_bytes += result_bytes(&rows);
            asked.times.iter_mut().zip([first, again, verifying]).for_each(|(sum, more)| *sum += more);
        }
        asked
    }

    /// One question of each class about one large payment, with its bytes beyond the result before and after the
    /// payment's own charity has made every path to it as deep as it can.
    pub fn deepen(&mut self) -> Vec<(Class, [u64; 2])> {
        let is_target =
            |entry: &Entry| entry.fund == 7 && entry.kind == Kind::Payment && entry.amount > Question::LARGE;
        let target =
            (0..self.ledger.scale().rows).rev().map(|id| self.ledger.entry(id)).find(is_target).expect("fund 7 pays");
        let Entry { id, fund, at, party, .. } = target;
        let span = |period: Period| period.start(at)..period.next(at);
        let questions = [
            Question::Page { fund, month: span(Period::Month) },
            Question::Mine { donor: party },
            Question::Free { fund, over: target.amount - 1, days: span(Period::Week) },
            Question::Total { fund, year: span(Period::Year) },
            Question::Row { id },
            Question::Whole { fund, month: span(Period::Month) },
        ];
        let overhead = |alone: &Self, question| {
            let asked = alone.ask(question);
            asked.bytes.saturating_sub(asked.result_bytes)
        };

        let before = questions.each_ref().map(|question| overhead(self, question));
        let statements = self.deepening(target);
        let transaction = self.solo.sign(&Solo::key(target.charity as u8), statements);
        self.solo.commit(std::slice::from_ref(&transaction));
        assert_eq!(self.solo.receipt(transaction.id()).map(|receipt| receipt.ending), Some(Ending::Committed));
        questions
            .iter()
            .zip(before)
            .map(|(question, before)| (question.class(), [before, overhead(self, question)]))
            .collect()
    }

    /// For each bit of each key column, a row that differs from `target` in that bit, and so hangs a branch on its path.
    fn deepening(&self, target: Entry) -> Vec<Statement> {
        let flips =
            |n: i64, taken: u64| (0..64).map(move |bit| n ^ 1 << bit).filter(move |&flipped| flipped as u64 >= taken);
        let funds = flips(target.fund, self.ledger.scale().funds);
        let grant = Entry { kind: Kind::Donation, amount: i64::MAX, ..target };
        let others = (funds.clone().map(|fund| Entry { fund, ..grant }))
            .chain(flips(target.party, 0).map(|party| Entry { party, ..grant }))
            .chain(flips(target.amount, 0).map(|amount| Entry { amount, ..target }))
            .chain(flips(target.at, 0).filter(|at| time::SECONDS.contains(at)).map(|at| Entry { at, ..target }));
        let first_free = self.ledger.scale().rows + self.writes;
        let twins = flips(target.id, first_free).map(|id| Entry { id, ..target });
        let entries = others.zip(3 << 61..).map(|(entry, id)| Entry { id, ..entry }).chain(twins);
        let funds = funds.map(|id| Fund { id, charity: target.charity, name: String::new(), budget: 0 });

        let insert = |name, rows: Vec<Vec<Value>>| Statement::Insert {
            table: self.solo.catalogue().find(name).expect("it is declared").0,
            rows,
        };
        vec![
            insert("funds", funds.map(|fund| fund.values()).collect()),
            insert("entries", entries.map(|entry| entry.values()).collect()),
        ]
    }
}

/// The ledger's `n`th write.
fn signed(solo: &Solo, ledger: &Ledger, n: u64) -> SignedTransaction {
    static KEYS: LazyLock<Vec<SecretKey>> = LazyLock::new(|| (0..Solo::MEMBERS).map(Solo::key).collect());
    let write = ledger.write(n);
    solo.sign_with_salt(&KEYS[write.entry().charity as usize], n.into(), solo.statements(&write.sql()))
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}
