//! Statements that reach outside the cluster: its connections, external tables, exports, and writes to
//! other parties' catalogs.
//!
//! Only an external table is part of the session's transaction. The others commit by themselves.

use arrow::datatypes::DataType;
use crossdock_catalog::{
    AttachedAppend, AttachedCatalog, Connection, ConnectionKind, Object, Privilege, View,
};
use crossdock_coordinator::{Pinned, QueryHandle};
use crossdock_plan::{Extension, Origin, Query, Relation, TableColumn, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::{
    Bound, ConnectionChange, ConnectionStatement, Export, READ_FILES, any_table_name, ast, identifier,
};
use crossdock_storage::with_outage_patience;
use datafusion_common::ScalarValue;
use uuid::Uuid;

use super::declarations::{literal, quoted, renumbered};
use super::write::{Insertion, run_for_files, writing};
use super::{definition, unsupported};
use crate::query::OUTAGE_PATIENCE;
use crate::statement::parse_expression;
use crate::{Outcome, Role, Session, Statement, copy, keep_column_histories};

/// The attached catalog that a statement changes, and the table or the schema in it.
pub(crate) fn attached_target(statement: &Statement) -> Option<(String, TableRef)> {
    let name = match statement.syntax()? {
        ast::Statement::Insert(ast::Insert { table: ast::TableObject::TableName(name), .. }) => name.clone(),
        ast::Statement::CreateTable(create) if !create.external => create.name.clone(),
        ast::Statement::Drop { object_type: ast::ObjectType::Table, names, .. } if names.len() == 1 => {
            names[0].clone()
        }
        ast::Statement::CreateSchema { schema_name: ast::SchemaName::Simple(name), .. } => {
            ast::ObjectName([&name.0[..], &[ast::ObjectNamePart::Identifier("".into())]].concat())
        }
        _ => return None,
    };
    let name = any_table_name(&name);
    let Origin::Catalog(catalog) = &name.origin else { return None };
    Some((catalog.clone(), name))
}

impl Statement {
    /// The query whose rows an export writes.
    pub(crate) fn with_query_of(&self, export: &Export) -> Result<Self> {
        let mut source = export.source.clone();
        copy::select_from_table(&mut source)?;
        let ast::CopySource::Query(query) = source else { return Err(unsupported("this form of COPY")) };
        self.with_query(*query)
    }
}

impl Session {
    pub(crate) fn is_administrator(&self) -> bool {
        self.user.role == Role::Administer
    }

    /// These never enter the query history, since their text may hold secrets.
    pub(crate) async fn change_connection(&mut self, statement: &ConnectionStatement) -> Result<Outcome> {
        let catalog = self.database.users().catalog_for(&self.user, Role::Administer)?;
        self.permit_change()?;
        let name = &statement.name;
        let kind = match statement.kind {
            "CREDENTIAL" => ConnectionKind::Credential,
            "LOCATION" => ConnectionKind::Location,
            _ => ConnectionKind::Catalog,
        };
        let verb = match &statement.change {
            ConnectionChange::Create { url, options, or_replace, if_not_exists } => {
                let options =
                    options.iter().map(|(name, value)| (name.clone(), value.reveal().to_owned())).collect();
                let connection = Connection { kind, name: name.clone(), url: url.clone(), options };
                let outcome = catalog.create_connection(connection, *or_replace).await;
                self.unless_it_exists(*if_not_exists, outcome).map(|_| "CREATE")?
            }
            ConnectionChange::Drop { if_exists } => {
                catalog.drop_connection(kind, name, *if_exists).await.map(|()| "DROP")?
            }
        };
        self.warnings.extend(catalog.void_locations().iter().map(|name| {
            format!("location \"{name}\" was saved under another cluster secret, and until it is replaced or dropped only administrators may use locations")
        }));
        let tag = format!("{verb} {}", statement.kind);
        tracing::info!(by = %self.user.name, name, change = tag, "changed a connection");
        self.changed(tag)
    }

    /// It is kept as a view of `read_files`, so each query lists the files anew, with its own user's rights.
    pub(super) async fn create_external_table(&mut self, create: &ast::CreateTable) -> Result<()> {
        let name = self.place(&create.name, create.temporary)?;
        if !create.constraints.is_empty() {
            return Err(unsupported("a constraint on an external table"));
        }
        if create.or_replace {
            self.check_kind(&name, ast::ObjectType::Table).await?;
        }
        let mut arguments = vec![literal(create.location.as_deref().unwrap_or_default())];
        if let ast::CreateTableOptions::With(options) = &create.table_options {
            arguments.extend(options.iter().filter_map(|option| match option {
                ast::SqlOption::KeyValue { key, value } => {
                    Some(format!("{} => {}", quoted(&identifier(key)), literal(&text_of(value)?)))
                }
                _ => None,
            }));
        }
        if !create.columns.is_empty() {
            let columns = create.columns.iter().map(external_column).collect::<Result<Vec<_>>>()?;
            arguments.push(format!("columns => {}", literal(&columns.join(", "))));
        }
        let query = format!("SELECT * FROM {READ_FILES}({})", arguments.join(", "));
        for statement in self.parse(query.clone()).await? {
            let described = self.describe(&statement, Vec::new()).await;
            described.map_err(|error| crossdock_protocol::Error { position: None, ..error })?;
        }
        self.catalog.create_view(
            &name,
            View { query, is_external_table: true, ..View::default() },
            create.or_replace,
        )
    }

    pub(crate) async fn export(&mut self, statement: &Statement, export: &Export) -> Result<Outcome> {
        self.permit_change()?;
        self.catalog.require(Privilege::Create, &Object::own_catalog())?;
        let statement = statement.with_query_of(export)?;
        let statement = self.qualify(&statement);
        let (handle, _deadline) = self.begin_query(&statement)?;
        let plan = handle.attend(async {
            let (Bound { query, column_names, .. }, pinned) =
                self.bind(&handle, &statement, Vec::new(), None).await?;
            let columns = columns_to_export(&column_names, &query.root)?;
            let catalog = self.database.coordinator().catalog();
            let begin = catalog.begin_export(&export.url, &export.options, columns, self.is_administrator());
            let files = with_outage_patience(OUTAGE_PATIENCE, Box::pin(begin)).await?;
            Ok((Query { root: writing(query.root, files.target(), Vec::new()), ..query }, pinned, files))
        });
        let (query, pinned, files) = plan.await?;
        let written = run_for_files(handle, query, pinned).await?;
        let rows: u64 = written.iter().map(|file| file.rows).sum();
        self.require_again(Privilege::Create, &Object::own_catalog())?;
        self.user = self.database.users().refresh(&self.user)?;
        let finish = Box::pin(files.finish(written, &self.catalog, self.is_administrator()));
        crossdock_catalog::commit_unless(self.interruption(), with_outage_patience(OUTAGE_PATIENCE, finish))
            .await?;
        self.changed(format!("COPY {rows}"))
    }

    pub(crate) async fn change_attached(
        &mut self,
        statement: &Statement,
        catalog: &str,
        name: &TableRef,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        self.permit_change()?;
        let table = Object::relation(name);
        self.catalog.forget_rights_if_schema_replaced(name).await?;
        match statement.syntax() {
            Some(ast::Statement::Insert(_)) => {
                self.require_on_attached(Privilege::Insert, catalog, name).await
            }
            Some(ast::Statement::CreateTable(_)) => self.catalog.require_creation(&table),
            Some(ast::Statement::CreateSchema { .. }) => self.catalog.require_creation(&table.parent()),
            _ => self.require_on_attached(Privilege::Alter, catalog, name).await,
        }?;
        let catalog = self.database.coordinator().catalog().attached(catalog)?;
        let tag = match statement.syntax() {
            Some(ast::Statement::Insert(insert)) if !insert.overwrite && insert.on.is_none() => {
                format!("INSERT 0 {}", self.insert_attached(statement, insert, &catalog, parameters).await?)
            }
            Some(ast::Statement::CreateTable(create)) if !create.or_replace && !create.temporary => {
                let outcome = self.create_attached(statement, create, &catalog, name, parameters).await;
                if let Ok((uuid, _)) = outcome {
                    let owned = match uuid.is_nil() {
                        true => Err(ErrorKind::Unsupported.with("the catalog gave it no UUID to know it by")),
                        false => self.catalog.own_attached(&table, Some(uuid)).await,
                    };
                    self.warnings.extend(warning_of_no_owner(owned, &table));
                }
                match self.unless_it_exists(create.if_not_exists, outcome)? {
                    Some((_, rows)) if create.query.is_some() => format!("SELECT {rows}"),
                    _ => "CREATE TABLE".into(),
                }
            }
            Some(ast::Statement::CreateSchema {
                if_not_exists,
                or_replace: false,
                with: None,
                options: None,
                default_collate_spec: None,
                clone: None,
                schema_name: _,
            }) => {
                let outcome = self.create_attached_schema(&catalog, name).await;
                self.unless_it_exists(*if_not_exists, outcome).map(|_| "CREATE SCHEMA".into())?
            }
            Some(ast::Statement::Drop { if_exists, purge: false, temporary: false, table: None, .. }) => {
                // A table that the catalog cannot load may still be dropped.
                let found = catalog.uuid_of(name).await.ok().flatten();
                self.keep_histories_of_attached(name).await?;
                match catalog.drop_table(name).await {
                    Err(error) if !(*if_exists && error.kind == ErrorKind::UndefinedTable) => {
                        return Err(error);
                    }
                    _ => {
                        self.catalog.unpin(name);
                        self.catalog.forget_rights_on(&table, found).await?;
                        "DROP TABLE".into()
                    }
                }
            }
            _ => return Err(unsupported("in another catalog, this form of the statement")),
        };
        tracing::info!(user = %self.user.name, change = tag, "changed another catalog");
        self.changed(tag)
    }

    /// Loading another party's table is dear, so this does nothing unless a view reads it.
    async fn keep_histories_of_attached(&self, name: &TableRef) -> Result<()> {
        let table = Object::relation(name).to_string();
        let views = self.catalog.views_of_all_users().await?;
        if !views.iter().any(|view| view.environment.placements.contains_key(&table)) {
            return Ok(());
        }
        let mut apart = self.catalog.outside().transaction();
        keep_column_histories(&mut apart, std::slice::from_ref(name)).await?;
        apart.commit().await
    }

    /// An administrator gains nothing by owning a schema, so theirs goes by its name alone.
    async fn create_attached_schema(&mut self, catalog: &AttachedCatalog, name: &TableRef) -> Result<()> {
        let schema = Object::relation(name).parent();
        let mark = catalog.create_namespace(&name.schema, !self.is_administrator()).await?;
        let own = async {
            if mark.is_some() && catalog.uuid_of_namespace(&name.schema).await? != mark {
                return Err(
                    ErrorKind::Unsupported.with("the catalog did not keep the property by which we know it")
                );
            }
            self.catalog.own_attached(&schema, mark).await
        };
        let warning = warning_of_no_owner(own.await, &schema);
        self.warnings.extend(warning);
        Ok(())
    }

    /// A right on the table alone may be left from an earlier one that another engine has replaced.
    async fn require_on_attached(&self, privilege: Privilege, catalog: &str, name: &TableRef) -> Result<()> {
        let table = Object::relation(name);
        if self.catalog.may(privilege, &table)
            && !self.catalog.may(privilege, &table.parent())
            && let Some(found) = self.catalog.outside().attached(catalog)?.uuid_of(name).await?
        {
            self.catalog.forget_rights_if_replaced(name, found).await?;
        }
        self.catalog.require(privilege, &table)
    }

    async fn insert_attached(
        &self,
        statement: &Statement,
        insert: &ast::Insert,
        catalog: &AttachedCatalog,
        parameters: Vec<ScalarValue>,
    ) -> Result<u64> {
        let name = self.table_of(insert)?;
        let (handle, _deadline) = self.begin_query(statement)?;
        let plan = handle.attend(async {
            let append = catalog.begin_append(&name).await?;
            let Insertion { statement, given, types } =
                self.insertion(statement, insert, &append.layout()?).await?;
            let (bound, pinned) = self.bind(&handle, &statement, parameters, Some(types)).await?;
            Ok((append, given, bound.query, pinned))
        });
        let (append, given, query, pinned) = plan.await?;
        let append = self.fill(handle, append, &given, query, pinned).await?;
        self.commit_attached(statement, &name, append).await
    }

    /// Returns the new table's UUID, and the number of its rows. Another table may have its name by then.
    async fn create_attached(
        &mut self,
        statement: &Statement,
        create: &ast::CreateTable,
        catalog: &AttachedCatalog,
        name: &TableRef,
        parameters: Vec<ScalarValue>,
    ) -> Result<(Uuid, u64)> {
        let mut columns = self.declared_columns(create).await?;
        if create.query.is_none() {
            let definition = self.table_definition(create, &name.name, columns).await?;
            // Some catalogs are given an empty table at once, with no commit to follow.
            if !self.is_administrator() && catalog.uuid_of(name).await?.is_none() {
                self.catalog.note_placer(&Object::relation(name)).await?;
            }
            let (uuid, append) = catalog.begin_creation(name, &definition, false, renumbered).await?;
            if let Some(append) = append {
                return Ok((uuid, self.commit_attached(statement, name, append).await?));
            }
            self.catalog.note_creation(name);
            return Ok((uuid, 0));
        }
        let (handle, _deadline) = self.begin_query(statement)?;
        let plan = handle.attend(async {
            let declared = (!columns.is_empty())
                .then(|| columns.iter().map(|column| column.sql_type.assignment()).collect());
            let (bound, pinned) = self.bind(&handle, statement, parameters, declared).await?;
            if columns.is_empty() {
                columns = definition::derived_columns(&bound);
            }
            let given: Vec<_> = (0..columns.len()).collect();
            let definition = self.table_definition(create, &name.name, columns).await?;
            let (uuid, append) = catalog.begin_creation(name, &definition, true, renumbered).await?;
            let append =
                append.ok_or_else(|| ErrorKind::Internal.with("a table was created before its rows"))?;
            Ok((uuid, append, given, bound.query, pinned))
        });
        let (uuid, append, given, query, pinned) = plan.await?;
        let append = self.fill(handle, append, &given, query, pinned).await?;
        Ok((uuid, self.commit_attached(statement, name, append).await?))
    }

    /// Has the workers write the query's rows. `given` has the position in the table of each
    /// of the query's columns.
    async fn fill(
        &self,
        handle: QueryHandle,
        mut append: AttachedAppend,
        given: &[usize],
        query: Query,
        pinned: Pinned,
    ) -> Result<AttachedAppend> {
        let prepare = handle.attend(async {
            let table = append.layout()?;
            let columns = self.whole_row(&table, given, &query.root.types()).await?;
            let rows = Relation::Project { columns, input: Box::new(query.root) };
            Ok(Query { root: writing(rows, append.target()?, table.sort_order().to_vec()), ..query })
        });
        let query = prepare.await?;
        append.add_written_files(run_for_files(handle, query, pinned).await?).await?;
        Ok(append)
    }

    /// A catalog can keep a commit waiting for a minute. So it is a query of its own, which can be seen and cancelled.
    async fn commit_attached(
        &self,
        statement: &Statement,
        name: &TableRef,
        mut append: AttachedAppend,
    ) -> Result<u64> {
        let (handle, _deadline) = self.begin_query(statement)?;
        let commit = async {
            let table = Object::relation(name);
            match statement.syntax() {
                Some(ast::Statement::Insert(_)) => {
                    self.catalog.forget_rights_if_replaced(name, append.layout()?.uuid()).await?;
                    self.require_again(Privilege::Insert, &table)?;
                }
                _ => {
                    self.require_again(Privilege::Create, &table.parent())?;
                    self.catalog.note_placer(&table).await?;
                }
            }
            append.commit().await
        };
        let rows = match handle.attend(with_outage_patience(OUTAGE_PATIENCE, commit)).await {
            Ok(rows) => rows,
            Err(failure) => return Err(append.give_up(failure)),
        };
        // A cancel that comes now is too late.
        handle.succeed().ok();
        if !matches!(statement.syntax(), Some(ast::Statement::Insert(_))) {
            self.catalog.note_creation(name);
        }
        self.catalog.note_insert(name, &append);
        Ok(rows)
    }

    /// `CALL register_table(name, 'URL of its metadata file')`.
    pub(super) async fn register_table(&mut self, name: &TableRef, url: &ast::Expr) -> Result<Outcome> {
        let url =
            text_of(url).ok_or_else(|| ErrorKind::InvalidArgument.with("the URL goes in single quotes"))?;
        self.catalog.require_trust_with_files()?;
        let mut charge = self.allowance().nothing();
        self.catalog.outside().register_foreign(name, &url, |bytes| charge.resize(bytes)).await?;
        self.changed("CALL")
    }
}

/// The other catalog has the object by now, so its statement must not fail.
fn warning_of_no_owner(owned: Result<()>, object: &Object) -> Option<String> {
    owned.err().map(|error| format!("{object} was created, but has no owner: {}", error.message))
}

/// As SQL, which is parsed once to make sure that it declares the same type again.
fn external_column(column: &ast::ColumnDef) -> Result<String> {
    if let Some(option) = column.options.first() {
        return Err(unsupported(format_args!("{option} on a column of an external table")));
    }
    let printed = column.data_type.to_string();
    match parse_expression(&format!("CAST(NULL AS {printed})")) {
        Ok(ast::Expr::Cast { data_type, .. }) if data_type == column.data_type => {
            Ok(format!("{} {printed}", quoted(&identifier(&column.name))))
        }
        _ => Err(unsupported(format_args!("the type {printed} in an external table"))),
    }
}

fn text_of(value: &ast::Expr) -> Option<String> {
    match value {
        ast::Expr::Value(value) => value.value.clone().into_string(),
        ast::Expr::Identifier(word) => Some(identifier(word)),
        _ => None,
    }
}

/// Parquet gets `json` and `uuid` as text, which every reader has.
fn columns_to_export(names: &[String], rows: &Relation) -> Result<Vec<TableColumn>> {
    let columns = names.iter().zip(rows.types()).enumerate().map(|(place, (name, data_type))| {
        if names[..place].contains(name) {
            return Err(ErrorKind::DuplicateColumn.with(format!("column \"{name}\" is named twice")));
        }
        let stored = if Extension::of(&data_type).is_some() { DataType::Utf8View } else { data_type.clone() };
        Ok(TableColumn { sql_type: data_type.into(), ..TableColumn::by_name(place, name, &stored) })
    });
    columns.collect()
}
