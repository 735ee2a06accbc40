//! The statements that submit jobs, wait for them and cancel them.

use crossdock_protocol::Result;
use sqlparser::parser::Parser;

use super::grammar::Grammar;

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
pub fn submission(id: Option<&str>, script: &str) -> String {
    let script = super::split(script);
    let mut statements: Vec<_> =
        script.statements.into_iter().chain(script.unfinished).map(str::to_owned).collect();
    let last = statements.pop().unwrap_or_default();
    statements.push(format!("SUBMIT JOB {} AS {last}", id.map(job_literal).unwrap_or_default()));
    statements.join("\n;")
}
