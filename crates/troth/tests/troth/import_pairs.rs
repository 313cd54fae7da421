//! Random pairs of exports of one account, of which the second has one change. Half have running balances, and the others
//! come with their totals. A treasurer who knows the change answers each question truthfully.
//!
//! `TROTH_SEED=1000 TROTH_SEEDS=440` runs 40 pairs of each kind, and prints the figures.

use crate::{harness::Site, import_mappings::plan_for};
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus as Rng,
    seq::{IndexedRandom, SliceRandom},
};
use serde_json::json;
use std::{collections::BTreeMap, thread};
use troth_model::{Datum, time::DAY};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    None,
    Reordered,
    AllReworded,
    OneReworded,
    Amount,
    Date,
    Withdrawn,
    PostedLate,
    SplitDay,
    Label,
    Cut,
}

const CHANGES: [Change; 11] = {
    use Change::*;
    [None, Reordered, AllReworded, OneReworded, Amount, Date, Withdrawn, PostedLate, SplitDay, Label, Cut]
};
const FIRST_OF_MARCH: i64 = 20_513;

/// A day, a text and pence.
type Line = (i64, String, i64);

struct Pair {
    change: Change,
    has_balances: bool,
    first: Vec<Line>,
    /// The account as it truly is. The second export is this from the line at `start` on.
    truth: Vec<Line>,
    start: usize,
    /// The earliest day that the change touches.
    changed_day: i64,
    lost_lines: usize,
}

#[test]
fn the_second_export_ends_right_or_is_asked_about() {
    let variable = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first = variable("TROTH_SEED").unwrap_or(0);
    let seeds = first..first + variable("TROTH_SEEDS").unwrap_or(44);
    let mut site = Site::new();
    site.write("schema.sql", include_str!("../../../../examples/openhand/schema.sql"));
    site.write(
        "funds.csv",
        format!("id,charity\n{}", String::from_iter(seeds.clone().map(|seed| format!("{seed},1\n")))),
    );
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "funds=funds.csv"]);
    let (site, seeds) = (&site, &seeds);
    let results = thread::scope(|scope| {
        let run =
            |n| scope.spawn(move || Vec::from_iter(seeds.clone().skip(n).step_by(4).map(|seed| trial(site, seed))));
        Vec::from_iter([0, 1, 2, 3].map(run).into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let mut counts = BTreeMap::<_, u64>::new();
    results.iter().for_each(|result| *counts.entry(result).or_default() += 1);
    counts.iter().for_each(|(result, count)| println!("{result:?}: {count}"));
    // With no balances, nothing shows a change that lies just before the second export's first line.
    let wrong = results.iter().filter(|(.., ending)| *ending == "wrong, unasked").count();
    assert!(wrong <= (3 * results.len()).div_ceil(440), "{wrong} pairs ended wrong");
}

fn trial(site: &Site, seed: u64) -> (Change, &'static str, &'static str) {
    let pair @ Pair { change, has_balances, .. } = &Pair::new(seed);
    let [file, mapping, home] = ["csv", "toml", "home"].map(|extension| format!("{seed}.{extension}"));
    let import = |lines: &[Line], opening: i64, lost_lines: usize, label: &str, answers: &[String]| {
        let rules = include_str!("../../../../examples/openhand/import/bank.toml");
        site.write(
            &mapping,
            rules.replace("relief", label).replace("fund = { value = 1", &format!("fund = {{ value = {seed}")),
        );
        site.write(&file, text_of(&lines[..lines.len() - lost_lines], has_balances.then_some(opening)));
        let total = format!("--total={}", pounds(sum(lines)));
        let usual = format!(
            "import entries {file} --mapping {mapping} --home {home} --network net/network.json --key net/keys/charity-1.key --timeout 55"
        );
        let options = answers.iter().chain((!has_balances).then_some(&total)).map(String::as_str);
        site.run(&Vec::from_iter(usual.split(' ').chain(options)))
    };
    let holds = |lines: &[Line]| {
        let found = site
            .sql_with(&["--home", &home], &format!("SELECT count(*), sum(amount) FROM entries WHERE fund = {seed}"));
        found.expect("verified")["rows"][0] == json!([lines.len(), lines.iter().map(|line| line.2.abs()).sum::<i64>()])
    };
    let replay = format!("TROTH_SEED={seed} TROTH_SEEDS=1 replays {change:?}");
    let opening = 123_456;
    let output = import(&pair.first, opening, 0, &seed.to_string(), &[]);
    assert!(output.code == 0 && holds(&pair.first), "{replay}: {}", output.stderr);

    let label = format!("{seed}{}", if *change == Change::Label { " again" } else { "" });
    let (mut start, mut lost_lines, mut answers, mut questions) = (pair.start, pair.lost_lines, Vec::new(), 0);
    loop {
        let output = import(&pair.truth[start..], opening + sum(&pair.truth[..start]), lost_lines, &label, &answers);
        if output.code == 0 {
            break;
        }
        questions += 1;
        assert!(questions < 4, "{replay}: {}", output.stderr);
        if lost_lines > 0 {
            lost_lines = 0;
        } else if output.stderr.contains("--account same") {
            answers.push("--account=same".into());
        } else if pair.changed_day < pair.truth[start].0 {
            assert!(output.stderr.contains("an export that begins earlier"), "{replay}: {}", output.stderr);
            start = pair.truth.partition_point(|line| line.0 < pair.changed_day - 1);
        } else {
            let order = if *change == Change::SplitDay { ["--add-all", "--add"] } else { ["--replace", "--add"] };
            let answer = order.into_iter().find_map(|flag| Some(format!("{flag}={}", plan_for(&output, flag)?)));
            answers.push(answer.unwrap_or_else(|| panic!("{replay}: {}", output.stderr)));
        }
    }
    let is_right = holds(&pair.truth[..pair.truth.len() - lost_lines]);
    assert!(is_right || questions == 0, "{replay}: it is wrong after a truthful answer");
    assert!(is_right || !has_balances, "{replay}: it is wrong although it has balances");
    let is_same = matches!(change, Change::None | Change::Reordered);
    assert!(questions == 0 || !(is_same && *has_balances), "{replay}: it was asked about");
    if lost_lines > 0 {
        // Its own balances cannot show that a file is cut. The next one's opening balance does.
        let next = import(&[(45, "Gift".into(), 100)], opening + sum(&pair.truth), 0, &label, &[]);
        let is_hidden = sum(&pair.truth[pair.truth.len() - lost_lines..]) == 0;
        assert!(*has_balances && (is_hidden || next.stderr.contains("was cut")), "{replay}: {}", next.stderr);
    }
    let ending = match (is_right, questions) {
        _ if lost_lines > 0 => "noticed at the next statement",
        (true, 0) => "right, unasked",
        (true, _) => "right, asked",
        (false, _) => "wrong, unasked",
    };
    (*change, if *has_balances { "balances" } else { "total" }, ending)
}

impl Pair {
    fn new(seed: u64) -> Self {
        let (rng, change) = (&mut Rng::seed_from_u64(seed), CHANGES[(seed % 11) as usize]);
        let line = |day: i64, rng: &mut Rng| {
            let round = *[1000, 2000, 2500, 5000].choose(rng).unwrap();
            let amount = if rng.random_bool(0.5) { round } else { rng.random_range(5.7..9.9f64).exp() as i64 };
            match seed % 4 {
                // A small charity's gifts are much alike.
                0 | 1 => (
                    day,
                    ["Gift by card", "Gift by card", "Cash gift", "Standing order"].choose(rng).unwrap().to_string(),
                    round,
                ),
                _ if rng.random_bool(0.85) => (day, format!("Gift of donor {}", rng.random_range(0..300)), amount),
                _ => (day, format!("Supplier {}", rng.random_range(0..20)), -6 * amount),
            }
        };
        let mut truth = Vec::new();
        for day in 0..45 {
            truth.extend((0..rng.random_range(1..=4)).map(|_| line(day, rng)));
        }
        let end = rng.random_range(20..=28);
        let start = end + 1 - if change == Change::SplitDay { 1 } else { *[1, 2, 3, 7, 14].choose(rng).unwrap() };
        let first = Vec::from_iter(truth.iter().filter(|line| line.0 <= end).cloned());
        let earliest = if change == Change::Date { start - 2 } else { start };
        let at = rng.random_range(truth.partition_point(|line| line.0 < earliest)..first.len());
        let day = truth[at].0;
        match change {
            Change::Reordered => truth.shuffle(rng),
            Change::AllReworded => truth.iter_mut().for_each(|line| line.1.insert_str(0, "FPI ")),
            Change::OneReworded => truth[at].1 += " (cleared)",
            Change::Amount => truth[at].2 += [100, 500, 1500].choose(rng).unwrap(),
            Change::Date => truth[at].0 += rng.random_range(1..=3),
            Change::Withdrawn => drop(truth.remove(at)),
            Change::PostedLate | Change::SplitDay => truth.push(line(day, rng)),
            Change::None | Change::Label | Change::Cut => {}
        }
        truth.sort_by_key(|line| line.0);
        let start = if change == Change::SplitDay { first.len() } else { truth.partition_point(|line| line.0 < start) };
        let lost_lines = if change == Change::Cut { rng.random_range(1..=9) } else { 0 };
        Self { change, has_balances: seed.is_multiple_of(2), first, truth, start, changed_day: day, lost_lines }
    }
}

fn sum(lines: &[Line]) -> i64 {
    lines.iter().map(|line| line.2).sum()
}

fn pounds(pence: i64) -> String {
    format!("{:.2}", pence as f64 / 100.0)
}

fn text_of(lines: &[Line], mut balance: Option<i64>) -> String {
    let header = if balance.is_some() { "Date,Details,Value,Balance\n" } else { "Date,Details,Value\n" };
    let lines = lines.iter().map(|(day, text, amount)| {
        balance = balance.map(|balance| balance + amount);
        let balance = balance.map_or(String::new(), |balance| format!(",{}", pounds(balance)));
        format!("{},{text},{}{balance}\n", Datum::Date((FIRST_OF_MARCH + day) * DAY), pounds(*amount))
    });
    header.to_owned() + &String::from_iter(lines)
}
