//! `crossdock job`: each command is one statement of SQL, which the shell runs.

use anyhow::Result;
use clap::{Args, Subcommand};
use crossdock_sql::{job_literal, submission};

use crate::shell::{self, Connection};

#[derive(Subcommand)]
pub enum Command {
    /// Start a write or an export that goes on without this command
    Submit {
        /// The statement, after any number of SETs. Without it, it is read from standard input
        sql: Option<String>,
        /// With an id of your own, the command is safe to repeat [default: a random one]
        #[arg(long)]
        id: Option<String>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Wait until a job has ended, also through failovers. Fails unless the job has succeeded
    Wait(OneJob),
    /// Show a job's state and progress
    Show(OneJob),
    /// Cancel a job, for good
    Cancel(OneJob),
    /// List the jobs that are running, or have ended lately
    List(Connection),
}

#[derive(Args)]
pub struct OneJob {
    /// The job's id
    id: String,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(command: Command) -> Result<()> {
    let (sql, connection) = match command {
        Command::Submit { sql, id, connection } => {
            let sql = sql.map_or_else(|| std::io::read_to_string(std::io::stdin()), Ok)?;
            (submission(id.as_deref(), &sql)?, connection)
        }
        Command::Wait(job) => {
            return shell::run_through_failovers(
                job.connection,
                &format!("WAIT FOR JOB {}", job_literal(&job.id)),
            );
        }
        Command::Show(job) => (format!("SHOW JOB {}", job_literal(&job.id)), job.connection),
        Command::Cancel(job) => (format!("CANCEL JOB {}", job_literal(&job.id)), job.connection),
        Command::List(connection) => {
            ("SELECT * FROM system.jobs ORDER BY submitted_at".to_owned(), connection)
        }
    };
    shell::run(shell::Options { sql: Some(sql), connection })
}
