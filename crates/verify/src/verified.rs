//! The mark of having been checked.

use crate::CertifiedHeader;
use std::ops::Deref;
use troth_model::Hash;

/// A value that was proven under a certified header. Only this crate can make one.
#[derive(Clone, Debug)]
pub struct Verified<T> {
    value: T,
    header: CertifiedHeader,
    tries: Hash,
}

impl<T> Verified<T> {
    pub(crate) fn new(value: T, header: CertifiedHeader, tries: Hash) -> Self {
        Self { value, header, tries }
    }

    /// Something that follows from this value, and so is proven under the same header.
    pub(crate) fn implies<U>(&self, value: U) -> Verified<U> {
        Verified::new(value, self.header.clone(), self.tries)
    }

    /// The hash of all tries under that header, which [`troth_model::Catalogue::with_proof`] needs.
    pub fn tries(&self) -> Hash {
        self.tries
    }

    /// The header that proved it.
    pub fn header(&self) -> &CertifiedHeader {
        &self.header
    }

    pub fn into_inner(self) -> T {
        self.value
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}
