//! Statements that steer a session. They are read by their words alone, since some hold SQL that only Troth reads.

use super::{
    copy::CopyStatement,
    idioms,
    problem::{Checked, Problem},
};
use sqlparser::{
    dialect::PostgreSqlDialect,
    tokenizer::{Location, Token, TokenWithSpan, Tokenizer},
};

#[derive(Clone)]
pub enum Control {
    /// With the settings that its modes stand for.
    Begin(Vec<Assignment>),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    Set {
        assignments: Vec<Assignment>,
        is_local: bool,
        tag: &'static str,
    },
    ResetAll,
    Show(String),
    DiscardAll,
    /// Here and below, `None` is all.
    Deallocate(Option<String>),
    Close(Option<String>),
    Fetch {
        cursor: String,
        rows: u64,
    },
    /// A statement about the schema, with its tag.
    Define(String),
    /// One that came in a `DO` block, which catches `duplicate_object`.
    DefineUnlessDuplicate(String),
    SetConstraints,
    /// It undoes what cannot be done here.
    Nothing(&'static str),
    /// `body` is where the statement starts in the text.
    Prepare {
        name: String,
        types: Vec<String>,
        body: usize,
    },
    Declare {
        name: String,
        is_held: bool,
        body: usize,
    },
    Execute {
        name: String,
        arguments: String,
    },
    Copy(Box<CopyStatement>),
}

/// A setting's name, and its value unless that is the default.
pub type Assignment = (String, Option<String>);

/// The tokens of a statement, without space, comments or the last `;`.
pub struct Words<'a> {
    text: &'a str,
    tokens: Vec<TokenWithSpan>,
    /// Each token as it is meant: a word in lower case unless it was quoted, and text without its quotes.
    words: Vec<String>,
}

impl<'a> Words<'a> {
    /// Text that cannot be cut into tokens has no words, and is left for `troth_sql` to read or refuse.
    pub fn new(text: &'a str) -> Self {
        let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().unwrap_or_default();
        // The tokenizer takes a comment that follows an operator for a part of it, and so misreads all that comes after.
        let hides_comment = |each: &TokenWithSpan| matches!(&each.token, Token::CustomBinaryOperator(sign) if sign.contains("--") || sign.contains("/*"));
        if tokens.iter().any(hides_comment) {
            tokens.clear();
        }
        tokens.retain(|token| !matches!(token.token, Token::Whitespace(_) | Token::SemiColon));
        let words = tokens.iter().map(|token| match &token.token {
            Token::Word(word) if word.quote_style.is_none() => word.value.to_ascii_lowercase(),
            Token::Word(word) => word.value.clone(),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
            Token::DollarQuotedString(text) => text.value.clone(),
            other => other.to_string(),
        });
        Self { text, words: words.collect(), tokens }
    }

    pub fn tokens(&self) -> &[TokenWithSpan] {
        &self.tokens
    }

    pub fn all(&self) -> Vec<&str> {
        self.words.iter().map(String::as_str).collect()
    }

    pub fn into_tokens(self) -> Vec<TokenWithSpan> {
        self.tokens
    }

    /// `None` if it is another kind of statement.
    pub fn control(&self) -> Checked<Option<Control>> {
        if !matches!(self.tokens.first().map(|first| &first.token), Some(Token::Word(word)) if word.quote_style.is_none())
        {
            return Ok(None);
        }
        let all = self.all();
        let words = match all[..] {
            [first @ ("begin" | "commit" | "end" | "rollback" | "abort"), "work" | "transaction", ..] => {
                &[&[first], &all[2..]].concat()
            }
            _ => &all,
        };
        let one = |name: &str| Some(name.to_owned()).filter(|name| name != "all");
        Ok(Some(match words[..] {
            ["begin", ref rest @ ..] | ["start", "transaction", ref rest @ ..] => Control::Begin(modes(rest, "")?),
            ["commit" | "end"] => Control::Commit,
            ["rollback" | "abort"] => Control::Rollback,
            ["savepoint", name] => Control::Savepoint(name.into()),
            ["release", name] | ["release", "savepoint", name] => Control::Release(name.into()),
            ["rollback", "to", name] | ["rollback", "to", "savepoint", name] => Control::RollbackTo(name.into()),
            ["set", "constraints", .., "immediate"] => Control::SetConstraints,
            // Only a key that is declared INITIALLY DEFERRED counts as deferrable, and nothing makes that immediate.
            ["set", "constraints", "all", "deferred"] => Control::Nothing("SET CONSTRAINTS"),
            ["set", ref rest @ ..] => self.set(rest)?,
            ["reset", "all"] => Control::ResetAll,
            ["reset", ref name @ ..] => {
                Control::Set { assignments: vec![(setting(name)?, None)], is_local: false, tag: "RESET" }
            }
            ["show", ref name @ ..] => Control::Show(setting(name)?),
            ["discard", "all"] => Control::DiscardAll,
            ["discard", "plans" | "sequences" | "temp" | "temporary"] => Control::Nothing("DISCARD"),
            ["unlisten", _] => Control::Nothing("UNLISTEN"),
            ["deallocate", name] | ["deallocate", "prepare", name] => Control::Deallocate(one(name)),
            ["close", name] => Control::Close(one(name)),
            ["fetch", ref how @ .., cursor] => Control::Fetch { cursor: cursor.into(), rows: fetched(how)? },
            ["execute", name] => Control::Execute { name: name.into(), arguments: String::new() },
            ["execute", name, "(", _, .., ")"] => {
                let arguments = self.text.get(self.start_of(3)..self.start_of(words.len() - 1)).unwrap_or_default();
                Control::Execute { name: name.into(), arguments: arguments.into() }
            }
            ["prepare", name, ref rest @ ..] if let Some(n) = rest.iter().position(|word| *word == "as") => {
                let types = match &rest[..n] {
                    [] => Vec::new(),
                    ["(", types @ .., ")"] => {
                        types.split(|word| *word == ",").map(|words| words.join(" ").replace(" [ ]", "[]")).collect()
                    }
                    _ => return Ok(None),
                };
                Control::Prepare { name: name.into(), types, body: self.start_of(n + 3) }
            }
            ["declare", name, ref rest @ ..] if let Some(n) = rest.iter().position(|word| *word == "for") => {
                let is_held = match rest[..n].strip_prefix(&["no", "scroll"]).unwrap_or(&rest[..n]) {
                    ["cursor"] | ["cursor", "without", "hold"] => false,
                    ["cursor", "with", "hold"] => true,
                    _ => return Err(Problem::unsupported("this kind of cursor")),
                };
                Control::Declare { name: name.into(), is_held, body: self.start_of(n + 3) }
            }
            ["alter", "key", ..] => return Ok(None),
            ["truncate", ..] => return Err(Problem::unsupported("TRUNCATE").hint("use DELETE")),
            ["comment", "on", ..] => Control::Define("COMMENT".into()),
            ["revoke", "update" | "delete", ..] => Control::Define("REVOKE".into()),
            [verb @ ("create" | "alter" | "drop"), ref rest @ ..] => {
                let object = rest.iter().find(|word| !["or", "replace", "unique"].contains(word)).unwrap_or(&"");
                Control::Define(
                    format!("{verb} {}", object.replace("materialized", "materialized view")).to_uppercase(),
                )
            }
            ["do", block] if let Some(text) = idioms::unless_duplicate(block) => Control::DefineUnlessDuplicate(text),
            ["copy", ..] => Control::Copy(CopyStatement::read(self)?.into()),
            _ => return Ok(None),
        }))
    }

    fn set(&self, words: &[&str]) -> Checked<Control> {
        let is_local = words.first() == Some(&"local");
        let assignments = match words.strip_prefix(&["session"]).or(words.strip_prefix(&["local"])).unwrap_or(words) {
            ["characteristics", "as", "transaction", rest @ ..] => modes(rest, "default_")?,
            ["transaction", rest @ ..] => modes(rest, "")?,
            ["time", "zone", "interval", offset]
            | ["time", "zone", "interval", offset, "hour"]
            | ["time", "zone", "interval", offset, "hour", "to", "minute"] => {
                vec![assignment(&["timezone"], &[offset])?]
            }
            ["time", "zone", value @ ..] => vec![assignment(&["timezone"], value)?],
            ["names", value @ ..] => vec![assignment(&["client_encoding"], value)?],
            ["schema", value @ ..] => vec![assignment(&["search_path"], value)?],
            rest => match rest.iter().position(|word| ["to", "="].contains(word)) {
                Some(n @ 1..) if n + 1 < rest.len() => vec![assignment(&rest[..n], &rest[n + 1..])?],
                _ => return Err(Problem::new("42601", "this SET is not understood").hint("write SET name TO value")),
            },
        };
        Ok(Control::Set { assignments, is_local, tag: "SET" })
    }

    /// In bytes. A token knows only its line and its column.
    pub fn start_of(&self, token: usize) -> usize {
        let Some(Location { line, column }) = self.tokens.get(token).map(|token| token.span.start) else {
            return self.text.len();
        };
        let line: usize = self.text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
        line + self.text[line..].chars().take(column as usize - 1).map(char::len_utf8).sum::<usize>()
    }
}

/// Whether the last of `statements` that begins or ends a transaction is a BEGIN.
pub fn leave_transaction_open(statements: impl Iterator<Item = String>) -> bool {
    // Only a short statement may be parsed without a turn.
    let short = statements.filter(|sql| sql.len() <= 16 << 10);
    short.fold(false, |is_open, sql| match Words::new(&sql).control() {
        Ok(Some(Control::Begin(_))) => true,
        Ok(Some(Control::Commit | Control::Rollback)) => false,
        _ => is_open,
    })
}

fn setting(name: &[&str]) -> Checked<String> {
    Ok(match name {
        ["time", "zone"] => "timezone".into(),
        ["transaction", "isolation", "level"] => "transaction_isolation".into(),
        ["session", "authorization"] => "session_authorization".into(),
        _ if name.split(|word| *word == ".").all(|part| part.len() == 1) => name.concat().to_lowercase(),
        _ => return Err(Problem::new("42601", "this is not the name of a setting")),
    })
}

fn assignment(name: &[&str], value: &[&str]) -> Checked<Assignment> {
    let parts = value.split(|word| *word == ",").map(|part| match part {
        [_] | ["+" | "-", _] => Ok(part.concat()),
        _ => Err(Problem::new("42601", "this is not a value of a setting").hint("put it in single quotes")),
    });
    let parts = parts.collect::<Checked<Vec<_>>>()?;
    Ok((setting(name)?, (value != ["default"]).then(|| parts.join(", "))))
}

fn modes(mut words: &[&str], prefix: &str) -> Checked<Vec<Assignment>> {
    let mut assignments = Vec::new();
    let mut assign = |name, value: &str| assignments.push((format!("{prefix}transaction_{name}"), Some(value.into())));
    loop {
        words = match words {
            [] => return Ok(assignments),
            [",", rest @ ..] | ["deferrable", rest @ ..] | ["not", "deferrable", rest @ ..] => rest,
            ["read", access @ ("only" | "write"), rest @ ..] => {
                assign("read_only", if *access == "only" { "on" } else { "off" });
                rest
            }
            ["isolation", "level", "serializable", rest @ ..] => {
                assign("isolation", "serializable");
                rest
            }
            ["isolation", "level", "repeatable", "read", rest @ ..] => {
                assign("isolation", "repeatable read");
                rest
            }
            ["isolation", "level", "read", level @ ("committed" | "uncommitted"), rest @ ..] => {
                assign("isolation", &format!("read {level}"));
                rest
            }
            _ => {
                return Err(Problem::new("42601", format!("`{:.48}` is not a mode of a transaction", words.join(" "))));
            }
        }
    }
}

fn fetched(how: &[&str]) -> Checked<u64> {
    let how = how.strip_suffix(&["from"]).or(how.strip_suffix(&["in"])).unwrap_or(how);
    match how.strip_prefix(&["forward"]).unwrap_or(how) {
        [] | ["next"] => Ok(1),
        ["all"] => Ok(u64::MAX),
        [count] if let Ok(count @ 1..) = count.parse() => Ok(count),
        _ => Err(Problem::unsupported("a FETCH that does not go forward")),
    }
}
