//! One range of one table, fetched piece by piece into a file.

mod edges;

use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    fs::{File, OpenOptions},
    io::{BufReader, Seek, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use troth_client::{Limits, Phone, Servers};
use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Cursor, Height, Measure, Moment, Order, Query, Rows, Scan, TableId,
    Tally, Totals, Value, Versions, row, wire,
};
use troth_verify::{Findings, Verified};

use crate::{Error, host::folder::cannot};
use edges::Extent;

/// A piece that an honest peer cuts nearly always holds far more rows than this.
const PIECE_BYTES_MIN: usize = 64 << 10;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub table: TableId,
    condition: Condition,
    order: Order,
}

/// A part's file is its pieces, one after another.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub rows: Vec<Vec<u8>>,
    end: Option<Cursor>,
    /// Tells a whole piece from the zeros that a power loss can leave.
    mark: u8,
}

const MARK: u8 = 0xa5;

impl Part {
    /// Parts that cover every table, and about how many rows they hold. Cuts in poor places cost only time.
    pub async fn all(phone: &Phone, catalogue: &Catalogue, height: Height) -> Result<(Vec<Self>, u64), Error> {
        let (mut parts, mut rows) = (Vec::new(), 0);
        for (id, table) in (0..).map(TableId).zip(catalogue.tables()) {
            let column =
                table.primary_key.first().copied().filter(|key| !table.columns[key.index()].kind.holds_bytes());
            let found = ask(phone, Moment::Height(height), survey(id, column)).await?;
            rows += found.pieces[0].groups.values().map(|all| all.rows).sum::<u64>();
            let edges = match column.zip(extent(&found)) {
                None => Vec::new(),
                Some((column, whole)) => {
                    edges::find(whole, |ids| async move {
                        let from = Condition::Compare(column, Comparison::GreaterOrEqual, Value::Int(*ids.start()));
                        let to = Condition::Compare(column, Comparison::LessOrEqual, Value::Int(*ids.end()));
                        let scan = Scan { condition: Condition::And(vec![from, to]), ..survey(id, Some(column)) };
                        ask(phone, Moment::Height(height), scan).await.map(|found| extent(&found))
                    })
                    .await?
                }
            };
            let order = Order::total([], table, Versions::All);
            parts.extend((0..=edges.len()).map(|n| {
                let bound =
                    |edge: Option<&i64>, comparison| Some(Condition::Compare(column?, comparison, Value::Int(*edge?)));
                let from = bound(n.checked_sub(1).map(|before| &edges[before]), Comparison::GreaterOrEqual);
                let condition = Condition::And(from.into_iter().chain(bound(edges.get(n), Comparison::Less)).collect());
                Self { table: id, condition, order: order.clone() }
            }));
        }
        Ok((parts, rows))
    }

    /// Carries on from the last whole piece in the file at `path`.
    pub async fn fetch(
        self,
        peers: Servers,
        height: Height,
        path: PathBuf,
        fetched: Arc<AtomicU64>,
    ) -> Result<(), Error> {
        let rows = Some(Rows { order: self.order.clone(), limit: None });
        let mut scan = Scan { versions: Versions::All, rows, ..Scan::new(self.table, self.condition) };
        let note = |piece: Piece, scan: &mut Scan| {
            fetched.fetch_add(piece.rows.len() as u64, Ordering::Relaxed);
            piece.end.map(|end| scan.resume(end)).is_none()
        };

        let mut file = OpenOptions::new().append(true).create(true).open(&path).map_err(cannot("open", &path))?;
        let (mut phone, mut done) = (Phone::new(&peers, Limits::default()), false);
        let whole_bytes = read(&path, |piece| {
            done = note(piece, &mut scan);
            Ok(())
        })?;
        file.set_len(whole_bytes).map_err(cannot("shorten", &path))?;
        while !done {
            let found = ask(&phone, Moment::Height(height), scan.clone()).await?.into_inner().pieces.remove(0);
            // An honest peer cuts along the primary key, and beyond the last cursor. Any other cursor would make every
            // later piece costlier, so another peer is drawn.
            let is_next = |end: &Cursor| end.order == self.order && scan.after.iter().all(|last| end.passes(last));
            if !found.end.iter().all(is_next) {
                phone = Phone::new(&peers, Limits::default());
                continue;
            }
            let rows: Vec<_> = found.rows.iter().map(|values| row::encode(&row::cells(values))).collect();
            // Otherwise one peer could hold up the part with pieces that are true but nearly empty.
            if rows.iter().map(Vec::len).sum::<usize>() < PIECE_BYTES_MIN && found.end.is_some() {
                phone = Phone::new(&peers, Limits::default());
            }
            let piece = Piece { rows, end: found.end, mark: MARK };
            file.write_all(&wire::encode(&piece)).map_err(cannot("write", &path))?;
            done = note(piece, &mut scan);
        }
        Ok(())
    }
}

/// Hands over each whole piece of a part's file, and returns how many bytes they take.
pub fn read(path: &Path, mut take: impl FnMut(Piece) -> Result<(), Error>) -> Result<u64, Error> {
    let (mut file, mut whole_bytes) = (BufReader::new(File::open(path).map_err(cannot("open", path))?), 0);
    while let Some(piece) = Piece::deserialize_reader(&mut file).ok().filter(|piece| piece.mark == MARK) {
        take(piece)?;
        whole_bytes = file.stream_position().map_err(cannot("read", path))?;
    }
    Ok(whole_bytes)
}

/// How many versions a table has, and the range of `column` among them.
pub fn survey(table: TableId, column: Option<ColumnId>) -> Scan {
    let measures = column.into_iter().flat_map(|column| [Measure::Min(column), Measure::Max(column)]).collect();
    let totals = Some(Totals { group_by: Vec::new(), measures });
    Scan { versions: Versions::All, totals, ..Scan::new(table, Condition::TRUE) }
}

/// What a [`survey`] of a column found, unless it found no row.
fn extent(found: &Findings) -> Option<Extent> {
    let all = found.pieces[0].groups.values().next()?;
    let [Tally::Min(Value::Int(least)), Tally::Max(Value::Int(greatest))] = all.tallies[..] else { return None };
    Some(Extent { rows: all.rows, least, greatest })
}

/// Asks until some peer proves an answer.
pub async fn ask(phone: &Phone, as_of: Moment, scan: Scan) -> Result<Verified<Findings>, Error> {
    let query = Query { as_of, scans: vec![scan] };
    loop {
        match phone.ask(&query).await {
            Ok(accepted) => return Ok(accepted.value),
            Err(troth_client::Error::Fork(fork)) => return Err(Error::Failed(fork.to_string())),
            Err(error) => tracing::warn!("the snapshot waits for peers: {error}"),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
