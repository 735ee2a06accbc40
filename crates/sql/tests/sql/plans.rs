//! What the planner may rely on in a query.

use crossdock_plan::{ExpressionKind, Join, JoinKind, Query, Relation, Scan};
use itertools::Itertools;

use crate::plan;

fn joins(query: &Query) -> Vec<&Join> {
    query
        .nodes()
        .filter_map(|node| if let Relation::Join(join) = node { Some(&**join) } else { None })
        .collect()
}

fn scan<'a>(query: &'a Query, table: &str) -> &'a Scan {
    query.scans().find(|scan| scan.table.name == table).expect("the table is read")
}

fn tables(relation: &Relation) -> Vec<&str> {
    relation
        .nodes()
        .filter_map(
            |node| if let Relation::Scan(scan) = node { Some(scan.table.name.as_str()) } else { None },
        )
        .collect()
}

fn aggregations(query: &Query) -> Vec<&crossdock_plan::Aggregate> {
    query
        .nodes()
        .filter_map(|node| if let Relation::Aggregate(aggregate) = node { Some(&**aggregate) } else { None })
        .collect()
}

#[test]
fn a_scan_reads_what_it_must_and_emits_less() {
    let query = plan("SELECT name FROM (SELECT *, price * 2 AS doubled FROM sales) x WHERE store = 7");
    let Relation::Scan(scan) = &query.root else { panic!("{}", query.root) };
    assert_eq!(scan.columns.iter().map(|column| column.name.as_str()).collect_vec(), ["store", "name"]);
    assert_eq!(scan.output, [1]);
}

#[test]
fn conditions_compare_bare_columns_with_constants() {
    let query =
        plan("SELECT 1 FROM sales WHERE at::DATE = DATE '2026-01-02' - 1 AND 5 > price AND NOT id <> 2.0");
    let conditions = scan(&query, "sales").filter.as_ref().unwrap().conjuncts();
    assert_eq!(conditions.len(), 4);
    assert!(
        conditions
            .iter()
            .all(|test| test.operands[0].as_column().is_some() && test.operands[1].as_literal().is_some())
    );
}

#[test]
fn now_is_a_literal_and_an_overflow_is_not_folded() {
    let Relation::Project { columns, .. } = plan("SELECT now(), 2147483647 + 1 FROM sales").root else {
        panic!()
    };
    assert!(columns[0].as_literal().is_some());
    assert!(matches!(columns[1].kind, ExpressionKind::Binary(_)));
}

#[test]
fn conditions_cross_join_keys_and_leave_an_or() {
    let query = plan(
        "SELECT 1 FROM sales s, items i WHERE (s.item = i.id AND i.name = 'a' AND s.price > 1) OR (s.item = i.id AND i.name = 'b' AND s.price > 2)",
    );
    assert_eq!(joins(&query)[0].keys.len(), 1);
    assert!(query.scans().all(|scan| scan.filter.is_some()));
    assert!(
        scan(&plan("SELECT 1 FROM sales s JOIN items i ON s.item = i.id WHERE i.id = 3"), "sales")
            .filter
            .is_some()
    );
}

#[test]
fn a_join_on_alternatives_has_only_joins_with_keys() {
    for kind in ["JOIN", "LEFT JOIN", "FULL JOIN"] {
        let query =
            plan(&format!("SELECT s.id, i.name FROM sales s {kind} items i ON i.id IN (s.item, s.store)"));
        assert!(joins(&query).len() > 1 && joins(&query).iter().all(|join| !join.keys.is_empty()), "{kind}");
    }
    let query =
        plan("SELECT 1 FROM sales s JOIN items i ON s.item = i.id OR (s.item IS NULL AND i.id IS NULL)");
    assert!(matches!(joins(&query)[..], [join] if join.keys[0].nulls_match));
}

#[test]
fn keys_that_are_equal_or_both_null_may_differ_in_type() {
    for key in ["id::int", "id::smallint", "price", "price / 3", "id::float8"] {
        for nulls in ["s.item IS NULL AND i.k IS NULL", "i.k IS NULL AND s.item IS NULL"] {
            let items = format!("(SELECT {key} AS k FROM items) i");
            let query = plan(&format!("SELECT 1 FROM sales s JOIN {items} ON s.item = i.k OR ({nulls})"));
            assert!(
                matches!(joins(&query)[..], [join] if join.keys.iter().any(|key| key.nulls_match)),
                "{key}"
            );
        }
    }
}

#[test]
fn bands_are_recognised_however_they_are_written() {
    for band in [
        "s.at BETWEEN i.at AND i.at + INTERVAL '1 hour'",
        "s.id > i.id AND s.at - i.at BETWEEN INTERVAL '1 minute' AND INTERVAL '1 hour'",
        "abs(s.price - i.price) < 0.5",
        "s.at::DATE - i.at::DATE BETWEEN 0 AND 3",
    ] {
        assert!(
            joins(&plan(&format!("SELECT 1 FROM sales s JOIN items i ON {band}")))[0].is_band(),
            "{band}"
        );
    }
}

#[test]
fn every_from_order_gives_one_plan_that_starts_with_the_selective_join() {
    let plan_of = |from: Vec<&str>| {
        plan(&format!(
            "SELECT i.name FROM {} WHERE s.item = i.id AND s.store = t.id AND t.region = r.id AND r.name = 'x'",
            from.join(", ")
        ))
    };
    let plans = ["sales s", "items i", "stores t", "regions r"]
        .into_iter()
        .permutations(4)
        .map(plan_of)
        .collect_vec();
    assert!(plans.iter().all_equal());
    let first = joins(&plans[0]).into_iter().find(|join| tables(&join.left) == ["sales"]).unwrap();
    assert_eq!(tables(&first.right), ["stores", "regions"]);
}

#[test]
fn a_later_join_on_its_padded_side_makes_an_outer_join_inner() {
    let kinds = |key: &str| {
        let sql = format!(
            "SELECT 1 FROM sales s LEFT JOIN items i ON s.item = i.id JOIN regions r ON {key} = r.id"
        );
        joins(&plan(&sql)).iter().filter(|join| join.kind == JoinKind::Inner).count()
    };
    assert_eq!([kinds("i.region"), kinds("coalesce(i.region, 1)")], [2, 1]);
}

#[test]
fn a_semi_join_goes_to_the_table_that_it_filters() {
    let query = plan(
        "SELECT 1 FROM sales s JOIN items i ON s.item = i.id WHERE i.region IN (SELECT id FROM regions WHERE name = 'x')",
    );
    let semi = joins(&query).into_iter().find(|join| join.kind == JoinKind::Semi).unwrap();
    assert_eq!(tables(&semi.left), ["items"]);
    assert_eq!(joins(&query).len(), 2);
}

#[test]
fn a_hundred_tables_are_joined_without_a_cross_product() {
    let from = (0..100).map(|number| format!("stores t{number}")).join(", ");
    let conditions = (1..100).map(|number| format!("t{}.region = t{number}.id", number - 1)).join(" AND ");
    assert!(
        joins(&plan(&format!("SELECT 1 FROM {from} WHERE {conditions}")))
            .iter()
            .all(|join| join.keys.len() == 1)
    );
}

#[test]
fn a_subquery_correlated_by_equality_needs_no_copy_of_the_outer_query() {
    let query = plan("SELECT 1 FROM items i WHERE price > (SELECT avg(price) FROM sales WHERE item = i.id)");
    assert_eq!(query.scans().count(), 2);
    assert!(matches!(joins(&query)[..], [Join { kind: JoinKind::Inner, keys, .. }] if !keys[0].nulls_match));
}

#[test]
fn nor_does_one_that_is_correlated_by_a_formula() {
    let query = plan("SELECT (SELECT avg(price) FROM sales WHERE at::DATE = i.at::DATE + 1) FROM items i");
    assert_eq!(query.scans().count(), 2);
}

#[test]
fn an_inner_subquery_is_not_joined_to_the_outer_values_that_it_does_not_need() {
    let query = plan(
        "SELECT (SELECT count(*) FROM sales s WHERE item = i.id
                 AND EXISTS (SELECT FROM stores WHERE id = s.store AND region = i.region)) FROM items i",
    );
    assert_eq!(tables(&query.root).iter().filter(|&&table| table == "items").count(), 2);
}

#[test]
fn exists_keeps_only_the_rows_that_can_decide_it() {
    let query = plan("SELECT EXISTS (SELECT FROM sales WHERE store = 7)");
    assert!(matches!(joins(&query)[0].right, Relation::Limit { fetch: Some(1), .. }));
    let query =
        plan("SELECT 1 FROM sales a WHERE NOT EXISTS (SELECT FROM sales WHERE item = a.item AND at > a.at)");
    assert!(matches!(&aggregations(&query)[..], [latest] if latest.calls[0].function == "max"));
}

#[test]
fn not_in_is_an_anti_join_on_its_key() {
    let query = plan("SELECT 1 FROM sales WHERE item NOT IN (SELECT id FROM items)");
    assert!(
        joins(&query)
            .iter()
            .any(|join| join.kind == JoinKind::Anti && join.keys.len() == 1 && join.residual.is_none())
    );
}

#[test]
fn distinct_calls_become_two_plain_levels() {
    for (calls, table, expected) in [
        ("count(DISTINCT id), avg(price), min(name)", "sales", 2),
        ("count(DISTINCT id), sum(DISTINCT price), stddev(price)", "stores", 2),
        // With many values, each has two levels of its own, the plain call has one, and the last gathers the results.
        ("count(DISTINCT id), sum(DISTINCT price), stddev(price)", "sales", 6),
    ] {
        let query = plan(&format!("SELECT {calls} FROM {table} GROUP BY name"));
        assert_eq!(aggregations(&query).len(), expected);
        assert!(
            aggregations(&query).iter().flat_map(|aggregate| &aggregate.calls).all(|call| !call.distinct)
        );
    }
}

#[test]
fn a_large_side_is_aggregated_before_its_join_unless_that_could_fail() {
    let levels = |call| {
        aggregations(&plan(&format!(
            "SELECT t.name, {call} FROM sales s JOIN stores t ON s.store = t.id GROUP BY 1"
        )))
        .len()
    };
    assert_eq!(levels("sum(s.price)"), 2);
    assert_eq!(levels("sum(1 / s.price)"), 1);
}

#[test]
fn what_is_read_twice_is_shared_if_it_is_costly_or_may_differ() {
    let shared = |definition| {
        plan(&format!("WITH w AS {definition} SELECT 1 FROM w a JOIN w b USING (id)")).shared.len()
    };
    assert_eq!(shared("(SELECT id FROM sales WHERE price > 1)"), 0);
    assert_eq!(shared("MATERIALIZED (SELECT id FROM sales)"), 1);
    assert_eq!(shared("(SELECT id FROM sales WHERE random() < 0.5)"), 1);
    assert_eq!(shared("(SELECT id FROM sales LIMIT 5)"), 1);
    assert_eq!(shared("(SELECT max(id) AS id FROM sales GROUP BY item)"), 1);
}

#[test]
fn a_long_definition_is_copied_for_its_limits_only_if_the_copies_agree_on_its_order() {
    let shared = |definition| {
        plan(&format!(
            "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 0), w AS ({definition})
             (TABLE w LIMIT 5) UNION ALL (TABLE w LIMIT 5 OFFSET 5)"
        ))
        .shared
        .len()
    };
    assert_eq!(shared("SELECT n FROM r"), 0);
    assert_eq!(shared("SELECT id FROM r JOIN sales ON item = n"), 1);
    assert_eq!(shared("SELECT n FROM r WHERE random() < 0.5"), 1);
}

#[test]
fn a_shared_definition_keeps_only_the_rows_that_some_reader_wants() {
    let query = plan(
        "WITH w AS (SELECT store, count(*) n FROM sales GROUP BY 1) SELECT a.n + b.n FROM w a, w b WHERE a.store = 1 AND b.store = 2",
    );
    assert!(scan(&query, "sales").filter.is_some());
}

#[test]
fn windows_over_one_partition_share_a_sort() {
    let query = plan(
        "SELECT sum(price) OVER (PARTITION BY item), row_number() OVER (PARTITION BY item ORDER BY id) FROM sales",
    );
    assert_eq!(query.nodes().filter(|node| matches!(node, Relation::Sort { .. })).count(), 1);
}

#[test]
fn a_probe_for_column_names_reads_no_table() {
    for sql in ["SELECT * FROM sales JOIN items USING (id) WHERE 1 <> 1", "SELECT * FROM sales LIMIT 0"] {
        assert_eq!(plan(sql).scans().count(), 0);
    }
}

#[test]
fn a_subquery_over_a_rows_own_array_is_no_join() {
    let words = "unnest(string_to_array(name, ' ')) w";
    for value in [
        format!("(SELECT max(w) FROM {words} WHERE length(w) > store)"),
        format!("ARRAY(SELECT DISTINCT upper(w) FROM {words} ORDER BY 1 LIMIT 3)"),
        format!("(SELECT w FROM {words} ORDER BY w LIMIT 1)"),
        format!("EXISTS (SELECT FROM {words} WHERE w LIKE 'a%')"),
        "name < ALL (string_to_array(name, ' '))".to_owned(),
    ] {
        let query = plan(&format!("SELECT {value} FROM sales"));
        assert!(joins(&query).is_empty() && aggregations(&query).is_empty(), "{}", query.root);
    }
    let shared = plan("SELECT (SELECT count(*) FROM unnest(ARRAY[1, 2]) n WHERE n = store) FROM sales");
    assert_eq!(joins(&shared).len(), 1);
}

#[test]
fn a_filter_and_the_select_list_read_json_in_one_operator() {
    let query = plan("SELECT name::json ->> 'a' FROM sales WHERE store = 7 AND name::json ->> 'b' = 'c'");
    assert_eq!(scan(&query, "sales").filter.as_ref().unwrap().conjuncts().len(), 1, "{}", query.root);
    let is_member = |value: &&crossdock_plan::Expression| matches!(&value.kind, ExpressionKind::Call { function, .. } if function == "json.get");
    let reads_both = |node: &Relation| matches!(node, Relation::Project { columns, .. } if columns.iter().filter(is_member).count() == 2);
    assert!(query.nodes().any(reads_both), "{}", query.root);
}

#[test]
fn a_lambda_is_computed_within_its_row() {
    let query =
        plan("SELECT reduce(filter(sequence(1, id), x -> x > item), store, (s, x) -> s + x) FROM sales");
    assert!(joins(&query).is_empty() && aggregations(&query).is_empty(), "{}", query.root);
    assert!(query.root.to_string().contains("reduce(store, state + "), "{}", query.root);
}
