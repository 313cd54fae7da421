//! Text to tokens. Space and comments end here.

use winnow::combinator::{alt, opt, repeat};
use winnow::error::EmptyError;
use winnow::stream::{Location, Stream};
use winnow::token::{one_of, take_till, take_while};
use winnow::{LocatingSlice, Parser};

use crate::error::{Checked, Span};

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
        let quote = &self.text[..1];
        self.text[1..self.text.len() - 1].replace(&quote.repeat(2), quote)
    }

    /// The same for [`Kind::Escaped`], if each of its backslashes is doubled.
    pub fn unescaped(&self) -> Option<String> {
        let text = Token { text: &self.text[1..], ..*self }.unquoted();
        (!text.replace(r"\\", "").contains('\\')).then(|| text.replace(r"\\", r"\"))
    }
}

type Letters<'t> = LocatingSlice<&'t str>;
type Matched<T> = Result<T, EmptyError>;

pub fn tokens(text: &str) -> Checked<Vec<Token<'_>>> {
    let mut letters = LocatingSlice::new(text);
    let mut tokens: Vec<Token> = Vec::with_capacity(64);
    loop {
        skip_space(&mut letters)?;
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
                _ => span.mistake(format!("{first:?} has no meaning here"), "remove it, or put it inside quotes"),
            }
        })?;
        let end = letters.current_token_start();
        tokens.push(Token { kind, text: &text[start..end], span: (start..end).into() });
    }
}

fn token(first: char, letters: &mut Letters) -> Matched<Kind> {
    let in_word = |letter: char| letter.is_alphanumeric() || letter == '_';
    match first {
        '\'' => quoted('\'').value(Kind::Text).parse_next(letters),
        '"' => quoted('"').value(Kind::QuotedName).parse_next(letters),
        '$' => ('$', take_while(1.., '0'..='9')).value(Kind::Parameter).parse_next(letters),
        // Letters and points stay with the digits, so that `1e3` is refused and not read as 1 with the alias e3.
        '0'..='9' => take_while(1.., (in_word, '.')).value(Kind::Number).parse_next(letters),
        _ if in_word(first) => {
            let hex = (one_of(['x', 'X']), quoted('\'')).value(Kind::Hex);
            let escaped = (one_of(['e', 'E']), quoted('\'')).value(Kind::Escaped);
            alt((hex, escaped, take_while(1.., in_word).value(Kind::Word))).parse_next(letters)
        }
        _ => {
            let single = one_of(|letter| "(),;.*/%+-=<>".contains(letter)).take();
            alt(("<=", ">=", "<>", "!=", "::", single)).value(Kind::Symbol).parse_next(letters)
        }
    }
}

/// A doubled quote reads as the end of one quoted run and the start of the next.
fn quoted<'t>(quote: char) -> impl Parser<Letters<'t>, (), EmptyError> {
    repeat(1.., (quote, take_till(0.., quote), quote))
}

/// Some editors begin every file with a byte order mark.
fn is_space(letter: char) -> bool {
    letter.is_whitespace() || letter == '\u{feff}'
}

fn skip_space(letters: &mut Letters) -> Checked<()> {
    loop {
        let space = alt((take_while(1.., is_space).void(), ("--", take_till(0.., '\n')).void()));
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
        let step: Matched<isize> =
            alt(("/*".value(1), "*/".value(-1), winnow::token::any.value(0))).parse_next(letters);
        depth += step.map_err(|_| Span::from(start..start + 2).mistake("this comment is never closed", "add */"))?;
        if depth == 0 {
            return Ok(());
        }
    }
}
