//! Functions of text. Places and lengths count characters.

use std::cell::RefCell;
use std::rc::Rc;

use md5::{Digest, Md5};
use troth_model::Alphabet::{self, Ascii, Unicode};
use troth_model::{Cell, TextFunction, like, regex};

use super::Class::{Boolean, Bytes, Integer, Text};
use super::{Builtin, Computed, check_length, define, invalid, unsupported};
use crate::{ErrorKind, Operand, ValueError};

pub static ALL: &[Builtin] = &[
    define("length", &[Text], Integer, |a| shared_with_servers(TextFunction::Length, a)),
    define("lower", &[Text], Text, |a| shared_with_servers(TextFunction::Lower, a)),
    define("upper", &[Text], Text, |a| shared_with_servers(TextFunction::Upper, a)),
    define("||", &[Text, Text], Text, |a| joined(&[a[0].bytes()?, a[1].bytes()?], b"")),
    define("#json_string", &[Text], Text, |a| json_string(a[0].text()?)),
    define("left", &[Text, Integer], Text, |a| Ok(cut(a[0].text()?, a[1].int()?).0.into())),
    define("right", &[Text, Integer], Text, |a| {
        Ok(if a[1].int()? == 0 { "" } else { cut(a[0].text()?, -a[1].int()?).1 }.into())
    }),
    define("substring", &[Text, Text], Text, |a| first_match(a, Unicode)),
    define("substring", &[Text, Text, Text], Text, |_| Err(unsupported("SIMILAR patterns are not supported"))),
    define("substring substr", &[Text, Integer], Text, substring),
    define("substring substr", &[Text, Integer, Integer], Text, substring),
    define("position strpos", &[Text, Text], Integer, |a| {
        let text = a[0].text()?;
        Ok(text.find(a[1].text()?).map_or(0, |at| text[..at].chars().count() as i64 + 1).into())
    }),
    define("starts_with", &[Text, Text], Boolean, |a| Ok(Some(a[0].bytes()?.starts_with(a[1].bytes()?)).into())),
    define("replace", &[Text, Text, Text], Text, |a| joined(&split(a[0].text()?, a[1].text()?), a[2].bytes()?)),
    define("split_part", &[Text, Text, Integer], Text, split_part),
    define("translate", &[Text, Text, Text], Text, translate),
    define("reverse", &[Text], Text, |a| Ok(String::from_iter(a[0].text()?.chars().rev()).into())),
    define("repeat", &[Text, Integer], Text, |a| {
        let (text, times) = (a[0].text()?, a[1].int()?.max(0) as usize);
        check_length(text.len().saturating_mul(times)).map(|()| text.repeat(times).into())
    }),
    define("initcap", &[Text], Text, |a| Ok(Unicode.capitalize(a[0].text()?).into())),
    define("btrim", &[Text, Text], Text, |a| Ok(a[0].text()?.trim_matches(&*letters(a, 1)?).into())),
    define("ltrim", &[Text, Text], Text, |a| Ok(a[0].text()?.trim_start_matches(&*letters(a, 1)?).into())),
    define("rtrim", &[Text, Text], Text, |a| Ok(a[0].text()?.trim_end_matches(&*letters(a, 1)?).into())),
    define("lpad", &[Text, Integer], Text, |a| padding(a).map(|(text, fill)| (fill + text).into())),
    define("lpad", &[Text, Integer, Text], Text, |a| padding(a).map(|(text, fill)| (fill + text).into())),
    define("rpad", &[Text, Integer], Text, |a| padding(a).map(|(text, fill)| [text, &fill].concat().into())),
    define("rpad", &[Text, Integer, Text], Text, |a| padding(a).map(|(text, fill)| [text, &fill].concat().into())),
    define("ascii", &[Text], Integer, |a| Ok(a[0].text()?.chars().next().map_or(0, |first| first as i64).into())),
    define("chr", &[Integer], Text, |a| {
        let letter = u32::try_from(a[0].int()?).ok().and_then(char::from_u32).filter(|letter| *letter != '\0');
        Ok(String::from(letter.ok_or(invalid("no character of a text has this number"))?).into())
    }),
    define("md5", &[Text], Text, md5),
    define("md5", &[Bytes], Text, md5),
    define("encode", &[Bytes, Text], Text, |a| match a[1].text()? {
        "hex" => check_length(2 * a[0].bytes()?.len()).and(Ok(hex::encode(a[0].bytes()?).into())),
        _ => Err(unsupported("bytes can be encoded only as 'hex'")),
    }),
    define("regexp_replace", &[Text, Text, Text], Text, |a| regexp_replace(a, Unicode)),
    define("regexp_replace", &[Text, Text, Text, Text], Text, |a| regexp_replace(a, Unicode)),
    define("#like", &[Text, Text], Boolean, |a| {
        check_search(&a[0], &a[1])?;
        let pattern = a[1].text()?;
        if pattern.bytes().rev().take_while(|byte| *byte == b'\\').count() % 2 == 1 {
            return Err(ValueError::Invalid(ErrorKind::InvalidEscape, "a pattern may not end in its escape character"));
        }
        Ok(Some(like::matches(pattern, a[0].bytes()?)).into())
    }),
];

/// In quotes, and with the escapes that PostgreSQL chooses.
fn json_string(text: &str) -> Computed {
    let mut json = String::from('"');
    for letter in text.chars() {
        match "\"\\\x08\x0c\n\r\t".find(letter) {
            Some(place) => json.extend(['\\', b"\"\\bfnrt"[place].into()]),
            None if letter < ' ' => json += &format!("\\u{:04x}", u32::from(letter)),
            None => json.push(letter),
        }
    }
    json.push('"');
    check_length(json.len()).map(|()| json.into())
}

/// What old views and saved answers mean by the functions that depend on the alphabet.
pub static IN_ASCII: &[Builtin] = &[
    define("#substring", &[Text, Text], Text, |a| first_match(a, Ascii)),
    define("#initcap", &[Text], Text, |a| Ok(Ascii.capitalize(a[0].text()?).into())),
    define("#regexp_replace", &[Text, Text, Text], Text, |a| regexp_replace(a, Ascii)),
    define("#regexp_replace", &[Text, Text, Text, Text], Text, |a| regexp_replace(a, Ascii)),
];

fn shared_with_servers(function: TextFunction, a: &[Operand]) -> Computed {
    Ok(function.apply(Cell::Bytes(a[0].bytes()?)).into())
}

pub fn joined(parts: &[&[u8]], between: &[u8]) -> Computed {
    let gaps = between.len().saturating_mul(parts.len().saturating_sub(1));
    check_length(gaps.saturating_add(parts.iter().map(|part| part.len()).sum()))?;
    Ok(Operand::Bytes(parts.join(between)))
}

/// Cuts after `count` characters, or that many before the end if it is negative.
fn cut(text: &str, count: i64) -> (&str, &str) {
    let (mut starts, size) =
        (text.char_indices().map(|(at, _)| at), count.unsigned_abs().min(text.len() as u64 + 1) as usize);
    text.split_at(if count < 0 {
        starts.nth_back(size - 1).unwrap_or(0)
    } else {
        starts.nth(size).unwrap_or(text.len())
    })
}

fn substring(a: &[Operand]) -> Computed {
    let (mut text, skipped) = (a[0].text()?, a[1].int()? - 1);
    match a.get(2).map(Operand::int).transpose()? {
        Some(..0) => return Err(invalid("the length of a substring may not be negative")),
        Some(length) => text = cut(text, (skipped + length).max(0)).0,
        None => {}
    }
    Ok(cut(text, skipped.max(0)).1.into())
}

/// An empty separator is found nowhere.
fn split<'t>(text: &'t str, separator: &str) -> Vec<&'t [u8]> {
    if separator.is_empty() { vec![text.as_bytes()] } else { text.split(separator).map(str::as_bytes).collect() }
}

fn split_part(a: &[Operand]) -> Computed {
    let mut parts = split(a[0].text()?, a[1].text()?).into_iter();
    let part = match a[2].int()? {
        0 => return Err(invalid("the parts of a text are counted from 1")),
        number @ 1.. => parts.nth(number as usize - 1),
        number => parts.nth_back(-number as usize - 1),
    };
    Ok(Operand::Bytes(part.unwrap_or_default().into()))
}

/// At worst, all of a pattern is tried at each place in a text.
fn check_search(text: &Operand, pattern: &Operand) -> Computed<()> {
    let too_long = ValueError::Invalid(ErrorKind::TooComplex, "this text and this pattern are too long to compare");
    if text.bytes()?.len().saturating_mul(pattern.bytes()?.len()) > 1 << 28 { Err(too_long) } else { Ok(()) }
}

/// The characters of the `n`th argument, which are to be sought in the first.
fn letters(a: &[Operand], n: usize) -> Computed<Vec<char>> {
    check_search(&a[0], &a[n])?;
    Ok(a[n].text()?.chars().collect())
}

fn translate(a: &[Operand]) -> Computed {
    let (from, to) = (letters(a, 1)?, letters(a, 2)?);
    let changed = |letter| from.iter().position(|known| *known == letter).map_or(Some(letter), |n| to.get(n).copied());
    Ok(String::from_iter(a[0].text()?.chars().filter_map(changed)).into())
}

/// The text, cut to the length that is wanted, and what fills it up.
fn padding(a: &[Operand]) -> Computed<(&str, String)> {
    let (length, fill) = (a[1].int()?.max(0), a.get(2).map_or(Ok(" "), Operand::text)?);
    check_length(length as usize)?;
    let text = cut(a[0].text()?, length).0;
    Ok((text, fill.chars().cycle().take(length as usize - text.chars().count()).collect()))
}

fn md5(a: &[Operand]) -> Computed {
    Ok(hex::encode(Md5::digest(a[0].bytes()?)).into())
}

/// The last few patterns are kept, since compiling one takes longer than matching a row.
fn compiled(pattern: &str, ignores_case: bool, alphabet: Alphabet) -> Computed<Rc<regex::Regex>> {
    type Recent = Vec<(String, (bool, Alphabet), Rc<regex::Regex>)>;
    thread_local!(static RECENT: RefCell<Recent> = const { RefCell::new(Vec::new()) });
    let options = (ignores_case, alphabet);
    RECENT.with_borrow_mut(|recent| {
        if let Some((.., known)) = recent.iter().find(|(known, own, _)| known == pattern && *own == options) {
            return Ok(known.clone());
        }
        recent.truncate(7);
        recent.insert(0, (pattern.into(), options, without_choices(pattern, ignores_case, alphabet)?.into()));
        Ok(recent[0].2.clone())
    })
}

/// With a choice, as in `a|a*b`, each of many short matches could take a search to the end of the text.
fn without_choices(pattern: &str, ignores_case: bool, alphabet: Alphabet) -> Computed<regex::Regex> {
    let repetitions = pattern.matches(['*', '+', '?', '{']).count();
    let has_choice =
        pattern.contains('|') || repetitions > 1 || [")*", ")+", ")?", "){"].iter().any(|end| pattern.contains(end));
    let compiled = regex::Regex::new(pattern, ignores_case, alphabet).filter(|_| !has_choice);
    compiled
        .ok_or(unsupported("this regular expression may have no `|`, and only one repetition, of a single character"))
}

fn first_match(a: &[Operand], alphabet: Alphabet) -> Computed {
    if a[1].text()?.contains('(') {
        return Err(unsupported("a substring's regular expression may have no brackets"));
    }
    let text = a[0].text()?;
    Ok(compiled(a[1].text()?, false, alphabet)?.find(text, 0).map_or(Operand::Null, |found| text[found].into()))
}

fn regexp_replace(a: &[Operand], alphabet: Alphabet) -> Computed {
    let (text, flags) = (a[0].text()?, a.get(3).map_or(Ok(""), Operand::text)?);
    if a[2].text()?.contains('\\') || flags.contains(|flag| flag != 'g' && flag != 'i') {
        return Err(unsupported("a replacement may have no backslash, and no flags but g and i"));
    }
    let pattern = compiled(a[1].text()?, flags.contains('i'), alphabet)?;
    let (mut kept, mut end, mut next) = (Vec::new(), 0, Some(0));
    while let Some(found) = next.and_then(|start| pattern.find(text, start)) {
        kept.push(&text.as_bytes()[end..found.start]);
        end = found.end;
        let step = if found.is_empty() { text[end..].chars().next().map(char::len_utf8) } else { Some(0) };
        next = step.map(|step| end + step).filter(|_| flags.contains('g'));
    }
    kept.push(&text.as_bytes()[end..]);
    joined(&kept, a[2].bytes()?)
}
