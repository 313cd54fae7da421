//! What a COPY statement says. `COPY TO` is run as a query, and `COPY FROM` as one INSERT.

mod decode;
mod encode;

use super::{
    control::Words,
    problem::{Checked, Problem},
    types::Field,
};
use sqlparser::tokenizer::Token;
use std::ops::Range;

pub use decode::decode;

/// Begins the binary format.
const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

#[derive(Clone)]
pub struct CopyStatement {
    pub source: Source,
    pub options: Options,
}

#[derive(Clone)]
pub enum Source {
    /// The names are SQL. No columns stand for all.
    Table { name: String, columns: Vec<String> },
    /// Its place in the text.
    Query(Range<usize>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, PartialEq)]
enum Header {
    Absent,
    Present,
    /// Its names must be those of the columns.
    Matching,
}

#[derive(Clone)]
pub struct Options {
    /// Whether the rows come from the client.
    pub is_in: bool,
    pub format: Format,
    header: Header,
    delimiter: u8,
    quote: u8,
    escape: u8,
    null: String,
    force_quote: Columns,
    force_null: Columns,
    force_not_null: Columns,
}

#[derive(Clone)]
enum Columns {
    All,
    Named(Vec<String>),
}

/// What follows an option's name.
enum Argument {
    None,
    Text(String),
    Columns(Columns),
}

impl CopyStatement {
    pub fn read(words: &Words) -> Checked<Self> {
        let mut reader = Reader { words, next: 1 };
        let source = reader.source()?;
        let is_in = matches!(source, Source::Table { .. }) && reader.eat("from");
        if !is_in && !reader.eat("to") {
            return Err(reader.expected("TO STDOUT, or FROM STDIN after a table"));
        } else if !reader.eat("stdin") && !reader.eat("stdout") {
            return Err(Problem::unsupported("COPY with a file or a program")
                .hint("use STDIN or STDOUT, as psql's \\copy does"));
        }
        let options = reader.options()?;
        if reader.peek().is_some() {
            return Err(reader.expected("the end of the statement"));
        }
        Ok(Self { source, options: Options::new(is_in, options)? })
    }
}

impl Options {
    fn new(is_in: bool, given: Vec<(String, Argument)>) -> Checked<Self> {
        let format = match given.iter().find(|(name, _)| name == "format") {
            None => Format::Text,
            Some((_, Argument::Text(name))) if name == "text" => Format::Text,
            Some((_, Argument::Text(name))) if name == "csv" => Format::Csv,
            Some((_, Argument::Text(name))) if name == "binary" => Format::Binary,
            Some(_) => return Err(Problem::new("22023", "the format of COPY must be text, csv or binary")),
        };
        let (is_csv, is_binary) = (format == Format::Csv, format == Format::Binary);
        let (mut delimiter, mut null) = if is_csv { (b',', String::new()) } else { (b'\t', "\\N".into()) };
        let (mut header, mut quote, mut escape) = (Header::Absent, b'"', None);
        let [mut force_quote, mut force_null, mut force_not_null] = [const { Columns::Named(Vec::new()) }; 3];
        let mut seen = Vec::new();
        for (name, argument) in given {
            if seen.contains(&name) {
                return Err(Problem::new("42601", format!("the option {name} is given twice")));
            }
            let byte = |text: String| match text.as_bytes() {
                &[byte] => Ok(byte),
                _ => Err(Problem::new("0A000", format!("the {name} of COPY must be a single one-byte character"))),
            };
            match (name.as_str(), argument) {
                ("format", _) => {}
                ("delimiter", Argument::Text(text)) if !is_binary => delimiter = byte(text)?,
                ("null", Argument::Text(text)) if !is_binary => null = text,
                ("header", Argument::None) if !is_binary => header = Header::Present,
                ("header", Argument::Text(text)) => match &*text.to_lowercase() {
                    "false" | "off" | "0" => {}
                    "true" | "on" | "1" if !is_binary => header = Header::Present,
                    "match" if is_in && !is_binary => header = Header::Matching,
                    _ => return Err(Problem::new("0A000", format!("this COPY cannot have HEADER {text:.48}"))),
                },
                ("quote", Argument::Text(text)) if is_csv => quote = byte(text)?,
                ("escape", Argument::Text(text)) if is_csv => escape = Some(byte(text)?),
                ("force_quote", Argument::Columns(columns)) if is_csv && !is_in => force_quote = columns,
                ("force_null", Argument::Columns(columns)) if is_csv && is_in => force_null = columns,
                ("force_not_null", Argument::Columns(columns)) if is_csv && is_in => force_not_null = columns,
                ("encoding", Argument::Text(text)) if text.replace('-', "").eq_ignore_ascii_case("utf8") => {}
                ("encoding", _) => {
                    return Err(Problem::unsupported("COPY in an encoding other than UTF-8")
                        .hint("convert the file, or use troth import --encoding"));
                }
                _ => {
                    return Err(Problem::new("0A000", format!("this COPY cannot have the option {name:.48} as given")));
                }
            }
            seen.push(name);
        }
        let escape = escape.unwrap_or(quote);
        let options =
            Self { is_in, format, header, delimiter, quote, escape, null, force_quote, force_null, force_not_null };
        options.check_unambiguous().map(|()| options)
    }

    fn check_unambiguous(&self) -> Checked<()> {
        let null = self.null.as_bytes();
        let clashes = match self.format {
            Format::Csv => self.delimiter == self.quote || null.contains(&self.quote),
            _ => matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
        };
        let ends_line =
            null.iter().chain(&[self.delimiter, self.quote, self.escape]).any(|byte| b"\r\n".contains(byte));
        if clashes || ends_line || null.contains(&self.delimiter) {
            return Err(Problem::new(
                "22023",
                "this delimiter, quote or spelling of NULL would make the data ambiguous",
            ));
        }
        Ok(())
    }

    /// Fails if an option names a column that is not copied.
    pub fn check_columns(&self, fields: &[Field]) -> Checked<()> {
        for columns in [&self.force_quote, &self.force_null, &self.force_not_null] {
            if let Columns::Named(names) = columns
                && let Some(name) = names.iter().find(|name| fields.iter().all(|field| field.name != **name))
            {
                return Err(Problem::new("42P10", format!("the column `{name:.63}` is not among those copied")));
            }
        }
        Ok(())
    }
}

impl Columns {
    fn contains(&self, field: &Field) -> bool {
        match self {
            Self::All => true,
            Self::Named(names) => names.contains(&field.name),
        }
    }
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// `sqlparser` cannot read the whole statement, since the query inside it may be SQL that only Troth has.
struct Reader<'a> {
    words: &'a Words<'a>,
    next: usize,
}

impl Reader<'_> {
    fn source(&mut self) -> Checked<Source> {
        if !self.eat("(") {
            let mut name = quoted(&self.name()?);
            if self.eat(".") {
                name = format!("{name}.{}", quoted(&self.name()?));
            }
            let columns = if self.eat("(") { self.names_to_bracket()? } else { Vec::new() };
            return Ok(Source::Table { name, columns: columns.iter().map(|name| quoted(name)).collect() });
        }
        let (start, mut depth) = (self.words.start_of(self.next), 1);
        while depth > 0 {
            match self.peek().ok_or_else(|| self.expected("`)`"))? {
                Token::LParen => depth += 1,
                Token::RParen => depth -= 1,
                _ => {}
            }
            self.next += 1;
        }
        Ok(Source::Query(start..self.words.start_of(self.next - 1)))
    }

    /// In brackets, or in the older syntax that psycopg2 and most users of psql write.
    fn options(&mut self) -> Checked<Vec<(String, Argument)>> {
        self.eat("with");
        if self.eat("(") {
            let options = self.list(|reader| Ok((reader.name()?, reader.argument()?)))?;
            return self.need(")").map(|()| options);
        }
        let mut options = Vec::new();
        while self.peek().is_some() {
            let name = self.name()?;
            options.push(match name.as_str() {
                "binary" | "csv" => ("format".into(), Argument::Text(name)),
                "header" => (name, Argument::None),
                "delimiter" | "null" | "quote" | "escape" | "encoding" => {
                    self.eat("as");
                    (name, self.argument()?)
                }
                "force" => {
                    let name = format!("force_{}{}", if self.eat("not") { "not_" } else { "" }, self.name()?);
                    let columns = if self.eat("*") { Columns::All } else { Columns::Named(self.list(Self::name)?) };
                    (name, Argument::Columns(columns))
                }
                _ => return Err(Problem::unsupported(format!("`{name}` in COPY"))),
            });
        }
        Ok(options)
    }

    fn argument(&mut self) -> Checked<Argument> {
        if self.eat("*") {
            return Ok(Argument::Columns(Columns::All));
        } else if self.eat("(") {
            return Ok(Argument::Columns(Columns::Named(self.names_to_bracket()?)));
        }
        match self.peek() {
            Some(Token::Word(_)) => self.name().map(Argument::Text),
            Some(Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::Number(text, _)) => {
                let text = text.clone();
                self.next += 1;
                Ok(Argument::Text(text))
            }
            _ => Ok(Argument::None),
        }
    }

    fn names_to_bracket(&mut self) -> Checked<Vec<String>> {
        let names = self.list(Self::name)?;
        self.need(")").map(|()| names)
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Checked<T>) -> Checked<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn name(&mut self) -> Checked<String> {
        let Some(Token::Word(word)) = self.peek() else { return Err(self.expected("a name")) };
        let name = if word.quote_style.is_some() { word.value.clone() } else { word.value.to_ascii_lowercase() };
        self.next += 1;
        Ok(name)
    }

    fn need(&mut self, symbol: &str) -> Checked<()> {
        if self.eat(symbol) { Ok(()) } else { Err(self.expected(&format!("`{symbol}`"))) }
    }

    /// Takes a keyword or a symbol if it comes next.
    fn eat(&mut self, text: &str) -> bool {
        let is_next = self.peek().is_some_and(|token| token.to_string().eq_ignore_ascii_case(text));
        self.next += usize::from(is_next);
        is_next
    }

    fn peek(&self) -> Option<&Token> {
        self.words.tokens().get(self.next).map(|each| &each.token)
    }

    fn expected(&self, what: &str) -> Problem {
        let problem = self.peek().map(|token| format!("`{:.48}` is not understood in this COPY", token.to_string()));
        Problem::new("42601", problem.as_deref().unwrap_or("the statement ends too soon"))
            .hint(format!("expected {what}"))
    }
}
