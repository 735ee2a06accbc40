//! Finds the relations whose columns, keys, comments or sizes can affect the result of a catalog query.
//!
//! An attached catalog lists a thousand names in one request, but describes one table in each. A tool asks about one
//! table by filtering a join of the catalog's tables, so this follows the filters and the joins' equalities as a
//! semi-join reduction would. Each table in a `FROM` starts out relevant for every relation, and a condition that is
//! not understood takes none away.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};
use std::ops::Range;

use arrow::array::StringArray;
use arrow::buffer::BooleanBuffer;
use crossdock_pg_catalog::{arguments, column_name, local_name, parameter_number};
use crossdock_sql::ast::{
    self, BinaryOperator, Expr, JoinConstraint, JoinOperator, SelectItem, TableFactor, Visit, Visitor,
};
use crossdock_sql::{Statement, any_table_name, identifier, table_name};
use datafusion_common::ScalarValue;

use super::SCHEMAS;
use super::oids::Oids;
use crate::Relation;

/// How many joins away a filter is still followed.
const ROUNDS: usize = 4;

/// What a column says of the relation that its row is about.
#[derive(Clone, Copy, PartialEq)]
enum Meaning {
    /// The relation's number, or that of a key or an index of it.
    Number,
    Name,
    SchemaNumber,
    SchemaName,
    /// Only the tables that span catalogs have it.
    CatalogName,
    /// The number of something that is in no relation.
    OtherNumber,
    AlwaysZero,
    /// Something that only describing the relation tells.
    Detail,
}

/// Whether a table of the catalog has rows only for described relations, and what its columns mean.
fn layout_of(table: &str) -> (bool, &'static [(&'static str, Meaning)]) {
    use Meaning::*;
    match table {
        "pg_class" => (
            false,
            &[
                ("oid", Number),
                ("relname", Name),
                ("relnamespace", SchemaNumber),
                ("reltuples", Detail),
                ("relnatts", Detail),
                ("relhasindex", Detail),
            ],
        ),
        "pg_namespace" => (false, &[("oid", SchemaNumber), ("nspname", SchemaName)]),
        "pg_type" | "pg_proc" | "pg_database" => (false, &[("oid", OtherNumber)]),
        "pg_tables" => (false, &[("schemaname", SchemaName), ("tablename", Name), ("hasindexes", Detail)]),
        "tables" | "views" => (false, &[("table_schema", SchemaName), ("table_name", Name)]),
        "_relations" | "_spellings" => (false, &[("_oid", Number), ("_bytes", Detail)]),
        "pg_attribute" => (true, &[("attrelid", Number)]),
        "pg_attrdef" => (true, &[("oid", OtherNumber), ("adrelid", Number)]),
        "pg_description" => (true, &[("objoid", Number)]),
        "pg_constraint" => {
            (true, &[("oid", Number), ("conrelid", Number), ("conindid", Number), ("contypid", AlwaysZero)])
        }
        "pg_index" => (true, &[("indrelid", Number), ("indexrelid", Number)]),
        "pg_indexes" => (true, &[("schemaname", SchemaName), ("tablename", Name)]),
        "pg_stat_user_tables" | "pg_stat_all_tables" => {
            (true, &[("relid", Number), ("schemaname", SchemaName), ("relname", Name)])
        }
        "columns" | "table_constraints" | "key_column_usage" => {
            (true, &[("table_schema", SchemaName), ("table_name", Name)])
        }
        "_jdbc_schemas" => (false, &[("table_catalog", CatalogName)]),
        "_jdbc_tables" | "_jdbc_columns" => {
            (true, &[("table_cat", CatalogName), ("table_schem", SchemaName), ("table_name", Name)])
        }
        "_metadata_table_comments" => {
            (true, &[("catalog_name", CatalogName), ("schema_name", SchemaName), ("table_name", Name)])
        }
        "_metadata_materialized_views" => (false, &[("catalog_name", CatalogName)]),
        "_columns" => (true, &[("_relation", Number)]),
        "_comments" | "_keys" | "_index_texts" => (true, &[("_oid", Number), ("_index", Number)]),
        "constraint_column_usage" | "referential_constraints" | "_key_columns" => (true, &[]),
        _ => (false, &[]),
    }
}

/// Says of each of the `relations` whether it must be described for `statement`.
pub(super) fn to_describe(
    statement: &Statement,
    parameters: &[ScalarValue],
    relations: &[(u64, Relation)],
) -> BooleanBuffer {
    let texts = |of: fn(&(u64, Relation)) -> String| StringArray::from_iter_values(relations.iter().map(of));
    let candidates = Candidates::Relations {
        numbers: texts(|(oid, _)| oid.to_string()),
        names: texts(|(_, relation)| relation.name.to_lowercase()),
        schema_numbers: texts(|(_, relation)| Oids::default().of(&relation.schema).to_string()),
        schema_names: texts(|(_, relation)| relation.schema.to_lowercase()),
    };
    search(statement, parameters, &candidates, relations.len())
}

/// Those of the `catalogs` that `statement` may read through a table that spans them. One that is out of reach must not
/// fail a question about another.
pub(super) fn to_list(
    statement: &Statement,
    parameters: &[ScalarValue],
    catalogs: Vec<String>,
) -> Vec<String> {
    let names = StringArray::from_iter_values(catalogs.iter().map(|name| name.to_lowercase()));
    let wanted = search(statement, parameters, &Candidates::Catalogs(names), catalogs.len());
    catalogs.into_iter().zip(&wanted).filter_map(|(name, is_wanted)| is_wanted.then_some(name)).collect()
}

fn search(
    statement: &Statement,
    parameters: &[ScalarValue],
    candidates: &Candidates,
    count: usize,
) -> BooleanBuffer {
    let mut search =
        Search { candidates, parameters, scopes: Vec::new(), wanted: BooleanBuffer::new_unset(count) };
    if let Some(query) = statement.query() {
        let Continue(()) = query.visit(&mut search);
    }
    search.wanted
}

/// What is chosen from. Each array has a value for each. Names are in lower case, since case only ever rules more out.
#[expect(clippy::large_enum_variant, reason = "there is only one, and it is not moved")]
enum Candidates {
    Relations {
        numbers: StringArray,
        names: StringArray,
        schema_numbers: StringArray,
        schema_names: StringArray,
    },
    Catalogs(StringArray),
}

/// A table in a `FROM`, or one column of a subquery there.
struct Source {
    alias: String,
    /// Empty if nothing is known of it.
    columns: Vec<(String, Meaning)>,
    needs_details: bool,
    spans_catalogs: bool,
    /// Its rows about the other relations cannot affect the result.
    relevant: BooleanBuffer,
}

/// A condition, and the sources whose rows count for nothing unless they meet it.
type Condition<'a> = (&'a Expr, Range<usize>);

struct Search<'a> {
    candidates: &'a Candidates,
    parameters: &'a [ScalarValue],
    /// The sources of each `SELECT` around the place that is being visited.
    scopes: Vec<Vec<Source>>,
    wanted: BooleanBuffer,
}

impl Visitor for Search<'_> {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Infallible> {
        let sources = self.sources_of(select);
        let counts = |source: &&Source| match self.candidates {
            Candidates::Relations { .. } => source.needs_details,
            Candidates::Catalogs(_) => source.spans_catalogs,
        };
        for source in sources.iter().filter(counts) {
            self.wanted = &self.wanted | &source.relevant;
        }
        self.scopes.push(sources);
        Continue(())
    }

    fn post_visit_select(&mut self, _: &ast::Select) -> ControlFlow<Infallible> {
        self.scopes.pop();
        Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<Infallible> {
        if let Some((source, Meaning::Detail)) = self.column(expression, &[]) {
            self.wanted = &self.wanted | &source.relevant;
        }
        Continue(())
    }
}

impl Search<'_> {
    fn sources_of(&self, select: &ast::Select) -> Vec<Source> {
        let mut sources = Vec::new();
        let mut conditions = Vec::new();
        for from in &select.from {
            self.add_joined(from, &mut sources, &mut conditions);
        }
        conditions.extend(select.selection.iter().map(|filter| (filter, 0..sources.len())));
        for _ in 0..ROUNDS.min(sources.len()) {
            for (condition, places) in &conditions {
                for place in places.clone() {
                    if let Some(passing) = self.passing(condition, &sources[place], &sources) {
                        sources[place].relevant = &sources[place].relevant & &passing;
                    }
                }
            }
        }
        sources
    }

    fn add_joined<'a>(
        &self,
        from: &'a ast::TableWithJoins,
        sources: &mut Vec<Source>,
        conditions: &mut Vec<Condition<'a>>,
    ) {
        use JoinConstraint::On;
        use JoinOperator::{Inner, Join, Left, LeftOuter};
        let first = sources.len();
        self.add_factor(&from.relation, sources, conditions);
        for join in &from.joins {
            let right = sources.len();
            self.add_factor(&join.relation, sources, conditions);
            match &join.join_operator {
                Join(On(condition)) | Inner(On(condition)) => {
                    conditions.push((condition, first..sources.len()))
                }
                Left(On(condition)) | LeftOuter(On(condition)) => {
                    conditions.push((condition, right..sources.len()))
                }
                _ => {}
            }
        }
    }

    fn add_factor<'a>(
        &self,
        factor: &'a TableFactor,
        sources: &mut Vec<Source>,
        conditions: &mut Vec<Condition<'a>>,
    ) {
        let unknown = |alias: &ast::Ident| Source {
            alias: identifier(alias),
            columns: Vec::new(),
            needs_details: false,
            spans_catalogs: false,
            relevant: BooleanBuffer::new_set(self.wanted.len()),
        };
        match factor {
            TableFactor::Table { name, alias, .. } => {
                let Some(last) = name.0.last().and_then(ast::ObjectNamePart::as_ident) else { return };
                let table = table_name(name).ok().filter(|table| SCHEMAS.contains(&table.schema.as_str()));
                let (needs_details, columns) = layout_of(table.as_ref().map_or("", |table| &table.name));
                let spans_catalogs = columns.iter().any(|(_, meaning)| *meaning == Meaning::CatalogName);
                let keeps_names = alias.as_ref().is_none_or(|alias| alias.columns.is_empty());
                let columns =
                    columns.iter().filter(|_| keeps_names).map(|&(name, meaning)| (name.to_owned(), meaning));
                let source = unknown(alias.as_ref().map_or(last, |alias| &alias.name));
                sources.push(Source { columns: columns.collect(), needs_details, spans_catalogs, ..source });
            }
            TableFactor::NestedJoin { table_with_joins, .. } => {
                self.add_joined(table_with_joins, sources, conditions)
            }
            TableFactor::Pivot { table, .. } | TableFactor::Unpivot { table, .. } => {
                self.add_factor(table, sources, conditions)
            }
            TableFactor::Derived { subquery, alias: Some(alias), .. } => {
                sources.push(unknown(&alias.name));
                let Some(select) = subquery.body.as_select().filter(|_| alias.columns.is_empty()) else {
                    return;
                };
                let inner = self.sources_of(select);
                for item in &select.projection {
                    let (value, name) = match item {
                        SelectItem::UnnamedExpr(value) => (value, column_name(value)),
                        SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.clone())),
                        _ => continue,
                    };
                    if let Some(((source, meaning), name)) = self.column(value, &inner).zip(name) {
                        let columns = vec![(identifier(&name), meaning)];
                        sources.push(Source {
                            columns,
                            relevant: source.relevant.clone(),
                            ..unknown(&alias.name)
                        });
                    }
                }
            }
            _ => sources.push(unknown(&"".into())),
        }
    }

    /// The source and the meaning of `expression`, if it is a known column of the `sources` or of a scope around them.
    fn column<'a>(&'a self, expression: &Expr, sources: &'a [Source]) -> Option<(&'a Source, Meaning)> {
        let (alias, name) = match bare(expression) {
            Expr::Identifier(name) => (None, identifier(name)),
            Expr::CompoundIdentifier(parts) => {
                let [.., alias, name] = &parts[..] else { return None };
                (Some(identifier(alias)), identifier(name))
            }
            _ => return None,
        };
        for scope in std::iter::once(sources).chain(self.scopes.iter().rev().map(Vec::as_slice)) {
            let mut may_be_here = false;
            for source in
                scope.iter().filter(|source| alias.as_ref().is_none_or(|alias| *alias == source.alias))
            {
                if let Some((_, meaning)) = source.columns.iter().find(|(known, _)| *known == name) {
                    return Some((source, *meaning));
                }
                may_be_here |= alias.is_some() || source.columns.is_empty();
            }
            if may_be_here {
                break;
            }
        }
        None
    }

    /// The relations about which a row of `source` may meet `condition`. `None` stands for all.
    fn passing(&self, condition: &Expr, source: &Source, sources: &[Source]) -> Option<BooleanBuffer> {
        let own = |column: &Expr| {
            let (found, meaning) = self.column(column, sources)?;
            std::ptr::eq(found, source).then_some(meaning)
        };
        match condition {
            Expr::Nested(inner) => self.passing(inner, source, sources),
            Expr::BinaryOp { left, op, right } => match op {
                BinaryOperator::And => {
                    let sides =
                        [left, right].into_iter().filter_map(|side| self.passing(side, source, sources));
                    sides.reduce(|left, right| &left & &right)
                }
                BinaryOperator::Or => {
                    Some(&self.passing(left, source, sources)? | &self.passing(right, source, sources)?)
                }
                BinaryOperator::Eq => match own(left) {
                    Some(meaning) => self.equal_to(meaning, right, sources),
                    None => self.equal_to(own(right)?, left, sources),
                },
                BinaryOperator::NotEq => {
                    (own(left)? == Meaning::AlwaysZero && self.constant(right)? == "0").then(|| self.none())
                }
                // This is how psql spells a name.
                BinaryOperator::PGRegexMatch => {
                    let pattern = self.constant(right)?;
                    let word = pattern.strip_prefix("^(")?.strip_suffix(")$")?;
                    let is_plain = word.chars().all(|letter| letter.is_alphanumeric() || letter == '_');
                    self.among(own(left).filter(|_| is_plain)?, &[word.to_owned()])
                }
                _ => None,
            },
            Expr::InList { expr, list, negated: false } => self
                .among(own(expr)?, &list.iter().map(|item| self.constant(item)).collect::<Option<Vec<_>>>()?),
            Expr::Like { expr, pattern, negated: false, any: false, escape_char }
            | Expr::ILike { expr, pattern, negated: false, any: false, escape_char }
                if escape_char
                    .as_ref()
                    .is_none_or(|escape| self.constant(escape).as_deref() == Some("\\")) =>
            {
                let pattern = StringArray::new_scalar(self.constant(pattern)?);
                Some(arrow::compute::like(self.values(own(expr)?)?, &pattern).ok()?.into_parts().0)
            }
            _ => None,
        }
    }

    /// The relations for which a column of this `meaning` may equal `other`.
    fn equal_to(&self, meaning: Meaning, other: &Expr, sources: &[Source]) -> Option<BooleanBuffer> {
        match self.column(other, sources) {
            Some((source, same)) if same == meaning => {
                let values = self.values(meaning)?;
                Some(matching(
                    values,
                    &source.relevant.set_indices().map(|place| values.value(place)).collect(),
                ))
            }
            Some((_, Meaning::SchemaNumber | Meaning::OtherNumber)) if meaning == Meaning::Number => {
                Some(self.none())
            }
            Some(_) => None,
            None => match relation_named_in(bare(other)) {
                Some(name) if meaning == Meaning::Number => {
                    let name = crossdock_sql::parse_name(&self.constant(name)?).ok()?;
                    let found = self.among(Meaning::Name, &[any_table_name(&name).name])?;
                    // Another name may be that of any relation's index.
                    (found.count_set_bits() > 0).then_some(found)
                }
                _ => self.among(meaning, &[self.constant(other)?]),
            },
        }
    }

    fn among(&self, meaning: Meaning, constants: &[String]) -> Option<BooleanBuffer> {
        let constants: HashSet<_> = constants.iter().map(String::as_str).collect();
        let found = matching(self.values(meaning)?, &constants);
        // Another number may be that of any relation's key.
        (meaning != Meaning::Number || found.count_set_bits() == constants.len()).then_some(found)
    }

    /// As text in lower case.
    fn constant(&self, expression: &Expr) -> Option<String> {
        let text = match bare(expression) {
            parameter if let Some(number) = parameter_number(parameter) => {
                let value = self.parameters.get(number.checked_sub(1)?)?;
                (value.data_type().is_integer() || value.try_as_str().is_some()).then(|| value.to_string())?
            }
            Expr::Value(literal) => match &literal.value {
                ast::Value::Number(number, _) => number.clone(),
                other => other.clone().into_string()?,
            },
            _ => return None,
        };
        Some(text.to_lowercase())
    }

    fn values(&self, meaning: Meaning) -> Option<&StringArray> {
        match (self.candidates, meaning) {
            (Candidates::Relations { numbers, .. }, Meaning::Number) => Some(numbers),
            (Candidates::Relations { names, .. }, Meaning::Name) => Some(names),
            (Candidates::Relations { schema_numbers, .. }, Meaning::SchemaNumber) => Some(schema_numbers),
            (Candidates::Relations { schema_names, .. }, Meaning::SchemaName) => Some(schema_names),
            (Candidates::Catalogs(names), Meaning::CatalogName) => Some(names),
            _ => None,
        }
    }

    fn none(&self) -> BooleanBuffer {
        BooleanBuffer::new_unset(self.wanted.len())
    }
}

/// The argument of a cast to `regclass`, as [`super::restate`] has restated it.
fn relation_named_in(expression: &Expr) -> Option<&Expr> {
    let Expr::Function(coalesce) = expression else { return None };
    let Expr::Function(raise) = bare(arguments(&coalesce.args).get(1)?) else { return None };
    match arguments(&raise.args)[..] {
        [Expr::Case { conditions, .. }] if local_name(&raise.name)? == "_unknown_relation" => {
            Some(&conditions.first()?.result)
        }
        _ => None,
    }
}

fn matching(values: &StringArray, wanted: &HashSet<&str>) -> BooleanBuffer {
    values.iter().map(|value| value.is_some_and(|value| wanted.contains(value))).collect()
}

/// Strips what changes at most the case of a name or a number.
fn bare(expression: &Expr) -> &Expr {
    use ast::DataType::{BigInt, Custom, Int, Integer, Text, Varchar};
    match expression {
        Expr::Nested(inner)
        | Expr::Cast {
            expr: inner, data_type: Text | Varchar(None) | Int(_) | Integer(_) | BigInt(_), ..
        } => bare(inner),
        Expr::Cast { expr, data_type: Custom(name, _), .. } if local_name(name).as_deref() == Some("oid") => {
            bare(expr)
        }
        Expr::Function(call) if matches!(local_name(&call.name).as_deref(), Some("lower" | "upper")) => {
            arguments(&call.args).first().map_or(expression, |inner| bare(inner))
        }
        _ => expression,
    }
}
