//! Draws statements that test names, scopes, brackets, literals and the resolution of types.
//!
//! Tables, aliases and columns share a few names, so they hide each other often. Operands are seldom put in
//! brackets, so precedence decides what a statement means, and now and then one has the wrong type. About
//! half of the statements are therefore invalid, and must be so in both engines. None leaves its answer open.

use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub const TABLES: &str = "
    CREATE SCHEMA stg;
    CREATE TABLE t (a int, b bigint, n numeric(8,2), f float8, s text, d date);
    CREATE TABLE u (a int, s text, n numeric(6,3), at timestamp, tz timestamptz, flag boolean, list int[]);
    CREATE TABLE stg.t (a int, n numeric(8,2), s text, x int);
    INSERT INTO t VALUES (1, 10, 1.56, 0.5, 'a', '2024-02-29'), (2, -3, -2.50, 2, 'B', '2024-11-03'),
        (2, NULL, 0, -1.25, '', NULL), (NULL, 3000000000, NULL, NULL, NULL, '1999-12-31');
    INSERT INTO u VALUES (1, 'a', 1.555, '2024-03-10 02:30', '2024-11-03 05:30+00', true, '{1,2}'),
        (3, '2', 2, '2024-11-03 01:30', '2024-03-01 02:00+00', false, '{}'), (NULL, NULL, NULL, NULL, NULL, NULL, '{NULL,3}');
    INSERT INTO stg.t VALUES (1, 1.00, 'a', 5), (4, 1.56, NULL, 1)";

/// A type is one of these letters: integer, decimal, float, text, boolean, moment, array and jsonb.
const TYPES: [char; 8] = ['i', 'n', 'f', 's', 'b', 'm', 'a', 'j'];
const STORED: [(&str, &str); 3] = [
    ("public.t", "a:i b:i n:n f:f s:s d:m"),
    ("public.u", "a:i s:s n:n at:m tz:m flag:b list:a"),
    ("stg.t", "a:i n:n s:s x:i"),
];
const TABLE_NAMES: [&str; 5] = ["t", "u", "x", "stg", "\"T\""];
const COLUMN_NAMES: [&str; 10] = ["a", "n", "s", "x", "y", "t", "\"A\"", "trim", "value", "year"];

/// The literals of each type, and then its other forms. In a form, `$i` is any integer, `$?` a value of a type
/// that is drawn once for the form, and `$Q` a subquery of that type. `_` is an optional space or comment.
fn forms(kind: char) -> [&'static str; 2] {
    match kind {
        'i' => [
            "0 ; 1 ; 2 ; 3 ; -1 ; 7 ; 2147483647 ; -2147483648 ; 3000000000 ; 2::smallint ; '2' ; int '3' ; 007",
            "$i_+_$i ; $i_-_$i ; $i_*_$i ; $i_/_$i ; $i_%_$i ; -_$i ; +_$i ; ~ $i ; @ $i ; $i & $i ; $i | $i ; $i # $i ; $i << 2 ; \
             $n::int ; $f::bigint ; $b::int ; CAST($i AS smallint) ; length($s) ; position($s IN $s) ; abs($i) ; mod($i, $i) ; \
             ($a)[$i] ; cardinality($a) ; array_position($a, $i) ; $m::date - $m::date ; nullif($i, $i)",
        ],
        'n' => [
            "1.5 ; 0.25 ; -2.50 ; 1.555 ; .5 ; 2. ; 1e2 ; 15e-1 ; '1.56' ; numeric '1.555' ; 100000000000000000000",
            "$n_+_$n ; $n_-_$i ; $i_*_$n ; $n_*_$n ; $n_/_4 ; $n_%_$n ; -_$n ; $i::numeric ; $n::numeric(6,1) ; round($n) ; round($n, 1) ; \
             trunc($n, $i % 3) ; floor($n) ; ceil($n) ; abs($n) ; sign($n) ; div($n, $n) ; mod($n, $i) ; $n ^ 2 ; power($n, 2) ; \
             round(sqrt($n), 6) ; round(ln($n), 6) ; extract(day FROM $m) ; extract(epoch FROM $m) ; nullif($n, $i)",
        ],
        'f' => [
            "0.5::float8 ; float8 '2' ; 1.5::real ; '0.25' ; double precision '-1'",
            "$f_+_$i ; $n_*_$f ; $f_-_$f ; $f_/_2 ; $i ^ 2 ; $n::float8 ; round($f) ; floor($f) ; abs($f) ; date_part('hour', $m) ; sqrt($i)",
        ],
        's' => [
            "'a' ; 'B' ; '' ; '2' ; 'it''s' ; E'\\x61\\t' ; $$a$$ ; U&'\\0061' ; 'a%' ; text 'b' ; '{b}' ; 'straße' ; 'a'::varchar",
            "$s_||_$s ; $s || $i ; $b || $s ; $i::text ; $m::text ; $a::text ; upper($s) ; lower($s) ; substr($s, $i) ; substring($s FROM $i FOR 2) ; \
             trim(BOTH $s FROM $s) ; left($s, $i) ; concat($?, ' ', $i) ; $s::varchar(1) ; $s COLLATE \"C\" ; replace($s, $s, $s) ; \
             to_char($m, 'YYYY-MM-DD HH24 OF') ; array_to_string($a, $s) ; pg_typeof($?)::text ; quote_literal($s) ; $j_->>_$s ; $j ->> $i ; jsonb_typeof($j) ; nullif($s, $s)",
        ],
        'b' => [
            "true ; false ; 't' ; bool 'no'",
            "$?_=_$? ; $?_<>_$? ; $?_<_$? ; $?_>=_$? ; $i_>_$n ; $n_<=_$f ; $i_!=_$i ; $b AND $b ; $b OR $b ; NOT $b ; $? IS NULL ; $? NOTNULL ; \
             $b IS NOT TRUE ; $b IS UNKNOWN ; $? IS DISTINCT FROM $? ; $? BETWEEN $? AND $? ; $i NOT BETWEEN SYMMETRIC $i AND $n ; \
             $? IN ($?, $?) ; $n NOT IN ($i, $n) ; $? IN $Q ; $? NOT IN $Q ; $? < ALL $Q ; $? = ANY $Q ; EXISTS $Q ; $i = ANY ($a) ; \
             $n <> ALL ('{1.555,2}') ; $i > ALL (VALUES ($i), ($i)) ; $s LIKE $s ; $s NOT ILIKE $s ; $s ~ 'a' || $s ; $a @> $a ; $a && $a ; $j @> $j ; $j ? $s ; \
             ($i, $s) < ($i, $s) ; ($i, $n) IN (($i, $n), ($i, $i)) ; ROW($i, $s) IS NOT NULL",
        ],
        'm' => [
            "date '2024-03-10' ; timestamp '2024-11-03 01:30' ; timestamptz '2024-11-03 05:30+00' ; timestamptz '2024-03-09 02:30' ; \
             '2024-02-29' ; '2024-12-31 23:59:59.9999999'::date",
            "$m_+_interval '1 day' ; $m_-_interval '1' month ; $m + interval '1:02.5' ; $m::date + $i % 9 ; $m::date ; $m::timestamp ; \
             $m::timestamptz ; date_trunc('hour', $m) ; date_trunc('month', $m) ; $m AT TIME ZONE 'Europe/Berlin' ; \
             date_trunc('day', $m, 'Asia/Kolkata') ; $m::timestamp(0) ; $m + ($m - $m)",
        ],
        'j' => [
            r#"'{"a":1,"b":[2,"a",null]}'::jsonb ; jsonb '[1,{"a":{"B":true}},"2"]' ; '"a"'::jsonb ; 'null'::jsonb ; '[]'::jsonb ; '1' ; '{"a": 1}'"#,
            "$j_->_$s ; $j -> $i ; $j #> '{b,1}' ; $j || $j ; $j - $s ; $j - $i ; to_jsonb($s) ; to_jsonb($a) ; to_jsonb($m) ; jsonb_build_object($s, $j) ; \
             jsonb_build_array($i, $b) ; jsonb_set($j, ARRAY[$s], $j) ; jsonb_strip_nulls($j) ; ($j)['a'] ; $j::json::jsonb",
        ],
        _ => [
            "ARRAY[1,2] ; '{2,NULL}' ; '{}'::int[] ; ARRAY[]::int[] ; '{3}'::bigint[]",
            "ARRAY[$i, $i] ; $a || $a ; $a || $i ; ($a)[2:] ; array_append($a, $i) ; array_remove($a, $i) ; $a::bigint[]",
        ],
    }
}

pub fn statement(seed: u64) -> String {
    let mut random = SmallRng::seed_from_u64(seed);
    let budget = random.random_range(1..14);
    let mut writer = Writer { random, budget, visible: Vec::new(), common_tables: Vec::new() };
    let kinds = (0..writer.random.random_range(1..4)).map(|_| writer.pick(&TYPES)).collect_vec();
    writer.query(&kinds, true).0
}

#[derive(Clone)]
struct Column {
    /// With its schema, if it is stored and has no alias.
    table: String,
    name: String,
    kind: char,
}

struct Writer {
    random: SmallRng,
    /// How many more forms and clauses may be drawn.
    budget: i32,
    visible: Vec<Column>,
    common_tables: Vec<Vec<Column>>,
}

impl Writer {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    fn spend(&mut self, one_in: u32) -> bool {
        let spends = self.budget > 0 && self.one_in(one_in);
        self.budget -= i32::from(spends);
        spends
    }

    fn perhaps_bracketed(&mut self, text: String, one_in: u32) -> String {
        if self.one_in(one_in) { format!("({text})") } else { text }
    }

    fn value(&mut self, kind: char) -> String {
        let kind = if self.one_in(40) { self.pick(&TYPES) } else { kind };
        let [literals, others] = forms(kind);
        let columns = self.visible.iter().filter(|column| column.kind == kind).cloned().collect_vec();
        let text = if self.spend(12) {
            let form = self.pick(&[
                "CASE WHEN $b THEN $? ELSE $? END",
                "CASE $i WHEN $i THEN $? END",
                "coalesce($?, $?)",
                "greatest($?, $?)",
                "$S",
                "$S",
            ]);
            self.fill(form, kind)
        } else if self.spend(2) {
            let form = self.pick(&others.split(" ; ").collect_vec());
            let shared = self.pick(&TYPES);
            let text = self.fill(form, shared);
            return self.perhaps_bracketed(text, 2);
        } else if !columns.is_empty() && !self.one_in(3) {
            let column = self.pick(&columns);
            self.reference(&column)
        } else if self.one_in(12) {
            "NULL".to_owned()
        } else {
            self.pick(&literals.split(" ; ").collect_vec()).to_owned()
        };
        self.perhaps_bracketed(text, 8)
    }

    fn fill(&mut self, form: &str, shared: char) -> String {
        let mut text = String::new();
        let mut letters = form.chars().peekable();
        while let Some(letter) = letters.next() {
            let is_in_word =
                text.ends_with(char::is_alphabetic) && letters.peek().is_some_and(char::is_ascii_alphabetic);
            text += &match (letter, letters.next_if(|_| letter == '$')) {
                (_, Some('?')) => self.value(shared),
                (_, Some('Q')) => {
                    let query = format!("({})", self.query(&[shared], false).0);
                    self.perhaps_bracketed(query, 6)
                }
                (_, Some('S')) => format!("(({}) ORDER BY 1 LIMIT 1)", self.query(&[shared], false).0),
                (_, Some(kind)) => self.value(kind),
                // Two minus signs together would begin a comment.
                ('_', _) if !is_in_word => {
                    self.pick(&[" ", "/**/", if text.ends_with('-') { " " } else { "" }]).to_owned()
                }
                _ => letter.to_string(),
            };
        }
        text
    }

    fn reference(&mut self, column: &Column) -> String {
        let name = if self.one_in(10) && !column.name.starts_with('"') {
            column.name.to_uppercase()
        } else {
            column.name.clone()
        };
        match self.random.random_range(0..3) {
            0 => name,
            1 => format!("{}.{name}", column.table.rsplit('.').next().unwrap()),
            _ => format!("{}.{name}", column.table),
        }
    }

    /// A query whose columns are meant to have these types, and the columns' names.
    fn query(&mut self, kinds: &[char], is_outermost: bool) -> (String, Vec<String>) {
        let outer_tables = self.common_tables.len();
        let with = self.spend(10).then(|| {
            let name = self.pick(&TABLE_NAMES);
            let (query, columns) = self.derived(name);
            self.common_tables.push(columns);
            format!("WITH {name} AS {query} ")
        });
        let (mut text, names) = self.select(kinds);
        while self.spend(12) {
            let operator = self.pick(&["UNION", "UNION ALL", "INTERSECT", "EXCEPT", "EXCEPT ALL"]);
            let right = self.select(kinds).0;
            text = format!(
                "{} {operator} {}",
                self.perhaps_bracketed(text, 4),
                self.perhaps_bracketed(right, 4)
            );
        }
        if is_outermost && self.one_in(3) {
            let key = match self.random.random_range(0..3) {
                0 => self.random.random_range(1..=kinds.len()).to_string(),
                1 => self.pick(&names),
                _ => self.pick(&COLUMN_NAMES).to_owned(),
            };
            let direction = self.pick(&["", " DESC", " NULLS FIRST"]);
            let limit = self.pick(&["", " LIMIT 2", " OFFSET (1)", " FETCH FIRST ROW ONLY"]);
            let key = self.perhaps_bracketed(key, 3);
            text = format!(
                "{} /*ordered*/ ORDER BY {key}{direction}, {}{limit}",
                self.perhaps_bracketed(text, 6),
                (1..=kinds.len()).join(", ")
            );
        }
        self.common_tables.truncate(outer_tables);
        (with.unwrap_or_default() + &text, names)
    }

    fn select(&mut self, kinds: &[char]) -> (String, Vec<String>) {
        let outer = self.visible.len();
        let from = if self.one_in(6) { String::new() } else { format!(" FROM {}", self.tables(outer)) };
        let filter = if self.spend(3) { format!(" WHERE {}", self.value('b')) } else { String::new() };
        let is_grouped = self.spend(5);
        let mut items = Vec::new();
        let mut names = Vec::new();
        let mut keys = Vec::new();
        // PostgreSQL 15 sorts as if no grouping set could make a constant or a repeated key null, so a set's keys are different columns.
        let mut own = self.visible[outer..].to_vec();
        let sets = if own.len() >= kinds.len() { self.pick(&["", "", "ROLLUP", "CUBE"]) } else { "" };
        for (index, &kind) in kinds.iter().enumerate() {
            let mut value = self.value(kind);
            let name = self.pick(&COLUMN_NAMES).to_owned();
            if is_grouped && ("bj".contains(kind) || !self.one_in(3)) {
                if !sets.is_empty() {
                    let column = own.swap_remove(self.random.random_range(0..own.len()));
                    value = format!("{}.{}", column.table, column.name);
                }
                let key = self.pick(&[(index + 1).to_string(), name.clone(), value.clone()]);
                keys.push(self.perhaps_bracketed(key, 5));
            } else if is_grouped || !"bj".contains(kind) && self.spend(20) {
                let function = self.pick(if "inf".contains(kind) {
                    &["min", "max", "sum", "count"]
                } else {
                    &["min", "max"]
                });
                let window =
                    if is_grouped { String::new() } else { format!(" OVER (ORDER BY {})", self.value('i')) };
                value = format!("{function}({value}){window}");
            }
            items.push(if self.one_in(8) { value } else { format!("{value} AS {name}") });
            names.push(name);
        }
        let grouping = match sets {
            _ if keys.is_empty() => String::new(),
            "" => format!(" GROUP BY {}", keys.join(", ")),
            sets => format!(" GROUP BY {sets} ({})", keys.join(", ")),
        };
        let distinct = if self.one_in(10) { "DISTINCT " } else { "" };
        self.visible.truncate(outer);
        (format!("SELECT {distinct}{}{from}{filter}{grouping}", items.join(", ")), names)
    }

    /// The columns before `outer` are those of enclosing queries.
    fn tables(&mut self, outer: usize) -> String {
        let mut text = self.table(outer);
        while self.spend(4) {
            let right = self.table(outer);
            let join = self.pick(&["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
            text = match self.random.random_range(0..6) {
                0 => format!("{text}, {right}"),
                1 => format!("{text} NATURAL {join} {right}"),
                2 => format!("{text} {join} {right} USING ({})", self.pick(&["a", "n", "s", "a, n"])),
                _ => format!("{text} {join} {right} ON {}", self.value('b')),
            };
        }
        text
    }

    fn table(&mut self, outer: usize) -> String {
        let alias = self.pick(&TABLE_NAMES);
        let (text, columns) = if self.spend(5) {
            let is_lateral = self.one_in(3);
            let hidden = self.visible.split_off(if is_lateral { self.visible.len() } else { outer });
            let (query, columns) = self.derived(alias);
            self.visible.extend(hidden);
            (format!("{}{query} {alias}", if is_lateral { "LATERAL " } else { "" }), columns)
        } else if !self.common_tables.is_empty() && !self.one_in(3) {
            let columns = self.pick(&self.common_tables.clone());
            (columns[0].table.clone(), columns)
        } else {
            let (name, columns) = self.pick(&STORED);
            let written = if self.one_in(2) { name } else { name.trim_start_matches("public.") };
            let has_alias = self.one_in(2);
            let column = |column: &str| Column {
                table: if has_alias { alias } else { name }.to_owned(),
                name: column[..column.len() - 2].to_owned(),
                kind: column.chars().last().unwrap(),
            };
            (
                if has_alias { format!("{written} {alias}") } else { written.to_owned() },
                columns.split(' ').map(column).collect(),
            )
        };
        self.visible.extend(columns);
        text
    }

    fn derived(&mut self, table: &str) -> (String, Vec<Column>) {
        let kinds =
            (0..self.random.random_range(1..4)).map(|_| self.pick(&['i', 'i', 'n', 's', 'm'])).collect_vec();
        let (query, names) = self.query(&kinds, false);
        let columns =
            names.into_iter().zip(kinds).map(|(name, kind)| Column { table: table.to_owned(), name, kind });
        (self.perhaps_bracketed(format!("({query})"), 8), columns.collect())
    }
}
