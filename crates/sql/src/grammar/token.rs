//! Text to tokens. Space and comments end here.

use winnow::ascii::{digit0, digit1};
use winnow::combinator::{alt, opt, repeat};
use winnow::error::EmptyError;
use winnow::stream::{Location, Stream};
use winnow::token::{any, none_of, one_of, take_till, take_while};
use winnow::{LocatingSlice, Parser};

use crate::error::{Checked, Span};

/// Some editors begin every file with this. Files may be joined, so it can come before any statement.
pub const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token<'t> {
    pub kind: Kind,
    /// As written, quotes and all.
    pub text: &'t str,
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Word,
    QuotedName,
    Text,
    /// `E'...'`, which drivers write for text with a backslash in it.
    Escaped,
    /// `$$...$$` or `$tag$...$tag$`, which only PROPOSE takes.
    DollarQuoted,
    Hex,
    Number,
    Parameter,
    Symbol,
    /// Closes every list of tokens, so that an error always has a token to point at.
    End,
}

/// This lets the grammar write a keyword or a symbol as a plain string. Quoted tokens keep their quotes, so match none.
impl PartialEq<&str> for Token<'_> {
    fn eq(&self, word: &&str) -> bool {
        self.text.eq_ignore_ascii_case(word)
    }
}

impl Token<'_> {
    /// What stands between the quotes, in which a doubled quote is one.
    pub fn unquoted(&self) -> String {
        // `str::replace` would bring a search for substrings into a browser's first download.
        let quote = char::from(self.text.as_bytes()[0]);
        let mut inner = self.text[1..self.text.len() - 1].chars();
        let mut text = String::with_capacity(self.text.len());
        while let Some(next) = inner.next() {
            text.push(next);
            if next == quote {
                inner.next();
            }
        }
        text
    }

    /// The same for [`Kind::DollarQuoted`], with the place in the whole text at which it starts.
    pub fn between_dollar_quotes(&self) -> (usize, &str) {
        let quote_length = self.text[1..].find('$').expect("the token has its quotes") + 2;
        (self.span.start + quote_length, &self.text[quote_length..self.text.len() - quote_length])
    }

    /// The same for [`Kind::Escaped`]. `None` if it gives a character by its number other than as `\uXXXX`.
    #[inline(never)]
    pub fn unescaped(&self) -> Option<String> {
        let mut letters = self.text[2..self.text.len() - 1].chars();
        let mut text = String::new();
        while let Some(letter) = letters.next() {
            text.push(match letter {
                '\'' => letters.next()?,
                '\\' => match letters.next()? {
                    'n' => '\n',
                    'r' => '\r',
                    't' => '\t',
                    'u' => {
                        let code = (0..4).try_fold(0, |code, _| Some(16 * code + letters.next()?.to_digit(16)?))?;
                        char::from_u32(code).filter(|&letter| letter != '\0')?
                    }
                    other => Some(other).filter(|other| !other.is_ascii_alphanumeric())?,
                },
                _ => letter,
            });
        }
        Some(text)
    }
}

type Letters<'t> = LocatingSlice<&'t str>;
type Matched<T> = Result<T, EmptyError>;

pub fn tokens(text: &str) -> Checked<Vec<Token<'_>>> {
    let mut letters = LocatingSlice::new(text);
    let mut tokens: Vec<Token> = Vec::with_capacity(64);
    loop {
        skip_space(&mut letters)?;
        if tokens.is_empty() && letters.starts_with(BYTE_ORDER_MARK) {
            letters.next_token();
            continue;
        }
        let start = letters.current_token_start();
        let Some(first) = letters.peek_token() else {
            let end = tokens.last().map_or(0, |last| last.span.end);
            tokens.push(Token { kind: Kind::End, text: "", span: (end..end).into() });
            return Ok(tokens);
        };
        let kind = token(first, &mut letters).map_err(|_| {
            let span = Span::from(start..start + first.len_utf8());
            match first {
                '\'' | '"' => span.mistake("this quote is never closed", format!("add a closing {first}")),
                'e' | 'E' | 'x' | 'X' => span.mistake("this quote is never closed", "add a closing '"),
                '$' if dollar_quote(&text[start..]).is_some() => {
                    span.mistake("this quote is never closed", "repeat it at the end")
                }
                _ => span.mistake(format!("{first:?} has no meaning here"), "remove it, or put it inside quotes"),
            }
        })?;
        let end = letters.current_token_start();
        tokens.push(Token { kind, text: &text[start..end], span: (start..end).into() });
    }
}

/// It is empty if the text starts with anything else.
pub fn first_word(text: &str) -> &str {
    let mut letters = LocatingSlice::new(text.trim_start_matches(BYTE_ORDER_MARK));
    let rest = if skip_space(&mut letters).is_ok() { *letters } else { "" };
    rest.split(|letter| !is_in_word(letter)).next().unwrap_or_default()
}

fn token(first: char, letters: &mut Letters) -> Matched<Kind> {
    // Letters stay with the digits before them, so that `1x` is refused and not read as 1 with the alias x.
    let junk = || take_while(0.., is_in_word);
    match first {
        '\'' => quoted('\'').value(Kind::Text).parse_next(letters),
        '"' => quoted('"').value(Kind::QuotedName).parse_next(letters),
        '$' => match dollar_quote(letters) {
            Some(quote) => {
                let length = 2 * quote.len() + letters[quote.len()..].find(quote).ok_or(EmptyError)?;
                letters.next_slice(length);
                Ok(Kind::DollarQuoted)
            }
            None => ('$', digit1, junk()).value(Kind::Parameter).parse_next(letters),
        },
        '0'..='9' | '.' => {
            let mantissa = alt(((digit1, opt(('.', digit0))).void(), ('.', digit1).void()));
            let exponent = (one_of(['e', 'E']), one_of(['+', '-']));
            alt(((mantissa, opt(exponent), junk()).value(Kind::Number), '.'.value(Kind::Symbol))).parse_next(letters)
        }
        'e' | 'E' if letters[1..].starts_with('\'') => {
            let inside = repeat::<_, _, (), _, _>(0.., alt((('\\', any).void(), "''".void(), none_of('\'').void())));
            (any, '\'', inside, '\'').value(Kind::Escaped).parse_next(letters)
        }
        'x' | 'X' if letters[1..].starts_with('\'') => (any, quoted('\'')).value(Kind::Hex).parse_next(letters),
        _ if is_in_word(first) => take_while(1.., is_in_word).value(Kind::Word).parse_next(letters),
        '(' | ')' | ',' | ';' => any.value(Kind::Symbol).parse_next(letters),
        _ => match operator_length(letters) {
            0 => "::".value(Kind::Symbol).parse_next(letters),
            length => {
                letters.next_slice(length);
                Ok(Kind::Symbol)
            }
        },
    }
}

/// The `$$` or `$tag$` that `text` starts with, if it does. Its first character must be `$`.
fn dollar_quote(text: &str) -> Option<&str> {
    let tag_length = text[1..].find(|letter| letter == '$' || !is_in_word(letter))?;
    let is_quote = text[1 + tag_length..].starts_with('$') && !text.as_bytes()[1].is_ascii_digit();
    is_quote.then(|| &text[..tag_length + 2])
}

/// As in PostgreSQL, every character beyond ASCII is part of a name, even one that looks like a space.
pub fn is_in_word(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || !letter.is_ascii() || letter == '_' || letter == '$'
}

/// PostgreSQL reads a run of symbols as one operator, so `a %-1` has the unknown operator `%-`. It ends the run at a
/// comment, and leaves out any last `+` and `-` if all the symbols are standard SQL's.
fn operator_length(text: &str) -> usize {
    // A longer run is no operator anyway, and reading all of it for each `+` in it would take quadratic time.
    const RUN_MAX: usize = 64;
    let is_symbol = |&(at, symbol): &(usize, u8)| {
        b"+-*/<>=~!@#%^&|`?".contains(&symbol) && !text[at..].starts_with("--") && !text[at..].starts_with("/*")
    };
    let run = &text[..text.bytes().enumerate().take(RUN_MAX).take_while(is_symbol).count()];
    let is_standard = run.bytes().all(|symbol| b"+-*/<>=".contains(&symbol));
    if is_standard { run.trim_end_matches(['+', '-']).len().max(run.len().min(1)) } else { run.len() }
}

/// A doubled quote reads as the end of one quoted run and the start of the next.
fn quoted<'t>(quote: char) -> impl Parser<Letters<'t>, (), EmptyError> {
    repeat(1.., (quote, take_till(0.., quote), quote))
}

fn skip_space(letters: &mut Letters) -> Checked<()> {
    loop {
        let space = take_while(1.., |letter: char| letter.is_ascii_whitespace());
        let space = alt((space.void(), ("--", take_till(0.., ['\n', '\r'])).void()));
        let skipped: Matched<_> = opt(space).parse_next(letters);
        if letters.starts_with("/*") {
            skip_block_comment(letters)?;
        } else if skipped != Ok(Some(())) {
            return Ok(());
        }
    }
}

fn skip_block_comment(letters: &mut Letters) -> Checked<()> {
    let start = letters.current_token_start();
    let mut depth = 0;
    loop {
        let step: Matched<isize> = alt(("/*".value(1), "*/".value(-1), any.value(0))).parse_next(letters);
        depth += step.map_err(|_| Span::from(start..start + 2).mistake("this comment is never closed", "add */"))?;
        if depth == 0 {
            return Ok(());
        }
    }
}
