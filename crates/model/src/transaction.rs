//! What a member signs to change the tables.

pub(crate) mod capacity;
pub(crate) mod claim;
pub(crate) mod consent;
pub(crate) mod governance;
pub(crate) mod id;
pub(crate) mod possession;
pub(crate) mod quota;
pub(crate) mod read_set;
pub mod reason;
pub(crate) mod receipt;
pub(crate) mod scope;
pub(crate) mod servers;
pub(crate) mod signer;
pub(crate) mod site;
pub(crate) mod upsert;
pub(crate) mod witness_list;

use crate::{
    ColumnId, Condition, Consent, Domain, Erasure, Expression, Governance, Guard, Hash, Height, History, KeyScope,
    Malformed, PublicKey, Reads, Rules, SchemaEdit, SecretKey, Signature, TableId, Timestamp, TransactionId, Upsert,
    Value, WriteKind, digest,
    wire::{self, Reader},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{sync::Arc, time::Duration};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    pub signer: PublicKey,
    /// Random, so that two payments that look alike are two transactions.
    pub salt: [u8; 16],
    /// No block dated after this may include it.
    pub expiry: Timestamp,
    /// What it read before it decided what to write. Without reads it cannot conflict.
    pub reads: Option<Reads>,
    /// All take effect, or none.
    pub statements: Vec<Statement>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Statement {
    /// Each row has a value for every declared column that the signer knew of.
    Insert {
        table: TableId,
        rows: Vec<Vec<Value>>,
    } = 0,
    Update {
        table: TableId,
        #[borsh(deserialize_with = "Expression::read_set")]
        set: Vec<(ColumnId, Expression)>,
        condition: Condition,
    } = 1,
    Delete {
        table: TableId,
        condition: Condition,
    } = 2,
    Guard(Guard) = 3,
    /// Lets a key write for the signer's member. `name` says whose it is.
    Authorise {
        key: PublicKey,
        name: String,
        /// From [`SecretKey::prove_possession`], for the signer's member.
        proof: Signature,
    } = 4,
    /// From the next transaction on, no block may include one that this key signed.
    Revoke {
        key: PublicKey,
    } = 5,
    /// Gives a member a new key of its own, and revokes the old one and all its staff's. Over two thirds of the members
    /// must consent. It must be its transaction's only statement.
    Replace {
        old: PublicKey,
        new: PublicKey,
        consents: Vec<Consent>,
    } = 6,
    Govern(Governance) = 7,
    /// Limits a key of the signer's staff, from the next block on.
    SetScope {
        key: PublicKey,
        scope: KeyScope,
    } = 8,
    Upsert(Box<Upsert>) = 168,
    /// Sets the next `count` ids of an identity column aside for the signer's member. See [`crate::system::id_ranges`].
    ReserveIds {
        table: TableId,
        column: ColumnId,
        count: u16,
    } = 169,
    /// The [`crate::Catalogue::altered_at`] that the signer knew, which is 0 unless this comes last. The transaction is aborted
    /// if one of its [tables](Self::tables) has been altered since.
    PlannedAt(Height) = 184,
    /// A transaction that has one may have no other kind of statement.
    Erase(Erasure) = 224,
}

/// A transaction with a signature that may not have been checked yet. Cloning one is cheap.
///
/// It keeps only its bytes, because a hostile transaction is up to 70 times larger once decoded. So whatever holds
/// transactions (the mempool, gossip, blocks) bounds its memory by counting their bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedTransaction(Arc<Signed>);

#[derive(Debug, PartialEq, Eq)]
struct Signed {
    signer: PublicKey,
    signature: Signature,
    id: TransactionId,
    /// The history in which its signature is checked. The id is the same in all, since they share their early receipts.
    history: History,
    bytes: Vec<u8>,
}

impl Statement {
    /// Whether it has a tag that only [`Rules::has_erasure`] allows.
    fn needs_erasure(&self) -> bool {
        let allows_erasure = |edit: &SchemaEdit| matches!(edit, SchemaEdit::AllowErasure { .. });
        match self {
            Self::Erase(_) => true,
            Self::SetScope { scope, .. } => scope.privileges.iter().flatten().any(|one| one.write == WriteKind::Erase),
            Self::Govern(Governance::Propose { changes, .. }) => changes.iter().any(|change| {
                change.erasure().is_some() || change.schema().is_some_and(|it| it.edits.iter().any(allows_erasure))
            }),
            _ => false,
        }
    }

    /// The table of an INSERT, an UPDATE or a DELETE.
    pub fn written_table(&self) -> Option<TableId> {
        match self {
            Self::Insert { table, .. } | Self::Update { table, .. } | Self::Delete { table, .. } => Some(*table),
            Self::Upsert(upsert) => Some(upsert.table),
            _ => None,
        }
    }

    /// The tables whose rows it writes, erases or makes a claim about.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        let (erased, figures) = match self {
            Self::Erase(erasure) => (Some(erasure.table), &[][..]),
            Self::Guard(guard) => (None, &guard.figures[..]),
            _ => (None, &[][..]),
        };
        self.written_table().into_iter().chain(erased).chain(figures.iter().map(|(table, _)| *table))
    }

    /// The condition that finds the rows which it may replace.
    pub fn condition(&self) -> Option<&Condition> {
        match self {
            Self::Update { condition, .. } | Self::Delete { condition, .. } => Some(condition),
            Self::Upsert(upsert) => Some(&upsert.key),
            _ => None,
        }
    }

    /// The rows that it may insert.
    pub fn rows(&self) -> &[Vec<Value>] {
        match self {
            Self::Insert { rows, .. } => rows,
            Self::Upsert(upsert) => std::slice::from_ref(&upsert.row),
            _ => &[],
        }
    }

    /// What it may assign to the rows that it replaces.
    pub fn set(&self) -> &[(ColumnId, Expression)] {
        match self {
            Self::Update { set, .. } => set,
            Self::Upsert(upsert) => &upsert.set,
            _ => &[],
        }
    }
}

impl Transaction {
    /// A block may include a transaction only if it expires within this long of the block's time.
    pub const LIFE_MAX: Duration = Duration::from_secs(3600);

    pub fn sign(self, history: impl Into<History>, key: &SecretKey) -> SignedTransaction {
        self.signed_with(history, |message| key.sign(message))
    }

    /// What is signed. A key that is held elsewhere signs this, and hands the result to [`Self::signed_with`].
    pub fn message(&self, history: impl Into<History>) -> Vec<u8> {
        let history = history.into();
        id_of(history.network, self.expiry, &wire::encode(self)).message_in(history)
    }

    pub fn signed_with(self, history: impl Into<History>, sign: impl FnOnce(&[u8]) -> Signature) -> SignedTransaction {
        let history = history.into();
        let mut bytes = wire::encode(&self);
        let id = id_of(history.network, self.expiry, &bytes);
        let signature = sign(&id.message_in(history));
        wire::put(&mut bytes, &signature);
        SignedTransaction(Arc::new(Signed { signer: self.signer, signature, id, history, bytes }))
    }
}

impl SignedTransaction {
    pub const BYTES_MAX: usize = 512 << 10;

    pub fn decode(history: impl Into<History>, bytes: &[u8]) -> Result<Self, Malformed> {
        let signed = Self::decode_envelope(history, bytes)?;
        signed.check_well_formed().map(|()| signed)
    }

    /// Reads only the signer, the id and the signature, which takes one hash. The statements can take a hundred times
    /// longer to decode, so a server checks them only once the signature has proved good.
    pub fn decode_envelope(history: impl Into<History>, bytes: &[u8]) -> Result<Self, Malformed> {
        let history = history.into();
        if bytes.len() > Self::BYTES_MAX {
            return Err(Malformed("transaction: it is over 512 KiB, so split it"));
        }
        let (signed_bytes, &signature) = bytes.split_last_chunk().ok_or(Malformed("transaction"))?;
        let (signer, _salt, expiry): (_, [u8; 16], _) = Reader(signed_bytes).get("transaction")?;
        let id = id_of(history.network, expiry, signed_bytes);
        Ok(Self(Arc::new(Signed { signer, signature: Signature(signature), id, history, bytes: bytes.to_vec() })))
    }

    /// What [`Self::decode_envelope`] left unchecked.
    pub fn check_well_formed(&self) -> Result<(), Malformed> {
        self.try_transaction().map(drop)
    }

    /// Fails if the transaction has a statement that is newer than `rules`. A program that knows no later rules cannot decode
    /// such a transaction, so no block may include it.
    pub fn check_allowed_by(&self, rules: &Rules) -> Result<(), Malformed> {
        if rules.allows_every_statement() {
            return Ok(());
        }
        self.try_transaction()?.statements.iter().try_for_each(|statement| match statement {
            Statement::ReserveIds { .. } if !rules.has_reserved_values => {
                Err(Malformed("transaction: reserving ids needs version 4 of the rules"))
            }
            Statement::PlannedAt(_) if !rules.has_alterations => {
                Err(Malformed("transaction: altered tables need version 4 of the rules"))
            }
            _ if !rules.has_conditional_writes
                && (matches!(statement, Statement::Upsert(_))
                    || statement.set().iter().any(|(_, to)| to.has_call())) =>
            {
                Err(Malformed("transaction: validators run upserts and CASE only under version 4 of the rules"))
            }
            _ if !rules.has_erasure && statement.needs_erasure() => {
                Err(Malformed("transaction: erasure needs version 4 of the rules"))
            }
            Statement::Govern(Governance::RevokeVote(_)) if !rules.has_revocable_votes => {
                Err(Malformed("transaction: REVOKE APPROVAL and REVOKE CONSENT need version 3 of the rules"))
            }
            Statement::Govern(Governance::Propose { changes, .. })
                if !rules.gives_notice && changes.iter().any(|change| change.notice().is_some()) =>
            {
                Err(Malformed("transaction: SET NOTICE needs version 4 of the rules"))
            }
            Statement::Govern(Governance::Propose { changes, .. })
                if !rules.has_capacity && changes.iter().any(|change| change.capacity().is_some()) =>
            {
                Err(Malformed("transaction: SET CAPACITY needs version 4 of the rules"))
            }
            Statement::Govern(Governance::Propose { changes, .. })
                if !rules.has_sites && changes.iter().any(|change| change.site().is_some()) =>
            {
                Err(Malformed("transaction: SITE needs version 4 of the rules"))
            }
            Statement::Govern(Governance::Propose { changes, .. })
                if !rules.lists_witnesses && changes.iter().any(|change| change.witnesses().is_some()) =>
            {
                Err(Malformed("transaction: SET WITNESSES needs version 4 of the rules"))
            }
            Statement::Govern(_) | Statement::SetScope { .. } if !rules.has_governance => {
                Err(Malformed("transaction: PROPOSE, APPROVE, ENACT and scopes of keys need version 2 of the rules"))
            }
            Statement::Govern(Governance::Propose { changes, .. })
                if changes.iter().any(|change| change.has_constraint_newer_than(rules)) =>
            {
                Err(Malformed("transaction: it proposes a constraint that needs version 4 of the rules"))
            }
            _ => Ok(()),
        })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    pub fn id(&self) -> TransactionId {
        self.0.id
    }

    pub fn history(&self) -> History {
        self.0.history
    }

    pub fn signer(&self) -> PublicKey {
        self.0.signer
    }

    /// Decodes the bytes again. Drop the result before waiting for anything.
    ///
    /// One that is not well formed, which no block may include, reads as having no statements.
    pub fn transaction(&self) -> Transaction {
        let (signer, expiry) = (self.signer(), self.id().expiry);
        self.try_transaction().unwrap_or(Transaction {
            signer,
            salt: [0; 16],
            expiry,
            reads: None,
            statements: Vec::new(),
        })
    }

    fn try_transaction(&self) -> Result<Transaction, Malformed> {
        let (transaction, _): (_, Signature) = wire::decode(self.bytes(), usize::MAX, "transaction")?;
        Ok(transaction)
    }

    pub fn signature(&self) -> &Signature {
        &self.0.signature
    }

    pub fn is_signed(&self) -> bool {
        self.signer().signed(&self.id().message_in(self.0.history), &self.0.signature)
    }

    /// Checks many at once. If the answer is no, [`Self::is_signed`] tells which.
    pub fn all_signed<'a>(all: impl IntoIterator<Item = &'a Self>, random: impl rand_core::CryptoRng) -> bool {
        let items = all.into_iter().map(|Self(one)| (one.signer, one.id.message_in(one.history), one.signature));
        PublicKey::all_signed(items, random)
    }

    /// What a header's `body` holds: the hash of each transaction's hash and signature, in order.
    pub fn body_hash(transactions: &[Self]) -> Hash {
        let mut bytes = Vec::with_capacity(96 * transactions.len());
        transactions.iter().for_each(|Self(one)| wire::put(&mut bytes, &(one.id.hash, one.signature)));
        digest(Domain::Body, &bytes)
    }
}

/// `bytes` are the encoded transaction, without its signature.
fn id_of(network: Hash, expiry: Timestamp, bytes: &[u8]) -> TransactionId {
    TransactionId::new(network, expiry, digest(Domain::Transaction, &[&network.0, bytes].concat()))
}
