//! The plans for large groupings give the same answers as those for small ones.

use crossdock_plan::Relation;
use itertools::Itertools;

use crate::engine::Engine;
use crate::plan;

/// These are the same 1,999 rows whatever `length` is, but the planner expects about that many.
fn rows(length: u64) -> String {
    format!(
        "(SELECT nullif(i & 3, 0) AS a, nullif(i >> 2 & 7, 1)::text AS b, i * i & 63 AS c, i & 1 AS d, i, \
         (nullif(i & 15, 2) * 1.25)::numeric(9, 2) AS narrow, (i * 1e30)::numeric(38, 0) AS wide \
         FROM generate_series(1, {length}) AS s(i) WHERE least(i, 2000) <> 2000) AS t"
    )
}

/// `sql` has `$t` in place of its table. Returns the plans for the small estimate and for the large one.
fn assert_same_answers(sql: &str) -> [crossdock_plan::Query; 2] {
    let texts = [2000, 3_000_000].map(|length| sql.replace("$t", &rows(length)));
    let [small, large] =
        texts.each_ref().map(|sql| Engine::default().run(sql).unwrap().rows.into_iter().sorted());
    assert_eq!(small.collect_vec(), large.collect_vec(), "{sql}");
    texts.map(|sql| plan(&sql))
}

#[test]
fn coarser_sets_are_computed_from_the_finest_when_groups_are_many() {
    let calls =
        "count(*), count(a), sum(narrow), avg(narrow), sum(wide), sum(i) FILTER (WHERE d = 1), min(b)";
    for (sets, levels) in [
        ("ROLLUP (a, b, c, d)", 2),
        ("d, ROLLUP (a, (b, c))", 2),
        ("GROUPING SETS ((a), (a, b, c, d), (b), (), (a))", 1),
        ("GROUPING SETS ((a, b, c, d), ())", 1),
        ("GROUPING SETS ((a, b, c, d), (a, b, c, d), (a))", 0),
        ("CUBE (a, b, c, d)", 0),
    ] {
        let select = format!("SELECT a, b, c, d, grouping(a, b, c, d), {calls} FROM $t");
        let plans = assert_same_answers(&format!("{select} GROUP BY {sets}"));
        assert_eq!(plans.map(|plan| plan.shared.len()), [0, levels], "{sets}");
    }
    // The grand total has its row even without input.
    let [_, large] = assert_same_answers(&format!(
        "SELECT a, {calls} FROM $t WHERE least(i, 0) <> 0 GROUP BY ROLLUP (a, c)"
    ));
    assert!(!large.shared.is_empty());
}

#[test]
fn distinct_calls_with_many_values_do_not_repeat_rows() {
    let distinct =
        "count(DISTINCT i), count(DISTINCT b) FILTER (WHERE d = 1), sum(DISTINCT narrow), count(DISTINCT a)";
    for sql in [
        format!("SELECT a, {distinct} FROM $t GROUP BY a"),
        format!("SELECT a, d, {distinct}, count(*), sum(wide), avg(narrow), stddev(c) FROM $t GROUP BY a, d"),
        format!("SELECT {distinct}, count(*), max(b) FROM $t"),
        format!("SELECT {distinct}, count(*), max(b) FROM $t WHERE least(i, 0) <> 0"),
    ] {
        let repeats = |plan: crossdock_plan::Query| {
            plan.root.nodes().any(|node| matches!(node, Relation::Expand { .. }))
        };
        assert_eq!(assert_same_answers(&sql).map(repeats), [true, false], "{sql}");
    }
}

#[test]
fn a_large_rollup_does_not_run_in_a_branch_that_is_not_taken() {
    assert_same_answers(
        "SELECT coalesce((SELECT max(n) FROM generate_series(1, 3) n), \
         (SELECT max(k) FROM (SELECT sum(1 / d) AS k FROM $t GROUP BY ROLLUP (a, b, c)) AS v))",
    );
}

fn aggregations(plan: &crossdock_plan::Query) -> usize {
    plan.nodes().filter(|node| matches!(node, Relation::Aggregate(_))).count()
}

#[test]
fn the_small_side_of_a_join_is_grouped_if_it_may_have_duplicates() {
    let from =
        "FROM sales a JOIN stores t ON t.id = a.store JOIN sales b ON b.item = a.item WHERE t.name = 'x'";
    for (calls, expected) in
        [("min(t.name), max(b.name), count(*)", 2), ("min(t.name), avg(b.price::float8)", 1)]
    {
        assert_eq!(aggregations(&plan(&format!("SELECT {calls} {from}"))), expected, "{calls}");
    }
    let star = "SELECT min(t.name), max(i.name) FROM sales s, stores t, items i WHERE t.id = s.store AND i.id = s.item";
    assert_eq!(aggregations(&plan(star)), 1);
}

#[test]
fn a_scalar_subquery_filters_below_large_joins_and_fails_only_if_a_row_asks() {
    let query = |joined: &str, values: &str| {
        format!(
            "SELECT i, n FROM $t JOIN generate_series(1, 50) n ON n = c AND {joined} \
             WHERE n > (SELECT m FROM generate_series(1, 99::bigint) m WHERE m IN ({values}))"
        )
    };
    for (joined, values) in [("true", "40"), ("true", "100"), ("n + i < 0", "60, 70")] {
        let plans = assert_same_answers(&query(joined, values));
        assert_eq!(plans.each_ref().map(aggregations), [0, 1], "{}", plans[1].root);
    }
    let error = Engine::default().run(&query("true", "60, 70").replace("$t", &rows(3_000_000))).err();
    assert_eq!(error.map(|error| error.kind), Some(crossdock_protocol::ErrorKind::Cardinality));
}
