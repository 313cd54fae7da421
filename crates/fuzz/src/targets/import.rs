//! Any mapping with any CSV file.

use crate::typed_specimen::TYPED;

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = crate::inputs([
        &b"\0id,kind,amount,day,at,code,paid,memo,scan\n1,gift,2.50,2026-03-04,2026-03-04 05:06:07.8,GB,yes,\"a,\"\"\n\",\\x00\r\n"[..],
        b"dates = 'dmy'\ndecimal = 'comma'\nencoding = 'windows-1252'\ntotals = 'skip'\0Title\n\nID;Amount;Day\n1;\x80 1.250,00;4.3.26\nTotal;1.250,00;\n",
        b"dates = 'mdy'\ntime-zone = 'Europe/London'\0name\tjoined\nAna\tMarch 4, 2026 1:30 PM\n",
        b"\0\xff\xfei\0d\0\n\x001\0\n\0",
        b"[except]\nS = ['x']\n[columns]\nid = 'N'\ncode = { from = 'S', translate = { y = 'GB' }, default = 'a' }\n\
          kind = { from = 'V', positive = 'gift', negative = 'fee' }\namount = { from = 'V', minus = 'W', multiply = 100, absolute = true }\0\
          N,V,W,S\n1,(12.50),,y\n2,3 CR,1,\n",
    ]);
    seeds.iter().for_each(|seed| assert!(rows_in(seed) > 0, "{}", seed.escape_ascii()));
    seeds
}

pub fn run(bytes: &[u8]) {
    rows_in(bytes);
}

fn rows_in(bytes: &[u8]) -> usize {
    let (mapping, file) = crate::text_and_data(bytes);
    let read = |table| {
        troth_import::reader::fuzzing::read_rows(TYPED.0.catalogue().find(table).unwrap().1, &mapping, file)
            .unwrap_or(0)
    };
    read("gifts") + read("people")
}
