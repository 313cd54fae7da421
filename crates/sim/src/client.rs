//! Asking a server, and checking its reply as a client would. These panic if a reply does not hold.

use std::sync::Arc;
use troth_database::StateBuilder;
use troth_model::{
    Catalogue, Condition, EpochProof, Header, Height, Moment, Order, Query, Receipt, Reply, Request, Rows, Scan,
    TableId, TransactionId, Value, Versions, row,
};
use troth_node::{Refusal, States};
use troth_trie::MemoryStore;
use troth_verify::{CertifiedHeader, Verified};

use super::Simulation;

type Answer = fn(&States, &Request) -> Result<Vec<u8>, Refusal>;

struct Asked {
    header: CertifiedHeader,
    catalogue: Catalogue,
    proofs: Vec<u8>,
}

impl Simulation {
    pub fn receipt(&self, server: usize, id: TransactionId) -> Result<Verified<Option<Receipt>>, Refusal> {
        let Asked { header, catalogue, proofs } = self.ask(server, Receipt::query(id), States::answer)?;
        Ok(troth_verify::receipt(id, &header, &catalogue, &proofs).expect("the proof holds"))
    }

    /// For each table, every version of every row as of `height`. The server must have reached it.
    pub fn everything(&self, server: usize, height: Height) -> Vec<Vec<Vec<Value>>> {
        let catalogue =
            &self.ask(server, Header::query(height), States::answer_validator).expect("the server answers").catalogue;
        let whole = |(id, table)| {
            let rows = Some(Rows { order: Order::total([], table, Versions::All), limit: None });
            let (mut scan, mut all) =
                (Scan { versions: Versions::All, rows, ..Scan::new(id, Condition::TRUE) }, Vec::new());
            loop {
                let query = Query { as_of: Moment::Height(height), scans: vec![scan.clone()] };
                let Asked { header, proofs, .. } =
                    self.ask(server, query.clone(), States::answer_validator).expect("the server answers");
                let found = troth_verify::verify(&query, &header, catalogue, &proofs).expect("the proof holds");
                let piece = found.into_inner().pieces.remove(0);
                all.extend(piece.rows);
                let Some(end) = piece.end else { return all };
                scan.resume(end);
            }
        };
        (0..).map(TableId).zip(catalogue.tables()).map(whole).collect()
    }

    /// Replaces a stopped server's state with `peer`'s newest anchor, as its host would over HTTP.
    pub fn take_snapshot(&mut self, server: usize, peer: usize) {
        self.take_altered_snapshot(server, peer, |header| header);
    }

    /// The same under another header, which makes every later header that the server computes a wrong one.
    pub fn take_altered_snapshot(&mut self, server: usize, peer: usize, alter: impl FnOnce(Header) -> Header) {
        let anchor = self.service(peer).states.anchor_for_validator().expect("the peer answers");
        if anchor.header.height == Height(0) {
            self.machines[server].disk.state = Arc::new(self.founded.first_state.after_power_loss(0));
            return;
        }
        let (epoch, first) = (self.wires.shared.epoch(anchor.header.epoch), self.trust.catalogue());
        let ending =
            self.service(peer).states.epochs.proof_ending(epoch.number()).filter(|proof| proof.header == anchor.header);
        assert!(ending.is_some() || anchor.is_final(&epoch));
        let upgraded = first.upgraded().filter(|_| epoch.number() > 0 || ending.is_some());
        let (state, catalogue) = (Arc::new(MemoryStore::default()), upgraded.unwrap_or_else(|| (**first).clone()));
        let catalogue = match epoch.rules().expect("the rules are known") {
            Some(rules) => catalogue.under_rules(rules, &[]).expect("the rules are no older"),
            None => catalogue,
        };
        let mut genesis =
            StateBuilder::new(state.clone(), catalogue, &std::env::temp_dir()).expect("the tables are sound");
        for (table, rows) in (0..).map(TableId).zip(self.everything(peer, anchor.header.height)) {
            let restore = |values: &Vec<Value>| genesis.restore_cells(table, &row::cells(values));
            rows.iter().try_for_each(restore).expect("the rows fit their table");
        }
        let Asked { header: certified, .. } =
            self.ask(peer, Header::query(anchor.header.height), States::answer_validator).expect("the peer answers");
        let certificate = ending.as_ref().map_or(certified.certificate(), |proof| &proof.certificate);
        genesis
            .finish_with_certificate(&alter(anchor.header.clone()), &anchor.finalization, certificate)
            .expect("the rows are the header's state");
        self.machines[server].disk.state = state;
    }

    fn ask(&self, server: usize, query: Query, answer: Answer) -> Result<Asked, Refusal> {
        let bytes =
            answer(&self.service(server).states, &Request::new(Height(0), self.trust.catalogue().hash(), query))?;
        let reply = Reply::decode(&bytes).expect("the reply is well formed");
        let trust = self
            .trust
            .follow(&EpochProof::decode_all(reply.epochs).expect("the proofs are well formed"))
            .expect("the proofs hold");
        let header = trust.certify(reply.header, reply.certificate).expect("the certificate holds");
        // Servers count signers with the client's own code, so a mistake there would otherwise pass unseen.
        assert!(
            3 * header.signers().len() > 2 * trust.committee_of(header.header().epoch).0.len(),
            "a certificate has too few signers"
        );
        let catalogue = troth_verify::catalogue_unless_known(&header, reply.catalogue, trust.catalogue())
            .expect("the catalogue is proven");
        Ok(Asked { header, catalogue: catalogue.into_owned(), proofs: reply.proofs.into() })
    }
}
