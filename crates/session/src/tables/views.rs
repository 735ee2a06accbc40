//! Makes views, and refreshes materialized ones.
//!
//! A view is kept as the text that its author wrote, and is bound anew by each query that reads it. What else
//! its meaning depends on is kept beside it, so that it means the same to every reader, or fails.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType;
use crossdock_catalog::{
    ColumnChange, ForeignCommit, NewColumn, Object, QUERY, QUERY_ENVIRONMENT, QueryEnvironment, Rewrite,
    TEMPORARY_SCHEMA, Table, TableChange, TableDefinition, Transaction, View,
};
use crossdock_coordinator::{Allowance, Pinned, planning};
use crossdock_plan::{Extension, Origin, Relation, TableColumn, TableRef, is_row, with_strings_as};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::{
    ast, check_resolutions, identifier, may_use_column, may_use_whole_row, meaning_has_changed,
};

use super::declarations::quoted;
use super::drop::reads_one_of;
use super::kinds::wrong_kind;
use super::replace::urls_of;
use super::unsupported;
use super::write::positions_of;
use crate::pg_catalog::Facts;
use crate::statement::parse_query;
use crate::{Session, Statement};

impl Session {
    pub(super) async fn create_view(
        &mut self,
        statement: &Statement,
        create: &ast::CreateView,
    ) -> Result<()> {
        if statement.parameter_count() > 0 {
            return Err(unsupported("a view that has parameters"));
        }
        check_view_options(&create.options)?;
        if !create.query.locks.is_empty() {
            return Err(unsupported("locking rows in a view"));
        }
        // As in PostgreSQL, a view of a temporary table is temporary itself.
        let read = crossdock_sql::table_references(&statement.parsed, &Default::default());
        let reads_temporaries = read.iter().any(|name| name.schema == TEMPORARY_SCHEMA);
        let name = self.place(&create.name, create.temporary || reads_temporaries)?;
        let query = statement.parsed.view_text().ok_or_else(|| unsupported("this form of CREATE VIEW"))?;
        let mut query = self.with_literals_settled(&query)?;
        let mut environment = self.check_view(&name, &query, create.or_replace).await?;
        if !create.columns.is_empty() {
            query = with_columns_renamed(&query, &environment.column_names, &create.columns);
            environment = self.check_view(&name, &query, create.or_replace).await?;
        }
        let mut names = HashSet::new();
        if let Some(name) = environment.column_names.iter().find(|name| !names.insert(*name)) {
            return Err(ErrorKind::DuplicateColumn.with(format!("column \"{name}\" is named twice")));
        }
        if name.schema != TEMPORARY_SCHEMA {
            self.note_tables_exposed_by(statement)?;
        }
        if create.materialized {
            return self.create_materialized_view(statement, &name, query, &environment).await.map(drop);
        }
        if create.or_replace && self.catalog.view(&name).is_some() {
            self.check_kind(&name, ast::ObjectType::View).await?;
            self.settle_old_views_of(&name).await?;
        }
        let comments = self.catalog.view(&name).map(|old| old.comments.clone()).unwrap_or_default();
        self.catalog.create_view(
            &name,
            View { query, environment, comments, ..View::default() },
            create.or_replace,
        )
    }

    /// The commit of a view fails if a column that it would see has been added meanwhile, unknown to its author.
    fn note_tables_exposed_by(&mut self, create: &Statement) -> Result<()> {
        for read in crossdock_sql::table_references(&create.parsed, &Default::default()) {
            let hides_later_columns = hides_later_columns(&create.parsed, &read);
            self.catalog.note_exposure(&TableRef { version: None, ..read }, hides_later_columns)?;
        }
        Ok(())
    }

    /// Binds a view's query, and notes what its meaning depends on.
    async fn check_view(&self, name: &TableRef, query: &str, replaces: bool) -> Result<QueryEnvironment> {
        let statements: Result<[Statement; 1], _> = self.parse(query.to_owned()).await?.try_into();
        let [stored] = statements.map_err(|_| unsupported("a view that is not one query"))?;
        stored.catalog_query.iter().try_for_each(|query| query.signals.refuse())?;
        let (context, pinned, _rows_charge) = self.pin_tables(&stored, Vec::new(), Facts::default()).await?;
        self.note_reads(&context);
        if context.tables.contains_key(name) && replaces {
            return Err(
                ErrorKind::InvalidArgument.with(format!("view \"{}\" would depend on itself", name.name))
            );
        }
        let named = crossdock_sql::table_references(&stored.parsed, &context);
        let bound = planning(&self.allowance(), move || crossdock_sql::bind(&stored.parsed, &context)).await;
        let (bound, _) = bound.map_err(without_position)?;
        let time_zone = Some(self.time_zone_to_store());
        let mut environment = QueryEnvironment {
            time_zone,
            column_names: bound.column_names,
            resolutions: Some(bound.resolutions),
            ..self.trust_in(&named, &pinned)
        };
        for (_, table) in pinned.iter().filter(|(name, _)| named.contains(name) && has_field_ids(name)) {
            let last = table.columns().iter().map(|column| column.field_id).max();
            environment.last_field_ids.extend(last.map(|last| (table.uuid(), last)));
        }
        for view in
            named.iter().filter(|name| self.catalog.view(name).is_some_and(|view| !view.is_external_table))
        {
            let names = self.view_columns(view).await.into_iter().flatten().map(|column| column.name);
            let in_schema = environment.columns_of_views.entry(view.schema.clone()).or_default();
            in_schema.insert(view.name.clone(), names.collect());
        }
        for node in bound.query.nodes() {
            if let Relation::Scan(scan) = node
                && named.contains(&scan.table)
                && let Some(table) = pinned.get(&scan.table).filter(|_| has_field_ids(&scan.table))
            {
                let columns = scan.columns.iter().flat_map(field_ids_of);
                environment.columns_read.entry(table.uuid()).or_default().extend(columns);
            }
        }
        Ok(environment)
    }

    /// An earlier version kept only the text of a view's query. Before a table or a view changes its columns or loses
    /// its name, each such view that may read it, materialized or not, is told what it reads now.
    pub(super) async fn settle_old_views_of(&mut self, table: &TableRef) -> Result<()> {
        if table.schema == TEMPORARY_SCHEMA || !self.catalog.contains(table) {
            return Ok(());
        }
        self.settle_old_views(vec![table.clone()]).await
    }

    /// The same for several relations, which are not settled themselves. A change also shows through the old views above it.
    pub(super) async fn settle_old_views(&mut self, mut changed: Vec<TableRef>) -> Result<()> {
        let mut others = self.catalog.views_without_environment().await?;
        others.retain(|(name, _)| !changed.contains(name));
        let allowance = self.allowance();
        let mut affected = Vec::new();
        while !changed.is_empty() {
            let readers: Vec<_> =
                others.extract_if(.., |(_, query)| reads_one_of(&changed, query, &allowance)).collect();
            changed = readers.iter().map(|(name, _)| name.clone()).collect();
            affected.extend(readers);
        }
        for (name, query) in affected {
            let check = async {
                let owner = self.session_of_owner(&name)?;
                owner.as_ref().unwrap_or(self).check_view(&name, &query, false).await
            };
            match check.await {
                // Its author's time zone, and whom its author trusted, cannot be learned now.
                Ok(found) => {
                    let environment = QueryEnvironment {
                        time_zone: None,
                        placements: Default::default(),
                        column_names: Vec::new(),
                        ..found
                    };
                    self.catalog.set_environment(&name, environment).await?;
                }
                Err(error) if error.kind.retry_may_help() && error.kind != ErrorKind::Corrupt => {
                    return Err(error.context("cannot check a view of an earlier version that reads it"));
                }
                // A view that fails already is left as it is.
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// The same for a change that another Iceberg tool is about to commit.
    pub async fn prepare_for_commit(self, table: &TableRef, commit: &ForeignCommit) -> Result<()> {
        if commit.changes_columns() { self.prepare_for_change(table).await } else { Ok(()) }
    }

    /// The same for a table that such a tool is about to drop or rename.
    pub async fn prepare_for_change(mut self, table: &TableRef) -> Result<()> {
        self.settle_old_views_of(table).await?;
        self.catalog.commit().await
    }

    /// For a `column` that is being added to `table`, which is called `name`.
    pub(super) async fn note_wider_rows(
        &mut self,
        name: &TableRef,
        table: &Table,
        column: &str,
    ) -> Result<()> {
        let object = Object::relation(name);
        if self.catalog.controls_rows_of(&object) {
            return Ok(());
        }
        let allowance = self.allowance();
        for view in self.catalog.all_views().await? {
            if may_name(&view.query, name) && may_see_added_column(&view, name, table, column, &allowance)? {
                return self.catalog.note_changed_rows(&object);
            }
        }
        self.catalog.note_unseen_column(name)
    }

    /// A materialized view is a table that remembers its query. Returns the number of its rows.
    async fn create_materialized_view(
        &mut self,
        statement: &Statement,
        name: &TableRef,
        query: String,
        environment: &QueryEnvironment,
    ) -> Result<u64> {
        let mut definition = self.table_for(&statement.with_query(parse_query(&query)?)?).await?;
        let environment = serde_json::json!(environment).to_string();
        definition.properties =
            HashMap::from([(QUERY.to_owned(), query), (QUERY_ENVIRONMENT.to_owned(), environment)]);
        self.catalog.create_table(name, &definition)?;
        self.refresh(statement, name).await
    }

    /// A table that has the columns of a stored query.
    async fn table_for(&self, source: &Statement) -> Result<TableDefinition> {
        let found = self.describe_query(source, Vec::new(), None).await.map_err(without_position)?;
        let columns = found.column_names.into_iter().zip(found.sql_types);
        let columns = columns.map(|(name, sql_type)| NewColumn::new(name, sql_type));
        Ok(TableDefinition { columns: columns.collect(), ..TableDefinition::default() })
    }

    pub(super) async fn refresh(&mut self, statement: &Statement, name: &TableRef) -> Result<u64> {
        let table = self.table(name).await?;
        let query = table
            .properties()
            .get(QUERY)
            .ok_or_else(|| wrong_kind(name, ast::ObjectType::Table, ast::ObjectType::MaterializedView))?;
        let environment = table.properties().get(QUERY_ENVIRONMENT).map(|json| serde_json::from_str(json));
        let damaged =
            |error| ErrorKind::Corrupt.with(format!("{QUERY_ENVIRONMENT} of {name} is damaged: {error}"));
        let environment: QueryEnvironment = environment.transpose().map_err(damaged)?.unwrap_or_default();
        let mut source = statement.with_query(parse_query(query)?)?;
        source.zone_of_literals.clone_from(&environment.time_zone);
        source.environment = Some(environment.clone().into());
        let (handle, _deadline) = self.begin_query(statement)?;
        let mut widenings = Vec::new();
        let plan = handle.attend(async {
            let owner = self.session_of_owner(name)?;
            if owner.is_some() {
                handle.make_confidential();
            }
            let reader = owner.as_ref().unwrap_or(self);
            let bind = async {
                let result = reader.table_for(&source).await?;
                check_result_fits(name, &table, &environment, &result)?;
                widenings = wider_modifiers(&table, result);
                let types = table.columns().iter().map(|column| column.assignment()).collect();
                let (bound, pinned) = reader.bind(&handle, &source, Vec::new(), Some(types)).await?;
                check_resolutions(name, environment.resolutions.as_ref(), &bound.resolutions)?;
                check_columns_read(name, &environment, &pinned).map(|()| (bound, pinned))
            };
            let (bound, pinned) = match bind.await {
                Err(error) if owner.is_some() => return Err(reader.error_for_client(error, &source).await),
                bound => bound?,
            };
            let reads = reader.reads.lock().clone();
            let is_confidential = owner.is_some() && !reader.are_open_to_client(&reads).await;
            Ok((bound, pinned, reader.untrusted_placers_among(&reads, &source), is_confidential))
        });
        let (bound, pinned, placers, is_confidential) = plan.await.map_err(without_position)?;
        // From here on an error may quote rows that only the owner may read.
        if is_confidential {
            handle.withhold_error();
        }
        if !widenings.is_empty() {
            self.catalog.alter_table(name, widenings).await?;
        }
        let given = positions_of(&[], table.columns())?;
        let written = self.write(handle, name, &table, &given, bound.query, pinned).await;
        let append = written.map_err(|error| if is_confidential { error.withheld() } else { error })?;
        self.catalog.pass_on_placers(name, placers)?;
        self.catalog.replace(append, urls_of(&table.data_files(None).await?), Rewrite::Exclusive)
    }
}

/// Rules out most queries without parsing them. `U&"..."` can spell any name.
pub(super) fn may_name(query: &str, table: &TableRef) -> bool {
    let query = query.to_ascii_lowercase();
    query.contains("u&\"") || query.contains(&table.name.to_ascii_lowercase().replace('"', "\"\""))
}

/// Whether a view's query sees no column that is added to `read`, provided that it was written for that very table.
fn hides_later_columns(view: &crossdock_sql::Statement, read: &TableRef) -> bool {
    has_field_ids(read) && view.query().is_some_and(|query| !may_use_whole_row(query, &read.name))
}

fn may_see_added_column(
    view: &View,
    name: &TableRef,
    table: &Table,
    column: &str,
    allowance: &Allowance,
) -> Result<bool> {
    let mut charge = allowance.nothing();
    let parsed = match crossdock_sql::parse_stored_query(&view.query, |bytes| charge.resize(bytes)) {
        // Nobody can read such a view.
        Err(error) if error.kind == ErrorKind::Syntax => return Ok(false),
        parsed => parsed?,
    };
    let is_written_for_it = view.environment.last_field_ids.contains_key(&table.uuid());
    let is_shown = crossdock_sql::table_references(&parsed, &Default::default()).into_iter().any(|read| {
        let is_hidden = is_written_for_it && hides_later_columns(&parsed, &read);
        !is_hidden && TableRef { version: None, ..read } == *name
    });
    Ok(is_shown && parsed.query().is_none_or(|query| may_use_column(query, &name.name, column)))
}

/// A position would count from the start of the view's query, not of the statement.
fn without_position(error: Error) -> Error {
    Error { position: None, ..error }
}

/// An earlier version has the columns that it had, and files number theirs anew at each listing.
fn has_field_ids(table: &TableRef) -> bool {
    table.version.is_none() && !matches!(table.origin, Origin::Files(_))
}

/// Of a column and of each member at any depth, by its name. The parts of a member's name have zero bytes between them.
fn field_ids_of(column: &TableColumn) -> Vec<(String, i32)> {
    let members = column.children.iter().flat_map(field_ids_of);
    let members = members.map(|(name, id)| (format!("{}\0{name}", column.name), id));
    members.chain([(column.name.clone(), column.field_id)]).collect()
}

/// Fails if a name that the view's query reads has passed to another column of the same table.
pub(crate) fn check_columns_read(
    view: &TableRef,
    environment: &QueryEnvironment,
    pinned: &Pinned,
) -> Result<()> {
    for (_, table) in pinned.iter().filter(|(name, _)| has_field_ids(name)) {
        let Some(read) = environment.columns_read.get(&table.uuid()) else { continue };
        let mut present = table.columns().iter().flat_map(field_ids_of);
        if present.any(|(name, id)| read.get(&name).is_some_and(|&then| then != id)) {
            return Err(meaning_has_changed(view));
        }
    }
    Ok(())
}

/// For each table or view that has gained columns since a stored query was written, their names.
pub(crate) fn columns_added_since(
    environment: &QueryEnvironment,
    pinned: &Pinned,
    catalog: &Transaction,
) -> Vec<(TableRef, HashSet<String>)> {
    let to_tables = pinned.iter().filter(|(name, _)| has_field_ids(name)).filter_map(|(name, table)| {
        let last = *environment.last_field_ids.get(&table.uuid())?;
        let added = table.columns().iter().filter(|column| column.field_id > last);
        Some((name.clone(), added.map(|column| column.name.clone()).collect()))
    });
    let mut added: Vec<_> = to_tables.collect();
    for (schema, views) in &environment.columns_of_views {
        for (name, seen) in views.iter().filter(|(_, seen)| !seen.is_empty()) {
            let name = TableRef::current(schema, name);
            // In PostgreSQL, a view can be replaced only by one that begins with the same columns.
            if let Some(view) = catalog.view(&name)
                && let Some(later) = view.environment.column_names.strip_prefix(&seen[..])
            {
                added.push((name, later.iter().cloned().collect()));
            }
        }
    }
    added
}

/// Fails unless each column of `result` is the one that the materialized view keeps in its place, and loses nothing there.
fn check_result_fits(
    name: &TableRef,
    table: &Table,
    environment: &QueryEnvironment,
    result: &TableDefinition,
) -> Result<()> {
    let result = result.stored_columns()?;
    let fits = result.len() == table.columns().len()
        && result.iter().zip(table.columns()).enumerate().all(|(position, (new, kept))| {
            // The view's own column may have been renamed since.
            let first_name = environment.column_names.get(position).unwrap_or(&kept.name);
            (new.field_id, &new.name) == (kept.field_id, first_name)
                && is_kept_exactly(&new.input_type(), &kept.input_type())
        });
    if fits {
        return Ok(());
    }
    let message = format!("the query of materialized view {name} no longer gives the columns that it has");
    Err(ErrorKind::TypeMismatch.with(message).with_hint("Drop the view, and create it again."))
}

/// A materialized view follows a source whose column has been given a greater length, or more digits of a second.
fn wider_modifiers(table: &Table, result: TableDefinition) -> Vec<TableChange> {
    let outgrown = table.columns().iter().zip(result.columns).filter(|(kept, new)| {
        kept.sql_type.modifier.is_some_and(|modifier| !modifier.holds(new.sql_type.modifier))
            && kept.input_type() == new.sql_type.lowered()
    });
    outgrown
        .map(|(kept, new)| TableChange::Column {
            name: kept.name.clone(),
            change: ColumnChange::Retype(new.sql_type),
        })
        .collect()
}

/// A number that is too large is an error when it is written, so only digits after the point can be lost.
fn is_kept_exactly(from: &DataType, to: &DataType) -> bool {
    let scale = |number: &DataType| match number {
        DataType::Decimal128(_, scale) => Some(*scale),
        _ => number.is_integer().then_some(0),
    };
    let has_alike_parts = match (from, to) {
        (DataType::List(from), DataType::List(to)) => is_kept_exactly(from.data_type(), to.data_type()),
        // An earlier version named the members of a row `c0`, `c1` and so on.
        (DataType::Struct(new), DataType::Struct(kept)) if is_row(from) && new.len() == kept.len() => {
            new.iter().zip(kept).all(|(new, kept)| {
                (new.name() == kept.name() || !is_row(to))
                    && is_kept_exactly(new.data_type(), kept.data_type())
            })
        }
        _ => false,
    };
    from == to
        || has_alike_parts
        // An earlier version made text of a `char`.
        || with_strings_as(from, &|_| DataType::Utf8View) == *to
        // Its `current_time` was a `time`.
        || Extension::of(from) == Some(Extension::TimeTz) && matches!(to, DataType::Time64(_))
        || matches!((from, to), (DataType::Float32, DataType::Float64))
        || scale(from).zip(scale(to)).is_some_and(|(from, to)| from <= to)
}

/// Takes a query's columns by name if it can, since `*` gives them other positions once a column is dropped.
fn with_columns_renamed(query: &str, old: &[String], new: &[ast::ViewColumnDef]) -> String {
    let new: Vec<_> = new.iter().map(|column| quoted(&identifier(&column.name))).collect();
    if new.len() > old.len() || old.iter().collect::<HashSet<_>>().len() < old.len() {
        return format!("SELECT * FROM (\n{query}\n) AS renamed ({})", new.join(", "));
    }
    let items = old.iter().map(|name| quoted(name)).enumerate();
    let items: Vec<_> =
        items.map(|(index, name)| format!("renamed.{name} AS {}", new.get(index).unwrap_or(&name))).collect();
    format!("SELECT {} FROM (\n{query}\n) AS renamed", items.join(", "))
}

/// Every view is a security barrier that reads with its owner's rights. An option that asks for more is refused.
fn check_view_options(options: &ast::CreateTableOptions) -> Result<()> {
    let ast::CreateTableOptions::With(options) = options else { return Ok(()) };
    let is_obeyed = |option: &ast::SqlOption| {
        let ast::SqlOption::KeyValue { key, value } = option else { return false };
        let is_off = matches!(value.to_string().to_ascii_lowercase().trim_matches('\''), "false" | "off");
        identifier(key) == "security_barrier" || identifier(key) == "security_invoker" && is_off
    };
    let refused = options.iter().find(|option| !is_obeyed(option));
    refused.map_or(Ok(()), |option| Err(unsupported(format_args!("the option {option} of a view"))))
}
