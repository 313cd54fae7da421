//! The text of a statement, apart from its meaning: space, comments and case; and mistakes in it.
//!
//! Until here a space only ever parts two tokens. A space inside quotes is held as [`QUOTED_SPACE`].

use super::Generator;

const QUOTED_SPACE: &str = "\u{1}";

const GAPS: [&str; 14] =
    ["", "", "", "", "\n", "\t", "\r", "\u{c}", "/**/", "/* ' /* \" */ -- */", "-- ' \n", "-- a\r", "--\r\n", "  "];
const ODD_GAPS: [&str; 7] = ["\u{a0}", "\u{b}", "\u{2003}", "\u{feff}", "\u{85}", "/* /* */", "/*/"];

const TOKENS: &str = "( ) , . * + - / % = < <> != == ! :: ; ' \" || ^ 1 1. .1 e1 a NOT AND OR IS NULL ISNULL NOTNULL IN AS \
    DISTINCT ALL BETWEEN SYMMETRIC ESCAPE true date day t $1 ::int ::\"bigint\" ::public.text ::text ::real ::varchar(1,1)";

pub fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''").replace(' ', QUOTED_SPACE))
}

pub fn plainly(text: &str) -> String {
    text.replace(QUOTED_SPACE, " ")
}

impl Generator {
    pub fn respelt(&self, text: &str) -> String {
        let dice = &self.dice;
        let chance = dice.pick(&[0, 0, 0, 3, 3, 15]);
        let tokens = text.split(' ').filter(|token| !token.is_empty()).map(|token| {
            let is_word = token.chars().all(|letter| letter.is_ascii_alphabetic());
            let token = match dice.percent(chance) && is_word {
                true => dice.pick(&[
                    token.to_uppercase(),
                    token.to_lowercase(),
                    token.to_uppercase(),
                    format!("\"{token}\""),
                ]),
                false => token.into(),
            };
            let gap = dice.maybe(chance, || dice.pick(if dice.percent(5) { &ODD_GAPS[..] } else { &GAPS }));
            token + gap.unwrap_or(" ")
        });
        plainly(&tokens.collect::<String>())
    }

    /// With one token dropped, added or replaced.
    pub fn mutated(&self, text: &str) -> String {
        let dice = &self.dice;
        let mut tokens = Vec::from_iter(text.split(' ').map(str::to_owned));
        let place = 1 + dice.below(tokens.len());
        let added = dice.maybe(80, || match dice.percent(25) {
            true => dice.pick(&self.keywords),
            false => dice.pick(&Vec::from_iter(TOKENS.split(' '))).into(),
        });
        tokens.splice(place..tokens.len().min(place + dice.below(2)), added);
        tokens.join(" ")
    }
}
