//! Trino's statements about the session and the catalog, and the clauses in which its definitions differ.

use std::sync::Arc;

use crossdock_protocol::Result;
use itertools::Itertools;
use sqlparser::ast::{self, AlterTableOperation, Expr, Ident, SqlOption, Statement, Value};
use sqlparser::parser::Parser;

use super::prepared::Prepared;
use crate::syntax::grammar::Grammar;
use crate::syntax::{Optimize, StatementKind};

/// How those statements begin that would otherwise be taken for something else, or for syntax errors.
const REFUSED_STATEMENTS: &str = "show stats, show grants, show roles, show role, show current roles, show branches, \
    show create schema, show create function, set path, deny, create branch, alter branch, drop branch";

/// `SHOW ... [FROM place] [LIKE pattern [ESCAPE escape]]`.
#[derive(Debug)]
pub struct Listing {
    pub of: Listed,
    pub pattern: Option<String>,
    pub escape: Option<String>,
}

#[derive(Debug)]
pub enum Listed {
    Catalogs,
    Schemas(Option<Ident>),
    Tables(Option<ast::ObjectName>),
    Columns(ast::ObjectName),
    Settings,
    /// The dialect's, or those that users have made in a schema.
    Functions(Option<ast::ObjectName>),
}

fn string(text: impl Into<String>) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

fn setting(name: &str, value: Expr) -> ast::SetAssignment {
    ast::SetAssignment { scope: None, name: name.split('.').map(Ident::new).collect_vec().into(), value }
}

/// Trino counts an offset east of Greenwich. PostgreSQL does so only for an interval.
pub fn zone_setting(zone: &str) -> String {
    let offset = zone.trim_start_matches(|letter: char| "UTCGMutcgm".contains(letter));
    match offset {
        _ if !offset.starts_with(['+', '-']) => zone.to_owned(),
        _ if offset.contains(':') => format!("interval '{offset}'"),
        _ => format!("interval '{offset}:00'"),
    }
}

/// Trino writes `bucket(column, 16)` for our `bucket(16, column)`.
fn with_number_first(key: &str) -> String {
    let parts = key.trim().strip_suffix(')').and_then(|call| call.split_once('('));
    match parts.and_then(|(name, arguments)| Some((name, arguments.rsplit_once(',')?))) {
        Some((name, (column, number))) => format!("{name}({number}, {column})"),
        None => key.to_owned(),
    }
}

impl Grammar {
    /// `None` leaves the statement to the rules that both dialects share.
    pub fn trino_statement(&mut self) -> Result<Option<StatementKind>> {
        if !self.is_trino() {
            return Ok(None);
        }
        self.refuse_any(0, REFUSED_STATEMENTS)?;
        let standard = |statement| StatementKind::Sql(Arc::new(statement));
        Ok(Some(if let Some(description) = self.description()? {
            StatementKind::Prepared(description)
        } else if let Some(of) = self.listed()? {
            let (pattern, escape) = (self.after("like", Self::text)?, self.after("escape", Self::text)?);
            StatementKind::Listing(Arc::new(Listing { of, pattern, escape }))
        } else if self.eat("prepare") {
            StatementKind::Prepared(self.preparation()?)
        } else if self.eat("execute") {
            let name = self.name()?.value.to_lowercase();
            StatementKind::Prepared(Prepared::Execute { name, arguments: self.arguments_of_execute()? })
        } else if self.eat("use") {
            let mut parts = crate::name_parts(&self.qualified_name()?);
            let catalog = (parts.len() > 1).then(|| setting("crossdock.database", string(parts.remove(0))));
            let schema = setting("search_path", string(crossdock_plan::always_quoted(&parts.join("."))));
            let assignments = catalog.into_iter().chain([schema]).collect();
            standard(Statement::Set(ast::Set::MultipleAssignments { assignments }))
        } else if self.at("set time zone") && !self.at_offset(3, "local") {
            self.expect("set time zone")?;
            if !(self.at_string(0) && self.at_end(1)) {
                return Err(self.unsupported("a time zone that is not a string"));
            }
            let value = string(zone_setting(&self.text()?));
            standard(Statement::Set(ast::Set::SetTimeZone { local: false, value }))
        } else if !self.at_offset(2, "authorization") && self.eat("reset session") {
            let reset = ast::Reset::ConfigurationParameter(self.qualified_name()?);
            standard(Statement::Reset(ast::ResetStatement { reset }))
        } else if self.at_procedure() {
            StatementKind::Optimize(Arc::new(self.procedure()?))
        } else {
            return Ok(None);
        }))
    }

    fn listed(&mut self) -> Result<Option<Listed>> {
        let has_place = |grammar: &mut Self| grammar.eat("from") || grammar.eat("in");
        Ok(Some(if self.eat("show catalogs") {
            Listed::Catalogs
        } else if self.eat("show session") {
            Listed::Settings
        } else if self.eat("show functions") {
            Listed::Functions(has_place(self).then(|| self.qualified_name()).transpose()?)
        } else if self.eat("show schemas") {
            Listed::Schemas(has_place(self).then(|| self.name()).transpose()?)
        } else if self.eat("show tables") {
            Listed::Tables(has_place(self).then(|| self.qualified_name()).transpose()?)
        } else if self.eat("show columns from")
            || self.eat("show columns in")
            || self.eat("describe")
            || self.eat("desc")
        {
            Listed::Columns(self.qualified_name()?)
        } else {
            return Ok(None);
        }))
    }

    /// Whether `ALTER TABLE name EXECUTE` comes next.
    fn at_procedure(&self) -> bool {
        let after_name = (3..).step_by(2).find(|&ahead| !self.at_offset(ahead, "."));
        self.at("alter table") && after_name.is_some_and(|ahead| self.at_offset(ahead, "execute"))
    }

    fn procedure(&mut self) -> Result<Optimize> {
        self.expect("alter table")?;
        let table = self.qualified_name()?;
        if !self.eat("execute optimize") {
            return Err(self.unsupported(&format!("EXECUTE {}", self.peek(1))));
        }
        // It says only which files are worth rewriting.
        if self.eat("( file_size_threshold =>") {
            self.text()?;
            self.expect(")")?;
        }
        let condition = self.after("where", Self::expression)?;
        Ok(Optimize { command: "ALTER TABLE", table, condition, order: Vec::new(), is_for_erasure: false })
    }

    pub fn trino_comment(&mut self) -> Result<Option<String>> {
        if self.is_trino() { self.after("comment", Self::text) } else { Ok(None) }
    }

    /// The properties of one of Trino's Iceberg tables, as our options. Any that Trino lacks are read as ours.
    pub fn trino_properties(&mut self) -> Result<Vec<SqlOption>> {
        Ok(self.list(Self::property)?.into_iter().flatten().collect())
    }

    /// `None` for one that asks for what every table has.
    fn property(&mut self) -> Result<Option<SqlOption>> {
        let key = self.label()?;
        self.expect("=")?;
        let value = match key.value.as_str() {
            "partitioning" | "sorted_by" if self.eat("default") => string(""),
            "partitioning" | "sorted_by" => {
                self.expect("array [")?;
                let mut keys = Vec::new();
                self.list_until("]", |grammar| grammar.text().map(|key| keys.push(with_number_first(&key))))?;
                string(keys.join(", "))
            }
            "format" | "format_version" | "type" | "table_type" => {
                let (refusal, value) = (self.unsupported(&format!("{key} = {}", self.peek(0))), self.text()?);
                let is_usual = ["parquet", "2", "iceberg"].contains(&value.to_lowercase().as_str());
                return if is_usual { Ok(None) } else { Err(refusal) };
            }
            _ if self.at_one_of(1, ", )") || self.at_end(1) => self.borrow(Parser::parse_expr)?,
            _ => return Err(self.unsupported(&format!("the property {key}"))),
        };
        Ok(Some(SqlOption::KeyValue { key, value }))
    }

    /// The steps of `ALTER TABLE` that name a type or a property.
    pub fn trino_table_operation(&mut self) -> Result<Option<AlterTableOperation>> {
        Ok(Some(if !self.is_trino() {
            return Ok(None);
        } else if self.eat("set properties") {
            AlterTableOperation::SetOptionsParens { options: self.trino_properties()? }
        } else if self.eat("add column") {
            let if_not_exists = self.eat("if not exists");
            if self.at_offset(1, ".") {
                return Err(self.unsupported("adding a field to a row"));
            }
            let mut column_def =
                ast::ColumnDef { name: self.name()?, data_type: self.type_name()?, options: Vec::new() };
            let not_null = self.eat("not null").then_some(ast::ColumnOption::NotNull);
            let options = not_null.into_iter().chain(self.trino_comment()?.map(ast::ColumnOption::Comment));
            column_def.options = options.map(|option| ast::ColumnOptionDef { name: None, option }).collect();
            self.eat("last");
            self.refuse_any(0, "first, after, with, default")?;
            AlterTableOperation::AddColumn {
                column_keyword: true,
                if_not_exists,
                column_def,
                column_position: None,
            }
        } else if self.at_offset(3, "set data type") && self.eat("alter column") {
            let column_name = self.name()?;
            self.expect("set data type")?;
            let op = ast::AlterColumnOperation::SetDataType {
                data_type: self.type_name()?,
                using: None,
                had_set: true,
            };
            AlterTableOperation::AlterColumn { column_name, op }
        } else if self.at("add") && !self.at_one_of(1, "constraint primary unique foreign") {
            return Err(self.expected("ADD COLUMN"));
        } else {
            return self.refuse_any(0, "set authorization").map(|()| None);
        }))
    }
}
