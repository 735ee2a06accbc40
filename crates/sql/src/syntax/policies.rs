//! `CREATE POLICY` and its kin, and the forms of `ALTER TABLE` for row security and masks.

use crossdock_protocol::Result;
use sqlparser::ast::ObjectName;

use super::grammar::Grammar;
use super::written_text;
use crate::identifier;
use crate::policy::{PolicyChange, PolicyClauses, PolicyCommand, PolicyStatement};

impl Grammar {
    /// `None`, with nothing consumed, if the next statement is of another kind.
    pub(super) fn policy_statement(&mut self) -> Result<Option<PolicyStatement>> {
        let (table, change) = if self.eat("create policy") {
            let (name, table) = self.policy_on_table()?;
            (table, self.new_policy(name)?)
        } else if self.eat("alter policy") {
            let (name, table) = self.policy_on_table()?;
            let change = match self.after("rename to", Self::plain_name)? {
                Some(new_name) => PolicyChange::Rename { name, new_name },
                None => PolicyChange::Alter { name, clauses: self.policy_clauses()? },
            };
            (table, change)
        } else if self.eat("drop policy") {
            let if_exists = self.eat("if exists");
            let (name, table) = self.policy_on_table()?;
            self.choose([("cascade", ()), ("restrict", ())]);
            (table, PolicyChange::Drop { name, if_exists })
        } else if self.at_protection_of_table() {
            self.choose([("alter table", ()), ("alter view", ()), ("alter materialized view", ())]);
            self.eat("only");
            (self.qualified_name()?, self.protection()?)
        } else {
            return Ok(None);
        };
        Ok(Some(PolicyStatement { table, change }))
    }

    fn plain_name(&mut self) -> Result<String> {
        Ok(identifier(&self.label()?))
    }

    fn policy_on_table(&mut self) -> Result<(String, ObjectName)> {
        let name = self.plain_name()?;
        self.expect("on")?;
        Ok((name, self.qualified_name()?))
    }

    fn new_policy(&mut self, name: String) -> Result<PolicyChange> {
        use PolicyCommand::*;
        let is_restrictive =
            self.choose([("as permissive", false), ("as restrictive", true)]).unwrap_or(false);
        let command = self.choose([
            ("for all", None),
            ("for select", Some(Select)),
            ("for insert", Some(Insert)),
            ("for update", Some(Update)),
            ("for delete", Some(Delete)),
        ]);
        Ok(PolicyChange::Create {
            name,
            is_restrictive,
            command: command.flatten(),
            clauses: self.policy_clauses()?,
        })
    }

    fn policy_clauses(&mut self) -> Result<PolicyClauses> {
        Ok(PolicyClauses {
            roles: self.after("to", |grammar| grammar.list(Self::plain_name))?,
            using: self.after("using", Self::bracketed_text)?,
            check: self.after("with check", Self::bracketed_text)?,
        })
    }

    fn bracketed_text(&mut self) -> Result<String> {
        let value = self.bracketed(Self::expression_as_written)?;
        Ok(written_text(&value).unwrap_or_default().to_owned())
    }

    fn at_protection_of_table(&self) -> bool {
        let mut ahead = if self.at("alter materialized view") { 3 } else { 2 };
        if !self.at("alter") || !self.at_one_of(1, "table view materialized") {
            return false;
        }
        ahead += usize::from(self.at_offset(ahead, "only")) + 1;
        while self.at_offset(ahead, ".") {
            ahead += 2;
        }
        let after_column = ahead + 2 + usize::from(self.at_offset(ahead, "alter column"));
        self.at_offset(ahead + 1, "row level security")
            || self.at_offset(ahead, "no force row level security")
            || self.at_offset(ahead, "alter")
                && self.at_one_of(after_column, "set drop")
                && self.at_offset(after_column + 1, "mask")
    }

    fn protection(&mut self) -> Result<PolicyChange> {
        if self.eat("enable row level security") {
            let columns = |grammar: &mut Self| {
                grammar.expect("(")?;
                grammar.list_until(")", Self::plain_name)
            };
            return Ok(PolicyChange::EnableRowSecurity {
                skipping_columns: self.after("skip files by", columns)?,
            });
        }
        if self.eat("disable row level security") {
            return Ok(PolicyChange::DisableRowSecurity);
        }
        if self.at_one_of(0, "force no") {
            let error = self.unsupported("FORCE ROW LEVEL SECURITY");
            return Err(
                error.with_hint("Policies never apply to a table's owner. Give the table to another role.")
            );
        }
        self.expect("alter")?;
        self.eat("column");
        let column = self.plain_name()?;
        if self.eat("drop mask") {
            return Ok(PolicyChange::DropMask { column });
        }
        self.expect("set mask")?;
        let value = self.bracketed_text()?;
        let exempt_roles =
            self.after("except", |grammar| grammar.list(Self::plain_name))?.unwrap_or_default();
        Ok(PolicyChange::SetMask { column, value, exempt_roles })
    }
}
