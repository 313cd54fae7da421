//! PROPOSE, APPROVE and ENACT.

use troth_model::{Approval, Catalogue, Change, Governance, Hash, Proposal, Statement, Vote, system};

use super::Binder;
use crate::error::{Checked, ErrorKind, Span};
use crate::schema::schema_change;
use crate::syntax::{self, Expr};
use crate::{Command, Kind};

impl Binder<'_> {
    pub(super) fn governance(mut self, written: &syntax::Governance, catalogue: &Catalogue) -> Checked<Command> {
        if catalogue.find(system::proposals::NAME).is_none() {
            let mistake =
                Span::default().mistake("this network takes no proposals", "they need version 2 of the rules");
            // The network may have been upgraded, and this kind makes a client fetch the newest catalogue.
            return Err(mistake.of(ErrorKind::UnknownTable));
        } else if self.unbound.is_some() {
            return self.describe_governance(written);
        }
        let statement = match written {
            syntax::Governance::Propose { title, others, schema, span } => {
                let rules = catalogue.rules();
                let too_new = |change: &Change| match change {
                    Change::SetCapacity(_) if !rules.has_capacity => Some("this network cannot state a capacity"),
                    Change::SetSite(_) if !rules.has_sites => Some("this network cannot name sites"),
                    Change::SetWitnesses(_) if !rules.lists_witnesses => Some("this network cannot list witnesses"),
                    _ => None,
                };
                if let Some(problem) = others.iter().find_map(too_new) {
                    let mistake = span.mistake(problem, "that needs version 4 of the rules");
                    // The network may have voted for them, and this kind makes a client fetch the newest catalogue.
                    return Err(mistake.of(ErrorKind::UnknownTable));
                }
                let mut changes = others.clone();
                let change = schema_change(schema, catalogue, self.zone, *span)?;
                changes.extend((!change.edits.is_empty()).then_some(Change::Schema(change)));
                for erasure in &schema.first.erasures {
                    let binder = Binder { parameters: &[], ..self.blank() };
                    changes.push(Change::Erase(binder.erase(erasure, catalogue, true)?));
                }
                let title = Kind::TEXT.show(self.constant(title, &Kind::TEXT)?).to_string();
                Proposal::check(&title, &changes).map_err(|reason| {
                    span.mistake(reason.to_string(), "nothing was proposed").of(ErrorKind::InvalidArgument)
                })?;
                Governance::Propose { title, changes }
            }
            syntax::Governance::Approve { proposal, relayed: signed } => {
                let proposal = self.proposal_id(proposal)?;
                let mut relayed = Vec::new();
                for expr in signed {
                    let hint = "write the 192 hex digits that `troth proposal sign` prints, in single quotes";
                    let (key, signature) = self.key_and_signature(expr, "this is not an approval", hint)?;
                    relayed.push(Approval { key, signature });
                }
                Governance::Approve { proposal, relayed }
            }
            syntax::Governance::Enact { proposal } => Governance::Enact { proposal: self.proposal_id(proposal)? },
            _ if !catalogue.rules().has_revocable_votes => {
                let problem = "this network cannot revoke an approval or a consent";
                return Err(Span::default()
                    .mistake(problem, "that needs version 3 of the rules")
                    .of(ErrorKind::Unsupported));
            }
            syntax::Governance::RevokeApproval { proposal } => {
                Governance::RevokeVote(Vote::Approval { proposal: self.proposal_id(proposal)? })
            }
            syntax::Governance::RevokeConsent { old, new } => {
                Governance::RevokeVote(Vote::Consent { old: self.key(old)?, new: self.key(new)? })
            }
        };
        Ok(Command::Write(vec![Statement::Govern(statement)].into()))
    }

    /// Every parameter of these statements is text.
    fn describe_governance(mut self, written: &syntax::Governance) -> Checked<Command> {
        let (first, others) = match written {
            syntax::Governance::Propose { title: first, .. }
            | syntax::Governance::Enact { proposal: first }
            | syntax::Governance::RevokeApproval { proposal: first } => (first, &[][..]),
            syntax::Governance::Approve { proposal, relayed } => (proposal, &relayed[..]),
            syntax::Governance::RevokeConsent { old, new } => (old, std::slice::from_ref(new)),
        };
        for expr in [first].into_iter().chain(others) {
            self.constant(expr, &Kind::TEXT)?;
        }
        Ok(Command::Write(Vec::new().into()))
    }

    fn proposal_id(&mut self, expr: &Expr) -> Checked<Hash> {
        let hint = "write the 64 hex digits that `troth proposal list` prints, in single quotes";
        self.hex(expr, "this is not a proposal's id", hint).map(Hash)
    }
}
