//! Any statement that the proxy reads itself, and any data for a `COPY` or a binary parameter.

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs([
        &b"COPY t FROM STDIN\0a\\tb\t\\N\n\\x41\\101\t\n\\.\n"[..],
        b"COPY s.t (a, b) FROM STDIN (FORMAT csv, HEADER match, DELIMITER ';', NULL 'x', ESCAPE '\\')\0a;b\r\n\"\\\"\n\";x\r\n",
        b"COPY t FROM STDIN WITH CSV QUOTE AS '|' FORCE NOT NULL a\0,||\n",
        b"COPY t FROM STDIN BINARY\0PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\x01a\xff\xff\xff\xff\xff\xff",
        b"COPY (SELECT (1)) TO STDOUT (FORMAT csv, FORCE_QUOTE *)\0\0\x02\0\0\x40\0\0\x03\0\x01\x1a\x7c",
        b"PREPARE p (int, text[]) AS SELECT 1 WHERE a = ANY($2)\0{a,NULL,\"b \\\"c\"}",
        b"INSERT INTO t SELECT * FROM unnest($1::int[], $2::text[])\0\0\0\0\x01\0\0\0\0\0\0\0\x17\0\0\0\x01\0\0\0\x01\0\0\0\x04abcd",
        b"DECLARE c CURSOR WITH HOLD FOR SELECT 1\0\0\0\0\0\0\0\0\x01\0\0\0\x02\0\0\0\x03",
        b"SET LOCAL a.b TO 'c', 1\0\0\x01\0\0\0\0\0\0",
        b"EXECUTE p (1, 'a')\0\0\0\x01\0",
    ])
}

pub fn run(bytes: &[u8]) {
    let (sql, data) = crate::text_and_data(bytes);
    troth_proxy::fuzzing::run(&sql, data);
}
