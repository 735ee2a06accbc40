//! The binder, the optimiser and the operators in one thread, over tables in memory.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Schema};
use crossdock_batch::testing::Scrambler;
use crossdock_batch::{BatchStream, flattened};
use crossdock_expression::zone_label;
use crossdock_operators::{KeyFilters, Leaves};
use crossdock_plan::{
    BATCH_ROWS, Batches, Query, Relation, Rows, Scan, SourceId, SqlType, WriteTarget, batch_of,
};
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use crossdock_sql::{
    Bound, Context, Statement, StatementKind, Table, ast, bind, data_type, identifier, parse, table_name,
};

const MEMORY_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Engine {
    context: Context,
}

/// Each cell is the text that a client would be sent.
#[derive(Debug, Default)]
pub struct Answer {
    pub names: Vec<String>,
    pub is_number: Vec<bool>,
    pub rows: Vec<Vec<Option<String>>>,
}

impl Engine {
    /// Runs queries, and just enough other statements to give them tables, views and a time zone.
    pub fn run(&mut self, sql: &str) -> Result<Answer> {
        parse(sql)?.iter().try_fold(Answer::default(), |_, statement| self.statement(statement))
    }

    fn statement(&mut self, statement: &Statement) -> Result<Answer> {
        let StatementKind::Sql(syntax) = &statement.kind else { panic!("{} is not SQL", statement.text()) };
        let (name, table) = match &**syntax {
            ast::Statement::Query(_) => return self.answer(statement),
            ast::Statement::CreateSchema { .. } => return Ok(Answer::default()),
            ast::Statement::Set(ast::Set::SetTimeZone { value, .. }) => {
                let name = value.to_string().replace('\'', "");
                self.context.time_zone = zone_label(&name);
                self.context.zone_abbreviation = crossdock_expression::zone_abbreviation(&name);
                return Ok(Answer::default());
            }
            ast::Statement::CreateView(view) => {
                (&view.name, Table::View(crossdock_sql::View::new(statement.view_text().unwrap())))
            }
            ast::Statement::CreateTable(table) if table.query.is_some() => {
                (&table.name, Table::Rows(self.query(statement)?))
            }
            ast::Statement::CreateTable(table) => {
                let field = |column: &ast::ColumnDef| {
                    Ok(Field::new(identifier(&column.name), data_type(&column.data_type)?, true))
                };
                let schema = Schema::new(table.columns.iter().map(field).collect::<Result<Vec<_>>>()?);
                (&table.name, Table::Rows(RecordBatch::new_empty(schema.into())))
            }
            ast::Statement::Insert(ast::Insert { table: ast::TableObject::TableName(name), .. }) => {
                (name, Table::Rows(self.inserted(name, statement)?))
            }
            other => panic!("the tests' engine cannot run {other}"),
        };
        self.context.tables.insert(table_name(name)?, table);
        Ok(Answer::default())
    }

    fn inserted(&mut self, name: &ast::ObjectName, statement: &Statement) -> Result<RecordBatch> {
        let Table::Rows(old) = self.context.tables[&table_name(name)?].clone() else {
            panic!("{name} is a view")
        };
        self.context.result_types = Some(
            old.columns()
                .iter()
                .map(|column| SqlType::of_stored(column.data_type().clone()).assignment())
                .collect(),
        );
        let new = self.query(statement);
        self.context.result_types = None;
        Ok(concat_batches(old.schema_ref(), [&old, &new?])?)
    }

    fn query(&self, statement: &Statement) -> Result<RecordBatch> {
        rows_of(bind(statement, &self.context)?)
    }

    fn answer(&self, statement: &Statement) -> Result<Answer> {
        let bound = bind(statement, &Context { shows_exact_numbers: true, ..self.context.clone() })?;
        let is_number = bound.column_types.iter().map(crossdock_plan::is_number).collect();
        answer(&rows_of(bound)?, is_number)
    }
}

fn rows_of(bound: Bound) -> Result<RecordBatch> {
    let types = bound.query.root.types();
    let fields =
        bound.column_names.iter().zip(types).map(|(name, data_type)| Field::new(name, data_type, true));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    Ok(concat_batches(&schema, [&execute(bound.query)?])?)
}

fn execute(query: Query) -> Result<RecordBatch> {
    /// Makes an exchange of each set of constant rows.
    fn supply(relation: &mut Relation, shared: &[RecordBatch], sources: &mut Vec<RecordBatch>) {
        let rows = match relation {
            Relation::Shared { id, .. } => shared[id.0].clone(),
            Relation::Values(Rows(rows)) => rows.clone(),
            _ => return relation.inputs_mut().into_iter().for_each(|input| supply(input, shared, sources)),
        };
        *relation = Relation::Exchange { source: SourceId(sources.len() as u32), types: relation.types() };
        sources.push(batch_of(&relation.schema(), rows.columns().to_vec(), rows.num_rows()).unwrap());
    }
    let mut results = Vec::new();
    for mut relation in query.shared.into_iter().chain([query.root]) {
        let mut sources = Vec::new();
        supply(&mut relation, &results, &mut sources);
        let batches = crossdock_operators::execute(
            &relation,
            Arc::new(ScrambledRows(sources)),
            &Resources::standalone(MEMORY_BYTES),
        )?;
        results.push(concat_batches(&relation.schema(), &flattened(batches).collect::<Result<Vec<_>>>()?)?);
    }
    Ok(results.pop().unwrap())
}

fn answer(batch: &RecordBatch, is_number: Vec<bool>) -> Result<Answer> {
    Ok(Answer {
        names: batch.schema_ref().fields().iter().map(|field| field.name().clone()).collect(),
        is_number,
        rows: crossdock_logic_test::rows_of(batch)?,
    })
}

/// Gives every batch a random encoding.
struct ScrambledRows(Vec<RecordBatch>);

impl Leaves for ScrambledRows {
    fn scan(&self, _: &Scan, _: KeyFilters) -> Result<BatchStream> {
        unreachable!("every table is in memory")
    }

    fn exchange(&self, source: SourceId, _: &[DataType]) -> Result<BatchStream> {
        let rows = self.0[source.0 as usize].clone();
        let mut scrambler = Scrambler::new((rows.get_array_memory_size() + rows.num_rows()) as u64);
        Ok(Box::new((0..rows.num_rows()).step_by(BATCH_ROWS).map(move |first| {
            Ok(scrambler.batch(&rows.slice(first, BATCH_ROWS.min(rows.num_rows() - first))))
        })))
    }

    fn write(&self, _: Batches, _: &WriteTarget) -> Result<Batches> {
        unreachable!("nothing is stored")
    }
}
