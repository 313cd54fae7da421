//! A key has one role, for ever: it is a member's own, a staff key or a server's. Whatever gives a key a role asks here first.
//!
//! Any member can name any key as a candidate, without its holder. If that bound the key, one member could spoil another's
//! grant, veto an admission, or keep a stolen key from being replaced. So a candidate is bound only by its own announcement.
//! Until then the key can take another role, which ends its candidacy.

use super::{Failure, keys, scope, servers, tables::Tables};
use troth_model::{PublicKey, Reason};

#[derive(Clone, Copy)]
pub enum Role {
    /// A member's own key or a staff key. `asker` is the member that asks for it, unless over two thirds have agreed.
    Member {
        asker: Option<i64>,
    },
    Server {
        is_validator: bool,
    },
}

/// Whether `key` may take `role`.
pub fn check_free(tables: &mut Tables, key: PublicKey, role: Role) -> Result<(), Failure> {
    let taken = Err(Failure::Rejected(Reason::KeyTaken { key }));
    let revoked = Err(Failure::Rejected(Reason::KeyRevoked { key }));
    if keys::find(tables, &key)?.is_some() {
        return taken;
    } else if keys::find_revoked(tables, &key)?.is_some() {
        // If a key could come back, so could all that its thief had signed, and another member could claim its past.
        return revoked;
    } else if let Role::Server { is_validator: true } = role {
        return taken;
    }
    let keeps_roles_apart = tables.parent.rules().keeps_roles_apart;
    // Rules 2 kept nothing but the scope of a key that one transaction granted and revoked.
    if keeps_roles_apart && scope::exists(tables, &key)? {
        return revoked;
    }
    let Some(ids) = tables.schema().epochs.filter(|_| keeps_roles_apart || matches!(role, Role::Server { .. })) else {
        return Ok(());
    };
    match (servers::find(tables, ids, key)?, role) {
        (None, _) if servers::has_history(tables, ids, key)? => revoked,
        (None, _) => Ok(()),
        (Some((record, _)), _) if record.is_validator => taken,
        (Some(_), Role::Server { .. }) => Ok(()),
        (Some((record, _)), _) if record.announced_at.is_some() => taken,
        // A member that gives one key two roles is making a mistake.
        (Some((_, row)), Role::Member { asker: Some(asker) })
            if servers::proposer(tables, ids, &row)? == Some(asker) =>
        {
            taken
        }
        (Some(_), Role::Member { .. }) => Ok(()),
    }
}
