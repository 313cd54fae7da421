//! The twenty forgeries of journal/prior-art.md, by number. Those that need a whole phone go on in `timely`.

use crate::*;
use troth_model::{
    Committee, Cursor, Genesis, Hash, Header, Height, Malformed, Moment, Network, Order, PublicKey, Receipt, Reply,
    Sort, Timestamp, TransactionId, Value, proof::PieceHead, row, seal, system::receipts, wire,
};
use troth_testkit::{
    forgery::{Node, specimen::AUDIT},
    wasm_twin::Verifier,
};

const TOTAL: &str = "SELECT COUNT(*), SUM(amount) FROM entries WHERE fund IN (7, 9)";
const LARGEST: &str = "SELECT * FROM entries WHERE fund = 7 AND amount > 0 ORDER BY amount DESC LIMIT 2";
const JOIN: &str = "SELECT f.name FROM entries e JOIN funds f ON e.fund = f.id WHERE e.id = 4";

#[track_caller]
fn assert_incomplete(rejection: Rejection) {
    assert!(matches!(rejection, Rejection::Incomplete { .. }), "{rejection}");
}

/// Why the honest reply to `theirs` is no answer to `ours`.
#[track_caller]
fn refusal_of_other(ours: &str, theirs: &str) -> Rejection {
    refusal(&asked(ours).0, &asked(theirs).1)
}

fn seal_row(forgery: &mut Forgery, id: i64) {
    let at = place_of(forgery, id);
    forgery.trie().seal(at);
}

/// A true seal's hash, with the summary of `rows`.
fn resummarised(forgery: &mut Forgery, at: usize, rows: &[Vec<Value>]) -> Node {
    let trie = forgery.trie();
    let summaries = rows.iter().map(|values| {
        let mut summary = Vec::new();
        trie.layout.summarise(&row::cells(values), &mut summary);
        summary
    });
    let summary = summaries.reduce(|left, right| {
        let mut both = Vec::new();
        trie.layout.merge(&left, &right, &mut both).unwrap();
        both
    });
    Node::Sealed([&trie.seal_of(at)[..seal::HASH_BYTES], &summary.unwrap()].concat())
}

fn row_at(forgery: &mut Forgery, at: usize) -> Vec<Value> {
    row::values(&forgery.trie().rows().find(|(place, _)| *place == at).unwrap().1)
}

#[test]
fn no_01_rows_where_the_hash_does_not_look_and_children_for_a_pruned_node() {
    let (query, honest) = asked(AUDIT);
    let extra = honest.pieces[0].tries[0].nodes.iter().find(|node| matches!(node, Node::Row(_))).unwrap();
    let after_each_node = |trie: &mut troth_testkit::forgery::Pruned, at: usize| {
        trie.nodes.splice(at + 1..at + 1, [extra.clone(), extra.clone()]);
    };
    for forgery in honest.at_each_node(after_each_node) {
        refusal(&query, &forgery);
    }
    // Nor in the spare bits of the last byte of kinds.
    let mut whole = INSIDER.prove(&asked("SELECT * FROM nothing").0, |_| PieceHead::default());
    whole.trie().nodes.push(Node::Branch);
    assert_eq!(refusal(&asked("SELECT * FROM nothing").0, &whole), Malformed("proof: nodes follow its end").into());
}

#[test]
fn no_02_a_false_value_beside_its_true_hash_and_two_copies_that_differ() {
    let false_value = refusal_of(AUDIT, |forgery| {
        let at = place_of(forgery, 3);
        let mut values = row_at(forgery, at);
        values[AMOUNT.index()] = 1.into();
        forgery.trie().nodes[at] = resummarised(forgery, at, &[values]);
    });
    assert_eq!(false_value, Rejection::WrongRoot);
    let two_copies = refusal_of(AUDIT, |forgery| {
        let at = place_of(forgery, 3);
        let mut values = row_at(forgery, at);
        values[AMOUNT.index()] = 7000.into();
        forgery.trie().insert(at, &row::cells(&values));
    });
    assert_eq!(two_copies, Rejection::WrongRoot);
}

#[test]
fn no_03_a_leaf_as_a_branch_a_branch_as_a_leaf_and_shifted_fields() {
    let (query, mut honest) = asked(AUDIT);
    let trie = honest.trie().clone();
    let (left, right) = (trie.seal_of(1), trie.seal_of(trie.subtree(1).end));
    let children = [&left[..], &right].concat();

    // Even the very bytes that a branch hashes have another hash as a row. So a memo that holds a node is only a memo.
    let (mut as_leaf, mut as_branch) = (Vec::new(), Vec::new());
    seal::leaf(trie.layout, &children, &[], &mut as_leaf);
    seal::branch(trie.layout, &children, left.len(), &mut as_branch).unwrap();
    assert_ne!(seal::hash(&as_leaf), seal::hash(&as_branch));
    honest.trie().nodes = vec![Node::Row(children)];
    refusal(&query, &honest);

    // A byte moves from the end of one column to the start of the next.
    let shifted = refusal_of("SELECT * FROM funds WHERE id = 7", |forgery| {
        let at = place_of(forgery, 7);
        forgery.trie().alter(at, |row| (row[3], row[4]) = (Cell::Bytes(b"wate"), Cell::Bytes(b"r\x01")));
    });
    assert_eq!(shifted, Rejection::WrongRoot);
}

#[test]
fn no_04_the_first_a_middle_or_the_last_row_dropped_and_an_overlapping_subtree_pruned() {
    for id in [2, 3, 4] {
        assert_eq!(refusal_of(AUDIT, |forgery| seal_row(forgery, id)), Rejection::Incomplete { hidden: 1 });
    }
    assert_incomplete(refusal_of(AUDIT, |forgery| forgery.trie().seal(1)));
}

#[test]
fn no_05_absence_by_a_cut_short_path_or_the_wrong_branch() {
    let lookup = "SELECT * FROM entries WHERE id = 4";
    let (query, mut honest) = asked(lookup);
    let leaf = place_of(&mut honest, 4);
    for above in (0..=leaf).filter(|&at| honest.pieces[0].tries[0].subtree(at).contains(&leaf)) {
        let mut forgery = honest.clone();
        forgery.trie().seal(above);
        assert_incomplete(refusal(&query, &forgery));
    }
    assert_incomplete(refusal_of_other(lookup, "SELECT * FROM entries WHERE id = 13"));
}

#[test]
fn no_06_a_claim_of_empty_a_count_of_zero_and_no_proof() {
    assert_eq!(refusal_of(AUDIT, |forgery| forgery.trie().nodes = vec![Node::Empty]), Rejection::WrongRoot);
    let empty_child = refusal_of(AUDIT, |forgery| forgery.trie().replace(1, [Node::Empty]));
    assert_eq!(empty_child, Malformed("proof: a branch lacks a child").into());
    assert_eq!(refusal_of(AUDIT, |forgery| forgery.pieces.clear()), Malformed("head of a proof").into());

    // The kinds of the nodes, then the root's hash and its count.
    let (query, mut forgery) = asked(AUDIT);
    let head = wire::encode(&forgery.pieces.remove(0).head);
    let reply = [forgery.encode(), head, vec![3], vec![0; 32], vec![0]].concat();
    assert_eq!(INSIDER.check(&query, &reply).unwrap_err(), Malformed("summary").into());

    // With no scan there would be no root to check, and any catalogue would pass.
    assert!(INSIDER.check(&Query { scans: Vec::new(), ..query }, &forgery.encode()).is_err());
}

#[test]
fn no_07_a_prefix_for_a_key_and_bounds_off_by_one() {
    for (ours, theirs) in [
        ("memo LIKE 'ric%'", "memo = 'ric'"),
        ("memo > 'ric'", "memo > 'rice'"),
        ("fund = 7 AND amount >= 1000", "fund = 7 AND amount > 1000"),
        ("fund = 7 AND at <= '2026-04-01'", "fund = 7 AND at < '2026-04-01'"),
        ("fund = 7 AND at >= '2026-02-28T23:59:59Z'", "fund = 7 AND at >= '2026-03-01'"),
        ("id >= -1", "id > -1"),
    ] {
        let select = |condition| format!("SELECT * FROM entries WHERE {condition}");
        assert_incomplete(refusal_of_other(&select(ours), &select(theirs)));
    }
}

#[test]
fn no_08_the_other_direction_permuted_rows_and_a_page_that_ends_early() {
    assert_incomplete(refusal_of_other(LARGEST, &LARGEST.replace("DESC", "ASC")));
    let early = refusal_of_other(LARGEST, &LARGEST.replace("LIMIT 2", "LIMIT 1"));
    assert_eq!(early, Rejection::ShortPage { got: 1, limit: 2 });
    let permuted = refusal_of(LARGEST, |forgery| {
        let (first, second) = (place_of(forgery, 6), place_of(forgery, 3));
        forgery.trie().nodes.swap(first, second);
    });
    assert_eq!(permuted, Rejection::WrongRoot);
}

#[test]
fn no_09_limits_options_or_another_format_carried_in_the_proof() {
    let (query, honest) = asked(AUDIT);
    let limited = INSIDER.prove(&query, |_| PieceHead { last: Some(vec![2.into()]), ..PieceHead::default() });
    assert_eq!(refusal(&query, &limited), Malformed("proof: it limits a scan that has no limit").into());
    let newer = troth_model::OtherVersion(troth_model::WIRE_VERSION + 1);
    for (format, rejection) in
        [(0, Malformed("message: it has no version").into()), (newer.0, Rejection::OtherVersion(newer))]
    {
        let reply = [&[format], &honest.encode()[1..]].concat();
        assert_eq!(INSIDER.check(&query, &reply).unwrap_err(), rejection);
    }

    // A server may cut a piece, but not a lookup, and not without saying where.
    let cut = |position| Cursor { order: Order(vec![Sort::ascending(ID)]), position };
    let cut_at = |end: Cursor| move |_: &_| PieceHead { end: Some(end.clone()), ..PieceHead::default() };
    for position in [Vec::new(), vec![Value::Bytes(vec![0; 2048])]] {
        assert_eq!(refusal(&query, &INSIDER.prove(&query, cut_at(cut(position)))), Malformed("cursor").into());
    }
    let at_a_time = Query { as_of: Moment::Time(Timestamp(TEST_CHAIN.header().time.0 - 1)), ..query };
    let earlier = INSIDER.prove(&at_a_time, cut_at(cut(vec![2.into()])));
    assert_eq!(refusal(&at_a_time, &earlier), Malformed("proof: a lookup was cut into pages").into());
}

#[test]
fn no_10_value_moved_between_sums_and_false_counts_or_bounds() {
    let (query, honest) = asked(TOTAL);
    let mut whole = INSIDER.opened(&honest);
    let (donor, taker) = (place_of(&mut whole, 3), place_of(&mut whole, 4));
    let (mut less, mut more) = (row_at(&mut whole, donor), row_at(&mut whole, taker));
    assert_eq!([&less[AMOUNT.index()], &more[AMOUNT.index()]], [&5001.into(), &5000.into()]);
    // This leaves every summary above them both as it was.
    std::mem::swap(&mut less[AMOUNT.index()], &mut more[AMOUNT.index()]);
    let mut moved = whole.clone();
    moved.trie().nodes[donor] = resummarised(&mut whole, donor, &[less.clone()]);
    moved.trie().nodes[taker] = resummarised(&mut whole, taker, &[more.clone()]);
    assert_eq!(refusal(&query, &moved), Rejection::WrongRoot);

    for amount in [i64::MIN, -1, i64::MAX] {
        more[AMOUNT.index()] = amount.into();
        let mut recounted = whole.clone();
        recounted.trie().nodes[donor] = resummarised(&mut whole, donor, &[less.clone(), more.clone(), more.clone()]);
        assert_eq!(refusal(&query, &recounted), Rejection::WrongRoot);
    }
}

#[test]
fn no_11_another_index_table_era_or_schema_and_a_steered_join() {
    let ids = "SELECT id FROM entries";
    assert_eq!(refusal_of_other(ids, "SELECT * FROM nothing"), Rejection::WrongRoot);
    assert_eq!(refusal_of(ids, |forgery| forgery.pieces[0].head.index = 1), Rejection::WrongRoot);
    let no_index = refusal_of(ids, |forgery| forgery.pieces[0].head.index = 3);
    assert_eq!(no_index, Malformed("proof: it names no index").into());

    let (query, honest) = asked("SELECT id FROM entries FOR SYSTEM_TIME ALL");
    let mut history = INSIDER.opened(&honest);
    history.pieces[0].tries.remove(0);
    assert_eq!(refusal(&asked(ids).0, &history), Rejection::WrongRoot);
    refusal(&query, &asked(ids).1);

    let mut tables = TEST_CHAIN.catalogue().tables().to_vec();
    tables[4].columns[AMOUNT.index()].name = "fund".into();
    let renamed = [&TEST_CHAIN.state().tries().0[..], &wire::encode(&tables)].concat();
    assert_eq!(refusal_of(AUDIT, |forgery| forgery.catalogue = renamed), Rejection::WrongCatalogue);

    let other_fund = asked(&JOIN.replace("= 4", "= 8")).1.pieces.remove(1);
    assert_incomplete(refusal_of(JOIN, |forgery| forgery.pieces[1] = other_fund));
}

#[test]
fn no_12_a_true_proof_whose_root_is_not_the_signed_one_above_all_of_a_receipt() {
    let mut later = specimen::database();
    let transaction = later.sign(&TestChain::key(0), later.statements("DELETE FROM entries WHERE id = 3"));
    later.commit(std::slice::from_ref(&transaction));
    let signed = TEST_CHAIN.ask(&asked(AUDIT).0).header().clone();
    let receipt_in = |reply: &[u8], id| {
        TEST_CHAIN.verifier.check_receipt(id, &signed, Reply::decode(reply).unwrap().proofs).map(drop)
    };
    let (id, lookup) = (transaction.id(), Receipt::query(transaction.id()));
    assert_eq!(receipt_in(&TEST_CHAIN.reply(&lookup).unwrap(), id), Ok(()));
    assert_eq!(receipt_in(&later.reply(&lookup).unwrap(), id), Err(Rejection::WrongRoot));

    // "Never included", by a piece that ends before the receipt.
    let included = Receipt::from_row(TEST_CHAIN.network.id, &row::cells(&INSIDER.rows(receipts::TABLE)[0])).unwrap().id;
    let end = Cursor { order: Order(vec![Sort::ascending(receipts::EXPIRY_MS)]), position: vec![0.into()] };
    let cut =
        INSIDER.prove(&Receipt::query(included), |_| PieceHead { end: Some(end.clone()), ..PieceHead::default() });
    assert_eq!(receipt_in(&cut.encode(), included), Err(Malformed("proof: a lookup was cut into pages").into()));
    let other = TEST_CHAIN.reply(&Receipt::query(TransactionId { expiry: Timestamp(0), ..included })).unwrap();
    assert_incomplete(receipt_in(&other, included).unwrap_err());

    // The later state, under a header that nobody signed.
    let mut unsigned = Forgery::read(&lookup, TEST_CHAIN.catalogue(), &later.reply(&lookup).unwrap()).unwrap();
    unsigned.certificate = signed.certificate().to_vec();
    assert_eq!(refusal(&lookup, &unsigned), Rejection::OtherHeader);
}

/// There is no mountain range. What is nearest to one is the padded tree of tries.
#[test]
fn no_13_an_unused_leaf_and_a_path_of_another_length() {
    let (query, mut forgery) = asked(AUDIT);
    assert!(!TEST_CHAIN.catalogue().trie_count().is_power_of_two(), "the tree has unused leaves");
    // An empty trie's path leads past the unused leaves.
    *forgery.trie() = asked("SELECT * FROM nothing").1.trie().clone();
    assert_eq!(refusal(&query, &forgery), Rejection::WrongRoot);
    let shorter = refusal_of(AUDIT, |forgery| forgery.trie().path.truncate(4));
    assert_eq!(shorter, Malformed("path to the state root").into());
    let longer = refusal_of(AUDIT, |forgery| forgery.trie().path.push(Hash::default()));
    assert_eq!(longer, Malformed("data: bytes follow its end").into());
}

/// The past is proven as rows: old versions and old headers.
#[test]
fn no_14_history_rewritten_in_the_middle() {
    let past = "SELECT * FROM entries AS OF HEIGHT 4 WHERE fund = 7";
    assert_incomplete(refusal_of(past, |forgery| forgery.pieces[0].tries[1].seal(0)));
    let backdated = refusal_of(past, |forgery| {
        let history = &mut forgery.pieces[0].tries[1];
        history.alter(history.find(|_| true).unwrap(), |row| row[ColumnId::UNTIL.index()] = Cell::Int(0));
    });
    assert_eq!(backdated, Rejection::WrongRoot);
    let redated = refusal_of("SELECT * FROM troth_headers", |forgery| {
        let at = place_of(forgery, 3);
        forgery.trie().alter(at, |row| row[3] = Cell::Int(0));
    });
    assert_eq!(redated, Rejection::WrongRoot);
}

#[test]
fn no_15_another_identity() {
    let other = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    let query = specimen::query(&TEST_CHAIN, "SELECT * FROM troth_keys");
    let refused = INSIDER.check(&query, &other.reply(&query).unwrap()).unwrap_err();
    assert_eq!(refused, Rejection::OtherNetwork(other.network.id));

    let is_bad = |network: Network| matches!(Verifier::new(&network), Err(Rejection::BadNetwork(_)));
    assert!(is_bad(Network { founding: other.network.founding.clone(), ..TEST_CHAIN.network.clone() }));
    assert!(is_bad(Network { id: other.network.id, ..TEST_CHAIN.network.clone() }));
    assert!(is_bad(Network { catalogue: other.network.catalogue.clone(), ..TEST_CHAIN.network.clone() }));
}

/// See also `costly`.
#[test]
fn no_16_trailing_bytes_deep_nesting_huge_lengths_and_counts_that_wrap() {
    let (query, honest) = asked(TOTAL);
    let trailing = INSIDER.check(&query, &[honest.encode(), vec![0]].concat());
    assert_eq!(trailing.unwrap_err(), Malformed("data: bytes follow its end").into());
    refusal_of(TOTAL, |forgery| forgery.certificate.push(0));
    refusal_of(TOTAL, |forgery| forgery.trie().nodes = vec![Node::Branch; 100_000]);

    let mut huge = Reply::head(&honest.header, &honest.certificate);
    wire::put_varint(&mut huge, u64::MAX);
    assert_eq!(INSIDER.check(&query, &huge).unwrap_err(), Malformed("data: it ends too soon").into());
    huge.resize(Reply::BYTES_MAX + 1, 0);
    assert_eq!(INSIDER.check(&query, &huge).unwrap_err(), Malformed("reply: it is too long").into());

    let wrapped = refusal_of("SELECT COUNT(*) FROM nothing", |forgery| {
        let mut seal = vec![0; seal::HASH_BYTES];
        wire::put_varint(&mut seal, 1 << 63);
        seal.extend([0; 4]);
        forgery.trie().nodes = vec![Node::Branch, Node::Sealed(seal.clone()), Node::Sealed(seal)];
    });
    assert_eq!(wrapped, Malformed("summary").into());
}

/// A repeated signer and a quorum short by one are in `plain`.
#[test]
fn no_17_a_wrong_epoch_chain_or_vote_a_stranger_and_a_key_that_anyone_can_sign_for() {
    let certify = |test_chain: &TestChain, header: &Header, kind| {
        TEST_CHAIN.verifier.certify(header.clone(), &test_chain.certificate(header, kind, &TestChain::QUORUM)).map(drop)
    };
    let header = TEST_CHAIN.header();
    assert_eq!(certify(&TEST_CHAIN, header, "_HEADER"), Ok(()));
    assert_eq!(certify(&TEST_CHAIN, header, "_FINALIZE"), Err(Rejection::BadSignature(0)));
    assert_eq!(certify(&TEST_CHAIN, &Header { epoch: 1, ..header.clone() }, "_HEADER"), Err(Rejection::OtherEpoch(1)));
    // The same twelve keys, voting on another network.
    assert_eq!(certify(&TestChain::new(""), header, "_HEADER"), Err(Rejection::BadSignature(0)));

    let mut stranger = TEST_CHAIN.certificate(header, "_HEADER", &TestChain::QUORUM);
    let second_byte_of_signers = stranger.len() - 9 * 64 - 1;
    stranger[second_byte_of_signers] = 1 << (12 - 8);
    let refused = TEST_CHAIN.verifier.certify(header.clone(), &stranger).unwrap_err();
    assert_eq!(refused, Malformed("certificate: its list of signers").into());

    let keys = &TEST_CHAIN.network.founding.committee.0;
    for committee in [vec![], vec![keys[0]; 2], vec![keys[1], keys[0]], vec![PublicKey([0; 32]), keys[0]]] {
        let founding = Genesis { committee: Committee(committee), ..TEST_CHAIN.network.founding.clone() };
        assert!(Verifier::new(&Network { id: founding.id(), founding, ..TEST_CHAIN.network.clone() }).is_err());
    }
}

/// `every::bit_of_a_header_or_certificate` shows that no field is unsigned.
#[test]
fn no_18_a_true_signature_under_another_name_and_an_altered_time() {
    let swapped = TEST_CHAIN.certificate(TEST_CHAIN.header(), "_HEADER", &[0, 1, 2, 3, 4, 5, 6, 8, 7]);
    assert_eq!(refusal_of(AUDIT, |forgery| forgery.certificate = swapped), Rejection::BadSignature(7));
    assert_eq!(refusal_of(AUDIT, |forgery| forgery.header.time.0 += 1), Rejection::OtherHeader);
}

#[test]
fn no_19_heights_mixed_across_pages_and_a_page_replayed() {
    let (first, _) = asked("SELECT * FROM entries");
    let mut later = specimen::database();
    later.write(0, "DELETE FROM entries WHERE id = 12");
    let next_page = Query { as_of: Moment::Height(TEST_CHAIN.header().height), ..first.clone() };
    assert!(later.check(&next_page, &later.reply(&first).unwrap()).is_err());
    assert_eq!(later.ask(&next_page).pieces[0].rows, TEST_CHAIN.ask(&first).pieces[0].rows);

    // An older header cannot speak for a moment that it has not seen the end of.
    let height = TEST_CHAIN.header().height;
    for as_of in [Moment::Height(Height(height.0 + 1)), Moment::Time(TEST_CHAIN.header().time)] {
        assert_eq!(refusal(&Query { as_of, ..first.clone() }, &INSIDER.honest(&first)), Rejection::NotYet(height));
    }

    let end = Cursor { order: Order(vec![Sort::ascending(ID)]), position: vec![3.into()] };
    let mut second = first.clone();
    second.scans[0].resume(end.clone());
    let replayed = INSIDER.prove(&first, |_| PieceHead { end: Some(end.clone()), ..PieceHead::default() });
    assert_eq!(refusal(&second, &replayed), Rejection::NoProgress);
}

/// Each key parts from the rest one bit later, which makes the deepest path there can be. Summaries that are ground
/// wide are in `tests/hostile.rs`.
#[test]
fn no_20_keys_ground_to_deepen_a_path() {
    let mut test_chain = TestChain::new("CREATE TABLE t (id BYTEA PRIMARY KEY)");
    let key = |bit: usize| format!("x'{}{:02x}'", "ff".repeat(bit / 8), !(0x80u8 >> (bit % 8)));
    for bits in (0..8 * 255).collect::<Vec<_>>().chunks(500) {
        let rows: Vec<_> = bits.iter().map(|&bit| format!("({})", key(bit))).collect();
        let ending = test_chain.write(0, &format!("INSERT INTO t VALUES {}", rows.join(", ")));
        assert_eq!(ending, troth_model::Ending::Committed);
    }
    let deepest = test_chain.select(&format!("SELECT * FROM t WHERE id = {}", key(8 * 255 - 1)));
    assert_eq!(deepest.rows.len(), 1);
    assert_eq!(test_chain.select("SELECT * FROM t").rows.len(), 8 * 255);
    assert_ne!(
        test_chain.write(0, &format!("INSERT INTO t VALUES ({})", key(8 * 255))),
        troth_model::Ending::Committed
    );
}

#[test]
fn only_the_founding_or_a_certified_header_can_tell_a_client_to_update() {
    let future = wire::encode(&(0u32, 900u16, "tables in a form that is not known yet"));
    let hash = troth_model::digest(troth_model::Domain::Catalogue, &future);
    let unknown = Rejection::UnknownRules(troth_model::UnknownRules(900));
    assert!(!troth_client::Fault::from(unknown.clone()).is_lie());

    let damaged = Network { catalogue: future.clone(), ..TEST_CHAIN.network.clone() };
    assert!(matches!(Verifier::new(&damaged), Err(Rejection::BadNetwork(_))));
    let founding = Genesis { catalogue: hash, ..damaged.founding.clone() };
    assert_eq!(Verifier::new(&Network { id: founding.id(), founding, ..damaged }).err(), Some(unknown.clone()));

    let tries = TEST_CHAIN.state().tries();
    let (query, mut reply) = asked(AUDIT);
    reply.catalogue = [&tries.0[..], &future].concat();
    assert_eq!(refusal(&query, &reply), Rejection::WrongCatalogue);
    reply.header.state = troth_model::state::root(hash, tries);
    reply.certificate = TEST_CHAIN.certificate(&reply.header, "_HEADER", &TestChain::QUORUM);
    assert_eq!(refusal(&query, &reply), unknown);
}
