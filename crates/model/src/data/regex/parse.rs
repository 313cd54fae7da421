//! A pattern's text to its program. What is taken, and its size, which sets the price of a CHECK, are part of the rules.

use super::{Regex, SIZE_MAX, Step, set::Set};
use crate::data::unicode::{Alphabet, Case, Class, Folding};

const PATTERN_BYTES_MAX: usize = 1000;
const DEPTH_MAX: usize = 16;
/// PostgreSQL's limit on the numbers in `{m,n}`.
const REPEATS_MAX: usize = 255;
const ESCAPABLE: &str = r"\.+*?()|[]{}^$-/";

struct Parser<'a> {
    rest: &'a str,
    sets: Vec<Set>,
    ignores_case: bool,
    alphabet: Alphabet,
}

/// A part of the program, and the size of its part of the pattern.
struct Piece {
    steps: Vec<Step>,
    size: usize,
}

struct Repetition {
    least: usize,
    most: Option<usize>,
    /// How many copies of its atom it counts as.
    copies: usize,
}

pub fn compile(pattern: &str, ignores_case: bool, alphabet: Alphabet) -> Option<Regex> {
    let rest = Some(pattern).filter(|pattern| pattern.len() <= PATTERN_BYTES_MAX)?;
    let mut parser = Parser { rest, sets: Vec::new(), ignores_case, alphabet };
    let Piece { steps, size } = parser.alternatives(0).filter(|_| parser.rest.is_empty())?;
    Some(Regex { steps, sets: parser.sets, size, ignores_case, alphabet })
}

impl Parser<'_> {
    fn alternatives(&mut self, depth: usize) -> Option<Piece> {
        let mut all = Piece { steps: Vec::new(), size: 1 };
        let mut branch = Vec::new();
        let mut exits = Vec::new();
        while !self.rest.is_empty() && !self.rest.starts_with(')') {
            all.size += match self.next()? {
                '|' => {
                    all.steps.push(Step::Fork(branch.len() as isize + 2));
                    all.steps.append(&mut branch);
                    exits.push(all.steps.len());
                    all.steps.push(Step::Jump(0));
                    1
                }
                anchor @ ('^' | '$') => {
                    branch.push(if anchor == '^' { Step::AtStart } else { Step::AtEnd });
                    1
                }
                '*' | '+' | '?' | '{' | '}' | ']' => return None,
                first => {
                    let atom = self.atom(first, depth)?;
                    let repetition = self.repetition().filter(|one| atom.size * one.copies <= SIZE_MAX)?;
                    repetition.write(&atom.steps, &mut branch);
                    atom.size * repetition.copies
                }
            };
            if all.size > SIZE_MAX {
                return None;
            }
        }
        all.steps.append(&mut branch);
        for exit in exits {
            all.steps[exit] = Step::Jump((all.steps.len() - exit) as isize);
        }
        Some(all)
    }

    fn atom(&mut self, first: char, depth: usize) -> Option<Piece> {
        let mut set = Set::default();
        let size = match first {
            '(' if depth < DEPTH_MAX => {
                self.skip("?:");
                let group = self.alternatives(depth + 1).filter(|_| self.skip(")"))?;
                return Some(Piece { size: group.size + 2, ..group });
            }
            '(' => return None,
            '[' => self.brackets(&mut set)?,
            '\\' => {
                let letter = self.next()?;
                set.is_negated = "DSW".contains(letter);
                self.add_escape(letter.to_ascii_lowercase(), &mut set)?;
                2
            }
            '.' => {
                set.is_negated = true;
                1
            }
            _ => {
                self.add_letter(first, &mut set);
                1
            }
        };
        self.sets.push(set);
        Some(Piece { steps: vec![Step::Take(self.sets.len() - 1)], size })
    }

    /// Reads what follows a `[`, and returns its size. Engines differ on nested brackets, `&&`, `~~`, `--` and ranges whose
    /// ends are not both digits, both letters of one case, or both outside ASCII.
    fn brackets(&mut self, set: &mut Set) -> Option<usize> {
        set.is_negated = self.skip("^");
        let mut items = 0;
        loop {
            match self.next()? {
                ']' => return (items > 0).then_some(1 + items / 2),
                '\\' => self.next().and_then(|letter| self.add_escape(letter, set))?,
                '-' if items == 0 && !self.rest.starts_with('-') || items > 0 && self.rest.starts_with(']') => {
                    self.add_letter('-', set);
                }
                '[' if self.alphabet == Alphabet::Unicode && self.skip(":") => {
                    let name;
                    (name, self.rest) = self.rest.split_once(":]")?;
                    self.add_class(name, set)?;
                }
                '[' | '-' => return None,
                ':' | '.' | '=' if items == 0 && self.rest.starts_with(|letter: char| letter.is_ascii_alphabetic()) => {
                    return None;
                }
                doubled @ ('&' | '~') if self.rest.starts_with(doubled) => return None,
                first if may_end_range(first) && !self.rest.starts_with("-]") && self.skip("-") => {
                    let family = |end: char| (end.is_ascii(), end.is_ascii_uppercase(), end.is_ascii_lowercase());
                    let is_end = |&last: &char| may_end_range(last) && first <= last && family(first) == family(last);
                    set.ranges.push(first..=self.next().filter(is_end)?);
                }
                letter => self.add_letter(letter, set),
            }
            items += 1;
        }
    }

    /// As in PostgreSQL, a letter whose case is ignored stands for its lower and its upper case. `ǅ` is neither of its own.
    fn add_letter(&self, letter: char, set: &mut Set) {
        let fold = |case| if self.ignores_case { Folding(case, self.alphabet).letter(letter) } else { letter };
        let [lower, upper] = [Case::Lower, Case::Upper].map(fold);
        set.exact.push(lower..=lower);
        set.exact.extend((upper != lower).then_some(upper..=upper));
    }

    fn add_escape(&self, letter: char, set: &mut Set) -> Option<()> {
        match letter {
            'd' => self.add_class("digit", set),
            's' => self.add_class("space", set),
            'w' => self.add_class("word", set),
            _ => ESCAPABLE.contains(letter).then(|| self.add_letter(letter, set)),
        }
    }

    fn add_class(&self, name: &str, set: &mut Set) -> Option<()> {
        let (class, ranges): (_, &[_]) = match name {
            "alpha" => (Some(Class::Alpha), &[]),
            "lower" | "upper" if self.ignores_case => (Some(Class::Alpha), &[]),
            "lower" => (Some(Class::Lower), &[]),
            "upper" => (Some(Class::Upper), &[]),
            "space" => (Some(Class::Space), &[]),
            "alnum" => (Some(Class::Alpha), &['0'..='9']),
            "word" => (Some(Class::Alpha), &['0'..='9', '_'..='_']),
            "digit" => (None, &['0'..='9']),
            "xdigit" => (None, &['0'..='9', 'A'..='F', 'a'..='f']),
            "blank" => (None, &['\t'..='\t', ' '..=' ']),
            _ => return None,
        };
        class.into_iter().for_each(|class| set.add_class(class));
        set.exact.extend(ranges.iter().cloned());
        Some(())
    }

    /// The quantifier after an atom. An atom that has none is there once.
    fn repetition(&mut self) -> Option<Repetition> {
        for (sign, least, most) in [("*", 0, None), ("+", 1, None), ("?", 0, Some(1))] {
            if self.skip(sign) {
                return Some(Repetition { least, most, copies: 2 });
            }
        }
        if !self.skip("{") {
            return Some(Repetition { least: 1, most: Some(1), copies: 1 });
        }
        let bounds;
        (bounds, self.rest) = self.rest.split_once('}')?;
        let number = |text: &str| text.parse::<usize>().ok().filter(|n| *n <= REPEATS_MAX && !text.starts_with('+'));
        let (least, most) = bounds.split_once(',').unwrap_or((bounds, ""));
        let least = number(least)?;
        if most.is_empty() {
            return Some(Repetition { least, most: (!bounds.contains(',')).then_some(least), copies: least + 1 });
        }
        let most = number(most).filter(|most| *most >= least)?;
        Some(Repetition { least, most: Some(most), copies: 2 * most - least + 1 })
    }

    fn next(&mut self) -> Option<char> {
        self.rest.chars().next().inspect(|letter| self.rest = &self.rest[letter.len_utf8()..])
    }

    fn skip(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).inspect(|after| self.rest = after).is_some()
    }
}

impl Repetition {
    fn write(&self, atom: &[Step], steps: &mut Vec<Step>) {
        let length = atom.len() as isize;
        (0..self.least).for_each(|_| steps.extend(atom));
        match self.most {
            None if self.least > 0 => steps.push(Step::Fork(-length)),
            None => steps.extend([Step::Fork(length + 2)].iter().chain(atom).chain(&[Step::Jump(-length - 1)])),
            Some(most) => {
                for left in (1..=(most - self.least) as isize).rev() {
                    steps.push(Step::Fork(left * (length + 1)));
                    steps.extend(atom);
                }
            }
        }
    }
}

fn may_end_range(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || !letter.is_ascii()
}
