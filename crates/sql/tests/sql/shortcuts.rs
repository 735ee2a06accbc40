//! What is computed by a shortcut on many rows equals what the general way gives.

use itertools::{Itertools, iproduct};

use crate::engine::Engine;

/// Compares two expressions as text, in every row of `table`.
fn assert_agree(engine: &mut Engine, table: &str, [shortcut, general]: [&str; 2]) {
    let sql = format!(
        "SELECT count(a) > 0, min(a || ' and ' || b) FILTER (WHERE a <> b), bool_or((a IS NULL) <> (b IS NULL)) \
         FROM (SELECT ({shortcut})::text AS a, ({general})::text AS b FROM {table}) z"
    );
    let answer = engine.run(&sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    assert_eq!(
        answer.rows[0].iter().map(Option::as_deref).collect_vec(),
        [Some("t"), None, Some("f")],
        "{sql}"
    );
}

#[test]
fn tables_of_days_give_what_each_row_would() {
    // These span the day that Apia skipped, and two midnights at which Sao Paulo changed its clocks.
    let table = "(SELECT t, t::date AS d, left('x', (n / 100000)::int) AS nothing FROM generate_series(1, 20000) n, LATERAL (SELECT \
        timestamptz '2011-09-01 00:00+00' + nullif(n % 97, 0) * interval '37 minutes' + n * interval '13 minutes' AS t) m) s";
    let fields = ["year", "quarter", "month", "week", "day", "hour", "minute"];
    let calls =
        iproduct!(["date_part", "date_trunc"], fields).map(|(call, field)| format!("{call}('{field}'$, t)"));
    let others = [
        "date_part('dow'$, t::timestamp)",
        "date_trunc('day'$, t, 'Asia/Tokyo')",
        "date_diff('month'$, timestamptz '2001-01-31 00:00+00', t)",
        "to_char(t, 'YYYY-MM-DD Mon Q'$)",
        "to_char(t, 'YYYY-MM-DD HH24'$)",
        "to_char(d, 'FMDay, DD Month YYYY'$)",
        "concat(d, 'x'$)",
        "timezone('America/New_York'$, t)",
    ];
    let calls = calls.chain(others.map(String::from)).collect_vec();
    for (zone, call) in iproduct!(["UTC", "America/Sao_Paulo", "Pacific/Apia", "Asia/Kathmandu"], &calls) {
        let mut engine = Engine::default();
        engine.run(&format!("SET TIME ZONE '{zone}'")).unwrap();
        // A second argument that varies rules out a table.
        assert_agree(&mut engine, table, [&call.replace('$', ""), &call.replace('$', " || nothing")]);
    }
}

#[test]
fn a_sliding_total_is_what_the_accumulators_give() {
    // Each unusual value comes late, after a batch of usual ones.
    let table = "(SELECT n, nullif(n * 7919 % 1000 - 500, 7)::int AS i, (n * 31 % 997 / 7.0)::numeric(9, 2) AS price, \
        n * 31 % 997 / 7::float8 - 60 AS x, CASE n WHEN 9000 THEN 'Infinity'::float8 WHEN 8500 THEN '1e300'::float8 ELSE n / 3::float8 END AS wild, \
        (CASE n WHEN 9000 THEN 1e30 ELSE n END)::numeric(38, 0) AS wide, 9223372036854775807 - n AS big \
        FROM generate_series(1, 10000) n) s";
    let calls = [
        "count(*)",
        "count(i)",
        "sum(i)",
        "avg(i)",
        "sum(price)",
        "avg(price) FILTER (WHERE n % 9 > 5)",
        "sum(x)",
        "avg(x)",
        "sum(x::real)",
        "sum(wild)",
        "sum(wide)",
        "avg(big)",
        "sum(big)",
        "min(i)",
        "max(price)",
    ];
    let windows = [
        "ORDER BY n / 3 RANGE UNBOUNDED PRECEDING",
        "PARTITION BY n / 700 ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
        "PARTITION BY n / 3000 ORDER BY n ROWS BETWEEN 100 PRECEDING AND 2 FOLLOWING",
        "ORDER BY n / 5 GROUPS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
        "PARTITION BY n / 2 ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    ];
    for (call, window) in iproduct!(calls, windows) {
        // An exclusion rules out sliding. Where no rows tie, this one excludes nothing.
        let general = match window {
            _ if window.contains("ORDER BY n ROWS") || window.contains("GROUPS") => {
                format!("{call} OVER ({window} EXCLUDE TIES)")
            }
            _ if window.contains("RANGE") => {
                let ending = |last| {
                    format!(
                        "WHEN {} THEN {call} OVER (ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND {last} FOLLOWING EXCLUDE TIES)",
                        2 - last
                    )
                };
                format!("CASE n % 3 {} END", (0..3).map(ending).join(" "))
            }
            _ => format!("{call} OVER ({} EXCLUDE TIES)", window.replace("ROWS", "ORDER BY n ROWS")),
        };
        assert_agree(&mut Engine::default(), table, [&format!("{call} OVER ({window})"), &general]);
    }
}

#[test]
fn a_pattern_with_a_needle_matches_what_it_does_row_by_row() {
    let table = "(SELECT CASE WHEN n % 11 > 0 THEN left(md5(n::text), (n % 31)::int) END AS s, \
        left('x', (n / 100000)::int) AS nothing FROM generate_series(1, 9000) n) t";
    for (operator, pattern) in iproduct!(["LIKE", "ILIKE"], ["%ab%", "%%AB%%", "%_ab%", "%ab%c", "%1%ab_%2%"])
    {
        let written = |tail| format!("s {operator} ('{pattern}'{tail})");
        assert_agree(&mut Engine::default(), table, [&written(""), &written(" || nothing")]);
    }
}
