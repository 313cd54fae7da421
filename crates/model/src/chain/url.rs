//! The credentials that a URL may hold, as in `https://USER:PASSWORD@HOST`.
//!
//! They are for that one address. So whatever shows, compares or stores a URL takes it from [`without_credentials`], and a
//! [`crate::Network`] is serialised without them.

use serde::{Serialize, Serializer};
use std::borrow::Cow;

/// Returns what stands before the credentials, those themselves, and what stands after their `@`.
fn split(url: &str) -> Option<(&str, &str, &str)> {
    let (scheme, rest) = url.split_at(url.find("://").map_or(0, |at| at + "://".len()));
    let at = rest.split(['/', '?', '#']).next()?.rfind('@')?;
    Some((scheme, &rest[..at], &rest[at + 1..]))
}

/// Returns `USER:PASSWORD` or `USER`, still percent-encoded.
pub fn credentials(url: &str) -> Option<&str> {
    split(url).map(|(_, credentials, _)| credentials)
}

pub fn without_credentials(url: &str) -> Cow<'_, str> {
    split(url).map_or(url.into(), |(scheme, _, rest)| [scheme, rest].concat().into())
}

/// Returns the URL without its scheme, its credentials and any slash at its end.
pub(super) fn location(url: &str) -> &str {
    let after_scheme = || url.split_once("://").map_or(url, |(_, rest)| rest);
    split(url).map_or_else(after_scheme, |(.., rest)| rest).trim_end_matches('/')
}

pub(super) fn serialize<S: Serializer>(url: &str, to: S) -> Result<S::Ok, S::Error> {
    without_credentials(url).serialize(to)
}

pub(super) fn serialize_optional<S: Serializer>(url: &Option<String>, to: S) -> Result<S::Ok, S::Error> {
    url.as_deref().map(without_credentials).serialize(to)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_end_at_the_last_at_sign_before_the_path() {
        for (url, found, public) in [
            ("https://u:p@a.example:1/x", Some("u:p"), "https://a.example:1/x"),
            ("http://u@b:p@[::1]:1/@x", Some("u@b:p"), "http://[::1]:1/@x"),
            ("u:p@a.example", Some("u:p"), "a.example"),
            ("https://a.example/@x", None, "https://a.example/@x"),
        ] {
            assert_eq!((credentials(url), &*without_credentials(url)), (found, public));
        }
    }
}
