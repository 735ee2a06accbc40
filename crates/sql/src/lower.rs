//! From the optimised tree to a [`Query`]: columns get positions, and each operator emits only
//! those that are needed above it.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_expression::{SERIES_PART, pack_long_list};
use crossdock_plan::cardinality::TableEstimate;
use crossdock_plan::{
    Aggregate, AggregateCall, AggregatePhase, Expression, Join, JoinKey, JoinKind, Query, Recursion,
    Relation, Rows, Scan, SeriesColumns, SortKey, SourceId, TableRef, Window, WindowCall, WindowFunction,
    batch_of, schema_of,
};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;

use crate::tree::{
    Column, ColumnSet, Columns, Node, Operator, Output, Passage, Scalar, Source, Tree, safety, scalar,
};
use crate::typing::arrays::series_arguments;
use crate::typing::list_of;

pub fn lower(tree: Tree) -> Result<Query> {
    let shared_types =
        tree.shared.iter().map(|shared| tree.columns.types_of(&shared.output.columns)).collect();
    let mut lowering = Lowering { columns: tree.columns, shared_types, scans: 0, estimates: HashMap::new() };
    let shared = tree.shared.into_iter().map(|shared| lowering.output(shared.output)).try_collect()?;
    let root = lowering.output(tree.root)?;
    Ok(Query { shared, root, estimates: lowering.estimates.into() })
}

struct Lowering {
    columns: Columns,
    shared_types: Vec<Vec<DataType>>,
    scans: u32,
    estimates: HashMap<TableRef, TableEstimate>,
}

/// The column at each position.
#[derive(Clone, PartialEq)]
struct Layout(Vec<Column>);

struct Lowered {
    relation: Relation,
    layout: Layout,
}

impl Layout {
    fn position(&self, column: Column) -> Result<usize> {
        let position = self.0.iter().position(|&other| other == column);
        position.ok_or_else(|| ErrorKind::Internal.with("the plan reads a column that is out of its reach"))
    }

    fn positions(&self, columns: &[Column]) -> Result<Vec<usize>> {
        columns.iter().map(|&column| self.position(column)).collect()
    }

    fn place(&self, expression: &mut Expression) -> Result<()> {
        if let Some(column) = expression.identity() {
            *expression = Expression::column(self.position(column)?, expression.data_type.clone());
        }
        pack_long_list(expression);
        expression.operands.iter_mut().try_for_each(|operand| self.place(operand))
    }

    fn placed(&self, mut expression: Expression) -> Result<Expression> {
        self.place(&mut expression).map(|()| expression)
    }

    fn sort_keys(&self, keys: &[SortKey]) -> Result<Vec<SortKey>> {
        keys.iter().map(|key| Ok(SortKey { column: self.position(Column(key.column))?, ..*key })).collect()
    }

    fn place_call(&self, call: &mut AggregateCall) -> Result<()> {
        call.order = self.sort_keys(&call.order)?;
        call.arguments.iter_mut().chain(&mut call.filter).try_for_each(|argument| self.place(argument))
    }

    fn kept(&self, needed: &ColumnSet) -> Vec<Column> {
        self.0.iter().copied().filter(|column| needed.contains(column)).unique().collect()
    }
}

impl Lowering {
    fn output(&mut self, output: Output) -> Result<Relation> {
        let lowered = self.node(output.node, &output.columns.iter().copied().collect())?;
        Ok(self.pick(lowered, output.columns)?.relation)
    }

    /// Exactly `columns`, in that order.
    fn pick(&self, input: Lowered, columns: Vec<Column>) -> Result<Lowered> {
        let layout = Layout(columns);
        if layout == input.layout {
            return Ok(input);
        }
        let positions = input.layout.positions(&layout.0)?;
        fn picked<T: Clone>(items: &[T], positions: &[usize]) -> Vec<T> {
            positions.iter().map(|&position| items[position].clone()).collect()
        }
        let repeats = !positions.iter().all_unique();
        let relation = match input.relation {
            Relation::Scan(scan) if !repeats => {
                Relation::Scan(Scan { output: picked(&scan.output, &positions), ..scan })
            }
            Relation::Join(join) if !repeats => {
                Relation::Join(Box::new(Join { output: picked(&join.output, &positions), ..*join }))
            }
            Relation::Project { input, columns } if !repeats => {
                Relation::Project { input, columns: picked(&columns, &positions) }
            }
            relation => {
                let types = self.columns.types_of(&layout.0);
                let columns = positions
                    .into_iter()
                    .zip(types)
                    .map(|(position, data_type)| Expression::column(position, data_type));
                Relation::Project { input: Box::new(relation), columns: columns.collect() }
            }
        };
        Ok(Lowered { relation, layout })
    }

    /// Emits those of `needed` that `node` has, and no others.
    fn node(&mut self, node: Node, needed: &ColumnSet) -> Result<Lowered> {
        let lowered = self.operator(node, needed)?;
        let kept = lowered.layout.kept(needed);
        self.pick(lowered, kept)
    }

    fn operator(&mut self, node: Node, needed: &ColumnSet) -> Result<Lowered> {
        let mut below = node.operator.reads();
        if !matches!(node.operator, Operator::Aggregate { .. }) {
            below.extend(needed);
        }
        match node.operator {
            Operator::Read { source, columns } => self.read(source, columns),
            Operator::Join { .. } => self.join(node, needed),
            Operator::Union(_) | Operator::Recursion { .. } => self.union(node),
            Operator::Window { .. } => self.window(node, &below),
            Operator::InBlocks(_) => self.in_blocks(node, needed),
            Operator::LimitBy(_) => self.limit_by(node, needed),
            _ => {
                let (operator, [input]) = node.into_parts();
                let input = self.node(input, &below)?;
                self.unary(operator, input, needed)
            }
        }
    }

    fn read(&mut self, source: Source, columns: Vec<(Column, usize)>) -> Result<Lowered> {
        let (mut layout, positions): (Vec<_>, Vec<_>) = columns.iter().copied().unzip();
        let relation = match source {
            Source::Table(table) => {
                self.scans += 1;
                let unknown = || TableEstimate { rows: table.estimated_rows(), columns: HashMap::new() };
                table.add_estimates(
                    &positions,
                    self.estimates.entry(table.name.clone()).or_insert_with(unknown),
                );
                Relation::Scan(Scan {
                    source: SourceId(self.scans - 1),
                    table: table.name.clone(),
                    files: table.files.clone(),
                    columns: positions.iter().map(|&position| table.columns[position].clone()).collect(),
                    filter: None,
                    output: (0..layout.len()).collect(),
                })
            }
            Source::Rows(rows) => {
                let arrays = positions.iter().map(|&position| rows.column(position).clone()).collect();
                Relation::Values(Rows(batch_of(
                    &schema_of(self.columns.types_of(&layout)),
                    arrays,
                    rows.num_rows(),
                )?))
            }
            Source::Series { start, step, count } => {
                layout.resize_with(1, || self.columns.add(DataType::Int64));
                Relation::Series { start, step, count }
            }
            Source::Shared(id) => {
                let types = self.shared_types[id.0].clone();
                layout = types.iter().map(|data_type| self.columns.add(data_type.clone())).collect();
                columns.iter().for_each(|&(column, position)| layout[position] = column);
                Relation::Shared { id, types }
            }
            Source::PreviousRound => Relation::PreviousRound { types: self.columns.types_of(&layout) },
        };
        Ok(Lowered { relation, layout: Layout(layout) })
    }

    fn unary(&mut self, operator: Operator, input: Lowered, needed: &ColumnSet) -> Result<Lowered> {
        let Lowered { relation, layout } = input;
        let relation = match operator {
            Operator::Filter(conditions) => filter(relation, layout.placed(scalar::all(conditions))?),
            Operator::Sort(keys) => {
                Relation::Sort { input: Box::new(relation), keys: layout.sort_keys(&keys)?, limit: None }
            }
            Operator::Barrier(Passage::Opaque) => {
                Relation::Barrier { input: Box::new(relation), open: Vec::new() }
            }
            Operator::Barrier(Passage::OfRowPolicy | Passage::OpenColumns) => {
                let open = layout.0.iter().positions(|&column| self.columns.is_open(column)).collect();
                Relation::Barrier { input: Box::new(relation), open }
            }
            Operator::Barrier(Passage::Free | Passage::OfMasks) => relation,
            Operator::Limit { skip, fetch } => limit(relation, skip, fetch),
            Operator::Map(added) => return self.map(Lowered { relation, layout }, added, needed),
            Operator::Unnest(lists) => return self.unnest(Lowered { relation, layout }, lists, needed),
            Operator::Expand(added) => {
                let mut kept = layout.kept(needed);
                let projection = |copy: usize| {
                    crossdock_expression::check_for_stop()?;
                    let values = added.iter().map(|(_, values)| values[copy].clone());
                    self.columns
                        .values(&kept)
                        .into_iter()
                        .chain(values)
                        .map(|value| layout.placed(value))
                        .collect()
                };
                let projections = (0..added[0].1.len()).map(projection).collect::<Result<_>>()?;
                kept.extend(added.iter().map(|(column, _)| column));
                return Ok(Lowered {
                    relation: Relation::Expand { input: Box::new(relation), projections },
                    layout: Layout(kept),
                });
            }
            Operator::Aggregate { keys, calls } => {
                let (results, mut calls): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
                calls.iter_mut().try_for_each(|call| layout.place_call(call))?;
                let aggregate = Aggregate {
                    input: relation,
                    keys: layout.positions(&keys)?,
                    calls,
                    phase: AggregatePhase::Complete,
                };
                return Ok(Lowered {
                    relation: Relation::Aggregate(Box::new(aggregate)),
                    layout: Layout([keys, results].concat()),
                });
            }
            _ => unreachable!("the other operators are lowered with their inputs"),
        };
        Ok(Lowered { relation, layout })
    }

    fn unnest(
        &mut self,
        input: Lowered,
        added: Vec<(Column, Expression)>,
        needed: &ColumnSet,
    ) -> Result<Lowered> {
        let first = input.layout.kept(needed).len();
        let (mut lists, mut series, mut ordinal) = (Vec::new(), Vec::new(), None);
        let (mut computed, mut casts) = (Vec::new(), Vec::new());
        for (column, list) in added {
            let position = first + computed.len();
            match list.data_type {
                DataType::List(_) => lists.push(position),
                _ => ordinal = Some(position),
            }
            let arguments = series_arguments(&list).filter(|_| !list.is_volatile());
            let Some([start, stop, step]) = arguments else {
                computed.push((column, list));
                continue;
            };
            let element = self.columns.add(start.data_type.clone());
            casts.push((column, scalar::cast(self.columns.value(element), self.columns.type_of(column))));
            let data_type = list_of(start.data_type.clone());
            computed.push((
                element,
                scalar::call(SERIES_PART, vec![start, stop.clone(), step.clone()], data_type),
            ));
            computed.extend([stop, step].map(|value| (self.columns.add(value.data_type.clone()), value)));
            series.push(SeriesColumns { list: position, stop: position + 1, step: position + 2 });
        }
        let Lowered { relation, layout } = self.map(input, computed, needed)?;
        let rows = Lowered {
            relation: Relation::Unnest { input: Box::new(relation), lists, series, ordinal },
            layout,
        };
        if casts.is_empty() { Ok(rows) } else { self.map(rows, casts, needed) }
    }

    /// The needed columns of `input`, then the added ones.
    fn map(&self, input: Lowered, added: Vec<(Column, Expression)>, needed: &ColumnSet) -> Result<Lowered> {
        let kept = input.layout.kept(needed);
        let (added, values): (Vec<_>, Vec<_>) = added.into_iter().unzip();
        let columns =
            self.columns.values(&kept).into_iter().chain(values).map(|value| input.layout.placed(value));
        let relation = Relation::Project { columns: columns.try_collect()?, input: Box::new(input.relation) };
        Ok(Lowered { relation, layout: Layout([kept, added].concat()) })
    }

    fn union(&mut self, node: Node) -> Result<Lowered> {
        let (Operator::Union(columns) | Operator::Recursion { columns, .. }) = &node.operator else {
            unreachable!("only unions and recursions come here");
        };
        let layout = Layout(node.operator.defines());
        let inputs = node.inputs.into_iter().enumerate().map(|(index, node)| {
            self.output(Output { node, columns: columns.iter().map(|(_, sources)| sources[index]).collect() })
        });
        let mut inputs: Vec<_> = inputs.try_collect()?;
        let relation = match node.operator {
            Operator::Recursion { distinct, may_repeat, ordinal, .. } => {
                Relation::Recursion(Box::new(Recursion {
                    may_repeat,
                    step: inputs.remove(1),
                    seed: inputs.remove(0),
                    distinct,
                    is_numbered: ordinal.is_some(),
                }))
            }
            _ => Relation::Union(inputs),
        };
        Ok(Lowered { relation, layout })
    }

    fn limit_by(&mut self, node: Node, needed: &ColumnSet) -> Result<Lowered> {
        let (Operator::LimitBy(columns), [input, counts]) = node.into_parts() else {
            unreachable!("only limits come here");
        };
        let Lowered { relation, layout } = self.node(input, needed)?;
        let counts = Box::new(self.output(Output { node: counts, columns: columns.into() })?);
        Ok(Lowered { relation: Relation::LimitBy { input: Box::new(relation), counts }, layout })
    }

    fn in_blocks(&mut self, node: Node, needed: &ColumnSet) -> Result<Lowered> {
        let (Operator::InBlocks(columns), [input, body]) = node.into_parts() else {
            unreachable!("only blocks come here");
        };
        let input = Box::new(self.output(Output { node: input, columns })?);
        let Lowered { relation, layout } = self.node(body, needed)?;
        Ok(Lowered { relation: Relation::InBlocks { input, body: Box::new(relation) }, layout })
    }

    fn window(&mut self, node: Node, below: &ColumnSet) -> Result<Lowered> {
        let (Operator::Window { partition, order, calls }, [input]) = node.into_parts() else {
            unreachable!("only windows come here");
        };
        let Lowered { mut relation, mut layout } = self.node(input, below)?;
        let (partition, order) = (layout.positions(&partition)?, layout.sort_keys(&order)?);
        let ascending =
            partition.iter().map(|&column| SortKey { column, descending: false, nulls_first: false });
        let keys: Vec<_> = ascending.chain(order.iter().copied()).unique_by(|key| key.column).collect();
        if !keys.is_empty() {
            relation = Relation::Sort { input: Box::new(relation), keys, limit: None };
        }
        let (results, mut calls): (Vec<Column>, Vec<WindowCall>) = calls.into_iter().unzip();
        for call in &mut calls {
            match &mut call.function {
                WindowFunction::Aggregate(call) => layout.place_call(call)?,
                WindowFunction::Positional { arguments, .. } => {
                    arguments.iter_mut().try_for_each(|argument| layout.place(argument))?
                }
            }
        }
        layout.0.extend(results);
        Ok(Lowered {
            relation: Relation::Window(Box::new(Window { input: relation, partition, order, calls })),
            layout,
        })
    }

    fn join(&mut self, node: Node, needed: &ColumnSet) -> Result<Lowered> {
        let (Operator::Join { kind, conditions, mark, build }, [mut left, mut right]) = node.into_parts()
        else {
            unreachable!("only joins come here");
        };
        let left_columns = left.defined();
        let [left_guard, right_guard] =
            [&left_columns, &right.defined()].map(|side| guard(&conditions, side));
        let (keys, residual): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition_map(|condition| match condition.as_join_key(&left_columns) {
                Some((left, right, nulls_match)) => {
                    itertools::Either::Left((left.clone(), right.clone(), nulls_match))
                }
                None => itertools::Either::Right(condition),
            });
        let left_values = keys.iter().map(|key| guarded(&key.0, left_guard.as_ref()));
        let right_values = keys.iter().map(|key| guarded(&key.1, right_guard.as_ref()));
        let left_keys = self.columns.compute(&mut left, left_values);
        let right_keys = self.columns.compute(&mut right, right_values);
        let mut below = needed.clone();
        below.extend(left_keys.iter().chain(&right_keys));
        residual.iter().for_each(|condition| condition.add_reads(&mut below));
        let (left, right) = (self.node(left, &below)?, self.node(right, &below)?);

        let keys =
            itertools::izip!(left.layout.positions(&left_keys)?, right.layout.positions(&right_keys)?, keys)
                .map(|(left, right, (_, _, nulls_match))| JoinKey { left, right, nulls_match })
                .collect();
        let pair = Layout([left.layout.0.as_slice(), &right.layout.0].concat());
        let residual = (!residual.is_empty()).then(|| pair.placed(scalar::all(residual))).transpose()?;
        let layout = match kind {
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark => {
                Layout(left.layout.0.into_iter().chain(mark).collect())
            }
            _ => pair,
        };
        let output = (0..layout.0.len()).collect();
        let join = Join { left: left.relation, right: right.relation, kind, keys, residual, build, output };
        Ok(Lowered { relation: Relation::Join(Box::new(join)), layout })
    }
}

/// What a row must pass to match at all, and may be asked before the keys of its `side` are computed.
/// A condition that can fail is taken only if it is written before any that reads both sides.
fn guard(conditions: &[Expression], side: &ColumnSet) -> Option<Expression> {
    let leading = conditions.iter().take_while(|test| test.reads_only(side) || !test.reads_some_of(side));
    let safe = conditions[leading.clone().count()..].iter().filter(|test| safety::cannot_fail(test));
    let own = leading.chain(safe).filter(|test| test.reads_only(side) && !test.is_volatile());
    Expression::all_of(own.cloned())
}

/// A key is computed for every row, so `kind = 'number' AND value::int = other.id` would fail without this.
/// The guard stays in the residual, which drops whatever the null then matches.
fn guarded(key: &Expression, guard: Option<&Expression>) -> Expression {
    match guard.filter(|_| !safety::cannot_fail(key)) {
        Some(guard) => scalar::when(guard.clone(), key.clone(), scalar::null(&key.data_type)),
        None => key.clone(),
    }
}

fn filter(input: Relation, predicate: Expression) -> Relation {
    match input {
        // A scan may evaluate its filter more than once, first to skip data.
        Relation::Scan(scan) if scan.filter.is_none() && !predicate.is_volatile() => {
            let filter = Some(predicate.with_columns_moved(&|position| scan.output[position]));
            Relation::Scan(Scan { filter, ..scan })
        }
        input => Relation::Filter { input: Box::new(input), predicate },
    }
}

/// A sort below the limit need only keep the first rows.
fn limit(input: Relation, skip: u64, fetch: Option<u64>) -> Relation {
    match (input, fetch) {
        (input, None) if skip == 0 => input,
        (Relation::Project { input, columns }, _) => {
            Relation::Project { input: Box::new(limit(*input, skip, fetch)), columns }
        }
        (Relation::Sort { input, keys, limit: None }, Some(count)) => {
            let sort = Relation::Sort { input, keys, limit: Some(skip.saturating_add(count)) };
            if skip == 0 { sort } else { Relation::Limit { input: Box::new(sort), skip, fetch } }
        }
        (input, _) => Relation::Limit { input: Box::new(input), skip, fetch },
    }
}
