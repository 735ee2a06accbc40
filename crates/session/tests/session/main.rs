//! Runs each sqllogictest file in `tests/statements` on a new cluster inside this process.
//!
//! Records run as `admin`, unless they name a connection. `connection ana` is a session of the user `ana`, and
//! `connection ana/2` is another of hers.

mod cluster;
mod jobs;

use std::collections::HashMap;
use std::path::Path;

use cluster::Cluster;
use crossdock_coordinator::STATEMENT_STACK_BYTES;
use crossdock_logic_test::{Row, failures_in, files_in, rows_of};
use crossdock_protocol::Result;
use crossdock_session::{Outcome, Session};
use futures::TryStreamExt;
use libtest_mimic::{Arguments, Failed, Trial};

fn main() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/statements");
    let mut trials = Vec::new();
    for path in files_in(&folder) {
        let name = path.file_stem().unwrap().display().to_string();
        trials.push(trial(name, move || check(&path)));
    }
    trials.push(trial("jobs_commit_once_through_random_failovers".into(), jobs::simulate));
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}

fn trial(name: String, test: impl FnOnce() -> Result<(), Failed> + Send + 'static) -> Trial {
    let thread = std::thread::Builder::new().stack_size(STATEMENT_STACK_BYTES);
    Trial::test(name, || thread.spawn(test)?.join().unwrap())
}

fn check(path: &Path) -> Result<(), Failed> {
    let runtime = cluster::runtime(2);
    let _context = runtime.enter();
    let cluster = runtime.block_on(Cluster::start());
    let mut sessions = HashMap::new();
    let failures = failures_in(path, |connection, sql| {
        let connection = connection.unwrap_or("admin");
        let user = connection.split('/').next().unwrap();
        let session = sessions.entry(connection.to_owned()).or_insert_with(|| cluster.node.session(user));
        runtime.block_on(run(session, sql))
    });
    if failures.is_empty() { Ok(()) } else { Err(failures.join("\n\n").into()) }
}

async fn run(session: &mut Session, sql: &str) -> Result<Vec<Row>> {
    let statements = session.parse_request(sql.to_owned()).await?;
    let [statement] = &statements[..] else { panic!("a record holds one statement: {sql}") };
    let mut rows = Vec::new();
    if let Outcome::Rows(mut result) = session.execute(statement, Vec::new()).await? {
        while let Some(batch) = result.try_next().await? {
            rows.extend(rows_of(&batch)?);
        }
    }
    Ok(rows)
}
