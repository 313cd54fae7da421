//! Keeps PostgreSQL's password off command lines, which every user of a machine can read, and out of errors.
//!
//! psql repeats an address that it cannot read, so such an address is refused here, with none of its text.

use anyhow::{Context, Result, anyhow, ensure};
use percent_encoding::percent_decode_str;
use std::{
    env,
    ffi::OsString,
    os::unix::{ffi::OsStringExt, process::CommandExt},
    process::Command,
};

const MALFORMED_URL: &str =
    "cannot read the database's URL; in a password or a name, write % as %25, / as %2F and @ as %40";
const MALFORMED_SETTINGS: &str =
    "cannot read the database's settings; write each as name=value, and put a value with spaces in single quotes";

/// A database as psql takes it: a name, a URL, or settings such as `host=db password=x`.
pub struct Database {
    /// All but the password.
    pub address: String,
    password: Option<Vec<u8>>,
}

impl Database {
    pub fn parse(text: &str) -> Result<Self> {
        match text.split_once("://") {
            Some((scheme, rest)) if !scheme.contains('=') => Self::of_url(scheme, rest),
            _ if text.contains('=') => Self::of_settings(text).context(MALFORMED_SETTINGS),
            _ => Ok(Self { address: text.into(), password: None }),
        }
    }

    fn of_url(scheme: &str, rest: &str) -> Result<Self> {
        let authority = rest.split('/').next().unwrap_or_default();
        // A password may hold a bare `@` or `?`, and a query a bare `@`.
        let end_of_user = authority.find('@').and_then(|first| {
            authority[..authority[first..].find('?').map_or(authority.len(), |query| first + query)].rfind('@')
        });
        let end_of_user = end_of_user.filter(|&end| {
            // In `host?password=a@b` there is no user at all.
            authority[..end].split_once('?').is_none_or(|(_, query)| !query.contains("password="))
        });
        let (user, rest) = end_of_user.map_or(("", rest), |end| (&rest[..end], &rest[end + 1..]));
        let (user, mut password) = user.split_once(':').map_or((user, None), |(user, it)| (user, Some(it)));
        let (place, query) = rest.split_once('?').unwrap_or((rest, ""));
        // Otherwise a password has a bare `/`, and a part of it would pass for a port and a database.
        ensure!(!(place.contains('@') && authority.contains(':')), MALFORMED_URL);
        let mut others = Vec::new();
        for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
            match parameter.split_once('=').context(MALFORMED_URL)? {
                (name, value) if decoded(name)? == b"password" => password = Some(value),
                _ => others.push(parameter),
            }
        }
        let user = if user.is_empty() { String::new() } else { format!("{user}@") };
        let query = if others.is_empty() { String::new() } else { format!("?{}", others.join("&")) };
        let password = password.filter(|password| !password.is_empty()).map(decoded).transpose()?;
        Ok(Self { address: format!("{scheme}://{user}{place}{query}"), password })
    }

    fn of_settings(text: &str) -> Option<Self> {
        let (mut others, mut password, mut rest) = (Vec::new(), None, text.trim_ascii_start());
        while !rest.is_empty() {
            let (name, after) = rest.split_once('=')?;
            let name = Some(name.trim_ascii_end()).filter(|name| !name.contains(|c: char| c.is_ascii_whitespace()))?;
            let (value, after) = setting_value(after.trim_ascii_start())?;
            if name == "password" {
                password = Some(value.into_bytes());
            } else {
                others.push(&rest[..rest.len() - after.len()]);
            }
            rest = after.trim_ascii_start();
        }
        Some(Self { address: others.join(" "), password })
    }

    pub fn give_password_to(&self, command: &mut Command) {
        command.envs(self.password.clone().map(|password| ("PGPASSWORD", OsString::from_vec(password))));
    }

    /// If the password was `given` as an argument, this process starts again with it in its environment.
    pub fn clear_own_command_line(&self, given: &str) -> Result<()> {
        let joined = format!("--to={given}");
        let is_secret = |argument: &OsString| *argument == *given || *argument == *joined;
        if self.password.is_none() || !env::args_os().any(|argument| is_secret(&argument)) {
            return Ok(());
        }
        let mut arguments = env::args_os().map(|argument| match argument {
            _ if argument == *given => self.address.clone().into(),
            _ if argument == *joined => format!("--to={}", self.address).into(),
            other => other,
        });
        let mut command = Command::new(env::current_exe()?);
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        self.give_password_to(&mut command);
        Err(anyhow!(command.exec()).context("cannot hide the password; give the database in TROTH_REPLICA"))
    }
}

fn decoded(text: &str) -> Result<Vec<u8>> {
    let is_escape = |rest: &str| rest.get(..2).is_some_and(|digits| hex::decode(digits).is_ok_and(|byte| byte != [0]));
    ensure!(text.split('%').skip(1).all(is_escape), MALFORMED_URL);
    Ok(percent_decode_str(text).collect())
}

/// The value that `text` starts with, and what follows it. It is `None` if a quote is never closed.
fn setting_value(text: &str) -> Option<(String, &str)> {
    let is_quoted = text.starts_with('\'');
    let (mut value, mut letters) = (String::new(), text.char_indices().skip(is_quoted.into()));
    while let Some((place, letter)) = letters.next() {
        match letter {
            '\\' => value.extend(letters.next().map(|(_, escaped)| escaped)),
            '\'' if is_quoted => return Some((value, &text[place + 1..])),
            _ if !is_quoted && letter.is_ascii_whitespace() => return Some((value, &text[place..])),
            _ => value.push(letter),
        }
    }
    (!is_quoted).then_some((value, ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_password_leaves_every_form_of_address() {
        for (given, address, password) in [
            ("ledger", "ledger", None),
            ("postgresql://u@h:5/d?user=a@b", "postgresql://u@h:5/d?user=a@b", None),
            ("postgresql://u:a%2Fb:c@h:5,[::1]:6/d", "postgresql://u@h:5,[::1]:6/d", Some("a/b:c")),
            ("postgres://u:a?b@c@h?options=x@y", "postgres://u@h?options=x@y", Some("a?b@c")),
            ("postgresql://h?password=a@b", "postgresql://h", Some("a@b")),
            ("postgresql:///d?host=/tmp&pass%77ord=a+b&user=u", "postgresql:///d?host=/tmp&user=u", Some("a+b")),
            ("postgresql+psycopg://u:secret@h/d", "postgresql+psycopg://u@h/d", Some("secret")),
            (r"host=h password = 'a\' b' dbname='x y'", "host=h dbname='x y'", Some("a' b")),
            (r"password=a://b\ c user=u", "user=u", Some("a://b c")),
        ] {
            let database = Database::parse(given).unwrap();
            assert_eq!((&*database.address, database.password.as_deref()), (address, password.map(str::as_bytes)));
        }
    }

    #[test]
    fn an_address_that_cannot_be_read_is_not_repeated() {
        for given in [
            "postgresql://u:secret%@h/d",
            "postgresql://u:secret%00@h/d",
            "postgresql://u:a/secret@h/d",
            "postgresql://h/d?password=a&secret",
            "password=a secret host=h",
            "host=h password='secret",
        ] {
            let error = format!("{:?}", Database::parse(given).err().expect(given));
            assert!(error.contains("cannot read") && !error.contains("secret"), "{error}");
        }
    }
}
