//! docs/vectors.json pins the format under rules 1, and its states and proofs never change. docs/vectors-rules-2.json pins it
//! under rules 2. After a deliberate change to those, update docs/protocol.md, and write that file anew:
//!
//! ```text
//! TROTH_WRITE_VECTORS=1 cargo test -p troth-testkit --test vectors
//! ```

use serde_json::{Value as Json, json};
use std::{env, fs};
use troth_model::{
    Catalogue, Cell, ColumnId, Cursor, Hash, Header, Height, Moment, Network, Nonce, Order, Query, Receipt, Reply,
    Request, Rules, Scan, SignedTransaction, Sort, TimeReading, Timestamp, WIRE_VERSION, proof::PieceHead, row,
    system::receipts, wire,
};
use troth_testkit::{
    TestChain,
    forgery::{Forgery, Insider, specimen},
    wasm_twin::{Verifier, show},
};

const RULES_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");
const RULES_2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors-rules-2.json");

#[test]
fn the_format_is_as_pinned() {
    check(RULES_1, specimen::catalogue(Rules::V1));
}

#[test]
fn the_format_is_as_pinned_under_rules_2() {
    if env::var_os("TROTH_WRITE_VECTORS").is_some() {
        fs::write(RULES_2, write()).unwrap();
    }
    check(RULES_2, specimen::evolved_catalogue());
}

fn database() -> TestChain {
    specimen::database_with(specimen::evolved_catalogue())
}

fn check(path: &str, catalogue: Catalogue) {
    let file: Json = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let bytes = |text: &Json| hex::decode(text.as_str().unwrap()).unwrap();
    assert_eq!(file["format"], WIRE_VERSION);
    let network: Network = serde_json::from_value(file["network"].clone()).unwrap();
    let verifier = Verifier::new(&network).unwrap();
    let rebuilt = specimen::database_with(catalogue);
    assert_eq!(rebuilt.network, network);
    assert!(
        file["start"].as_str().unwrap().contains(&hex::encode(wire::encode(rebuilt.header()))),
        "the state differs"
    );

    let transaction = SignedTransaction::decode(network.id, &bytes(&file["transaction"]["signed"])).unwrap();
    assert!(transaction.is_signed());
    assert_eq!(file["transaction"]["id"], transaction.id().to_string());
    assert_eq!(file["transaction"]["body"], SignedTransaction::body_hash(&[transaction]).to_string());

    let cases = file["cases"].as_array().unwrap();
    assert!(cases.len() > specimen::QUESTIONS.len());
    for case in cases {
        let request = Request::decode(&bytes(&case["request"])).unwrap();
        assert_eq!(request.encode(), bytes(&case["request"]));
        let reply = [bytes(case.get("start").unwrap_or(&file["start"])), bytes(&case["rest"])].concat();
        let verdict =
            verifier.check_reply(&request.query, &reply, None).map_or(json!("refused"), |findings| show(&findings));
        assert_eq!(verdict, case["expect"], "{}", case["name"]);
    }
    for case in file["readings"].as_array().unwrap() {
        let nonce = Nonce(bytes(&case["nonce"]).try_into().unwrap());
        let reading: TimeReading = wire::decode(&bytes(&case["reading"]), 1000, "reading").unwrap();
        assert_eq!(judge_reading(&verifier, nonce, &reading), case["expect"], "{}", case["name"]);
    }
    for case in file["forks"].as_array().unwrap() {
        assert_eq!(judge_fork(&verifier, &bytes(&case["evidence"])), case["expect"], "{}", case["name"]);
    }
}

fn judge_reading(verifier: &Verifier, nonce: Nonce, reading: &TimeReading) -> Json {
    verifier.check_time(nonce, reading).map_or(json!("refused"), |_| json!(reading.latest()))
}

fn judge_fork(verifier: &Verifier, evidence: &[u8]) -> Json {
    json!(verifier.check_fork(evidence).map_or("refused", |_| "fork"))
}

/// With one case on each line. What a case expects is first held to a plain scan.
fn write() -> String {
    let mut test_chain = database();
    let sql = "INSERT INTO funds VALUES (-1, 'é', NULL); UPDATE entries SET amount = amount * 2 WHERE memo LIKE 'a%'";
    let transaction = test_chain.sign(&TestChain::key(0), test_chain.statements(sql));
    let (id, signed) = (transaction.id().to_string(), hex::encode(transaction.bytes()));
    let transaction = json!({ "signed": signed, "id": id, "body": SignedTransaction::body_hash(&[transaction]) });

    let insider = Insider::new(&test_chain);
    let start =
        Reply::head(test_chain.header(), &test_chain.certificate(test_chain.header(), "_HEADER", &TestChain::QUORUM));
    let case = |(name, query, forgery): (&str, Query, Forgery)| {
        let (reply, own_start) = (forgery.encode(), Reply::head(&forgery.header, &forgery.certificate));
        let expect = insider.check(&query, &reply).map_or(json!("refused"), |findings| show(&findings));
        let request = hex::encode(Request::new(Height(0), test_chain.catalogue().hash(), query).encode());
        let rest = hex::encode(&reply[own_start.len()..]);
        let mut case = json!({ "name": name, "request": request, "rest": rest, "expect": expect });
        if own_start != start {
            case["start"] = hex::encode(own_start).into();
        }
        case.to_string()
    };
    let cases: Vec<_> = truths(&insider).into_iter().chain(lies(&insider)).map(case).collect();
    let (network, start, cases) = (json!(test_chain.network), hex::encode(&start), cases.join(",\n"));
    let (readings, forks) = (readings(&test_chain).join(",\n"), forks().join(",\n"));
    format!(
        "{{\"format\": {WIRE_VERSION},\n\"network\": {network},\n\"transaction\": {transaction},\n\"start\": \"{start}\",\n\
         \"cases\": [\n{cases}\n],\n\"readings\": [\n{readings}\n],\n\"forks\": [\n{forks}\n]}}\n"
    )
}

fn readings(test_chain: &TestChain) -> Vec<String> {
    let nonce = Nonce([7; 32]);
    let of = |nonce, stamps: &[(u16, u64)]| {
        test_chain.reading(
            nonce,
            &Vec::from_iter(stamps.iter().map(|&(server, ms)| (server, Timestamp(TestChain::FOUNDED.0 + ms)))),
        )
    };
    let cases = [
        ("four stamps a second apart", of(nonce, &[(0, 0), (3, 1000), (4, 40), (11, 41)])),
        ("further apart", of(nonce, &[(0, 0), (3, 1001), (4, 40), (11, 41)])),
        ("seven stamps two seconds apart", of(nonce, &[(0, 0), (1, 2000), (2, 0), (3, 0), (4, 0), (5, 0), (6, 0)])),
        ("seven further apart", of(nonce, &[(0, 0), (1, 2001), (2, 0), (3, 0), (4, 0), (5, 0), (6, 0)])),
        ("six stamps", of(nonce, &[(0, 0), (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)])),
        ("three stamps", of(nonce, &[(0, 0), (1, 0), (2, 0)])),
        ("a server twice", of(nonce, &[(0, 0), (1, 0), (2, 0), (2, 1)])),
        ("another nonce", of(Nonce([8; 32]), &[(0, 0), (1, 0), (2, 0), (3, 0)])),
    ];
    let case = |(name, reading): (&str, TimeReading)| {
        let (expect, reading) =
            (judge_reading(&test_chain.verifier, nonce, &reading), hex::encode(wire::encode(&reading)));
        json!({ "name": name, "nonce": hex::encode(nonce.0), "reading": reading, "expect": expect }).to_string()
    };
    cases.map(case).into()
}

/// One header, against the next three of its own history and of another.
fn forks() -> Vec<String> {
    let [mut ours, mut theirs] = [database(), database()];
    ours.commit(&[]);
    theirs.write(0, "DELETE FROM funds");
    let (mut first, floor, mut cases) = (Vec::new(), ours.header().height, Vec::new());
    wire::put(&mut first, ours.header());
    wire::put_bytes(&mut first, &ours.certificate(ours.header(), "_HEADER", &TestChain::QUORUM));
    for gap in 0..3 {
        for (history, test_chain) in [("its own", &mut ours), ("another", &mut theirs)] {
            let request = Request { catching_up: true, ..Request::new(floor, Hash::default(), Header::query(floor)) };
            let bytes = test_chain.serve(&request, TestChain::FOUNDED).unwrap();
            let Reply { header, certificate, catalogue, lineage, .. } = Reply::decode(&bytes).unwrap();
            let mut evidence = [first.clone(), wire::encode(&header)].concat();
            for part in [certificate, if lineage.is_empty() { &[] } else { catalogue }, lineage] {
                wire::put_bytes(&mut evidence, part);
            }
            let (name, expect) =
                (format!("{gap} higher in {history} history"), judge_fork(&test_chain.verifier, &evidence));
            assert_eq!(expect == "fork", history == "another");
            cases.push(json!({ "name": name, "evidence": hex::encode(evidence), "expect": expect }).to_string());
            test_chain.commit(&[]);
        }
    }
    cases
}

type Cases<'a> = Vec<(&'static str, Query, Forgery<'a>)>;

fn cut(column: u8, position: i64) -> Cursor {
    Cursor { order: Order(vec![Sort::ascending(ColumnId(column))]), position: vec![position.into()] }
}

fn ending(end: Cursor) -> impl Fn(&Scan) -> PieceHead {
    move |_| PieceHead { end: Some(end.clone()), ..PieceHead::default() }
}

fn from_index(index: u8) -> impl Fn(&Scan) -> PieceHead {
    move |_| PieceHead { index, ..PieceHead::default() }
}

fn truths<'a>(insider: &Insider<'a>) -> Cases<'a> {
    let honest = |name, query: Query| (name, query.clone(), insider.honest(&query));
    let mut cases: Cases = specimen::QUESTIONS.map(|sql| honest(sql, specimen::query(insider.test_chain, sql))).into();
    let receipt =
        Receipt::from_row(insider.test_chain.network.id, &row::cells(&insider.rows(receipts::TABLE)[0])).unwrap();
    cases.push(honest("a receipt", Receipt::query(receipt.id)));

    let funds = specimen::query(insider.test_chain, "SELECT * FROM funds");
    cases.push(("from an index that was added later", funds.clone(), insider.prove(&funds, from_index(2))));

    let (_, mut query, reply) = cases[0].clone();
    cases.push((
        "with its catalogue",
        query.clone(),
        Forgery {
            catalogue: insider.test_chain.catalogue().with_proof(insider.test_chain.state().tries()),
            ..reply.clone()
        },
    ));
    cases.push(("with nothing sealed", query.clone(), insider.opened(&reply)));
    cases.push(("a first piece", query.clone(), insider.prove(&query, ending(cut(2, 2)))));
    query.scans[0].resume(cut(2, 2));
    cases.push(("a second piece, along another order", query.clone(), insider.prove(&query, ending(cut(4, 5000)))));
    query.scans[0].resume(cut(4, 5000));
    cases.push(honest("the last piece", query));
    cases
}

fn lies<'a>(insider: &Insider<'a>) -> Cases<'a> {
    let (test_chain, ask) = (insider.test_chain, |sql: &str| specimen::query(insider.test_chain, sql));
    let audit = ask(specimen::AUDIT);
    let edited = |name, edit: &dyn Fn(&mut Forgery, usize)| {
        let mut forgery = insider.honest(&audit);
        let at = forgery.trie().find(|row| row[2] == Cell::Int(3)).unwrap();
        edit(&mut forgery, at);
        (name, audit.clone(), forgery)
    };
    let signed = |name, kind, signers: &[usize]| {
        edited(name, &|forgery, _| forgery.certificate = test_chain.certificate(test_chain.header(), kind, signers))
    };
    let other = |name, ours, theirs| (name, ask(ours), insider.honest(&ask(theirs)));
    let mut resumed = audit.clone();
    resumed.scans[0].resume(cut(2, 2));
    let dated = Query { as_of: Moment::Time(Timestamp(test_chain.header().time.0 - 1)), ..audit.clone() };
    let entries = ask(specimen::ALL_ENTRIES);
    let unready = |name, index| (name, entries.clone(), insider.prove(&entries, from_index(index)));
    vec![
        unready("an index that is being built", specimen::BUILDING_INDEX),
        unready("an index that was dropped", specimen::DROPPED_INDEX),
        edited("a row behind its true seal", &|forgery, at| forgery.trie().seal(at)),
        edited("a row dropped", &|forgery, at| forgery.trie().remove(at)),
        edited("a row changed", &|forgery, at| forgery.trie().alter(at, |row| row[4] = Cell::Int(1))),
        edited("bytes after the end", &|forgery, _| forgery.trie().path.push(Hash::default())),
        edited("a later time", &|forgery, _| forgery.header.time.0 += 1),
        edited("a limit that was not asked for", &|forgery, _| forgery.pieces[0].head.last = Some(vec![9.into()])),
        signed("eight signers", "_HEADER", &TestChain::QUORUM[1..]),
        signed("a signer twice", "_HEADER", &[0, 0, 1, 2, 3, 4, 5, 6, 7]),
        signed("signatures in the domain of consensus", "_FINALIZE", &TestChain::QUORUM),
        other("another table", "SELECT * FROM funds", "SELECT * FROM nothing"),
        other("a short page", "SELECT * FROM entries LIMIT 2", "SELECT * FROM entries LIMIT 1"),
        other("a sum from bounds", "SELECT SUM(id) FROM entries", "SELECT MAX(id) FROM entries"),
        other("a bound that was cut", "SELECT MAX(name) FROM funds", "SELECT COUNT(name) FROM funds"),
        ("no progress", resumed, insider.prove(&audit, ending(cut(2, 2)))),
        ("a time's height cut short", dated.clone(), insider.prove(&dated, ending(cut(2, 2)))),
        ("a later height", Query { as_of: Moment::Height(Height(7)), ..audit.clone() }, insider.honest(&audit)),
    ]
}
