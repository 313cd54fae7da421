//! What a network would hold beside a ledger's rows, had blocks really written them at the pace of its calendar.
//!
//! Four blocks are made each second, and each leaves a header. Every entry was a transaction, which left a receipt and an
//! old version of its member's quota. One entry in fifty was corrected later, by a transaction that left the same and the
//! entry's old version. Hashes and keys are random bytes, so these rows have the right sizes and order, but prove nothing.

use super::{MEMBERS, OpenhandError, each_entry, fill_funds, table};
use std::time::Duration;
use troth_cli::Interrupt;
use troth_database::{Quota, StateBuilder};
use troth_model::{
    Cell, Ending, Hash, Header, Height, PublicKey, Receipt, TableId, Timestamp, TransactionId, Value, Version, row,
    system::{headers, quotas, receipts},
    wire,
};
use troth_testkit::workload::{Dice, Entry, Ledger, Scale, Stream};

const BLOCK_INTERVAL: Duration = Duration::from_millis(250);
const BLOCKS_PER_MONTH: u64 = 4 * 2_629_800;
const ROWS_PER_CORRECTION: u64 = 100 / Scale::UPDATE_PERCENT;
/// Roughly what a transaction of one entry takes from its member's quota.
const QUOTA_BYTES_PER_WRITE: i64 = 1_000;

/// Where the history lies in the chain.
#[derive(Clone, Copy)]
pub(crate) enum Placement {
    /// After a founding at this time. The state then has the height of the last block.
    AfterFounding(Timestamp),
    /// At negative heights, since a network of real servers can start only at height 0.
    BeforeFounding,
}

/// How many receipts the first state holds.
pub(crate) fn receipts(scale: Scale) -> u64 {
    if scale.has_history { scale.rows + (scale.rows - correction_lag(scale)).div_ceil(ROWS_PER_CORRECTION) } else { 0 }
}

/// A load leaves the tails of segments on the disk, and the first write to each brings it back. After so many writes, a
/// segment that takes its even share of them has had about seven.
pub(crate) fn warming_writes(scale: Scale) -> u64 {
    if scale.has_history { scale.rows / 50 } else { 0 }
}

/// An entry is corrected in the block of the entry that is so much later: by about a week, if the ledger is long enough.
fn correction_lag(scale: Scale) -> u64 {
    (scale.rows_per_month / 4).min(scale.rows / 10)
}

/// Fills `genesis` with the ledger and its history. The catalogue must have quotas.
pub(crate) fn fill(
    genesis: &mut StateBuilder,
    ledger: &Ledger,
    placement: Placement,
    interrupt: &Interrupt,
) -> Result<(), OpenhandError> {
    fill_funds(genesis, ledger)?;
    let mut writer = Writer {
        entries: table(genesis, "entries")?,
        quotas: table(genesis, quotas::NAME)?,
        timeline: Timeline::new(ledger.scale(), placement),
        dice: Dice::new(ledger.seed(), Stream::History, 0),
        block: 0,
        parent: Hash::default(),
        last_paid: [0; MEMBERS as usize],
        genesis,
        ledger,
    };
    each_entry(ledger, interrupt, |n, entry, values| writer.write(n, entry, values))?;
    if matches!(placement, Placement::BeforeFounding) {
        // The founding is the block that follows, and so holds the last header.
        writer.end_block()?;
    }
    Ok(genesis.add_quotas(|_| Quota::UNREACHABLE)?)
}

/// Blocks are numbered from 0, wherever the history lies. Block 0 wrote nothing.
struct Timeline {
    rows_per_month: u64,
    first_height: i64,
    first_time: Timestamp,
}

impl Timeline {
    fn new(scale: Scale, placement: Placement) -> Self {
        let unplaced = Self { rows_per_month: scale.rows_per_month, first_height: 0, first_time: Timestamp(0) };
        let blocks = unplaced.block_of(scale.rows - 1) + 1;
        match placement {
            Placement::AfterFounding(first_time) => Self { first_time, ..unplaced },
            Placement::BeforeFounding => {
                let first_time = Timestamp((scale.today as u64 * 1000).saturating_sub(unplaced.time(blocks).0));
                Self { first_height: -(blocks as i64), first_time, ..unplaced }
            }
        }
    }

    fn block_of(&self, entry: u64) -> u64 {
        1 + entry * BLOCKS_PER_MONTH / self.rows_per_month
    }

    fn height(&self, block: u64) -> i64 {
        self.first_height + block as i64
    }

    fn version(&self, block: u64, position: u16) -> Version {
        Version(self.height(block) << Version::POSITION_BITS | i64::from(position))
    }

    fn time(&self, block: u64) -> Timestamp {
        Timestamp(self.first_time.0 + block * BLOCK_INTERVAL.as_millis() as u64)
    }
}

struct Writer<'a> {
    genesis: &'a mut StateBuilder,
    ledger: &'a Ledger,
    entries: TableId,
    quotas: TableId,
    timeline: Timeline,
    dice: Dice,
    /// The block that is being written.
    block: u64,
    /// The hash of the header before it.
    parent: Hash,
    /// The block that wrote each member's newest quota.
    last_paid: [u64; MEMBERS as usize],
}

impl Writer<'_> {
    /// Makes the blocks up to that of entry `n`. That block inserts it, and may then correct an earlier entry.
    fn write(&mut self, n: u64, entry: &Entry, values: &[Value]) -> Result<(), OpenhandError> {
        while self.block < self.timeline.block_of(n) {
            self.end_block()?;
        }
        let scale = self.ledger.scale();
        let lag = correction_lag(scale);
        let inserted = self.add_transaction(entry.charity, 0)?;
        if n.is_multiple_of(ROWS_PER_CORRECTION) && n + lag < scale.rows {
            let corrected = self.timeline.version(self.timeline.block_of(n + lag), 1);
            let mistaken = Entry { amount: 2 * entry.amount, ..*entry }.values();
            self.add_old_version(self.entries, inserted, corrected, mistaken.iter().map(Value::cell))?;
            self.genesis.insert_at(self.entries, corrected, values)?;
        } else {
            self.genesis.insert_at(self.entries, inserted, values)?;
        }
        if let Some(earlier) = n.checked_sub(lag).filter(|earlier| earlier.is_multiple_of(ROWS_PER_CORRECTION)) {
            self.add_transaction(self.ledger.entry(earlier).charity, 1)?;
        }
        Ok(())
    }

    /// The next block stores this one's header.
    fn end_block(&mut self) -> Result<(), OpenhandError> {
        let header = Header {
            network: Hash(self.constant(0)),
            epoch: 0,
            height: Height(self.block),
            time: self.timeline.time(self.block),
            view: self.block,
            leader: self.dice.below(12) as u16,
            parent: self.parent,
            block: Hash(random_bytes(&mut self.dice)),
            state: Hash(random_bytes(&mut self.dice)),
            next_committee: Hash(self.constant(1)),
        };
        self.parent = header.hash();
        let row = row::encode(&[
            Cell::Int(self.timeline.version(self.block + 1, 0).0),
            Cell::Null,
            Cell::Int(self.timeline.height(self.block)),
            Cell::Int(header.time.int()),
            Cell::Bytes(&wire::encode(&header)),
        ]);
        self.block += 1;
        Ok(self.genesis.restore(headers::TABLE, &row)?)
    }

    /// Adds a receipt, and retires the member's quota row. Returns the transaction's version.
    fn add_transaction(&mut self, member: i64, position: u16) -> Result<Version, OpenhandError> {
        let version = self.timeline.version(self.block, position);
        let time = self.timeline.time(self.block);
        let expiry = time.after(Duration::from_millis(self.dice.within(14_500..15_000)));
        let id = TransactionId::new(Hash(self.constant(0)), expiry, Hash(random_bytes(&mut self.dice)));
        let key = PublicKey(self.constant(2 + member as u64));
        let receipt = Receipt { id, version, member, key, ending: Ending::Committed, proposal: None };
        self.genesis.restore(receipts::TABLE, &row::encode(&receipt.to_row(time, &mut Vec::new())))?;

        let paid = std::mem::replace(&mut self.last_paid[member as usize], self.block);
        if paid < self.block {
            let [bytes, per_day] = [Quota::UNREACHABLE.bytes, Quota::UNREACHABLE.bytes_per_day].map(|n| n as i64);
            let paid_at = self.timeline.time(paid).int();
            let quota =
                [member, bytes, per_day, paid_at, QUOTA_BYTES_PER_WRITE, self.timeline.height(paid), 0, 0, 0, 0];
            let [since, until] = [paid, self.block].map(|block| self.timeline.version(block, 0));
            self.add_old_version(self.quotas, since, until, quota.map(Cell::Int))?;
        }
        Ok(version)
    }

    fn add_old_version<'c>(
        &mut self,
        table: TableId,
        since: Version,
        until: Version,
        cells: impl IntoIterator<Item = Cell<'c>>,
    ) -> Result<(), OpenhandError> {
        let row = Vec::from_iter([Cell::Int(since.0), Cell::Int(until.0)].into_iter().chain(cells));
        Ok(self.genesis.restore(table, &row::encode(&row))?)
    }

    /// Random bytes that are the same whenever `number` is.
    fn constant(&self, number: u64) -> [u8; 32] {
        random_bytes(&mut Dice::new(self.ledger.seed(), Stream::History, 1 + number))
    }
}

fn random_bytes(dice: &mut Dice) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes.as_chunks_mut().0.fill_with(|| dice.next().to_le_bytes());
    bytes
}
