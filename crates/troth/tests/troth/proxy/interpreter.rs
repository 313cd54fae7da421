//! The proxy's own interpreter gives what PostgreSQL gives, or refuses. The two have different catalogues, so the random
//! queries read tables of their own making.

use super::{
    Proxy,
    against_postgres::oracle::{Answer, Connection, Dice, Engine, Server, oid},
    site_on,
};
use crate::harness::Site;
use std::net::TcpStream;

const STATEMENTS_IN_CI: u64 = 6000;

/// These depend on the order in which a plan works things out, so one side may meet them and the other not.
const ERRORS_OF_ROWS: [&str; 7] = ["21000", "22003", "22007", "22012", "22025", "22P02", "2201B"];

const TABLE: &str = "(VALUES (1, 'a', true, 1.5, DATE '2026-03-01', ARRAY[1, 2], 7::int8), \
    (2, 'B é', false, 10.0, DATE '1999-12-31', ARRAY[2, NULL], -3), (2, '', NULL, 9.25, NULL, '{}', NULL), \
    (NULL, NULL, true, NULL, DATE '2026-03-01', NULL, 7), (-10, '10', false, 1.50, DATE '2026-10-02', ARRAY[10], 0))";
const COLUMNS: &str = "(i, s, b, n, d, a, g)";

/// Each was once answered otherwise than by PostgreSQL, or is of a kind that is seldom drawn.
const KNOWN: &[&str] = &[
    "SELECT 10.5 BETWEEN 9.5 AND 11.5, length('a')",
    "SELECT true || 'a', nosuchfunction(NULL)",
    "SELECT x FROM (VALUES (10.5), (9.5)) t (x) ORDER BY x",
    "SELECT max(x) FROM (VALUES (10.5), (9.5)) t (x)",
    "SELECT avg(x) FROM generate_series(1, 0) x",
    "SELECT 'a'\n'b', length('a')",
    "SELECT 1 ISNULL, length('a')",
    "SELECT length('a') AS a\u{a0}",
    "SELECT * FROM (VALUES (1, 2)) t (a, b) JOIN (VALUES (3, 2)) u (c, b) USING (b)",
    "SELECT b, c FROM (VALUES (1, 2), (4, 5)) t (a, b) LEFT JOIN (VALUES (3, 2)) u (c, b) USING (b)",
    "SELECT (SELECT sum(x)) FROM generate_series(1, 3) x",
    "SELECT (SELECT count(*) FROM generate_series(1, 2) x, generate_series(1, x) y) FROM generate_series(5, 5) x",
    "SELECT x % 2 AS x, count(*) FROM generate_series(1, 4) x GROUP BY x",
    "SELECT row_number() OVER (ORDER BY x) FROM generate_series(1, 4) x GROUP BY x HAVING x > 2",
    "WITH t AS (SELECT 5 AS x) (WITH RECURSIVE t AS (SELECT 1 AS x UNION SELECT x FROM t) SELECT * FROM t)",
    "SELECT quote_ident('user'), quote_ident(''), quote_ident('name'), 'int[]'::regtype::text",
    "SELECT string_agg(x::text, (-x)::text) FROM generate_series(1, 3) x",
    "SELECT 0::regclass::text, format_type(1043, 24), format_type(1007, NULL), to_regclass('99')::text",
    "SELECT format_type(1700, 655366)",
    "SELECT pg_size_pretty(1000::int8)",
    "SELECT * FROM information_schema._pg_expandarray(ARRAY[5])",
    "SELECT ARRAY[true, 'no']::text[], ARRAY[]::int[]",
    "SELECT (-1)::oid, length('a')",
    "SELECT 'abc'::\"char\", length('a')",
    "SELECT \"A\", a FROM (VALUES (1, 2)) t (\"A\", a)",
    "SELECT nothing FROM pg_class WHERE false",
    "SELECT p.nothing FROM pg_proc p",
    "SELECT proname FROM pg_proc WHERE nothing",
    "SELECT oid FROM pg_proc, pg_trigger",
    "SELECT count(*) FROM pg_class WHERE nothing(oid) IS DISTINCT FROM 1 AND false",
    "SELECT pg_get_triggerdef() FROM pg_trigger",
    "SELECT pg_get_triggerdef(tgname) FROM pg_trigger",
    "SELECT pg_get_triggerdef('x') FROM pg_trigger",
    "SELECT pg_get_triggerdef(oid) + 1 FROM pg_trigger",
    "SELECT tgname + 1 FROM pg_trigger",
    "SELECT tgname = oid FROM pg_trigger",
    "SELECT tgname @@@@ 1 FROM pg_trigger",
    "SELECT tgisinternal & tgtype FROM pg_trigger",
    "SELECT ~ tgname FROM pg_trigger",
    "SELECT nothing IS DISTINCT FROM 1 FROM pg_trigger",
    "SELECT tgname IS DISTINCT FROM 1 FROM pg_trigger",
    "SELECT tgtype IS NOT FALSE FROM pg_trigger",
    "SELECT substring(oid FROM 1) FROM pg_trigger",
    "SELECT position(1 IN tgname) FROM pg_trigger",
    "SELECT tgtype SIMILAR TO 'a' FROM pg_trigger",
    "SELECT extract(year FROM tgname) FROM pg_trigger",
    "SELECT array_append(ARRAY[1], true) FROM pg_trigger",
    "SELECT obj_description(true) FROM pg_trigger",
    "SELECT to_json(tgname) = to_json(tgname) FROM pg_trigger",
    "SELECT DISTINCT to_json(tgname) FROM pg_trigger",
    "SELECT coalesce(to_json(tgname), 1) FROM pg_trigger",
    "SELECT NULL::nothing FROM pg_trigger",
    "SELECT array_append(ARRAY[1], 2) + 1 FROM pg_trigger",
    "SELECT (tgname IS DISTINCT FROM 'a') + 1 FROM pg_trigger",
    "SELECT (SELECT DISTINCT ON (oid) nothing FROM pg_proc) FROM pg_trigger",
    "SELECT (SELECT nothing FROM pg_options_to_table(ftoptions)) FROM pg_foreign_table",
    "SELECT relfrozenxid + 1 FROM pg_class WHERE false",
    "SELECT pg_get_expr(tgname, oid) FROM pg_trigger",
    "SELECT tgrelid::regclass::regtype FROM pg_trigger",
    "SELECT to_hex(tgtype) FROM pg_trigger",
    "SELECT count(*) > 0 FROM pg_class WHERE relkind = 'rr'",
    "SELECT relname FROM pg_class GROUP BY relkind",
    "WITH RECURSIVE r AS (SELECT oid FROM pg_trigger UNION ALL SELECT a.oid FROM r a, r b) SELECT * FROM r",
    "SELECT 'a '::varchar = 'a'::CHAR, length('a')",
    "SELECT ''::CHAR, concat(''::CHAR, 'a'), length('a')",
    "SELECT 'a'::\"char\" || ''::CHAR, length('a')",
    "SELECT nullif(10::int2, 2::oid), length('a')",
    "SELECT nullif(0::regclass, 1), nullif('a'::\"char\", 'b'::text)",
    "SELECT nullif(1, reltuples) FROM pg_class WHERE false",
    "SELECT has_nothing_privilege('a', 'b'), length('a')",
    "SELECT 1e3, 1.50, .5, -2147483648, length(E'a\\tb\\\\'), $$a$$",
];

/// `TROTH_STATEMENTS` sets how many to run, and `TROTH_SEED` the seed.
#[test]
fn the_interpreter_agrees_with_postgresql_or_refuses() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (server, site) = (Server::start(), Site::openhand(4));
    let (mut postgres, proxy) = (server.new_database(), Proxy::start(&site, &[]));
    let mut troth = Connection::open(TcpStream::connect(("127.0.0.1", proxy.port)).unwrap(), "troth").unwrap();

    let (generator, count) =
        (Generator(Dice::new(setting("TROTH_SEED", 0))), setting("TROTH_STATEMENTS", STATEMENTS_IN_CI));
    let queries = KNOWN.iter().map(|&known| known.into()).chain((0..count).map(|_| generator.query()));
    let (mut agreed, mut refused, mut spared, mut differences) = (0, 0, 0, Vec::new());
    for query in queries {
        let statement = query.as_str().into();
        let comparable = |answer| comparable(answer, query.ends_with("/* ordered */"));
        match (troth.run(&statement).map(comparable), postgres.run(&statement).map(comparable)) {
            (Ok(ours), Ok(theirs)) if ours == theirs => agreed += 1,
            (Err(_), theirs) => refused += u64::from(theirs.is_ok()),
            (Ok(_), Err(failure)) if ERRORS_OF_ROWS.contains(&&*failure.code) => spared += 1,
            (ours, theirs) => {
                differences.push(format!("{}\n  Troth: {ours:?}\n  PostgreSQL: {theirs:?}", query.replace(TABLE, "T")))
            }
        }
    }
    println!("{agreed} agree, only Troth refuses {refused}, and only PostgreSQL meets a bad value in {spared}");
    differences.sort_by_key(String::len);
    assert!(
        differences.is_empty(),
        "{} differ:\n{}",
        differences.len(),
        differences[..differences.len().min(25)].join("\n")
    );
    assert!(agreed > count / 3 && agreed > 2 * refused, "{agreed} agree, and only Troth refuses {refused}");
    assert!(spared < count / 100, "Troth answered {spared} in which PostgreSQL met a bad value");
    assert!(!proxy.stop().contains("panicked"));
}

/// None of these may be refused.
#[test]
fn letters_and_vectors_mean_what_they_mean_in_postgresql() {
    let schema = "CREATE TABLE t (a BIGINT, b BIGINT, PRIMARY KEY (b, a))";
    let (server, site) = (Server::start(), site_on(schema));
    let (mut postgres, proxy) = (server.new_database(), Proxy::start(&site, &[]));
    let mut troth = Connection::open(TcpStream::connect(("127.0.0.1", proxy.port)).unwrap(), "troth").unwrap();
    postgres.run(&schema.into()).unwrap();

    let letters = ["'r'", "'rr'", "'R'", "''", "' '", "' r'", "'é'", "NULL"].map(|text| {
        format!(
            "SELECT c = {text}::CHAR, {text}::CHAR != c, c < CAST({text} AS CHAR), ({text}::CHAR) <= c \
             FROM unnest(ARRAY['r', 's', '', ' ', NULL]::\"char\"[]) c"
        )
    });
    let vectors = [
        "indkey, indoption, indkey::text, indkey[0], indkey = indoption",
        "indkey::int2[], indkey::int8[]::text, indkey::int2[]::text[], (indkey::int4[])[0]",
        "indkey::int2[] = '{2,1}', indkey::int2[] < '{2,1}', indkey::int2[] = indkey::int2[], 2 = ANY (indkey::int2[])",
        "indkey::int2[] || '{3}', '{3}' || indkey::int2[], '{}' || indkey::int2[], array_upper(indkey::int2[], 1)",
        "(SELECT indclass WHERE false), (SELECT indclass[0] WHERE false)",
    ];
    let vectors = vectors.map(|list| format!("SELECT {list} FROM pg_index WHERE indrelid = 't'::regclass"));
    let types = "SELECT oid, typname, typlen, typcategory, typelem, typarray, format_type(oid, NULL) FROM pg_type \
                 WHERE oid IN (22, 30, 1006, 1013)";
    for query in letters.into_iter().chain(vectors).chain([types.into()]) {
        let [ours, theirs] = [&mut troth, &mut postgres]
            .map(|engine| engine.run(&query.as_str().into()).map(|answer| comparable(answer, false)));
        assert_eq!(ours.expect(&query), theirs.unwrap(), "{query}");
    }
}

/// Clients may be told that VARCHAR is text.
fn comparable(mut answer: Answer, is_ordered: bool) -> Answer {
    answer.columns.iter_mut().filter(|(_, kind)| *kind == oid::VARCHAR).for_each(|(_, kind)| *kind = oid::TEXT);
    if !is_ordered {
        answer.rows.sort();
    }
    answer
}

/// For each type, by its letter: its columns, its constants, and its other forms. `#` and a letter stand for any
/// expression of that type, and `#*` for one of any type. `#=` is of a type that is drawn once for the form.
const FORMS: [(char, &str, &str, &str); 7] = [
    (
        'i',
        "t.i; t.g; i",
        "0; 1; 2; -1; 10; 32767::int2; 2147483647; -2147483648; 3000000000; '2'; NULL; 2::int2",
        "#i + #i; #i - #i; #i * #i; #i / #i; #i % #i; #i & #i; - #i; length(#s); #i::int8; #i::int2; #b::int; \
         #n::int; CAST(#s AS int); (#a)[#i]; array_length(#a, #i); array_upper(#a, 1); #i::oid; \
         (SELECT count(*) FROM unnest(#a) x WHERE x > #i); \
         (SELECT sum(x) FROM generate_series(1, 3) x WHERE x <> #i)",
    ),
    (
        's',
        "t.s; s",
        r"'a'; 'A'; ''; ' a '; 'É'; '10'; '9'; 'a%'; '_'; 'a\'; 'true'; '{a}'; 'x,y'; NULL; 'a'::varchar;
         'b'::name; E'a\nb'",
        r#"#s || #s; #s || #*; #* || #s; lower(#s); upper(#s); #*::text; #*::varchar; concat(#*, #*); trim(#s);
         trim(#s FROM #s); replace(#s, #s, #s); quote_ident(#s); array_to_string(#a, #s); #s COLLATE "C";
         ARRAY[#s, #s]::text; (ARRAY[#s, #s])[#i]"#,
    ),
    (
        'b',
        "t.b",
        "true; false; NULL; 't'; 'no'",
        r"#= = #=; #= <> #=; #= < #=; #= >= #=; #i > #n; #b AND #b; #b OR #b; NOT #b; #* IS NULL; #* IS NOT NULL;
         #b IS TRUE; #b IS NOT TRUE; #b IS FALSE; #= BETWEEN #= AND #=; #= NOT BETWEEN #= AND #=;
         #= IN (#=, #=); #= NOT IN (#=, #=); #i = ANY (#a); #i < ALL (#a); #= = ANY (ARRAY[#=, #=]); #s LIKE #s;
         #s NOT ILIKE #s; #s LIKE #s ESCAPE #s; #s ~ #r; #s !~* #r; #= IN (SELECT #=);
         #i <> ALL (SELECT unnest(#a)); EXISTS (SELECT 1 WHERE #b); #i::bool; #s::bool",
    ),
    ('n', "t.n", "1.5; 9.5; 10.50; 2.0; '1.5'; NULL; 3::numeric", "#n + #n; - #n; #i::numeric; #s::numeric; #n * #i"),
    (
        'd',
        "t.d",
        "DATE '2026-03-01'; '2026-03-01'; TIMESTAMP '2026-03-01 12:00:00'; TIMESTAMPTZ '2026-03-01 00:30:00+01'; \
         NULL",
        "#d::date; #d::timestamp; #d::timestamptz; #d + #i; #d - #d",
    ),
    (
        'a',
        "t.a",
        "ARRAY[1, 2]; ARRAY[10]; '{9,NULL}'; '{ 1, 2 }'; '{}'::int[]; NULL::int[]; NULL",
        "ARRAY[#i, #i]; #a || #a; #a || #i; #a::int8[]; #a::text[]; ARRAY(SELECT #i); ARRAY[#=, #=]",
    ),
    (
        'r',
        "t.s",
        r"'^a'; 'a.b'; '^(a|10)$'; '[a-b]+'; '[^a]$'; '\d'; '\bé'; '\w$'; 'é'; 'a{2}|0'; '^$'; '(?i)A'; 'a**';
         '\.'; '[[:alpha:]]$'",
        "#s",
    ),
];

/// Those of any type, which `#.` stands for.
const FORMS_OF_ALL: &str = "coalesce(#., #.); nullif(#., #.); CASE WHEN #b THEN #. ELSE #. END; \
    CASE #= WHEN #= THEN #. END; (SELECT #.); (SELECT #. WHERE #b)";

const AGGREGATES: &str = "count(*); count(#*); count(DISTINCT #*); sum(#i); sum(#n); min(#*); max(#*); \
    bool_and(#b); bool_or(#b); count(*) FILTER (WHERE #b); array_agg(#* ORDER BY t.i DESC, t.s); \
    array_agg(DISTINCT #*); avg(#i); string_agg(#s, #s ORDER BY t.i NULLS FIRST, t.s); max(#i) IS NULL; \
    max(#i) IN (1, 2); CASE WHEN #b THEN 1 ELSE count(*) END";

/// `@` is the table, `#+` an aggregate, and `#^` a direction.
const QUERIES: &str = "SELECT #*, #* FROM @; SELECT #* FROM @; SELECT #* FROM @ WHERE #b; \
    SELECT t.* FROM @ WHERE #b; SELECT DISTINCT #* FROM @; SELECT #+, #+ FROM @ WHERE #b; \
    SELECT #*, #+ FROM @ GROUP BY 1; SELECT #* AS i, #+ FROM @ GROUP BY i; \
    SELECT t.i, #+ FROM @ GROUP BY t.i HAVING #+ IS NOT NULL; SELECT #* FROM @ ORDER BY 1 #^ /* ordered */; \
    SELECT t.s FROM @ ORDER BY #* #^, s LIMIT #i OFFSET 1 /* ordered */; \
    SELECT DISTINCT t.s FROM @ ORDER BY #s, 1 /* ordered */; SELECT #= FROM @ UNION SELECT #= FROM @; \
    SELECT #= FROM @ UNION ALL SELECT #= FROM @ ORDER BY 1 #^ /* ordered */; \
    SELECT x FROM @, (VALUES (1), (2)) u (x) WHERE x = #i; \
    SELECT s, x FROM @ LEFT JOIN generate_series(1, 2) x ON x = #i AND #b WHERE #b; \
    SELECT (SELECT max(x) FROM (VALUES (#=), (#=)) u (x)) FROM @; \
    WITH w (x) AS (SELECT #= FROM @) SELECT x FROM w, @ WHERE x = #=; \
    SELECT unnest(#a), generate_series(1, 2) FROM @; SELECT generate_subscripts(#a, #i), #* FROM @; \
    SELECT s, row_number() OVER (PARTITION BY #* ORDER BY #* #^, s) FROM @; \
    SELECT *, #* FROM @ JOIN unnest(ARRAY[2, 1]) WITH ORDINALITY u (x, y) ON x = i";

struct Generator(Dice);

impl Generator {
    fn query(&self) -> String {
        let depth = self.0.within(0..=3);
        self.fill(self.one_of(QUERIES), 'i', depth).replace('@', &format!("{TABLE} t {COLUMNS}"))
    }

    fn one_of(&self, forms: &'static str) -> &'static str {
        self.0.pick(&Vec::from_iter(forms.split(';'))).trim()
    }

    fn any_type(&self) -> char {
        self.0.pick(&['i', 'i', 'i', 's', 's', 's', 'b', 'b', 'b', 'n', 'd', 'a'])
    }

    fn fill(&self, form: &str, own: char, depth: i64) -> String {
        let (shared, mut parts) = (self.any_type(), form.split('#'));
        let first = parts.next().unwrap().to_owned();
        parts.fold(first, |text, part| {
            let filled = match part.chars().next().unwrap() {
                '+' => self.fill(self.one_of(AGGREGATES), own, depth),
                '^' => self.one_of("ASC; DESC; NULLS FIRST; DESC NULLS LAST").into(),
                '*' => self.expression(self.any_type(), depth),
                '=' => self.expression(shared, depth),
                '.' => self.expression(own, depth),
                kind => self.expression(kind, depth),
            };
            text + &filled + &part[1..]
        })
    }

    /// Now and then it is of the wrong type, or lacks its brackets.
    fn expression(&self, kind: char, depth: i64) -> String {
        let kind = if self.0.percent(3) { self.any_type() } else { kind };
        let &(_, columns, constants, others) = FORMS.iter().find(|(known, ..)| *known == kind).unwrap();
        if depth == 0 || kind == 'r' || self.0.percent(30) {
            return self.one_of(if self.0.percent(45) { columns } else { constants }).into();
        }
        let text = self.fill(self.one_of(if self.0.percent(20) { FORMS_OF_ALL } else { others }), kind, depth - 1);
        if self.0.percent(25) { text } else { format!("({text})") }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_short_query_on_the_catalogues_takes_little_memory() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &[]);
    let case = "CASE (?) WHEN true THEN true WHEN false THEN false WHEN true THEN true WHEN false THEN false END";
    for (form, depth) in [("(?) BETWEEN false AND true", 20), (case, 11)] {
        let condition = (0..depth).fold("oid = 1".to_string(), |inner, _| form.replace('?', &inner));
        proxy.psql(&format!("SELECT oid FROM pg_catalog.pg_namespace WHERE {condition}")).fails_with(&["54000"]);
    }
    let kib = super::peak_kibibytes(&proxy);
    assert!(kib < 256 << 10, "it took {kib} KiB");
}
