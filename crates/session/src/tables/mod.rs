//! Statements that make, change and drop schemas, tables and views. Each commits by itself.

mod definition;
mod write;

use crossdock_catalog::{Catalog, ColumnChange, Kind};
use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::{ast, identifier, table_name};
use datafusion_common::ScalarValue;

use crate::computing::planning;
use crate::pg_catalog::Facts;
use crate::{Outcome, Role, Session, Statement};

pub(crate) fn handles(syntax: &ast::Statement) -> bool {
    use ast::Statement::*;
    matches!(
        syntax,
        CreateSchema { .. }
            | CreateTable(_)
            | CreateView(_)
            | Insert(_)
            | AlterTable(_)
            | Drop { .. }
            | Call(_)
    )
}

impl Session {
    pub(crate) async fn change_tables(
        &mut self,
        statement: &Statement,
        syntax: &ast::Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        use ast::Statement as Sql;
        self.permit_change(Role::Write)?;
        let tag = match syntax {
            Sql::Insert(insert) => format!("INSERT 0 {}", self.insert(statement, insert, parameters).await?),
            Sql::CreateTable(create) => {
                let outcome = self.create_table(statement, create, parameters).await;
                match self.unless_it_exists(create.if_not_exists, outcome)? {
                    Some(rows) if create.query.is_some() => format!("SELECT {rows}"),
                    _ => "CREATE TABLE".into(),
                }
            }
            Sql::CreateView(create) => {
                let outcome = self.create_view(statement, create).await;
                self.unless_it_exists(create.if_not_exists, outcome).map(|_| "CREATE VIEW".into())?
            }
            Sql::CreateSchema {
                schema_name: ast::SchemaName::Simple(name),
                if_not_exists,
                or_replace: false,
                ..
            } => {
                let outcome = self.catalog().create_schema(&simple_name(name)?).await;
                self.unless_it_exists(*if_not_exists, outcome).map(|_| "CREATE SCHEMA".into())?
            }
            Sql::Drop { object_type, names, if_exists, cascade, .. } => {
                self.drop(*object_type, names, *if_exists, *cascade).await?
            }
            Sql::AlterTable(alter) => match self.alter_table(alter).await {
                Err(error) if !(alter.if_exists && error.kind == ErrorKind::UndefinedTable) => {
                    return Err(error);
                }
                _ => "ALTER TABLE".into(),
            },
            Sql::Call(call) => self.call(call).await.map(|()| "CALL".into())?,
            _ => return Err(unsupported("this form of the statement")),
        };
        tracing::info!(user = %self.user.name, change = tag, "changed the catalog");
        self.changed(tag)
    }

    fn catalog(&self) -> &Catalog {
        self.database.coordinator().catalog()
    }

    fn unless_it_exists<T>(&mut self, if_not_exists: bool, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error) if if_not_exists && error.kind == ErrorKind::AlreadyExists => {
                self.warnings.push(format!("{error}, skipping"));
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// The view is kept as text, and bound anew by each query that reads it.
    async fn create_view(&self, statement: &Statement, create: &ast::CreateView) -> Result<()> {
        if create.materialized || create.temporary || statement.parameter_count() > 0 {
            return Err(unsupported("a view that is materialized, is temporary or has parameters"));
        }
        let name = table_name(&create.name)?;
        let mut query =
            statement.parsed.view_text().ok_or_else(|| unsupported("this form of CREATE VIEW"))?.to_owned();
        if !create.columns.is_empty() {
            let names: Vec<_> = create.columns.iter().map(|column| column.name.to_string()).collect();
            query = format!("SELECT * FROM (\n{query}\n) AS renamed ({})", names.join(", "));
        }
        let stored = self.parse(query.clone()).await?.pop().ok_or_else(|| unsupported("an empty view"))?;
        let (context, _pinned, _rows_charge) = self.pin_tables(&stored, Vec::new(), Facts::default()).await?;
        if context.tables.contains_key(&name) && create.or_replace {
            return Err(
                ErrorKind::InvalidArgument.with(format!("view \"{}\" would depend on itself", name.name))
            );
        }
        let bound = planning(&self.allowance(), move || crossdock_sql::bind(&stored.parsed, &context)).await;
        // A position would count from the start of the query, not of the statement.
        let mut names = bound.map_err(|error| Error { position: None, ..error })?.0.column_names;
        names.sort();
        if let Some([name, _]) = names.array_windows().find(|[left, right]| left == right) {
            return Err(ErrorKind::DuplicateColumn.with(format!("column \"{name}\" is named twice")));
        }
        self.catalog().create_view(&name, &query, create.or_replace).await
    }

    async fn drop(
        &self,
        what: ast::ObjectType,
        names: &[ast::ObjectName],
        if_exists: bool,
        cascade: bool,
    ) -> Result<String> {
        let relations = || names.iter().map(table_name).collect::<Result<Vec<_>>>();
        match (what, names) {
            (ast::ObjectType::Table, _) => self.catalog().drop(Kind::Table, &relations()?, if_exists).await?,
            (ast::ObjectType::View, _) => self.catalog().drop(Kind::View, &relations()?, if_exists).await?,
            (ast::ObjectType::Schema, [name]) => {
                match self.catalog().drop_schema(&simple_name(name)?, cascade).await {
                    Err(error) if if_exists && error.kind == ErrorKind::UndefinedObject => {}
                    outcome => outcome?,
                }
            }
            _ => return Err(unsupported(format_args!("this form of DROP {what}"))),
        }
        Ok(format!("DROP {what}"))
    }

    async fn alter_table(&self, alter: &ast::AlterTable) -> Result<()> {
        use ast::AlterTableOperation::{AddColumn, DropColumn, RenameColumn, RenameTable};
        let name = table_name(&alter.name)?;
        if let [RenameTable { table_name: ast::RenameTableNameKind::To(new_name) }] =
            alter.operations.as_slice()
        {
            return self
                .catalog()
                .rename(&name, &TableRef { name: simple_name(new_name)?, ..name.clone() })
                .await;
        }
        let changes = alter.operations.iter().map(|operation| match operation {
            AddColumn { column_def, if_not_exists: false, column_position: None, .. } => {
                definition::column(column_def).map(ColumnChange::Add)
            }
            RenameColumn { old_column_name, new_column_name } => Ok(ColumnChange::Rename {
                from: identifier(old_column_name),
                to: identifier(new_column_name),
            }),
            DropColumn { column_names, if_exists: false, .. } if column_names.len() == 1 => {
                Ok(ColumnChange::Drop(identifier(&column_names[0])))
            }
            other => Err(unsupported(format_args!("ALTER TABLE ... {other}"))),
        });
        self.catalog().change_columns(&name, &changes.collect::<Result<Vec<_>>>()?).await
    }

    /// `CALL expire_versions(table, versions_to_keep)` is the only procedure.
    async fn call(&mut self, call: &ast::Function) -> Result<()> {
        let usage = || {
            let error = ErrorKind::UndefinedFunction.with(format!("procedure {call} does not exist"));
            error.with_hint("To keep a table's newest 3 versions: CALL expire_versions(orders, 3)")
        };
        let (procedure, arguments) = (table_name(&call.name)?.name, definition::arguments(call));
        let ("expire_versions", Some([table, keep])) = (procedure.as_str(), arguments.as_deref()) else {
            return Err(usage());
        };
        let table = match table {
            ast::Expr::Identifier(name) => vec![name.clone()],
            ast::Expr::CompoundIdentifier(parts) => parts.clone(),
            _ => return Err(usage()),
        };
        let keep = definition::positive_number(keep).ok_or_else(usage)?;
        let expired = self.catalog().expire_versions(&table_name(&table.into())?, keep as usize).await?;
        if expired == 0 {
            self.warnings.push("there was no version to expire".into());
        }
        Ok(())
    }
}

fn simple_name(name: &ast::ObjectName) -> Result<String> {
    match name.0.as_slice() {
        [ast::ObjectNamePart::Identifier(name)] => Ok(identifier(name)),
        _ => Err(ErrorKind::Syntax.with(format!("{name} must be a name without dots here"))),
    }
}

fn unsupported(what: impl std::fmt::Display) -> Error {
    ErrorKind::Unsupported.with(format!("{what} is not supported"))
}
