//! Compares statements from [`crate::grammar`] with PostgreSQL.
//!
//! `STATEMENTS=n` sets how many are compared, `FIRST_SEED=n` where they begin, and `THREADS=n` how many run at once.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::{Child, Command, Stdio};

use crossdock_protocol::{Error, ErrorKind};
use itertools::Itertools;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::engine::{Answer, Engine};
use crate::grammar::{TABLES, statement};

const SHOWN_EXAMPLES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    SameRows,
    BothFail,
    /// An error of class 22 or 21 on one side only. Conditions may be tried in any order, and our types have ranges.
    FailsInPostgresqlOnSomeRow,
    FailsHereOnSomeRow,
    Refused,
    /// PostgreSQL finds the statement invalid, and we give an answer.
    Accepted,
    OtherNames,
    FalseError,
    WrongRows,
}

/// For each verdict, how often it was given, and the shortest examples.
type Tally = BTreeMap<Verdict, (u64, Vec<String>)>;

/// A private PostgreSQL server, which stops when the input of its `process` closes.
struct Server {
    process: Child,
    url: String,
}

impl Server {
    fn start() -> Self {
        let mut process = Command::new("sh")
            .args(["-c", r#"exec "$(scripts/install-python)/python" tests/postgresql.py serve"#])
            .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let url = BufReader::new(process.stdout.take().unwrap()).lines().next();
        Self { process, url: url.transpose().unwrap().unwrap_or_default() }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.wait().unwrap();
    }
}

#[test]
fn no_statement_of_the_grammar_breaks_the_engine() {
    let mut engine = Engine::default();
    engine.run(TABLES).unwrap();
    let mut answered = 0;
    for sql in (0..3000).map(statement) {
        match engine.run(&sql) {
            Ok(_) => answered += 1,
            Err(error) => assert_ne!(error.kind, ErrorKind::Internal, "{sql}: {error}"),
        }
    }
    assert!(answered > 1000, "only {answered} statements were valid");
}

#[test]
fn statements_of_the_grammar_give_postgresqls_answers() {
    let [first, count, threads] = [("FIRST_SEED", 0), ("STATEMENTS", 20_000), ("THREADS", 2)]
        .map(|(name, default)| std::env::var(name).map_or(default, |text| text.parse::<u64>().unwrap()));
    let server = Server::start();
    let url = &server.url;
    if url.is_empty() {
        assert!(std::env::var_os("CI").is_none(), "this test needs a PostgreSQL server");
        return eprintln!("Skipped, since no PostgreSQL server could be started.");
    }
    let start_of = |thread| first + count * thread / threads;
    let tallies = std::thread::scope(|scope| {
        let spawn =
            |thread| scope.spawn(move || compare(url, thread, start_of(thread)..start_of(thread + 1)));
        (0..threads).map(spawn).collect_vec().into_iter().map(|thread| thread.join().unwrap()).collect_vec()
    });
    let mut total = Tally::new();
    for (verdict, (count, examples)) in tallies.into_iter().flatten() {
        add(&mut total, verdict, count, examples);
    }
    for (verdict, (count, examples)) in &total {
        println!("== {verdict:?}: {count}");
        examples.iter().for_each(|example| println!("{example}"));
    }
    assert!(total.keys().all(|&verdict| verdict <= Verdict::Accepted));
}

fn add(tally: &mut Tally, verdict: Verdict, count: u64, examples: Vec<String>) {
    let (total, shortest) = tally.entry(verdict).or_default();
    *total += count;
    shortest.extend(examples);
    shortest.sort_by_key(String::len);
    // The last line of an example is its error, if it has one.
    *shortest = shortest
        .drain(..)
        .unique_by(|example| {
            example.lines().last().map(|line| line.replace(|letter: char| letter.is_ascii_digit(), ""))
        })
        .take(SHOWN_EXAMPLES * if verdict > Verdict::Accepted { 3 } else { 1 })
        .collect();
}

/// Each thread has a database of its own. Every other one is in a zone that has summer time.
fn compare(url: &str, thread: u64, seeds: Range<u64>) -> Tally {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let connect = |database: &str| {
        let (client, connection) =
            runtime.block_on(tokio_postgres::connect(&format!("{url} dbname={database}"), NoTls)).unwrap();
        runtime.spawn(connection);
        client
    };
    runtime.block_on(connect("postgres").batch_execute(&format!("CREATE DATABASE thread{thread}"))).unwrap();
    let client = connect(&format!("thread{thread}"));
    let mut engine = Engine::default();
    let mut set_up = |sql: &str| {
        engine.run(sql).unwrap();
        runtime.block_on(client.batch_execute(sql)).unwrap();
    };
    set_up(TABLES);
    set_up(if thread.is_multiple_of(2) { "SET TIME ZONE 'America/New_York'" } else { "SET TIME ZONE 'UTC'" });
    let mut tally = Tally::new();
    for seed in seeds {
        let sql = statement(seed);
        let ours = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| engine.run(&sql)));
        let ours = ours.unwrap_or_else(|_| Err(ErrorKind::Internal.with("panic")));
        let (verdict, detail) =
            judge(ours, runtime.block_on(ask(&client, &sql)), sql.contains("/*ordered*/"));
        let example = (verdict > Verdict::BothFail).then(|| format!("{seed}: {sql}\n    {detail:.300}"));
        add(&mut tally, verdict, 1, example.into_iter().collect());
    }
    tally
}

async fn ask(client: &Client, sql: &str) -> Result<Answer, tokio_postgres::Error> {
    let mut answer = Answer::default();
    for message in client.simple_query(sql).await? {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                answer.names = columns.iter().map(|column| column.name().to_owned()).collect()
            }
            SimpleQueryMessage::Row(row) => {
                answer.rows.push((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect())
            }
            _ => {}
        }
    }
    Ok(answer)
}

fn judge(
    ours: Result<Answer, Error>,
    theirs: Result<Answer, tokio_postgres::Error>,
    is_ordered: bool,
) -> (Verdict, String) {
    let is_about_data = |state: &str| state.starts_with("22") || state.starts_with("21");
    match (ours, theirs) {
        (Err(error), _) if error.kind == ErrorKind::Internal => (Verdict::FalseError, error.to_string()),
        (Err(_), Err(_)) => (Verdict::BothFail, String::new()),
        (Err(error), Ok(_)) => match error.kind {
            ErrorKind::Unsupported => (Verdict::Refused, error.to_string()),
            kind if is_about_data(kind.sqlstate()) => (Verdict::FailsHereOnSomeRow, error.to_string()),
            _ => (Verdict::FalseError, error.to_string()),
        },
        (Ok(_), Err(error)) => {
            let error = error.as_db_error().expect("the server stays up");
            let verdict = if is_about_data(error.code().code()) {
                Verdict::FailsInPostgresqlOnSomeRow
            } else {
                Verdict::Accepted
            };
            (verdict, error.message().to_owned())
        }
        (Ok(ours), Ok(theirs)) if ours.names != theirs.names => {
            (Verdict::OtherNames, format!("{:?}, not {:?}", ours.names, theirs.names))
        }
        (Ok(ours), Ok(theirs)) if have_same_rows(&ours, &theirs, is_ordered) => {
            (Verdict::SameRows, String::new())
        }
        (Ok(ours), Ok(theirs)) => {
            (Verdict::WrongRows, format!("{:.140}, not {}", brief(&ours), brief(&theirs)))
        }
    }
}

fn brief(answer: &Answer) -> String {
    answer
        .rows
        .iter()
        .map(|row| row.iter().map(|cell| cell.as_deref().unwrap_or("NULL")).join("|"))
        .join(" / ")
}

/// A constant zero takes the scale of the decimal beside it here, so `0.00` is PostgreSQL's `0`.
fn without_trailing_zeros(text: &str) -> String {
    let parts = text.chars().chunk_by(|letter| letter.is_ascii_digit() || *letter == '.');
    let trimmed = |part: String| {
        if part.contains('.') { part.trim_end_matches('0').trim_end_matches('.').to_owned() } else { part }
    };
    parts.into_iter().map(|(_, part)| trimmed(part.collect())).collect()
}

/// Numbers need agree only to 12 digits, since doubles are summed exactly here.
fn have_same_rows(ours: &Answer, theirs: &Answer, is_ordered: bool) -> bool {
    let is_same_cell = |((left, right), &is_number): ((&Option<String>, &Option<String>), &bool)| {
        let number = |cell: &Option<String>| cell.as_ref()?.parse::<f64>().ok().filter(|_| is_number);
        let is_close = |(left, right): (f64, f64)| (left - right).abs() <= 1e-12 * left.abs().max(1.0);
        left.as_deref().map(without_trailing_zeros) == right.as_deref().map(without_trailing_zeros)
            || number(left).zip(number(right)).is_some_and(is_close)
    };
    let mut unmatched = theirs.rows.iter().collect_vec();
    let has_match = |row: &Vec<Option<String>>| {
        let found =
            unmatched.iter().position(|other| row.iter().zip(*other).zip(&ours.is_number).all(is_same_cell));
        found.filter(|&index| index == 0 || !is_ordered).map(|index| unmatched.remove(index)).is_some()
    };
    ours.rows.len() == theirs.rows.len() && ours.rows.iter().all(has_match)
}
