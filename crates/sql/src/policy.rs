//! The statements that set a table's row policies and column masks.

use sqlparser::ast::ObjectName;

#[derive(Clone, Debug)]
pub struct PolicyStatement {
    pub table: ObjectName,
    pub change: PolicyChange,
}

/// Expressions are as they were written.
#[derive(Clone, Debug)]
pub enum PolicyChange {
    /// `command` is `None` for all.
    Create {
        name: String,
        is_restrictive: bool,
        command: Option<PolicyCommand>,
        clauses: PolicyClauses,
    },
    Alter {
        name: String,
        clauses: PolicyClauses,
    },
    Rename {
        name: String,
        new_name: String,
    },
    Drop {
        name: String,
        if_exists: bool,
    },
    EnableRowSecurity {
        skipping_columns: Option<Vec<String>>,
    },
    DisableRowSecurity,
    SetMask {
        column: String,
        value: String,
        exempt_roles: Vec<String>,
    },
    DropMask {
        column: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PolicyCommand {
    Select,
    Insert,
    Update,
    Delete,
}

#[derive(Clone, Debug)]
pub struct PolicyClauses {
    pub roles: Option<Vec<String>>,
    pub using: Option<String>,
    pub check: Option<String>,
}

impl PolicyChange {
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE POLICY",
            Self::Alter { .. } | Self::Rename { .. } => "ALTER POLICY",
            Self::Drop { .. } => "DROP POLICY",
            _ => "ALTER TABLE",
        }
    }
}
