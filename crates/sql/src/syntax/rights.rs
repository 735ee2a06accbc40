//! `GRANT`, `REVOKE`, `SET ROLE` and `ALTER ... OWNER TO`.

use crossdock_protocol::Result;
use sqlparser::ast::{ContextModifier, ObjectName, ObjectType, Set, Statement};
use sqlparser::parser::Parser;

use super::StatementKind;
use super::grammar::Grammar;
use super::users::MembershipKind;
use crate::identifier;
use crate::policy::PolicyStatement;

#[derive(Clone, Debug)]
pub enum RightsChange {
    /// The privileges are lower-case words, with `all` among them.
    Privileges {
        is_grant: bool,
        privileges: Vec<String>,
        /// Those that are for some columns only, each with its columns.
        on_columns: Vec<(String, Vec<String>)>,
        kind: ObjectKind,
        objects: Vec<ObjectName>,
        roles: Vec<String>,
    },
    Owner {
        kind: ObjectKind,
        /// Present if the statement names a kind of view, which the object must then be.
        kind_of_view: Option<ObjectType>,
        object: ObjectName,
        if_exists: bool,
        owner: String,
    },
    Policy(PolicyStatement),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Catalog,
    Schema,
    /// A table or a view.
    Relation,
    /// Those that are in a schema now.
    AllRelationsInSchema,
    Function,
}

impl Grammar {
    /// `None`, with nothing consumed, if the next statement is of another kind.
    pub(super) fn rights_statement(&mut self) -> Result<Option<StatementKind>> {
        match self.choose([("grant", true), ("revoke", false)]) {
            Some(is_grant) => self.grant(is_grant).map(Some),
            None if self.at_change_of_owner() => self.change_of_owner().map(Some),
            None => {
                Ok(self.policy_statement()?.map(|policy| StatementKind::Rights(RightsChange::Policy(policy))))
            }
        }
    }

    pub(super) fn at_set_role(&self) -> bool {
        ["set role", "set local role", "set session role"].iter().any(|words| self.at(words))
    }

    /// The library would take the `TO` of `SET ROLE TO name` for the name.
    pub(super) fn set_role(&mut self) -> Result<Statement> {
        self.expect("set")?;
        let context_modifier =
            self.choose([("local", ContextModifier::Local), ("session", ContextModifier::Session)]);
        self.expect("role")?;
        self.choose([("to", ()), ("=", ())]);
        let is_reset = self.eat("none") || self.eat("default");
        let role_name = if is_reset { None } else { Some(self.borrow(Parser::parse_identifier)?) };
        Ok(Statement::Set(Set::SetRole { context_modifier, role_name }))
    }

    fn grant(&mut self, is_grant: bool) -> Result<StatementKind> {
        let preposition = if is_grant { "to" } else { "from" };
        let impersonates = self.eat("impersonate on role");
        let (mut granted, mut on_columns) = (Vec::new(), Vec::new());
        self.list(|grammar| {
            let word = identifier(&grammar.label()?);
            grammar.eat("privileges");
            if grammar.at("(") {
                on_columns.push((word, grammar.bracketed_list(|grammar| Ok(identifier(&grammar.label()?)))?));
            } else {
                granted.push(word);
            }
            Ok(())
        })?;
        if on_columns.is_empty() && (impersonates || self.at(preposition)) {
            self.expect(preposition)?;
            let kind = match impersonates {
                true => MembershipKind::Impersonators,
                false if self.eat("directory group") => MembershipKind::DirectoryGroups,
                false => MembershipKind::Members,
            };
            return Ok(StatementKind::Membership {
                is_grant,
                kind,
                roles: granted,
                members: self.grantees()?,
            });
        }
        self.expect("on")?;
        self.refuse("all functions in", "ALL FUNCTIONS IN SCHEMA")?;
        let kind = self.object_kind();
        let objects = self.list(|grammar| grammar.object_name(kind))?;
        self.expect(preposition)?;
        let roles = self.grantees()?;
        Ok(StatementKind::Rights(RightsChange::Privileges {
            is_grant,
            privileges: granted,
            on_columns,
            kind,
            objects,
            roles,
        }))
    }

    fn grantees(&mut self) -> Result<Vec<String>> {
        let roles = self.list(|grammar| {
            grammar.eat("group");
            Ok(identifier(&grammar.label()?))
        })?;
        self.refuse("with", "passing on the right to grant")?;
        // Nobody can have passed a right on, so these two mean the same.
        self.choose([("cascade", ()), ("restrict", ())]);
        Ok(roles)
    }

    /// No two functions share a name, so the types after one add nothing.
    fn object_name(&mut self, kind: ObjectKind) -> Result<ObjectName> {
        if kind == ObjectKind::Function { Ok(self.function_name()?.name) } else { self.qualified_name() }
    }

    fn object_kind(&mut self) -> ObjectKind {
        use ObjectKind::*;
        // A table may itself be called `catalog` or `schema`.
        if self.at_one_of(1, "to from , .") {
            return Relation;
        }
        let kinds = [
            ("all tables in schema", AllRelationsInSchema),
            ("catalog", Catalog),
            ("database", Catalog),
            ("schema", Schema),
            ("function", Function),
            ("table", Relation),
            ("view", Relation),
            ("materialized view", Relation),
        ];
        self.choose(kinds).unwrap_or(Relation)
    }

    /// The words `OWNER TO` come after a kind and a name, which are at most ten tokens, and after a function's parameters.
    fn at_change_of_owner(&self) -> bool {
        let limit = if self.at("alter function") { usize::MAX } else { 12 };
        let mut offsets = (3..limit).take_while(|&ahead| !self.at_end(ahead));
        self.at("alter")
            && self.at_one_of(1, "table view materialized schema catalog database function")
            && offsets
                .any(|ahead| self.at_offset(ahead, "owner to") && !self.at_one_of(ahead - 1, "rename column"))
    }

    fn change_of_owner(&mut self) -> Result<StatementKind> {
        self.expect("alter")?;
        let kind_of_view = self.kind_of_view();
        let kind = if kind_of_view.is_some() { ObjectKind::Relation } else { self.object_kind() };
        let if_exists = self.eat("if exists");
        let object = self.object_name(kind)?;
        self.expect("owner to")?;
        let owner = identifier(&self.label()?);
        Ok(StatementKind::Rights(RightsChange::Owner { kind, kind_of_view, object, if_exists, owner }))
    }
}
