//! For `troth-fuzz`: where a head or a chunk's framing ends depends neither on what follows it, nor on how it arrives.

use httparse::Status::Complete;

use super::{
    bodies::{Parsed, chunk_end, chunk_size, trailers},
    head::Head,
};

pub fn run(received: &[u8]) {
    let Ok(Some(head)) = Head::parse(received) else { return };
    let (own, body) = received.split_at(head.bytes);
    assert_eq!(Head::parse(&own[..own.len() - 1]), Ok(None));
    assert_eq!(Head::parse(own), Ok(Some(head)));
    for start in 0..body.len().min(32) {
        check_framing(chunk_size, &body[start..]);
        check_framing(chunk_end, &body[start..]);
        check_framing(trailers, &body[start..]);
    }
}

fn check_framing<T: PartialEq>(parse: fn(&[u8]) -> Parsed<T>, received: &[u8]) {
    if let whole @ Some(Complete((bytes, _))) = &parse(received) {
        assert!(parse(&received[..*bytes]) == *whole);
        assert!(parse(&received[..bytes - 1]).is_some_and(|status| status.is_partial()));
    }
}
