//! Random calls of the functions and operators that only the client evaluates.

use super::{
    Generator,
    literal::Class::{self, *},
};

/// A word that starts with `@` stands for an argument: see [`Generator::argument`].
fn templates(class: Class) -> &'static str {
    match class {
        Text => {
            "@T || @t;@T || @A;@A || @t;@A::text;left ( @T , @n );right ( @T , @n );substr ( @T , @n );substr ( @T , @n , @n );\
             substring ( @T FROM @n FOR @n );substring ( @T FOR @n );substring ( @T FROM @regex );replace ( @T , @t , @t );\
             split_part ( @T , @t , @n );translate ( @T , @t , @t );reverse ( @T );repeat ( @T , @k );initcap ( @T );\
             trim ( BOTH @t FROM @T );trim ( LEADING FROM @T );rtrim ( @T , @t );ltrim ( @T , @t );lpad ( @T , @k );\
             lpad ( @T , @k , @t );rpad ( @T , @k , @t );chr ( 60 + @n );md5 ( @T );md5 ( @Y );encode ( @Y , 'hex' );\
             concat ( @A , @t , @A );concat_ws ( @t , @A , @A );regexp_replace ( @T , @regex , @t );\
             regexp_replace ( @T , @regex , 'x' , 'gi' );to_char ( @M , @format );to_char ( @M , @format );to_char ( @D , @format );\
             to_char ( @N , @digits );to_char ( @N , @digits )"
        }
        Integer => {
            "position ( @t IN @T );strpos ( @T , @t );ascii ( @T );mod ( @I , @n );@F::int;@B::int;@I::text::int;\
             width_bucket ( @N , @n , 100 , @k );width_bucket ( @F , 9 , @n , @k )"
        }
        Number => {
            "extract ( @field FROM @M );extract ( @field FROM @M );extract ( @field FROM @D );extract ( @field FROM @V );floor ( @N );\
             ceil ( @N );trunc ( @N );trunc ( @N , @k );sign ( @N );div ( @N , @N );mod ( @N , @N );sqrt ( abs ( @N ) );\
             power ( @N , @k );@N ^ 2;@F::numeric;@N::text::numeric"
        }
        Float => {
            "@N::float8;@F + @N;@N - @F;@F * @F;@F / @N;- @F;round ( @F );round ( @I );floor ( @F );ceil ( @I );trunc ( @F );\
             sign ( @F );abs ( @F );sqrt ( @F );power ( @F , @k );ln ( @I );log ( @F );exp ( @k );date_part ( @quoted , @M );\
             date_part ( @quoted , @V );date_part ( @quoted , @D )"
        }
        Interval => {
            "@M - @M;@M - @D;@V + @v;@V - @v;- @V;@V * @N;@n * @V;@V / @N;age ( @M , @M );age ( @D , @M );@V::text::interval"
        }
        Time => {
            "@M + @v;@M - @V;@D + @V;@V + @M;@M AT TIME ZONE @zone;@D AT TIME ZONE @zone;timezone ( @zone , @M );\
             @change::timestamp AT TIME ZONE @zone;date_trunc ( @quoted , @M );date_trunc ( @quoted , @M , @zone );\
             date_trunc ( @quoted , @change::timestamptz , @zone );date_bin ( @V , @M , @M );to_timestamp ( @N );@M::text::timestamp"
        }
        Date => {
            "make_date ( 2020 + @n , @n , 25 + @n );date ( @M );to_date ( @D::text , 'YYYY-MM-DD' );to_date ( '1/02/26' , 'DD/MM/YYYY' )"
        }
        Boolean => {
            "@T ILIKE @t;@T NOT ILIKE @t;@T LIKE @T;@T LIKE @t || '%';starts_with ( @T , @t );@B IS TRUE;@B IS NOT FALSE;@B IS UNKNOWN;\
             @N IS DISTINCT FROM @n;@T IS NOT DISTINCT FROM @t;( @I , @T ) @comparison ( @n , @t );\
             ROW ( @B , @I , @M ) @comparison ( @B , @n , @M );( @I , @B ) IN ( ( @n , true ) , ( @n , NULL ) );\
             ( @I , @T ) IS DISTINCT FROM ( @n , @t );extract ( year FROM @M ) @comparison 2026;\
             date_part ( 'year' , @D ) @comparison 2024;@n::boolean"
        }
        Bytes | Label | Uuid | Char => "",
    }
}

const OF_ANY_TYPE: &str =
    "nullif ( @S , @s );greatest ( @S , @s );least ( @S , @s , @s );CASE @I WHEN @n THEN @s WHEN 1 THEN @S END";

impl Generator {
    /// Often `None`. `part` gives an expression of a class, and `other` the same or a constant.
    pub fn call(
        &self,
        class: Class,
        part: &dyn Fn(Class) -> String,
        other: &dyn Fn(Class) -> String,
    ) -> Option<String> {
        let chance = if matches!(class, Interval | Float) { 75 } else { 22 };
        let choices = if self.dice.percent(3) { OF_ANY_TYPE } else { self.dice.maybe(chance, || templates(class))? };
        let template =
            Some(self.dice.pick(&Vec::from_iter(choices.split(';')))).filter(|template| !template.is_empty())?;
        let word =
            |word: &str| match word.strip_prefix('@').map(|rest| rest.split_at(rest.find(':').unwrap_or(rest.len()))) {
                Some(("S", cast)) => part(class) + cast,
                Some(("s", cast)) => other(class) + cast,
                Some((code, cast)) => self.argument(code, part, other) + cast,
                None => word.into(),
            };
        Some(Vec::from_iter(template.split(' ').map(word)).join(" "))
    }

    fn argument(&self, code: &str, part: &dyn Fn(Class) -> String, other: &dyn Fn(Class) -> String) -> String {
        let dice = &self.dice;
        let among = |choices: &str| dice.pick(&Vec::from_iter(choices.split(' '))).to_owned();
        let field = || {
            among(
                "year quarter month week day hour minute second epoch epoch dow isodow doy isoyear decade century milliseconds microseconds",
            )
        };
        match code {
            "A" => part(self.class()),
            "B" => part(Boolean),
            "D" => part(Date),
            "F" => part(Float),
            "I" => part(Integer),
            "M" => part(Time),
            "N" => part(Number),
            "T" => part(dice.pick(&[Text, Text, Text, Char])),
            "V" => part(Interval),
            "Y" => part(Bytes),
            "t" => other(Text),
            "v" => other(Interval),
            "n" if dice.percent(20) => format!("( {} % 7 )::int", part(Integer)),
            "n" | "k" => among("0 1 1 2 2 3 5 -1 -2 '2' NULL::int"),
            "comparison" => among("= <> < <= > >="),
            "field" => field(),
            "quoted" => format!("'{}'", field()),
            "zone" => among(
                "'UTC' 'Africa/Nairobi' 'europe/london' 'Europe/London' 'America/New_York' 'Asia/Kolkata' 'CET' '+03' 'No/Where'",
            ),
            "change" => among(
                "'2026-03-29T01:30' '2026-10-25T01:30' '2026-10-25T00:30' '2026-11-01T01:30' '2026-03-08T02:30' '2090-07-01'",
            ),
            "regex" => among(r"'a' 'a*' '[a-b]+' '^.' '\s+' 'b?' '$' 'a|ab' '[^a]' '.{2}'"),
            "digits" => among(
                "'999' '9,999,990.00' 'FM9,999,990.00' 'FM9999999.99' '9999999.9' '0000000' 'FM9990009' '9G999G999D9' 'FM99999.909' 'S999'",
            ),
            "format" => {
                let pattern = || {
                    among(
                        r#"YYYY YY IYYY IW ID Q MM Month MON mon FMMonth WW Day DY FMday DDD DD FMDD D HH24 HH12 MI SS MS US AM pm "T" TZ th Y"#,
                    )
                };
                format!("'{}'", dice.several(1..=3, pattern).join(dice.pick(&["-", "-", ":", "", "."])))
            }
            _ => panic!("there is no argument @{code}"),
        }
    }
}
