//! The statements that read and change a session's settings.

use arrow::array::RecordBatch;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::{DATABASE_NAME, ast, identifier};
use crossdock_table_builder::TableBuilder;

use super::search_path::is_in_every_database;
use super::{
    DATABASE, DEFINITIONS, Definition, REPORTED, ROLE, definition, isolation, path_of, schemas_in, switch,
    text_of,
};
use crate::{Outcome, Session, pg_catalog, system_names};

impl Session {
    /// Takes a setting that came with a login. `RESET` returns to it.
    pub fn set_at_login(&mut self, name: &str, value: &str) -> Result<()> {
        let definition = definition(name)?;
        match definition.check(value) {
            Ok(value) => drop(self.settings.at_login.insert(definition.name, value)),
            // Drivers send their machine's encoding unasked, then follow what we report.
            Err(_) if definition.name == "client_encoding" => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Takes the database that a login names: the cluster's own catalog, or an attached one.
    pub fn connect_to(&mut self, database: &str) -> Result<()> {
        if database == DATABASE_NAME {
            return Ok(());
        }
        match self.catalog.outside().attached(database) {
            Err(error) if error.kind == ErrorKind::UndefinedDatabase => {
                let hint =
                    format!("The database is called {DATABASE_NAME}. Each attached catalog is one too.");
                Err(error.kind.with(format!("database \"{database}\" does not exist")).with_hint(hint))
            }
            _ => self.set_at_login(DATABASE, database),
        }
    }

    pub(crate) fn database_name(&self) -> &str {
        self.settings.get(DATABASE)
    }

    /// The current database, if it is an attached catalog.
    pub(crate) fn attached_database(&self) -> Option<&str> {
        Some(self.database_name()).filter(|&name| name != DATABASE_NAME)
    }

    /// The zone in which a timestamp's text is read, if it names none. `None` stands for UTC.
    pub fn time_zone(&self) -> Option<String> {
        self.settings.time_zone()
    }

    /// The zone with the transaction's date, which a `timetz` needs to find a place's offset.
    pub fn dated_time_zone(&self) -> String {
        crossdock_expression::dated_zone_label(self.time_zone().as_deref(), self.times().0)
    }

    /// The zone as it is kept beside stored SQL.
    pub(crate) fn time_zone_to_store(&self) -> String {
        self.time_zone().unwrap_or_else(|| "UTC".into())
    }

    /// The schemas in which a name without one is looked for, in order. Only those that exist are given.
    /// An attached catalog would have to be asked about each name in turn, so there only the first that is named counts.
    pub(crate) fn search_path(&self) -> Vec<String> {
        let written = schemas_in(self.settings.get("search_path")).unwrap_or_default();
        if self.attached_database().is_some() {
            return Vec::from_iter(
                written.into_iter().find(|name| name != "$user" && !is_in_every_database(name)),
            );
        }
        let named =
            written.into_iter().map(|name| if name == "$user" { self.user.name.to_string() } else { name });
        let is_built_in = |name: &str| name == system_names::SCHEMA || pg_catalog::SCHEMAS.contains(&name);
        named.filter(|name| is_built_in(name) || self.catalog.has_schema(name)).collect()
    }

    pub fn reported_settings(&self) -> impl Iterator<Item = (&'static str, &str)> {
        REPORTED.iter().map(|&name| (name, self.settings.get(name)))
    }

    pub(crate) fn all_settings(&self) -> Vec<(&'static str, &str)> {
        DEFINITIONS.iter().map(|definition| (definition.name, self.setting(definition))).collect()
    }

    fn setting(&self, definition: &Definition) -> &str {
        match definition.name {
            ROLE if self.user.is_acted_for() => &self.user.name,
            "transaction_read_only" => switch(self.is_read_only()),
            "transaction_isolation" => isolation(self.is_repeatable_read()),
            name => self.settings.get(name),
        }
    }

    pub(crate) async fn set(&mut self, set: &ast::Set) -> Result<Outcome> {
        let (name, value, local) = match set {
            ast::Set::SingleAssignment { scope, variable, values, hivevar: false }
                if *scope != Some(ast::ContextModifier::Global) =>
            {
                let is_path = variable.to_string().trim_matches('"').eq_ignore_ascii_case("search_path");
                (
                    variable.to_string(),
                    if is_path { path_of(values) } else { text_of(values) },
                    *scope == Some(ast::ContextModifier::Local),
                )
            }
            // Only Trino's `USE` parses to this.
            ast::Set::MultipleAssignments { assignments } => {
                for ast::SetAssignment { name, value, .. } in assignments {
                    let (name, value) = (name.to_string(), text_of(std::slice::from_ref(value)));
                    if let Some(catalog) =
                        value.as_ref().filter(|value| name == DATABASE && *value != DATABASE_NAME)
                    {
                        self.catalog.outside().attached(catalog)?;
                    }
                    self.change_setting(&name, value.as_deref(), false).await?;
                }
                return Outcome::done("USE");
            }
            ast::Set::SetRole { context_modifier, role_name } => {
                let is_local = *context_modifier == Some(ast::ContextModifier::Local);
                (ROLE.into(), role_name.as_ref().map(identifier), is_local)
            }
            ast::Set::SetTimeZone { local, value } => {
                let zone = text_of(std::slice::from_ref(value)).filter(|zone| zone != "local");
                ("TimeZone".into(), zone, *local)
            }
            ast::Set::SetNames { charset_name, collation_name: None } => {
                ("client_encoding".into(), Some(charset_name.value.clone()), false)
            }
            _ => return Err(ErrorKind::Unsupported.with("this form of SET is not supported")),
        };
        if local && self.block.is_none() {
            self.warnings.push("SET LOCAL can only be used in transaction blocks".into());
        } else {
            self.change_setting(&name, value.as_deref(), local).await?;
        }
        Outcome::done("SET")
    }

    pub(super) async fn change_setting(
        &mut self,
        name: &str,
        value: Option<&str>,
        for_block: bool,
    ) -> Result<()> {
        match definition(name)?.name {
            ROLE => Box::pin(self.set_role(value, for_block)).await,
            name => self.settings.set(name, value, for_block),
        }
    }

    /// As in PostgreSQL, `RESET ALL` leaves the role as it is.
    pub(crate) async fn reset(&mut self, reset: &ast::Reset) -> Result<Outcome> {
        match reset {
            ast::Reset::ALL => {
                self.settings.for_session.clear();
                self.settings.for_block.clear();
            }
            ast::Reset::ConfigurationParameter(name) => {
                self.change_setting(&name.to_string(), None, false).await?
            }
            ast::Reset::SessionAuthorization => {}
        }
        Outcome::done("RESET")
    }

    pub(crate) fn show(&self, words: &[ast::Ident]) -> Result<RecordBatch> {
        let name = words.iter().map(identifier).collect::<Vec<_>>().join(".");
        let definition = match name.as_str() {
            "all" => {
                let settings = self.all_settings();
                return TableBuilder::new(&settings)
                    .text("name", |row| row.0)
                    .text("setting", |row| row.1)
                    .finish();
            }
            "time.zone" => definition("TimeZone")?,
            "transaction.isolation.level" => definition("transaction_isolation")?,
            "session.authorization" => definition("session_authorization")?,
            name => definition(name)?,
        };
        TableBuilder::new(&[definition]).text(definition.name, |definition| self.setting(definition)).finish()
    }
}
