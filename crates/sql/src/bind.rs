//! Resolves names with DataFusion's binder, and rebuilds its plan as a tree with our own types.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use crossdock_expression::{canonical_type, functions};
use crossdock_plan::{
    BinaryOperator, Expression, Frame, FrameBound, FrameUnits, JoinKind, Literal, SortKey, TableRef,
    WindowCall, WindowFunction,
};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::{DFSchemaRef, DataFusionError, ScalarValue, TableReference, config::ConfigOptions};
use datafusion_expr::planner::{ContextProvider, ExprPlanner};
use datafusion_expr::{self as logical, Expr, LogicalPlan, LogicalTableSource, TableSource};
use datafusion_sql::planner::{ParserOptions, SqlToRel};
use itertools::Itertools;

use crate::sugar::{sets, subqueries};
use crate::tree::{Column, Node, Operator, Output, Source, StoredTable, Tree, scalar};
use crate::typing::{self, calls, operators};
use crate::{Context, Statement, Table, ast};

pub fn bind(statement: &Statement, context: &Context) -> Result<(Tree, Vec<String>)> {
    let query = statement.query().ok_or_else(|| unsupported("this statement"))?;
    let planners: Vec<Arc<dyn ExprPlanner>> = vec![
        Arc::new(datafusion_functions::core::planner::CoreFunctionPlanner::default()),
        Arc::new(datafusion_functions::datetime::planner::DatetimeFunctionPlanner),
        Arc::new(datafusion_functions::unicode::planner::UnicodeFunctionPlanner),
    ];
    let provider = Provider { context, options: ConfigOptions::new(), planners };
    let options = ParserOptions::new().with_parse_float_as_decimal(true);
    let plan = SqlToRel::new_with_options(&provider, options)
        .sql_statement_to_plan(ast::Statement::Query(Box::new(query.clone())))?;
    let mut binder = Binder { context, tree: Tree::new(), scopes: Vec::new() };
    binder.tree.root = binder.plan(&plan)?;
    Ok((binder.tree, plan.schema().fields().iter().map(|field| field.name().clone()).collect()))
}

fn unsupported(what: impl std::fmt::Display) -> Error {
    ErrorKind::Unsupported.with(format!("{what} is not supported"))
}

fn find<'a>(context: &'a Context, name: &TableReference) -> Result<(TableRef, &'a Table)> {
    let name = TableRef {
        schema: name.schema().unwrap_or("public").to_owned(),
        name: name.table().to_owned(),
        version: None,
    };
    let table = context.tables.get(&name).ok_or_else(|| {
        ErrorKind::UndefinedTable.with(format!("relation \"{}\" does not exist", name.name))
    })?;
    Ok((name, table))
}

struct Provider<'a> {
    context: &'a Context,
    options: ConfigOptions,
    planners: Vec<Arc<dyn ExprPlanner>>,
}

impl ContextProvider for Provider<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>, DataFusionError> {
        let schema: SchemaRef = match find(self.context, &name)?.1 {
            Table::Stored { columns, .. } => Arc::new(Schema::new(
                columns
                    .iter()
                    .map(|column| Field::new(&column.name, column.data_type.clone(), true))
                    .collect_vec(),
            )),
            Table::Rows(rows) => rows.schema(),
            Table::View(_) => return Err(unsupported("a view").into()),
        };
        Ok(Arc::new(LogicalTableSource::new(schema)))
    }
    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &self.planners
    }
    fn get_function_meta(&self, name: &str) -> Option<Arc<logical::ScalarUDF>> {
        functions().scalar.get(name).cloned()
    }
    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<logical::HigherOrderUDF>> {
        None
    }
    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<logical::AggregateUDF>> {
        functions().aggregate.get(name).cloned()
    }
    fn get_window_meta(&self, name: &str) -> Option<Arc<logical::WindowUDF>> {
        functions().window.get(name).cloned()
    }
    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }
    fn options(&self) -> &ConfigOptions {
        &self.options
    }
    fn udf_names(&self) -> Vec<String> {
        functions().scalar.keys().cloned().collect()
    }
    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }
    fn udaf_names(&self) -> Vec<String> {
        functions().aggregate.keys().cloned().collect()
    }
    fn udwf_names(&self) -> Vec<String> {
        functions().window.keys().cloned().collect()
    }
}

struct Binder<'a> {
    context: &'a Context,
    tree: Tree,
    /// The innermost is last.
    scopes: Vec<(DFSchemaRef, Vec<Column>)>,
}

impl Binder<'_> {
    fn plan(&mut self, plan: &LogicalPlan) -> Result<Output> {
        match plan {
            LogicalPlan::TableScan(scan) => self.table(&scan.table_name),
            LogicalPlan::EmptyRelation(empty) if empty.produce_one_row => Ok(Output::default()),
            LogicalPlan::SubqueryAlias(alias) => self.plan(&alias.input),
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Union(union) => {
                let inputs = union.inputs.iter().map(|input| self.plan(input)).try_collect()?;
                let inputs = sets::align(&mut self.tree.columns, inputs, "UNION")?;
                Ok(self.tree.columns.union(inputs))
            }
            _ => {
                let [below] = plan.inputs()[..] else { return Err(unsupported(plan.display())) };
                let input = self.plan(below)?;
                self.scopes.push((below.schema().clone(), input.columns.clone()));
                let output = self.unary(plan, input);
                self.scopes.pop();
                output
            }
        }
    }

    fn table(&mut self, name: &TableReference) -> Result<Output> {
        Ok(match find(self.context, name)? {
            (name, Table::Stored { columns, statistics }) => {
                let table = StoredTable { name, columns: columns.clone(), statistics: statistics.clone() };
                self.tree.columns.read(
                    Source::Table(Arc::new(table)),
                    columns.iter().map(|column| column.data_type.clone()),
                )
            }
            (_, Table::Rows(rows)) => self.tree.columns.read(
                Source::Rows(rows.clone()),
                rows.columns().iter().map(|column| column.data_type().clone()),
            ),
            (_, Table::View(_)) => return Err(unsupported("a view")),
        })
    }

    fn join(&mut self, join: &logical::Join) -> Result<Output> {
        let kind = match join.join_type {
            logical::JoinType::Inner => JoinKind::Inner,
            logical::JoinType::Left => JoinKind::Left,
            logical::JoinType::Right => JoinKind::Right,
            logical::JoinType::Full => JoinKind::Full,
            _ => return Err(unsupported("INTERSECT or EXCEPT")),
        };
        let (mut left, right) = (self.plan(&join.left)?, self.plan(&join.right)?);
        let columns = [left.columns, right.columns].concat();
        self.scopes.push((join.schema.clone(), columns.clone()));
        let conditions =
            join.on.iter().map(|(left, right)| left.clone().eq(right.clone())).chain(join.filter.clone());
        let conditions = conditions.map(|condition| self.value(&condition, &mut left.node)).try_collect()?;
        self.scopes.pop();
        Ok(Output { node: left.node.join(kind, right.node, conditions), columns })
    }

    fn unary(&mut self, plan: &LogicalPlan, Output { mut node, mut columns }: Output) -> Result<Output> {
        let node = match plan {
            LogicalPlan::Projection(projection) => {
                let values = self.values(&projection.expr, &mut node)?;
                return Ok(self.tree.columns.project(node, values));
            }
            LogicalPlan::Filter(filter) => {
                let condition = typing::condition(self.value(&filter.predicate, &mut node)?, "WHERE")?;
                node.filter(vec![condition])
            }
            LogicalPlan::Sort(sort) => {
                let keys = self.sort_keys(&sort.expr, &mut node)?;
                node.sort(keys)
            }
            LogicalPlan::Limit(limit) => {
                let mut count = |value: &Option<Box<Expr>>| -> Result<Option<u64>> {
                    let Some(value) = value else { return Ok(None) };
                    match typing::evaluate(&scalar::cast(
                        self.value(value, &mut Node::default())?,
                        &DataType::UInt64,
                    ))? {
                        ScalarValue::UInt64(count) => Ok(count),
                        _ => Ok(None),
                    }
                };
                node.limit(count(&limit.skip)?.unwrap_or(0), count(&limit.fetch)?)
            }
            LogicalPlan::Distinct(logical::Distinct::All(_)) => node.distinct(&columns),
            LogicalPlan::Aggregate(aggregate) => {
                let keys = self.values(&aggregate.group_expr, &mut node)?;
                let keys = self.tree.columns.compute(&mut node, keys);
                let mut calls = Vec::new();
                for call in &aggregate.aggr_expr {
                    let Expr::AggregateFunction(function) = call.clone().unalias() else {
                        return Err(unsupported(call));
                    };
                    let parameters = &function.params;
                    let mut call = self.aggregate(
                        function.func.name(),
                        &parameters.args,
                        &parameters.filter,
                        &mut node,
                    )?;
                    call.distinct = parameters.distinct;
                    call.order = self.sort_keys(&parameters.order_by, &mut node)?;
                    calls.push((self.tree.columns.add(call.data_type.clone()), call));
                }
                columns = keys.iter().copied().chain(calls.iter().map(|(column, _)| *column)).collect();
                node.aggregate(&keys, calls)
            }
            LogicalPlan::Window(window) => {
                for call in &window.window_expr {
                    let Expr::WindowFunction(call) = call.clone().unalias() else {
                        return Err(unsupported(call));
                    };
                    columns.push(self.window(&call, &mut node)?);
                }
                node
            }
            _ => return Err(unsupported(plan.display())),
        };
        Ok(Output { node, columns })
    }

    #[allow(deprecated)]
    fn aggregate(
        &mut self,
        name: &str,
        arguments: &[Expr],
        filter: &Option<Box<Expr>>,
        node: &mut Node,
    ) -> Result<crossdock_plan::AggregateCall> {
        let arguments = if matches!(arguments, [Expr::Wildcard { .. }]) { &[] } else { arguments };
        let mut call = calls::aggregate_call(name, self.values(arguments, node)?)?;
        call.filter = filter.as_ref().map(|filter| self.value(filter, node)).transpose()?;
        Ok(call)
    }

    fn window(&mut self, call: &logical::expr::WindowFunction, node: &mut Node) -> Result<Column> {
        let parameters = &call.params;
        let function = match &call.fun {
            logical::WindowFunctionDefinition::AggregateUDF(function) => {
                let call = self.aggregate(function.name(), &parameters.args, &parameters.filter, node)?;
                WindowFunction::Aggregate(crossdock_plan::AggregateCall {
                    distinct: parameters.distinct,
                    ..call
                })
            }
            logical::WindowFunctionDefinition::WindowUDF(function) => {
                calls::positional_call(function.name(), &self.values(&parameters.args, node)?, false)?
                    .ok_or_else(|| unsupported(function.name()))?
            }
        };
        let partition = self.values(&parameters.partition_by, node)?;
        let partition = self.tree.columns.compute(node, partition);
        let order = self.sort_keys(&parameters.order_by, node)?;
        let bound = |bound: &logical::WindowFrameBound| match bound {
            _ if bound.is_unbounded() => Ok(FrameBound::Unbounded),
            logical::WindowFrameBound::CurrentRow => Ok(FrameBound::CurrentRow),
            logical::WindowFrameBound::Preceding(offset @ ScalarValue::UInt64(_)) => {
                Ok(FrameBound::Preceding(Literal(offset.clone())))
            }
            logical::WindowFrameBound::Following(offset @ ScalarValue::UInt64(_)) => {
                Ok(FrameBound::Following(Literal(offset.clone())))
            }
            _ => Err(unsupported("RANGE with an offset")),
        };
        let frame = &parameters.window_frame;
        let units = match frame.units {
            logical::WindowFrameUnits::Rows => FrameUnits::Rows,
            logical::WindowFrameUnits::Range => FrameUnits::Range,
            logical::WindowFrameUnits::Groups => FrameUnits::Groups,
        };
        let call = WindowCall {
            function,
            frame: Frame { units, start: bound(&frame.start_bound)?, end: bound(&frame.end_bound)? },
        };
        let column = self.tree.columns.add(call.data_type().clone());
        *node = node.take().under(Operator::Window { partition, order, calls: vec![(column, call)] });
        Ok(column)
    }

    fn sort_keys(&mut self, keys: &[logical::SortExpr], node: &mut Node) -> Result<Vec<SortKey>> {
        let values = self.values(keys.iter().map(|key| &key.expr), node)?;
        let columns = self.tree.columns.compute(node, values).into_iter().zip(keys);
        Ok(columns
            .map(|(column, key)| SortKey {
                column: column.0,
                descending: !key.asc,
                nulls_first: key.nulls_first,
            })
            .collect())
    }

    fn values<'a>(
        &mut self,
        values: impl IntoIterator<Item = &'a Expr>,
        node: &mut Node,
    ) -> Result<Vec<Expression>> {
        values.into_iter().map(|value| self.value(value, node)).collect()
    }

    fn column(&self, name: &datafusion_common::Column, outward: usize) -> Result<Expression> {
        let column = self
            .scopes
            .iter()
            .rev()
            .skip(outward)
            .find_map(|(schema, columns)| columns.get(schema.maybe_index_of_column(name)?));
        column
            .map(|&column| self.tree.columns.value(column))
            .ok_or_else(|| ErrorKind::UndefinedColumn.with(format!("column {name} does not exist")))
    }

    fn value(&mut self, value: &Expr, node: &mut Node) -> Result<Expression> {
        let negated = |negated: bool, test| if negated { scalar::not(test) } else { test };
        Ok(match value {
            Expr::Alias(alias) => self.value(&alias.expr, node)?,
            Expr::Column(name) => self.column(name, 0)?,
            Expr::OuterReferenceColumn(_, name) => self.column(name, 1)?,
            Expr::Literal(ScalarValue::Int64(Some(number)), _) => {
                typing::literals::number(&number.to_string())?
            }
            Expr::Literal(value, _) => {
                Expression::literal(value.cast_to(&canonical_type(&value.data_type()))?)
            }
            Expr::Placeholder(parameter) => {
                let value = parameter.id[1..]
                    .parse::<usize>()
                    .ok()
                    .and_then(|number| self.context.parameters.get(number.checked_sub(1)?));
                Expression::literal(value.cloned().unwrap_or(ScalarValue::Null))
            }
            Expr::BinaryExpr(binary) => operators::binary(
                self.value(&binary.left, node)?,
                operator(binary.op)?,
                self.value(&binary.right, node)?,
            )?,
            Expr::Not(operand) => scalar::not(typing::condition(self.value(operand, node)?, "NOT")?),
            Expr::IsNull(operand) => scalar::is_null(self.value(operand, node)?),
            Expr::IsNotNull(operand) => scalar::is_not_null(self.value(operand, node)?),
            Expr::Negative(operand) => operators::negate(self.value(operand, node)?)?,
            Expr::Like(like) if like.escape_char.is_none() => negated(
                like.negated,
                operators::like(
                    self.value(&like.expr, node)?,
                    self.value(&like.pattern, node)?,
                    like.case_insensitive,
                )?,
            ),
            Expr::Between(range) => {
                let value = || range.expr.as_ref().clone();
                negated(
                    range.negated,
                    self.value(
                        &value().gt_eq(*range.low.clone()).and(value().lt_eq(*range.high.clone())),
                        node,
                    )?,
                )
            }
            Expr::Case(case) => {
                let mut branches = Vec::new();
                for (when, then) in &case.when_then_expr {
                    let when =
                        case.expr.clone().map_or(*when.clone(), |value| Expr::eq(*value, *when.clone()));
                    branches.push((self.value(&when, node)?, self.value(then, node)?));
                }
                operators::case(
                    branches,
                    case.else_expr.as_ref().map(|value| self.value(value, node)).transpose()?,
                )?
            }
            Expr::Cast(cast) => {
                typing::convert(self.value(&cast.expr, node)?, &canonical_type(cast.field.data_type()))?
            }
            Expr::InList(list) => negated(
                list.negated,
                operators::in_list(self.values([&*list.expr].into_iter().chain(&list.list), node)?)?,
            ),
            Expr::ScalarFunction(call) if call.name() == "now" => scalar::cast(
                scalar::bigint(self.context.now.timestamp_micros()),
                &typing::timestamp_with_zone(),
            ),
            Expr::ScalarFunction(call) => calls::scalar_call(call.name(), self.values(&call.args, node)?)?,
            Expr::ScalarSubquery(subquery) => {
                let subquery = self.plan(&subquery.subquery)?;
                subqueries::scalar_value(&mut self.tree, node, subquery)?
            }
            Expr::Exists(exists) => {
                let subquery = self.plan(&exists.subquery.subquery)?;
                negated(exists.negated, subqueries::exists(&mut self.tree, node, subquery.node, Vec::new()))
            }
            Expr::InSubquery(test) => {
                let (value, subquery) = (self.value(&test.expr, node)?, self.plan(&test.subquery.subquery)?);
                negated(
                    test.negated,
                    subqueries::any(&mut self.tree, node, vec![value], BinaryOperator::Equal, subquery)?,
                )
            }
            other => return Err(unsupported(other)),
        })
    }
}

fn operator(operator: logical::Operator) -> Result<BinaryOperator> {
    use logical::Operator as Logical;
    Ok(match operator {
        Logical::And => BinaryOperator::And,
        Logical::Or => BinaryOperator::Or,
        Logical::Eq => BinaryOperator::Equal,
        Logical::NotEq => BinaryOperator::NotEqual,
        Logical::Lt => BinaryOperator::Less,
        Logical::LtEq => BinaryOperator::LessOrEqual,
        Logical::Gt => BinaryOperator::Greater,
        Logical::GtEq => BinaryOperator::GreaterOrEqual,
        Logical::IsDistinctFrom => BinaryOperator::IsDistinctFrom,
        Logical::IsNotDistinctFrom => BinaryOperator::IsNotDistinctFrom,
        Logical::Plus => BinaryOperator::Add,
        Logical::Minus => BinaryOperator::Subtract,
        Logical::Multiply => BinaryOperator::Multiply,
        Logical::Divide => BinaryOperator::Divide,
        Logical::Modulo => BinaryOperator::Remainder,
        Logical::StringConcat => BinaryOperator::Concatenate,
        other => return Err(unsupported(format!("operator {other}"))),
    })
}
