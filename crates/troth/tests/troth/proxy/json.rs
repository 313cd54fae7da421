//! `json_build_array` and `json_agg` give PostgreSQL's text, byte for byte.

use super::{KEY, Proxy, against_postgres::oracle::Server, dump::ask, site_on};

const TABLE: &str = "CREATE TYPE mood AS ENUM ('so \"so\"', 'glad');
    CREATE TABLE t (id INT PRIMARY KEY, parent BIGINT, n NUMERIC(8, 2), words TEXT, code CHAR(3), is_so BOOLEAN, day DATE,
        at TIMESTAMPTZ, local TIMESTAMP(0), key UUID, photo BYTEA, mood mood)";

#[test]
fn every_type_is_written_as_postgresql_writes_it() {
    let (site, postgres) = (site_on(TABLE), Server::start());
    let proxy = Proxy::start(&site, &KEY);
    let controls = String::from_iter('\u{1}'..='\u{80}').replace('\'', "''");
    let rows = format!(
        "INSERT INTO t (id) VALUES (1);
         INSERT INTO t VALUES (2, 1, -0.5, '{controls} é𐐀\u{2028} +00', 'a', true, '0001-02-03', '2026-03-01 01:02:03.45+02',
             '2026-03-01', '6c4f774f-8370-4ba0-902d-b413c426a9b1', '\\x00ff', 'so \"so\"');
         INSERT INTO t (id, parent, n, words, is_so, at) VALUES (3, 1, 100, 'null', false, '2026-01-01 00:00+00'), (4, 2, 0, '', NULL, NULL)"
    );
    proxy.psql(&rows).ok();
    ask(&postgres, &format!("{TABLE}; {rows}")).ok();
    for query in [
        "SELECT json_build_array(id, parent, n, words, code, is_so, day, at, local, key, photo, mood) FROM t ORDER BY id",
        "SELECT json_build_array(n / 3, sqrt(id) * 1e20, at - local, id > 1, NULL, '1', json_build_array()) FROM t ORDER BY id",
        "SELECT json_build_array(parent, count(*), sum(n), avg(id)) FROM t GROUP BY parent ORDER BY parent",
        "SELECT parent, json_agg(words ORDER BY id DESC), json_agg(n ORDER BY id) FILTER (WHERE is_so) FROM t GROUP BY 1 ORDER BY 1",
        "SELECT json_agg(id), coalesce(json_agg(id), '[]'), json_build_array(json_agg(id), '{}'::json) FROM t WHERE id < 0",
        "SELECT json_agg(json_build_array(p.id, c.data) ORDER BY p.id)::text || '!' FROM t p LEFT JOIN LATERAL \
         (SELECT coalesce(json_agg(json_build_array(id, at) ORDER BY id), '[]'::json) AS data FROM t WHERE parent = p.id) c ON true",
    ] {
        assert_eq!(proxy.psql(query).ok(), ask(&postgres, query).ok(), "{query}");
    }
    for refused in ["json_agg(DISTINCT id)", "json_agg(id) OVER ()", "words::json", "json_agg(t)", "'[1]'::json, id"] {
        assert!(!proxy.psql(&format!("SELECT {refused} FROM t")).is_ok, "{refused}");
    }
}
