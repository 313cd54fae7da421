//! A server with no scruples, and the plain truth to hold its replies against.
//!
//! It builds every trie again from the rows, in the most obvious way. So it needs nothing of the real prover, and
//! can make the choices that the real one never would.

use super::{Forgery, Node, PieceProof, Pruned};
use crate::TestChain;
use std::collections::BTreeMap;
use troth_model::{
    Cell, ColumnId, Condition, Cursor, Era, Group, Height, Moment, Need, Order, Part, Query, Requirement, Rows, Scan,
    Split, Summary, TableId, Tally, Totals, Value, Version, Versions, proof::PieceHead, row, seal, state,
    system::headers, wire::Reader,
};
use troth_trie::rule;
use troth_verify::{Piece, Rejection, ScanResults, Verified};

/// For tables small enough that one reply holds each.
pub struct Insider<'a> {
    pub test_chain: &'a TestChain,
    /// For each table, every version of every row.
    rows: Vec<Vec<Vec<Value>>>,
    /// Indexed by trie number, with nothing sealed.
    tries: Vec<Pruned<'a>>,
    /// A reply with no pieces yet.
    blank: Forgery<'a>,
}

impl<'a> Insider<'a> {
    pub fn new(test_chain: &'a TestChain) -> Self {
        let catalogue = test_chain.catalogue();
        let everything = |table| {
            let rows = Some(Rows { order: Order(Vec::new()), limit: None });
            let scan = Scan { versions: Versions::All, rows, ..Scan::new(TableId(table), Condition::TRUE) };
            test_chain.ask(&Query { as_of: Moment::Now, scans: vec![scan] }).into_inner().pieces.remove(0).rows
        };
        let rows: Vec<_> = (0..catalogue.tables().len() as u16).map(everything).collect();

        let mut tries = Vec::new();
        for id in catalogue.tries() {
            let mut trie = Pruned::blank(catalogue, id).expect("the catalogue lists it");
            let table = catalogue.table(id.table).expect("the catalogue lists it");
            let index = &table.indexes[usize::from(id.index)];
            let key = index.key(trie.table).expect("the database has read it");
            let rows =
                rows[usize::from(id.table.0)].iter().filter(|_| index.is_ready()).map(|values| row::cells(values));
            let rows = rows.filter(|row| (row::cell(row, ColumnId::UNTIL) == Cell::Null) == (id.era == Era::Live));
            let rows = rows.filter(|row| index.holds(row));
            let groups = index.materialized_view(table).map(|view| rows_of_view(&view.totals, rows.clone()));
            let rows = match &groups {
                Some(groups) => {
                    Vec::from_iter(groups.iter().filter(|_| id.era == Era::Live).map(|row| row::cells(row)))
                }
                None => rows.collect(),
            };
            let entered = if id.era == Era::Live { ColumnId::SINCE } else { ColumnId::UNTIL };
            let version = |row: &[Cell]| row::cell(row, entered).int().expect("every row has a version");
            let mut keyed: Vec<_> =
                rows.into_iter().map(|row| (key.of(&row, id.era), version(&row), row::encode(&row))).collect();
            keyed.sort();
            grow(&keyed, &mut trie.nodes);
            tries.push(trie);
        }
        let all = state::tries(&tries.iter().map(|trie| state::trie_hash(&trie.seal_of(0))).collect::<Vec<_>>());
        assert_eq!(all.hash(), test_chain.state().tries(), "these rows make the state");
        tries.iter_mut().enumerate().for_each(|(position, trie)| trie.path = all.path(position).collect());

        let header = test_chain.header().clone();
        let certificate = test_chain.certificate(&header, "_HEADER", &TestChain::QUORUM);
        let (reading, catalogue, lineage, pieces) = Default::default();
        Self { test_chain, rows, tries, blank: Forgery { reading, header, certificate, catalogue, lineage, pieces } }
    }

    /// What the real prover sends.
    pub fn honest(&self, query: &Query) -> Forgery<'a> {
        let reply = self.test_chain.reply(query).expect("the query can be answered");
        Forgery::read(query, self.test_chain.catalogue(), &reply).expect("an honest reply decodes")
    }

    /// A reply whose pieces have the heads that `choose` gives, and which seals all that the rule then allows.
    pub fn prove(&self, query: &Query, mut choose: impl FnMut(&Scan) -> PieceHead) -> Forgery<'a> {
        self.prove_split(query, |scan| (choose(scan), None))
    }

    /// The same, where `choose` may also split a piece, in any way that proves each alternative once.
    pub fn prove_split(
        &self,
        query: &Query,
        mut choose: impl FnMut(&Scan) -> (PieceHead, Option<Split>),
    ) -> Forgery<'a> {
        let (mut forgery, as_of) = (self.blank.clone(), self.as_of(query.as_of));
        if let Moment::Time(time) = query.as_of {
            let scan = Scan::last_header_by(time);
            forgery.pieces.push(self.prune(Requirement::new(&scan, Condition::TRUE, None), choose(&scan)));
        }
        let mut earlier = Vec::<Vec<Vec<Value>>>::new();
        for scan in &query.scans {
            let (head, past) = (choose(scan), Some(as_of).filter(|&as_of| as_of < forgery.header.height));
            let linked = scan.linked(|source| earlier.get(source).map_or(&[], Vec::as_slice));
            earlier.push(rows_to_link(scan, self.scan(scan, as_of, &earlier, head.0.end.clone())));
            forgery.pieces.push(self.prune(Requirement::new(scan, linked, past), head));
        }
        forgery
    }

    /// A reply to a query of one scan from the materialized view at `index`, with nothing sealed.
    pub fn prove_from_view(&self, table: TableId, index: u8, is_narrowed: bool) -> Forgery<'a> {
        let trie = self.test_chain.catalogue().trie_number(troth_model::TrieId { table, index, era: Era::Live });
        let head = PieceHead { index, ..PieceHead::default() };
        let piece =
            PieceProof { head, split: None, is_narrowed: Some(is_narrowed), tries: vec![self.tries[trie].clone()] };
        let catalogue = self.test_chain.catalogue().with_proof(self.test_chain.state().tries());
        Forgery { pieces: vec![piece], catalogue, ..self.blank.clone() }
    }

    /// The same reply with nothing sealed.
    pub fn opened(&self, forgery: &Forgery<'a>) -> Forgery<'a> {
        let mut opened = forgery.clone();
        for trie in opened.pieces.iter_mut().flat_map(|piece| &mut piece.tries) {
            let whole = self.tries.iter().find(|whole| whole.id == trie.id);
            trie.clone_from(whole.expect("it is of this catalogue"));
        }
        opened
    }

    /// What a phone makes of `reply`. Panics if it believes anything that a plain scan does not show.
    pub fn check(&self, query: &Query, reply: &[u8]) -> Result<Verified<ScanResults>, Rejection> {
        let findings = self.test_chain.check(query, reply)?;
        assert_eq!(findings.header().header(), self.test_chain.header(), "another header was believed");
        assert_eq!(findings.as_of, self.as_of(query.as_of), "another height was believed: {query:?}");
        assert_eq!(findings.pieces.len(), query.scans.len());
        let mut earlier = Vec::new();
        for (scan, piece) in query.scans.iter().zip(&findings.pieces) {
            let truth = Piece { cost: piece.cost, ..self.scan(scan, findings.as_of, &earlier, piece.end.clone()) };
            assert_eq!(*piece, truth, "a lie was believed: {query:?}");
            earlier.push(rows_to_link(scan, truth));
        }
        Ok(findings)
    }

    /// Every version of every row of `table`.
    pub fn rows(&self, table: TableId) -> &[Vec<Value>] {
        &self.rows[usize::from(table.0)]
    }

    fn as_of(&self, moment: Moment) -> Height {
        match moment {
            Moment::Now => self.blank.header.height,
            Moment::Height(height) => height,
            Moment::Time(time) => {
                let is_dated = |header: &&Vec<Value>| header[headers::TIME_MS.index()] <= time.int().into();
                Height(self.rows(headers::TABLE).iter().filter(is_dated).count().saturating_sub(1) as u64)
            }
        }
    }

    /// Looks at each row in turn. It uses no summary, and nothing of [`Requirement`].
    fn scan(&self, scan: &Scan, as_of: Height, earlier: &[Vec<Vec<Value>>], end: Option<Cursor>) -> Piece {
        let (mut rows, mut groups) = (Vec::new(), BTreeMap::<_, Group>::new());
        let (since, until, horizon) = (ColumnId::SINCE.index(), ColumnId::UNTIL.index(), Version::end_of(as_of).0);
        for mut values in self.rows(scan.table).iter().filter(|row| row[since] <= horizon.into()).cloned() {
            if values[until] > horizon.into() {
                values[until] = Value::Null;
            }
            let row = row::cells(&values);
            let is_linked = scan.links.iter().all(|link| {
                let sources = earlier.get(usize::from(link.source)).map_or(&[][..], Vec::as_slice);
                let own = row::cell(&row, link.column);
                own != Cell::Null
                    && sources.iter().any(|source| row::cell(&row::cells(source), link.source_column) == own)
            });
            let is_seen = scan.after.iter().any(|seen| seen.reaches(&row));
            let is_visible = scan.versions == Versions::All || values[until] == Value::Null;
            if is_visible
                && is_linked
                && !is_seen
                && scan.condition.selects(&row)
                && end.iter().all(|end| end.reaches(&row))
            {
                if let Some((key, group)) = scan.totals.as_ref().map(|totals| totals.of_row(&row)) {
                    groups.entry(key).and_modify(|all| all.merge(group.clone())).or_insert(group);
                }
                rows.extend(scan.rows.is_some().then(|| values.clone()));
            }
        }
        scan.rows.iter().for_each(|wanted| wanted.arrange(&mut rows));
        Piece { rows, groups, end, ..Piece::default() }
    }

    fn prune(&self, mut requirement: Requirement, (mut head, split): (PieceHead, Option<Split>)) -> PieceProof<'a> {
        let order = requirement.scan.rows.as_ref().map(|rows| rows.order.clone());
        requirement.last = order.zip(head.last.clone()).map(|(order, position)| Cursor { order, position });
        requirement.end = head.end.clone();
        let is_narrowed = super::names_view(self.test_chain.catalogue(), requirement.scan, &head).then_some(false);
        let mut parts = vec![Part::whole(head.index)];
        if let Some(split) = &split {
            (head.index, parts) = (Split::INDEX, split.parts_of(&requirement.scan.condition).expect("it is sound"));
        }
        let trie = |(part, &era): (&Part, _)| {
            let id = troth_model::TrieId { table: requirement.scan.table, index: part.index, era };
            let (mut trie, mut at) = (self.tries[self.test_chain.catalogue().trie_number(id)].clone(), 0);
            while at < trie.nodes.len() && trie.nodes[at] != Node::Empty {
                let (seal, mut summary) = (trie.seal_of(at), Summary::default());
                trie.layout.read(&mut Reader(seal::summary(&seal)), &mut summary).expect("a true seal decodes");
                requirement.view_summary(era, &mut summary);
                if matches!(
                    requirement.need_given(part.in_piece(&requirement, &summary), trie.layout, &summary),
                    Need::Nothing | Need::Summary
                ) {
                    trie.seal(at);
                }
                at += 1;
            }
            trie
        };
        let tries = parts.iter().flat_map(|part| requirement.eras().iter().map(move |era| (part, era)));
        PieceProof { tries: tries.map(trie).collect(), head, split, is_narrowed }
    }
}

fn rows_to_link(scan: &Scan, piece: Piece) -> Vec<Vec<Value>> {
    scan.only_totals().map_or(piece.rows, |totals| piece.groups.keys().map(|key| totals.key_as_row(key)).collect())
}

/// The rows of a materialized view, worked out as docs/protocol.md describes them and with nothing of the validators' code.
fn rows_of_view<'r>(totals: &Totals, rows: impl Iterator<Item = row::Cells<'r>>) -> Vec<Vec<Value>> {
    let mut groups = BTreeMap::<_, Group>::new();
    for (key, group) in rows.map(|row| totals.of_row(&row)) {
        groups.entry(key).and_modify(|all| all.merge(group.clone())).or_insert(group);
    }
    let cells = |tally: Tally| match tally {
        Tally::Count(count) => vec![Value::Int(count as i64)],
        Tally::Sum(Some(sum)) => {
            let low = (sum + (1 << 61)).rem_euclid(1 << 62) - (1 << 61);
            vec![Value::Int(((sum - low) / (1 << 62)) as i64), Value::Int(low as i64)]
        }
        _ => vec![Value::Null; 2],
    };
    let row = |(key, Group { rows, tallies, .. })| {
        [vec![0.into(), Value::Null], key, vec![Value::Int(rows as i64)], tallies.into_iter().flat_map(cells).collect()]
            .concat()
    };
    groups.into_iter().map(row).collect()
}

/// A row after its key and the version at which it entered its trie.
type Keyed = (Vec<u8>, i64, Vec<u8>);

/// Appends the trie of rows that are sorted by key, in the shape that [`troth_trie::rule`] lays down.
fn grow(keyed: &[Keyed], nodes: &mut Vec<Node>) {
    let weight: u32 = keyed.iter().map(|(_, _, row)| rule::weight(row)).sum();
    if weight >= rule::SEGMENT_WEIGHT {
        return branch(keyed, nodes, grow);
    }
    let mut by_arrival = keyed.to_vec();
    by_arrival.sort_by_key(|&(_, version, _)| version);
    let mut missing = i64::from(weight - weight % rule::FOLD_WEIGHT);
    let has_base = missing > 0;
    let (mut base, mut tail): (Vec<_>, Vec<_>) = by_arrival.into_iter().partition(|(_, version, row)| {
        let is_in_base = missing > 0 || (has_base && *version == 0);
        missing -= i64::from(rule::weight(row));
        is_in_base
    });
    if base.is_empty() || tail.is_empty() {
        return patricia(keyed, nodes);
    }
    nodes.push(Node::Branch);
    for part in [&mut base, &mut tail] {
        part.sort();
        patricia(part, nodes);
    }
}

fn patricia(keyed: &[Keyed], nodes: &mut Vec<Node>) {
    match keyed {
        [] => nodes.push(Node::Empty),
        [(_, _, row)] => nodes.push(Node::Row(row.clone())),
        _ => branch(keyed, nodes, patricia),
    }
}

/// Splits two or more rows at the first bit in which their keys differ.
fn branch(keyed: &[Keyed], nodes: &mut Vec<Node>, grow_side: fn(&[Keyed], &mut Vec<Node>)) {
    let first = &keyed[0].0;
    let last = &keyed[keyed.len() - 1].0;
    let byte = first.iter().zip(last).position(|(a, b)| a != b).expect("no key is a prefix of another");
    let bit = 1 << (first[byte] ^ last[byte]).ilog2();
    let (left, right) = keyed.split_at(keyed.partition_point(|(key, ..)| key[byte] & bit == 0));
    nodes.push(Node::Branch);
    grow_side(left, nodes);
    grow_side(right, nodes);
}
