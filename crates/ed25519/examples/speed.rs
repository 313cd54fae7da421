//! Times each way of checking a signature, beside the library's: `cargo run --release -p troth-ed25519 --example speed`.

use std::time::Instant;
use troth_model::{PublicKey, SecretKey, Signature};

type Item = (PublicKey, [u8; 50], Signature);

const SIGNATURES: usize = 20_000;

fn main() {
    println!("µs a signature: keys, batch, the library, this crate");
    for keys in [40, SIGNATURES] {
        let keys = Vec::from_iter((0..keys).map(|_| SecretKey::from_seed(rand::random())));
        let items = Vec::from_iter((0..SIGNATURES).map(|_| {
            let (key, message) = (&keys[rand::random_range(0..keys.len())], rand::random());
            (key.public(), message, key.sign(&message as &[u8; 50]))
        }));
        let report = |len, checks: [fn(&[Item]) -> bool; 2]| {
            let [library, own] = checks.map(|check| {
                let began = Instant::now();
                assert!(items.chunks(len).all(check));
                began.elapsed().as_secs_f64() * 1e6 / SIGNATURES as f64
            });
            println!("{:6} {len:4} {library:6.1} {own:6.1}", keys.len());
        };
        report(
            1,
            [
                |one| one[0].0.signed(&one[0].1, &one[0].2),
                |one| troth_ed25519::is_signed(&one[0].0, &one[0].1, &one[0].2),
            ],
        );
        for len in [12, 30, 100, 400] {
            report(
                len,
                [
                    |some| PublicKey::all_signed(some.iter().copied(), rand::rng()),
                    |some| troth_ed25519::all_signed(some.iter().copied(), rand::rng()),
                ],
            );
        }
    }
}
