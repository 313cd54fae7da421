//! The mark of having been checked.

use crate::Certified;
use std::ops::Deref;

/// A value that was proven under a certified header. Only this crate can make one.
#[derive(Clone, Debug)]
pub struct Verified<T> {
    value: T,
    header: Certified,
}

impl<T> Verified<T> {
    pub(crate) fn new(value: T, header: Certified) -> Self {
        Self { value, header }
    }

    /// The header that proved it.
    pub fn header(&self) -> &Certified {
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
