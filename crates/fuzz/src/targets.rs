//! One module for each target. fuzz/README.md has a table of them.

mod answer;
mod backup;
mod block;
mod catalogue;
mod certificate;
mod chunk;
mod envelope;
mod epochs;
mod forgery;
mod fork;
mod http;
mod image;
mod import;
mod literal;
mod memory;
mod network;
mod proposal;
mod proxy;
mod reading;
mod reply;
mod request;
mod saved;
mod schema;
mod script;
mod sql;
mod stall;
mod submission;
mod votes;
mod workbook;

macro_rules! targets {
    ($($name:ident),*) => { &[$(crate::Target { name: stringify!($name), seeds: $name::seeds, run: $name::run }),*] };
}

pub const TARGETS: &[crate::Target] = targets![
    answer,
    backup,
    block,
    catalogue,
    certificate,
    chunk,
    envelope,
    epochs,
    forgery,
    fork,
    http,
    image,
    import,
    literal,
    memory,
    network,
    proposal,
    proxy,
    reading,
    reply,
    request,
    saved,
    schema,
    script,
    sql,
    stall,
    submission,
    votes,
    workbook
];
