//! The case and the classes of letters are those of PostgreSQL in the locale `C.utf8`.

use super::oracle::{Engine, Server, Statement};
use crate::{dice::Dice, setting};
use troth_model::{Alphabet, Case, Ending, Folding, Reason, Rules, regex::Regex};
use troth_sql::Schema;
use troth_testkit::TestChain;

/// Among them are letters with three spellings, with a spelling of another length, and with no other case.
const LETTERS: &str = "aAiIıİkK\u{212a}sSſßẞσςΣǅǆǄéÉȺⱥкК٣中𐐀𐐨 \u{a0}\u{2003}_1-";
const CLASSES: [&str; 9] = ["alpha", "alnum", "lower", "upper", "space", "word", "digit", "xdigit", "blank"];

#[test]
fn every_code_point_has_the_same_cases_and_classes() {
    let server = Server::start();
    let mut postgres = server.new_database();
    // Letters that came with Unicode 14 and 15. Another version differs in later letters, but not in the first blocks.
    let probe = postgres.ask(r"SELECT chr(66928) ~ '\w' AND chr(73476) !~ '\w'").rows;
    let last = if probe == [[Some("t".into())]] { char::MAX } else { '\u{2af}' };
    let letters = Vec::from_iter('\u{1}'..=last);
    let all = format!(
        "FROM generate_series(1, {}) n, LATERAL (SELECT chr(n) c) x WHERE n NOT BETWEEN 55296 AND 57343",
        u32::from(last)
    );
    let mut compare = |sql: &str, own: &dyn Fn(char) -> char| {
        let theirs = postgres.ask(&format!("SELECT string_agg({sql}, '' ORDER BY n) {all}")).rows.remove(0).remove(0);
        let theirs = Vec::from_iter(theirs.unwrap().chars());
        assert_eq!(theirs.len(), letters.len(), "{sql}");
        assert_eq!(letters.iter().zip(theirs).find(|(letter, theirs)| own(**letter) != *theirs), None, "{sql}");
    };
    compare("lower(c)", &|letter| Folding(Case::Lower, Alphabet::Unicode).letter(letter));
    compare("upper(c)", &|letter| Folding(Case::Upper, Alphabet::Unicode).letter(letter));
    let capitalized = |letter| Alphabet::Unicode.capitalize(&format!("{letter}a"));
    compare("left(initcap(c), 1)", &|letter| capitalized(letter).chars().next().unwrap());
    compare("right(initcap(c || 'a'), 1)", &|letter| capitalized(letter).pop().unwrap());
    let plain =
        CLASSES.map(|class| format!("[[:{class}:]]")).into_iter().chain([r"\w", r"\S", r"\d"].map(String::from));
    let folded = ["[a-z]", "[^A-Z]", "[à-ɏ]", "[α-ω]", "[Ⱡ-ꟿ]"].map(|pattern| (pattern.to_owned(), "~*"));
    for (pattern, sign) in plain.map(|pattern| (pattern, "~")).chain(folded) {
        let regex = Regex::new(&pattern, sign == "~*", Alphabet::Unicode).unwrap();
        let own = |letter: char| if regex.find(letter.encode_utf8(&mut [0; 4]), 0).is_some() { '1' } else { '0' };
        compare(&format!("(c {sign} '{pattern}')::int::text"), &own);
    }
}

#[test]
fn random_searches_and_constraints_agree() {
    let server = Server::start();
    let first = setting("TROTH_SEED", 0);
    for (seed, rules) in (first..).zip([Rules::V1, Rules::V3, Rules::V4, Rules::V4]) {
        let dice = Dice::new(seed);
        let mut postgres = server.new_database();
        let mut schema = Schema::with_rules(rules);
        let mut tables = vec!["CREATE TABLE t (id INT PRIMARY KEY, s TEXT)".to_owned(), "CREATE INDEX ON t (s)".into()];
        if rules.has_unicode_case {
            tables.push(format!("CREATE UNIQUE INDEX ON t ({}(s))", ["lower", "upper"][seed as usize % 2]));
            tables.push(r"ALTER TABLE t ADD CHECK (s !~* '^[é-ſ]\w' AND upper(s) <> 'Σ' AND s NOT ILIKE 'к_')".into());
        }
        for text in &tables {
            schema.read(text).unwrap();
            postgres.ask(text);
        }
        let mut troth = TestChain::with_catalogue(schema.finish());
        let mut refused = 0;
        for id in 0..500 {
            // Summaries cut a text within its 64th byte.
            let start = if dice.percent(20) {
                dice.pick(&["к", "К"]).repeat(dice.within(30..=32) as usize)
            } else {
                "".into()
            };
            let insert = format!("INSERT INTO t VALUES ({id}, '{start}{}')", word(&dice, 3));
            let is_stored = match troth.write(0, &insert) {
                Ending::Rejected(Reason::UniqueViolation { .. } | Reason::CheckViolation { .. }) => false,
                ending => ending == Ending::Committed,
            };
            assert_eq!(is_stored, postgres.run(&insert.as_str().into()).is_ok(), "TROTH_SEED={first}: {insert}");
            refused += usize::from(!is_stored);
        }
        assert_eq!(refused > 50, rules.has_unicode_case);
        let mut found = 0;
        for _ in 0..600 {
            let text = format!("SELECT {} ORDER BY id", question(&dice));
            let statement = Statement::from(text.as_str());
            let expected = postgres.ask(&text).rows;
            let answer = Engine::run(&mut troth, &statement).unwrap_or_else(|failure| panic!("{text}: {failure:?}"));
            assert_eq!(answer.rows, expected, "TROTH_SEED={first}: {text}");
            found += usize::from(!expected.is_empty());
        }
        assert!(found > 300, "only {found} searches found a row");
    }
}

fn letter(dice: &Dice) -> char {
    dice.pick(&Vec::from_iter(LETTERS.chars()))
}

fn word(dice: &Dice, letters_max: i64) -> String {
    (0..dice.within(1..=letters_max)).map(|_| letter(dice)).collect()
}

fn question(dice: &Dice) -> String {
    let function = dice.pick(&["lower", "upper"]);
    let condition = match dice.within(0..=9) {
        0 => return format!("lower(s), upper(s), initcap(s), regexp_replace(s, '{}+', '#', 'gi') FROM t", atom(dice)),
        1 | 2 => format!("{function}(s) = {function}('{}')", word(dice, 2)),
        3 | 4 => format!("s ILIKE '{}{}'", word(dice, 2), dice.pick(&["", "%", "_", "%ς"])),
        5 => format!("{function}(s) LIKE {function}('{}%') OR '{}' ILIKE s", word(dice, 1), word(dice, 2)),
        _ => format!("s {} '{}'", dice.pick(&["~", "~*", "~*", "!~*"]), pattern(dice, 2)),
    };
    format!("id FROM t WHERE {condition}")
}

fn pattern(dice: &Dice, depth: usize) -> String {
    let part = |dice: &Dice| {
        let atom = if depth > 0 && dice.percent(25) {
            format!("({}|{})", pattern(dice, depth - 1), pattern(dice, depth - 1))
        } else {
            atom(dice)
        };
        atom + dice.pick(&["", "", "", "*", "+", "?", "{2}", "{0,2}", "{1,}"])
    };
    let parts = String::from_iter((0..dice.within(1..=2)).map(|_| part(dice)));
    format!("{}{parts}{}", dice.pick(&["", "^"]), dice.pick(&["", "$"]))
}

fn atom(dice: &Dice) -> String {
    let item = |dice: &Dice| match dice.within(0..=3) {
        0 => format!("[:{}:]", dice.pick(&CLASSES)),
        1 => dice.pick(&["a-k", "I-S", "à-ſ", "ǅ-ǅ", "Σ-ς", "а-я", r"\w", r"\s"]).into(),
        _ => letter(dice).to_string().replace('-', r"\-"),
    };
    match dice.within(0..=3) {
        0 => dice.pick(&[".", r"\w", r"\W", r"\s", r"\S", r"\d", r"\D"]).into(),
        1 => format!("[{}{}{}]", dice.pick(&["", "^"]), item(dice), item(dice)),
        _ => letter(dice).into(),
    }
}
