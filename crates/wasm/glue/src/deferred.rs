//! The list in `crates/wasm/deferred.txt`, which says what is left out of the first download.

/// Paths of modules, types and functions.
pub struct Deferred(Vec<String>);

impl Deferred {
    pub fn parse(text: &str) -> Self {
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        Self(lines.map(String::from).collect())
    }

    /// Whether the function is listed, or belongs to a module or a type that is.
    pub fn names(&self, function: &str) -> bool {
        let function = plain(function);
        self.0.iter().any(|path| function.strip_prefix(path).is_some_and(is_end_of_path))
    }

    /// The same, but a type argument counts too, as in the wrapper that polls a listed function's future.
    pub fn is_mentioned_in(&self, function: &str) -> bool {
        let function = plain(function);
        self.0.iter().any(|path| mentions(&function, path))
    }

    /// The paths that match none of `functions`, because the code was renamed or inlined.
    pub fn unused<'a>(&self, functions: impl Iterator<Item = &'a str>) -> Vec<&str> {
        let functions = Vec::from_iter(functions.map(plain));
        let is_used = |path: &str| functions.iter().any(|function| mentions(function, path));
        self.0.iter().map(String::as_str).filter(|path| !is_used(path)).collect()
    }
}

/// Turns `<troth_sql[1f3a]::bind::Binder>::insert` into `troth_sql::bind::Binder::insert`.
pub fn plain(function: &str) -> String {
    let is_hash = |text: &str| text.len() > 8 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    let without_hashes = String::from_iter(function.split(['[', ']']).filter(|part| !is_hash(part)));
    without_hashes.trim_start_matches('<').replace(">::", "::")
}

fn mentions(function: &str, path: &str) -> bool {
    function.split(path).skip(1).any(is_end_of_path)
}

fn is_end_of_path(after: &str) -> bool {
    !after.starts_with(|next: char| next.is_alphanumeric() || next == '_')
}
