//! SQL's LIKE, on UTF-8 bytes.

/// Takes at most pattern x text steps: only the latest `%` is ever retried.
pub fn matches(pattern: &str, mut text: &[u8]) -> bool {
    let mut pattern = pattern.as_bytes();
    let mut retry = None;
    loop {
        let step = match (pattern, text) {
            ([], []) | ([b'%'], _) => return true,
            ([b'%', rest @ ..], _) => {
                retry = Some((rest, text));
                Some((rest, text))
            }
            ([b'_', rest @ ..], [_, ..]) => Some((rest, after_one_character(text))),
            ([b'\\', wanted, rest @ ..] | [wanted, rest @ ..], [found, more @ ..]) => {
                (wanted == found).then_some((rest, more))
            }
            _ => None,
        };
        (pattern, text) = match (step, &mut retry) {
            (Some(step), _) => step,
            (None, Some((rest, from))) if !from.is_empty() => {
                *from = after_one_character(from);
                (*rest, *from)
            }
            _ => return false,
        };
    }
}

/// What every match starts with, and whether all that starts so is a match.
pub fn prefix(pattern: &str) -> (&str, bool) {
    let (prefix, rest) = pattern.split_at(pattern.find(['%', '_', '\\']).unwrap_or(pattern.len()));
    (prefix, rest == "%")
}

fn after_one_character(text: &[u8]) -> &[u8] {
    let continuations = text[1..].iter().take_while(|&&byte| byte & 0xc0 == 0x80).count();
    &text[1 + continuations..]
}

#[test]
fn wildcards_stand_for_characters() {
    let like = |text: &str, pattern| matches(pattern, text.as_bytes());
    assert!(like("", "") && like("", "%%") && like("naïve", "na_ve") && like("abcabd", "%ab_") && like("50%", "%\\%"));
    assert!(
        !like("", "_") && !like("naïve", "na__ve") && !like("Abc", "a%") && !like("abc", "%b") && !like("50", "5\\%")
    );
}
