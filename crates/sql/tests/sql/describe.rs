//! The names and types that a client is told of.

use crossdock_plan::type_name;
use crossdock_sql::{Description, describe, parse, table_references};
use itertools::Itertools;

use crate::context;

fn described(sql: &str) -> Description {
    describe(&parse(sql).unwrap()[0], &context()).unwrap()
}

#[test]
fn columns_are_named_as_in_postgresql() {
    let sql = "SELECT id, s.id::TEXT, 1, 1::INTEGER, upper(name), (SELECT max(id) FROM items), CASE WHEN true THEN 1 END, 2 AS \"Two\" FROM sales s";
    assert_eq!(described(sql).column_names, ["id", "id", "?column?", "int4", "upper", "max", "case", "Two"]);
    assert_eq!(
        described("SELECT * FROM stores RIGHT JOIN regions USING (name, id)").column_names,
        ["name", "id", "region", "price", "at", "price", "at"]
    );
}

#[test]
fn literals_and_arithmetic_are_typed_as_in_postgresql() {
    let types = described("SELECT 1, 3000000000, 1.50, 7 / 2, price * price, price / 3, NULL, DATE '2024-01-01' + INTERVAL '1 day' FROM sales").column_types;
    let expected = [
        "integer",
        "bigint",
        "numeric(3,2)",
        "integer",
        "numeric(24,4)",
        "numeric(38,24)",
        "text",
        "timestamp",
    ];
    assert_eq!(types.iter().map(type_name).collect_vec(), expected);
}

#[test]
fn a_parameter_in_a_lambda_takes_its_type_there() {
    let sql =
        "SELECT filter(ARRAY[id], x -> x > $1), transform(ARRAY[at], x -> date_add($2, $3, x)) FROM sales";
    assert_eq!(
        described(sql).parameter_types.iter().map(type_name).collect_vec(),
        ["bigint", "text", "bigint"]
    );
}

#[test]
fn parameters_take_their_types_from_their_surroundings() {
    let description =
        described("SELECT $1, $2 + 1 FROM sales WHERE at > $3 AND name LIKE $4 AND id = ANY ($6) LIMIT $7");
    assert_eq!(
        description.parameter_types.iter().map(type_name).collect_vec(),
        ["text", "integer", "timestamp", "text", "text", "bigint[]", "bigint"]
    );
    assert_eq!(description.column_types.iter().map(type_name).collect_vec(), ["text", "integer"]);
}

#[test]
fn references_are_found_in_subqueries_with_their_versions() {
    let statement =
        &parse("SELECT (SELECT 1 FROM Other.\"T\") FROM t FOR VERSION AS OF 3 x, generate_series(1, 2)")
            .unwrap()[0];
    let found = table_references(statement, &Default::default())
        .into_iter()
        .map(|table| (table.schema, table.name, table.version))
        .sorted_by_key(|(schema, ..)| schema.clone())
        .collect_vec();
    assert_eq!(
        found,
        [
            ("other".into(), "T".into(), None),
            ("public".into(), "t".into(), Some(crossdock_plan::AsOf::Number(3)))
        ]
    );
}
