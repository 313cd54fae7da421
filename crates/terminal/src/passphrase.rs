//! Key files that a passphrase protects.
//!
//! Such a file is the plain key file inside a compact JSON Web Encryption (RFC 7516). PBKDF2 turns the passphrase into
//! a key that wraps a random one (RFC 7518, section 4.8), and AES-GCM encrypts and authenticates the text with that.
//! A browser has all three in WebCrypto, so the console reads and writes the same files, as does any JOSE library.

use crate::files;
use anyhow::{Context, Result, ensure};
use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    error::Unspecified,
    key_wrap::{AES_256, AesKek, KeyWrap},
    pbkdf2::{self, PBKDF2_HMAC_SHA512},
    rand,
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use console::Term;
use serde_json::{Value, json};
use std::{env, fs::File, num::NonZeroU32, path::Path};
use unicode_normalization::UnicodeNormalization;

const VARIABLE: &str = "TROTH_PASSPHRASE_FILE";
const CHARACTERS_MIN: usize = 12;
const ALGORITHM: &str = "PBES2-HS512+A256KW";
const ENCRYPTION: &str = "A256GCM";
const ITERATIONS: NonZeroU32 = NonZeroU32::new(1_000_000).unwrap();
/// A damaged file must not be able to ask for hours of work.
const ITERATIONS_MAX: u32 = 10_000_000;

/// Base64 turns the `{"` of every header into these letters, which are not all hex digits.
pub fn is_encrypted(text: &str) -> bool {
    text.trim_start().starts_with("eyJ")
}

/// Otherwise every passphrase is the one in the variable's file.
pub fn is_typed() -> bool {
    env::var_os(VARIABLE).is_none()
}

/// Asks for a new passphrase, twice.
pub fn encrypt(plain: &str) -> Result<String> {
    let passphrase = ask("New passphrase: ")?;
    check_length(&passphrase)?;
    if is_typed() {
        ensure!(ask("The same again: ")? == passphrase, "the two passphrases differ");
    }
    seal(plain, &passphrase, ITERATIONS).ok().context("cannot encrypt the key")
}

fn check_length(passphrase: &str) -> Result<()> {
    let length = passphrase.nfc().count();
    ensure!(length >= CHARACTERS_MIN, "a passphrase needs at least {CHARACTERS_MIN} characters; try five random words");
    Ok(())
}

/// Asks for the passphrase of the file at `path`, which holds `text`.
pub fn decrypt(path: &Path, text: &str) -> Result<String> {
    let path = path.display();
    let sealed = Sealed::parse(text).with_context(|| format!("{path} is damaged, or is not a key file"))?;
    let passphrase = ask(&format!("Passphrase of {path}: "))?;
    sealed.open(&passphrase).with_context(|| format!("that is not the passphrase of {path}, or the file is damaged"))
}

fn ask(prompt: &str) -> Result<String> {
    if let Some(path) = env::var_os(VARIABLE) {
        return Ok(files::text(path.as_ref())?.lines().next().unwrap_or_default().into());
    }
    // The standard streams may carry statements and rows.
    let terminal = File::options().read(true).write(true).open("/dev/tty").ok();
    let terminal = terminal.with_context(|| format!("there is no terminal to ask for a passphrase; set {VARIABLE}"))?;
    let terminal = Term::read_write_pair(terminal.try_clone()?, terminal);
    terminal.write_str(prompt)?;
    Ok(terminal.read_secure_line()?)
}

fn seal(plain: &str, passphrase: &str, iterations: NonZeroU32) -> Result<String, Unspecified> {
    let (mut salt, mut content_key, mut nonce, mut wrapped_key) = ([0; 16], [0; 32], [0; 12], [0; 40]);
    [&mut salt[..], &mut content_key, &mut nonce].into_iter().try_for_each(rand::fill)?;
    let header = json!({"alg": ALGORITHM, "enc": ENCRYPTION, "p2c": iterations, "p2s": BASE64.encode(salt)});
    let header = BASE64.encode(header.to_string());
    wrapping_key(passphrase, &salt, iterations)?.wrap(&content_key, &mut wrapped_key)?;
    let (nonce_once, mut text) = (Nonce::assume_unique_for_key(nonce), plain.as_bytes().to_vec());
    let tag = cipher(&content_key)?.seal_in_place_separate_tag(nonce_once, Aad::from(&header), &mut text)?;
    let parts = [&wrapped_key[..], &nonce, &text, tag.as_ref()].map(|part| BASE64.encode(part));
    Ok(format!("{header}.{}\n", parts.join(".")))
}

struct Sealed<'a> {
    header: &'a str,
    salt: Vec<u8>,
    iterations: NonZeroU32,
    wrapped_key: [u8; 40],
    nonce: [u8; 12],
    text_and_tag: Vec<u8>,
}

impl<'a> Sealed<'a> {
    fn parse(file: &'a str) -> Option<Self> {
        let [header, wrapped_key, nonce, text, tag] = Vec::from_iter(file.trim().split('.'))[..] else { return None };
        let bytes = |part: &str| BASE64.decode(part).ok();
        let fields: Value = serde_json::from_slice(&bytes(header)?).ok()?;
        let iterations = u32::try_from(fields["p2c"].as_u64()?).ok().filter(|&count| count <= ITERATIONS_MAX)?;
        (fields["alg"] == ALGORITHM && fields["enc"] == ENCRYPTION).then_some(Self {
            header,
            salt: bytes(fields["p2s"].as_str()?)?,
            iterations: NonZeroU32::new(iterations)?,
            wrapped_key: bytes(wrapped_key)?.try_into().ok()?,
            nonce: bytes(nonce)?.try_into().ok()?,
            text_and_tag: [bytes(text)?, bytes(tag)?].concat(),
        })
    }

    fn open(mut self, passphrase: &str) -> Option<String> {
        let mut content_key = [0; 32];
        wrapping_key(passphrase, &self.salt, self.iterations).ok()?.unwrap(&self.wrapped_key, &mut content_key).ok()?;
        let (cipher, nonce) = (cipher(&content_key).ok()?, Nonce::assume_unique_for_key(self.nonce));
        let plain = cipher.open_in_place(nonce, Aad::from(self.header), &mut self.text_and_tag).ok()?;
        String::from_utf8(plain.to_vec()).ok()
    }
}

fn wrapping_key(passphrase: &str, salt: &[u8], iterations: NonZeroU32) -> Result<AesKek, Unspecified> {
    let (salt, mut key) = ([ALGORITHM.as_bytes(), &[0], salt].concat(), [0; 32]);
    // Systems differ in whether an accent is a character of its own.
    let passphrase = String::from_iter(passphrase.nfc());
    pbkdf2::derive(PBKDF2_HMAC_SHA512, iterations, &salt, passphrase.as_bytes(), &mut key);
    AesKek::new(&AES_256, &key)
}

fn cipher(key: &[u8; 32]) -> Result<LessSafeKey, Unspecified> {
    UnboundKey::new(&AES_256_GCM, key).map(LessSafeKey::new)
}

#[test]
fn an_accent_does_not_count_towards_the_length() {
    assert!(check_length(&"e\u{301}".repeat(CHARACTERS_MIN - 1)).is_err());
    assert!(check_length(&"e\u{301}".repeat(CHARACTERS_MIN)).is_ok());
}

#[test]
fn only_the_whole_file_and_its_passphrase_give_the_key() {
    let open = |file: &str, passphrase| Sealed::parse(file)?.open(passphrase);
    let file = seal("secret", "naïve 米", NonZeroU32::new(10).unwrap()).unwrap();
    assert!(is_encrypted(&file) && !is_encrypted(&"e".repeat(64)));
    assert_eq!(open(&file, "naïve 米").as_deref(), Some("secret"));
    assert_eq!(open(&file, "nai\u{308}ve 米").as_deref(), Some("secret"));
    assert_eq!(open(&file, "naive 米"), None);
    for place in 0..file.trim().len() {
        let mut damaged = file.clone();
        damaged.replace_range(place..=place, if &file[place..=place] == "A" { "B" } else { "A" });
        assert_eq!((open(&damaged, "naïve 米"), open(&file[..place], "naïve 米")), (None, None), "at {place}");
    }
}
