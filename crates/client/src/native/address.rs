//! A URL as it was given, parted into what may be shown and the credentials that only its own server may see.

use super::SetupError;
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::{
    Uri,
    header::{AUTHORIZATION, HeaderValue},
    http::request::Builder,
};
use percent_encoding::percent_decode_str;
use troth_model::url::{credentials, without_credentials};

#[derive(Clone, Debug)]
pub(super) struct Address {
    /// It has no credentials.
    pub url: String,
    /// It is marked as sensitive, so that `Debug` hides it.
    pub basic_authorization: Option<HeaderValue>,
}

impl Address {
    pub fn of(given: &str) -> Self {
        Self { url: without_credentials(given).into(), basic_authorization: credentials(given).map(basic) }
    }

    /// Also checks the URL, and drops any slash at its end, so that a path can be added.
    pub fn of_server(given: &str) -> Result<Self, SetupError> {
        let address @ Self { url, .. } = &Self::of(given.trim_end_matches('/'));
        // A slash in a password makes its first part look like a port.
        let has_sound_port = |uri: &Uri| {
            uri.port().is_some() || uri.authority().map(|all| all.as_str().trim_end_matches(':')) == uri.host()
        };
        let is_sound = |uri: Uri| {
            matches!(uri.scheme_str(), Some("http" | "https"))
                && uri.host().is_some()
                && uri.query().is_none()
                && (has_sound_port(&uri) || !url.contains('@'))
        };
        if !url.parse().is_ok_and(is_sound) {
            let shown = given.rsplit_once('@').map_or(given.into(), |(_, rest)| format!("...@{rest}"));
            return Err(SetupError::Url(shown));
        }
        Ok(address.clone())
    }

    /// Adds the credentials to a request for this address.
    pub fn authorise(&self, request: Builder) -> Builder {
        self.basic_authorization.iter().fold(request, |request, value| request.header(AUTHORIZATION, value))
    }
}

/// Returns the header of RFC 7617.
fn basic(credentials: &str) -> HeaderValue {
    let mut pair = Vec::from_iter(percent_decode_str(credentials));
    if !credentials.contains(':') {
        pair.push(b':');
    }
    let mut value = HeaderValue::try_from(format!("Basic {}", BASE64_STANDARD.encode(pair))).expect("base64 is ASCII");
    value.set_sensitive(true);
    value
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_are_decoded_and_shown_nowhere() {
        let address = Address::of_server("https://Aladdin:open%20sesame@a.example/troth/").unwrap();
        assert_eq!(address.url, "https://a.example/troth");
        assert!(!format!("{address:?}").contains("QWxh"));
        assert_eq!(address.basic_authorization.unwrap(), "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
        assert_eq!(
            Address::of_server("http://token@a.example").unwrap().basic_authorization.unwrap(),
            "Basic dG9rZW46"
        );
        assert_eq!(Address::of_server("http://a.example/@troth").unwrap().basic_authorization, None);
    }

    #[test]
    fn an_error_does_not_repeat_a_password() {
        for url in ["u:secret@a", "ftp://u:secret@a", "http://u:secret/x@a", "http://u:secret?@a", "http://u:secret#@a"]
        {
            let error = Address::of_server(url).unwrap_err().to_string();
            assert!(error.starts_with("\"...@a\" is not"), "{error}");
        }
    }
}
