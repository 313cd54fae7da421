//! The rows of `troth_epochs`, and what a block does at the edge of an epoch.
//!
//! The block that writes the next epoch's row is the last of its own. The next epoch's first block adds the proof to that row.

use super::{Failure, jobs, members, servers, tables::Tables};
use crate::{State, schema::EpochTables};
use troth_model::{
    Cell, Committee, EpochConfig, EpochProof, Header, Height, Malformed, PublicKey, Rules, Version, row,
    system::epochs, wire,
};
use troth_trie::StoreError;

/// What a block does before its transactions run.
#[derive(Clone, Copy)]
pub enum Transition<'a> {
    /// The network's first block stores the founding committee, which the genesis state lacks.
    Found(&'a Committee),
    /// The closing block ends epoch 0 of a network of rules 1. The founding committee goes on under rules 2.
    Close(&'a Committee),
    /// A naming block ends its epoch. The same committee goes on under the same rules.
    Name,
    /// The first block of a later epoch stores this certificate of its parent's header, and brings in the epoch's rules.
    Open(&'a [u8]),
}

impl State {
    /// `None` until the epoch before has ended. Rules 1 store no epoch, and neither does a genesis state.
    pub fn epoch_config(&self, number: u64) -> Result<Option<EpochConfig>, StoreError> {
        self.read_epoch(number, config_of)
    }

    /// The proof by which this epoch began. `None` for epoch 0, and until the epoch's first block has been executed.
    pub fn epoch_proof(&self, number: u64) -> Result<Option<EpochProof>, StoreError> {
        let decode = |bytes| wire::decode(bytes, EpochProof::BYTES_MAX, "proof of an epoch");
        let encoded = self.read_epoch(number, |cells| Ok(row::cell(cells, epochs::PROOF).bytes().map(Vec::from)))?;
        Ok(encoded.flatten().as_deref().map(decode).transpose()?)
    }

    fn read_epoch<T>(
        &self,
        number: u64,
        read: impl FnOnce(&[Cell]) -> Result<T, Malformed>,
    ) -> Result<Option<T>, StoreError> {
        let Some(ids) = self.0.schema.epochs else { return Ok(None) };
        let Some(bytes) = self.find(ids.epochs, &like(number))? else { return Ok(None) };
        Ok(Some(read(&row::decode(&self.catalogue().tables()[usize::from(ids.epochs.0)], &bytes)?)?))
    }
}

impl Transition<'_> {
    /// The parent state under the catalogue by which the block runs, if that is another.
    pub(super) fn evolve(self, parent: &State, parent_header: &Header) -> Result<Option<State>, StoreError> {
        let old = parent.catalogue();
        let new = match self {
            Self::Found(_) | Self::Name => None,
            Self::Close(_) => Some(old.upgraded().ok_or(Malformed("closing block: there is nothing to upgrade"))?),
            Self::Open(_) => {
                let config =
                    parent.epoch_config(parent_header.epoch + 1)?.ok_or(Malformed("first block of an epoch"))?;
                let rules = Rules::of_version(config.rules).map_err(troth_model::CatalogueError::from)?;
                if rules == old.rules() {
                    return Ok(None);
                }
                Some(old.under_rules(rules, &parent.enacted_schema_changes()?)?)
            }
        };
        new.map(|catalogue| parent.with_catalogue(catalogue)).transpose()
    }

    pub(super) fn apply(self, tables: &mut Tables, height: Height, parent_header: &Header) -> Result<(), StoreError> {
        let Some(ids) = tables.schema().epochs else { return Ok(()) };
        tables.begin(Version::new(height, 0), u64::MAX);
        let applied = match self {
            Self::Found(committee) => found(tables, ids, tables.schema().catalogue.rules(), committee).map(drop),
            Self::Close(committee) => close(tables, ids, committee),
            Self::Name => restart(tables, ids),
            Self::Open(certificate) => {
                open(tables, ids, parent_header, certificate).and_then(|()| jobs::record_table_ids(tables))
            }
        };
        match applied {
            Ok(()) => Ok(()),
            Err(Failure::Store(error)) => Err(error),
            Err(Failure::Aborted(_) | Failure::Rejected(_)) => Err(Malformed("block at the edge of an epoch").into()),
        }
    }
}

fn found(tables: &mut Tables, ids: EpochTables, rules: &Rules, committee: &Committee) -> Result<EpochConfig, Failure> {
    let config = EpochConfig { rules: rules.version, number: 0, committee: committee.clone() };
    if committee.0.len() <= EpochConfig::SERVERS_MAX {
        servers::add_founders(tables, ids, committee)?;
        store(tables, ids, &config, Height(0))?;
    }
    Ok(config)
}

fn close(tables: &mut Tables, ids: EpochTables, committee: &Committee) -> Result<(), Failure> {
    members::add_founders(tables)?;
    let first = found(tables, ids, Rules::V1, committee)?;
    end(tables, ids, EpochConfig { rules: Rules::V2.version, number: 1, ..first })
}

fn restart(tables: &mut Tables, ids: EpochTables) -> Result<(), Failure> {
    let (config, _) = current(tables, ids)?.ok_or(Malformed("naming block"))?;
    end(tables, ids, EpochConfig { number: config.number + 1, ..config })
}

fn open(tables: &mut Tables, ids: EpochTables, parent_header: &Header, certificate: &[u8]) -> Result<(), Failure> {
    let bytes = tables.get(ids.epochs, &like(parent_header.epoch + 1))?.ok_or(Malformed("first block of an epoch"))?;
    let old = row::decode(tables.table(ids.epochs)?, &bytes)?;
    let proof = EpochProof { header: parent_header.clone(), certificate: certificate.into(), next: config_of(&old)? };
    let proof = wire::encode(&proof);
    let mut cells = old.to_vec();
    cells[troth_model::ColumnId::SINCE.index()] = Cell::Int(tables.version().0);
    cells[epochs::PROOF.index()] = Cell::Bytes(&proof);
    tables.remove(ids.epochs, &bytes)?;
    tables.add(ids.epochs, &cells)
}

/// Makes this block the last of its epoch. Nothing may reject the transaction afterwards.
pub(super) fn end(tables: &mut Tables, ids: EpochTables, next: EpochConfig) -> Result<(), Failure> {
    store(tables, ids, &next, tables.version().height().next())?;
    tables.next_epoch = Some(next);
    Ok(())
}

/// The block's own epoch, and the height at which that began.
pub(super) fn current(tables: &mut Tables, ids: EpochTables) -> Result<Option<(EpochConfig, Height)>, Failure> {
    let Some(bytes) = tables.get(ids.epochs, &like(tables.epoch))? else { return Ok(None) };
    let cells = row::decode(tables.table(ids.epochs)?, &bytes)?;
    let first_height = row::cell(&cells, epochs::FIRST_HEIGHT).int().ok_or(Malformed("epoch"))?;
    Ok(Some((config_of(&cells)?, Height(first_height as u64))))
}

fn store(tables: &mut Tables, ids: EpochTables, config: &EpochConfig, first_height: Height) -> Result<(), Failure> {
    let keys = Vec::from_iter(config.committee.0.iter().flat_map(|key| key.0));
    let cells = [
        Cell::Int(tables.version().0),
        Cell::Null,
        Cell::Int(config.number as i64),
        Cell::Int(config.rules.into()),
        Cell::Int(first_height.0 as i64),
        Cell::Bytes(&keys),
        Cell::Null,
    ];
    tables.add(ids.epochs, &cells)
}

fn config_of(cells: &[Cell]) -> Result<EpochConfig, Malformed> {
    let read = || {
        let (keys, _) = row::cell(cells, epochs::COMMITTEE).bytes()?.as_chunks();
        Some(EpochConfig {
            rules: row::cell(cells, epochs::RULES).int()?.try_into().ok()?,
            number: row::cell(cells, epochs::NUMBER).int()?.try_into().ok()?,
            committee: Committee(keys.iter().copied().map(PublicKey).collect()),
        })
    };
    read().ok_or(Malformed("epoch"))
}

fn like(number: u64) -> [Cell<'static>; 3] {
    [Cell::Null, Cell::Null, Cell::Int(number as i64)]
}
