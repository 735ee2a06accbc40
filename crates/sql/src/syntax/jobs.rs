//! The statements that submit jobs, wait for them and cancel them.

use crossdock_protocol::{ErrorKind, Result};
use sqlparser::parser::Parser;

use super::grammar::Grammar;
use super::lexer;

#[derive(Clone, Debug)]
pub enum JobStatement {
    /// `SUBMIT JOB ['id'] AS statement`. The statement is kept as text, and has not been parsed.
    Submit { id: Option<String>, sql: String },
    /// `WAIT FOR JOB 'id'`.
    Wait(String),
    /// `SHOW JOB 'id'`.
    Show(String),
    /// `CANCEL JOB 'id'`.
    Cancel(String),
}

impl Grammar {
    pub fn job_statement(&mut self) -> Result<Option<JobStatement>> {
        if self.eat("wait for job") {
            return Ok(Some(JobStatement::Wait(self.borrow(Parser::parse_literal_string)?)));
        }
        if self.eat("show job") {
            return Ok(Some(JobStatement::Show(self.borrow(Parser::parse_literal_string)?)));
        }
        if self.eat("cancel job") {
            return Ok(Some(JobStatement::Cancel(self.borrow(Parser::parse_literal_string)?)));
        }
        if !self.eat("submit job") {
            return Ok(None);
        }
        let id = if self.at("as") { None } else { Some(self.borrow(Parser::parse_literal_string)?) };
        if !self.eat("as") || self.at_end(0) {
            return Err(self.expected("AS and a statement"));
        }
        let start = self.offsets.advance_to(self.span().start);
        while !self.at_end(0) {
            self.advance();
        }
        let end = self.offsets.advance_to(self.span().start);
        Ok(Some(JobStatement::Submit { id, sql: self.offsets.text[start..end].trim_end().to_owned() }))
    }
}

/// Returns a job's id as a string literal.
pub fn job_literal(id: &str) -> String {
    format!("'{}'", id.replace('\'', "''"))
}

/// Returns `script` with its last statement turned into the submission of a job.
pub fn submission(id: Option<&str>, script: &str) -> Result<String> {
    let script = super::split(script);
    let mut statements: Vec<_> = script.statements.into_iter().chain(script.unfinished).collect();
    let last = statements.pop().unwrap_or_default();
    let mut statements: Vec<_> = statements.into_iter().map(setting_of_job).collect::<Result<_>>()?;
    statements.push(format!("SUBMIT JOB {} AS {last}", id.map(job_literal).unwrap_or_default()));
    Ok(statements.join("\n;"))
}

/// Any other statement would run outside the job, and again at each repeat of the submission.
/// The job is one transaction, so `SET LOCAL` means the same to it as `SET`.
fn setting_of_job(statement: &str) -> Result<String> {
    let mut tokens = lexer::tokens_with_bytes(statement).map(|(_, bytes)| bytes);
    let first = tokens.next().map(|bytes| statement[bytes].to_ascii_lowercase());
    let local = tokens.next().filter(|bytes| statement[bytes.clone()].eq_ignore_ascii_case("local"));
    match (first.as_deref(), local) {
        (Some("set"), Some(local)) => Ok(format!("SET {}", &statement[local.end..])),
        (Some("set" | "reset"), _) => Ok(statement.to_owned()),
        _ => Err(ErrorKind::Unsupported.with("a job is one statement, which only SET may precede")),
    }
}
