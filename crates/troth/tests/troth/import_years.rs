//! Random stories of a bank and a charity. The bank's exports overlap or go on at noon, and correct or withdraw lines. The
//! charity has two computers, loses their homes, changes its mapping and has staff who enter lines by hand.
//! A treasurer answers each question truthfully, and after each exit with 0 the fund must equal the bank.
//!
//! `TROTH_SEED=1000 TROTH_SEEDS=2000` runs other stories.

use crate::{
    harness::Site,
    import_accounts::{CLOSED_BOOKS, Line, date, import_in, mapping_of, openhand, pounds_in, statement},
    import_mappings::plan_for,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Rng, seq::IndexedRandom};
use std::thread;

const EXPORTS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    None,
    Corrected,
    Withdrawn,
    PostedLate,
    LostHome,
    NewMapping,
    Typed,
}

#[test]
fn the_fund_equals_the_bank_after_every_import() {
    let variable = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first = variable("TROTH_SEED").unwrap_or(0);
    let seeds = Vec::from_iter(first..first + variable("TROTH_SEEDS").unwrap_or(8));
    for seeds in seeds.chunks(64) {
        let sites = &[openhand(""), openhand(CLOSED_BOOKS)];
        thread::scope(|scope| {
            for n in 0..4 {
                let stories = seeds.iter().skip(n).step_by(4);
                scope.spawn(move || stories.for_each(|&seed| tell(&sites[seed as usize % 2], seed)));
            }
        });
    }
}

fn tell(site: &Site, seed: u64) {
    let (rng, fund) = (&mut Rng::seed_from_u64(seed), seed % 64 + 1);
    let line = |ago: i64, rng: &mut Rng| -> Line {
        (ago, ["Gift", "Gift", "Cash gift", "Order"].choose(rng).unwrap(), *[10, 10, 25, 40, -15].choose(rng).unwrap())
    };
    let mut bank = Vec::new();
    for ago in (1..=80).rev() {
        bank.extend((0..rng.random_range(1..=3)).map(|_| line(ago, rng)));
    }
    let mut homes = ["office", "laptop"].map(|name| format!("{name}-{seed}"));
    let (mut mapping, mut end, mut is_plain) = (mapping_of(fund), 0, true);
    let mut informed = Vec::new();
    for export in 0..EXPORTS {
        use Event::*;
        let events = [None, None, None, None, Corrected, Withdrawn, PostedLate, LostHome, NewMapping, Typed];
        let event = if export == 0 { None } else { *events.choose(rng).unwrap() };
        let is_correction = matches!(event, Corrected | Withdrawn | PostedLate);
        let mut overlaps = export > 0 && (is_correction || rng.random_bool(0.5));
        let first_day = if overlaps { bank[end - 1].0 + rng.random_range(2..6) } else { 0 };
        let start = if overlaps { bank.partition_point(|line| line.0 > first_day) } else { end };
        // A statement says nothing of the days before its first line.
        let at = rng.random_range(start + 1..end.max(start + 2));
        match event {
            Corrected => bank[at].2 += 1,
            Withdrawn => (_, end) = (bank.remove(at), end - 1),
            PostedLate => (_, end) = (bank.insert(at, line(bank[at].0, rng)), end + 1),
            LostHome => homes = homes.map(|home| home + "-new"),
            NewMapping => mapping = change(&mapping, rng),
            Typed => enter(site, fund, seed * 100 + export as u64, bank[end]),
            None => {}
        }
        is_plain &= !matches!(event, NewMapping | Typed);
        end += rng.random_range(8..16);
        let (home, mut text) = (homes.choose(rng).unwrap().clone(), statement(&bank[..end], start));
        let mut story =
            format!("TROTH_SEED={seed} TROTH_SEEDS=1 replays it. Export {export}, {event:?}, {home}:\n{text}");
        let mut answers = Vec::<String>::new();
        loop {
            let output = import_in(site, &home, &mapping, &text, &Vec::from_iter(answers.iter().map(String::as_str)));
            story += &format!("{answers:?}\n{}", output.stderr);
            if output.code == 0 {
                break;
            }
            // A home that remembers no balance cannot tell what has happened before the first line.
            let lacks_balance = !overlaps || output.stderr.contains("with another date");
            let is_routine = is_plain && !is_correction && (informed.contains(&home) || !lacks_balance);
            assert!(!is_routine && answers.len() < 2, "it asks too much. {story}");
            // No line of an export that goes on from the last is stored, unless staff have entered it.
            if !overlaps && event == Typed {
                text = statement(&bank[..end], bank.partition_point(|line| line.0 > bank[start].0 + 2));
                overlaps = true;
                continue;
            }
            let order = if overlaps { ["--replace", "--add"] } else { ["--add-all", "--add"] };
            let plan = order.iter().find_map(|flag| Some(format!("{flag}={}", plan_for(&output, flag)?)));
            answers.push(plan.unwrap_or("--account=same".into()));
        }
        assert_eq!(pounds_in(site, &home, fund), bank[..end].iter().map(|line| line.2).sum::<i64>(), "{story}");
        informed.retain(|_| !is_correction);
        informed.push(home);
    }
}

fn change(mapping: &str, rng: &mut Rng) -> String {
    let rule = *["\ncountry.value = 404", "\nparty = { from = 'Donor', multiply = 1 }", ""].choose(rng).unwrap();
    match rule {
        "" => mapping.replace(" account", " bank account"),
        _ if mapping.contains(rule) => mapping.replace(rule, ""),
        _ => mapping.to_owned() + rule,
    }
}

/// Staff enter a line before any export has it.
fn enter(site: &Site, fund: u64, id: u64, (ago, text, pounds): Line) {
    let (kind, pence) = (if pounds < 0 { "payment" } else { "donation" }, pounds.abs() * 100);
    let values = format!("{id}, 1, {fund}, '{kind}', {pence}, '{}', '{text}'", date(ago));
    let insert = format!("INSERT INTO entries (id, charity, fund, kind, amount, at, memo) VALUES ({values})");
    site.sql_with(&["--home", &format!("staff-{fund}")], &insert).expect("committed");
}
