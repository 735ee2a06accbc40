//! Takes jobs through seeded sequences of failovers, appends, revocations and cancels, and compares their fates with a model.
//!
//! The coordinators, the catalog and the store are real. A coordinator has no worker until the sequence gives it one, which
//! holds its jobs between their pins and their commits. It is asleep when it is replaced, and wakes up at any later step.
//! `SEEDS=n` runs more sequences.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use crossdock_logic_test::Row;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_store::TestStore;
use libtest_mimic::Failed;
use rand::prelude::*;
use tokio::runtime::Runtime;

use crate::cluster::{self, Node};

/// Each job has a user of its own.
const JOBS: u32 = 5;
const STEPS: usize = 24;

/// One coordinator's life. All but its talk with other nodes stands still while its one thread is blocked.
struct Term {
    alarm: Option<mpsc::SyncSender<()>>,
    node: Node,
    runtime: Runtime,
}

#[derive(Debug, Default)]
struct ExpectedJob {
    pinned_rows: usize,
    /// Whether any coordinator has had a worker for it.
    may_have_run: bool,
    has_failed_over: bool,
    is_cancelled: bool,
    is_revoked: bool,
    must_be_refused: bool,
}

struct World {
    serving: Term,
    replaced: Vec<Term>,
    store: TestStore,
    rows: usize,
    jobs: BTreeMap<u32, ExpectedJob>,
    marks: BTreeSet<&'static str>,
}

impl Term {
    fn start(store: &TestStore) -> Self {
        let runtime = cluster::runtime(1);
        Self { alarm: None, node: runtime.block_on(Node::start(store)), runtime }
    }

    fn run(&self, user: &str, sql: &str) -> Result<Vec<Row>> {
        self.runtime.block_on(async { crate::run(&mut self.node.session(user), sql).await })
    }

    fn fall_asleep(&mut self) {
        let (alarm, ringing) = mpsc::sync_channel(0);
        let (awake, asleep) = mpsc::sync_channel::<()>(0);
        self.runtime.spawn(async move {
            drop(awake);
            ringing.recv().ok();
        });
        asleep.recv().ok();
        self.alarm = Some(alarm);
    }
}

impl World {
    fn new(store: TestStore) -> Self {
        let serving = Term::start(&store);
        let mut world = Self {
            serving,
            replaced: Vec::new(),
            store,
            rows: 0,
            jobs: BTreeMap::new(),
            marks: BTreeSet::new(),
        };
        world.admin("CREATE TABLE source (n bigint)");
        world.admin("CREATE TABLE copies (job bigint, n bigint)");
        world.append();
        for job in 0..JOBS {
            world.admin(&format!("CREATE USER user{job} PASSWORD 'the password of a test' ROLE none"));
            world.admin(&format!("GRANT SELECT, INSERT ON source, copies TO user{job}"));
        }
        world
    }

    fn admin(&self, sql: &str) -> Vec<Row> {
        self.serving.run("admin", sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    fn step(&mut self, random: &mut StdRng) {
        let job = random.random_range(0..JOBS);
        match random.random_range(0..20) {
            0..7 => self.submit(job),
            7..10 => self.append(),
            10 => self.revoke(job),
            11 => {
                self.submit(job);
                self.revoke(job);
                self.fail_over();
            }
            12..14 => self.cancel(job),
            14..17 => self.fail_over(),
            17..19 => self.wake_up(job),
            _ => self.start_worker(),
        }
    }

    /// A submission may be a repetition.
    fn submit(&mut self, job: u32) {
        let sql = format!("SUBMIT JOB '{job}' AS INSERT INTO copies SELECT {job}, n FROM source");
        self.serving.run(&format!("user{job}"), &sql).unwrap();
        let may_have_run = self.serving.node.has_worker();
        self.jobs.entry(job).or_insert(ExpectedJob {
            pinned_rows: self.rows,
            may_have_run,
            ..Default::default()
        });
        let unpinned = "SELECT 1 FROM system.jobs AS job LEFT JOIN system.queries AS query USING (query_id)
                        WHERE job.state = 'running' AND coalesce(query.tasks, 0) = 0";
        while !self.admin(unpinned).is_empty() {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn append(&mut self) {
        self.rows += 1;
        self.admin(&format!("INSERT INTO source VALUES ({})", self.rows));
        self.admin("CALL expire_versions(source, 1)");
    }

    fn revoke(&mut self, job: u32) {
        let Some(expected) = self.jobs.get_mut(&job) else { return };
        expected.is_revoked = true;
        self.admin(&format!("REVOKE SELECT ON source FROM user{job}"));
    }

    fn cancel(&mut self, job: u32) {
        let Some(expected) = self.jobs.get_mut(&job) else { return };
        match self.serving.run("admin", &format!("CANCEL JOB '{job}'")) {
            Ok(_) => expected.is_cancelled = true,
            Err(error) => {
                assert!(error.kind == ErrorKind::InvalidArgument && expected.may_have_run, "{error}")
            }
        }
    }

    fn fail_over(&mut self) {
        self.serving.fall_asleep();
        self.replaced.push(std::mem::replace(&mut self.serving, Term::start(&self.store)));
        for job in self.jobs.values_mut().filter(|job| !job.may_have_run && !job.is_cancelled) {
            job.has_failed_over = true;
            job.must_be_refused = job.is_revoked;
        }
    }

    /// The coordinator that wakes up is at once asked to cancel a job, which it must not acknowledge.
    fn wake_up(&mut self, job: u32) {
        let Some(term) = self.replaced.iter_mut().find(|term| term.alarm.is_some()) else { return };
        term.alarm = None;
        assert!(term.run("admin", &format!("CANCEL JOB '{job}'")).is_err());
        if self.jobs.values().any(|job| job.has_failed_over && !job.may_have_run) {
            self.marks.insert("a coordinator that woke up amid jobs");
        }
    }

    fn start_worker(&mut self) {
        self.serving.runtime.block_on(self.serving.node.start_worker());
        self.jobs.values_mut().for_each(|job| job.may_have_run = true);
    }

    fn check(&mut self) {
        self.replaced.iter_mut().for_each(|term| term.alarm = None);
        self.start_worker();
        for (job, expected) in std::mem::take(&mut self.jobs) {
            let outcome = self.serving.run("admin", &format!("WAIT FOR JOB '{job}'"));
            let (is_allowed, mark) = match outcome.as_ref().map_err(|error| error.kind) {
                Ok(_) if expected.is_cancelled || expected.must_be_refused => (false, ""),
                Ok(_) if expected.pinned_rows < self.rows => (true, "a success on an earlier version"),
                Ok(_) => (true, "a success"),
                Err(ErrorKind::Cancelled) => (expected.is_cancelled, "a cancel"),
                Err(ErrorKind::Forbidden) if expected.must_be_refused => (true, "a refusal"),
                Err(ErrorKind::Forbidden) => (expected.is_revoked, "a late refusal"),
                Err(_) => (false, ""),
            };
            assert!(is_allowed, "job {job} ended with {outcome:?}, but is {expected:?}");
            let written = self.admin(&format!("SELECT n FROM copies WHERE job = {job}")).len();
            assert_eq!(
                written,
                outcome.map_or(0, |_| expected.pinned_rows),
                "the rows of job {job}: {expected:?}"
            );
            self.marks.extend(expected.has_failed_over.then_some(mark));
        }
    }
}

pub fn simulate() -> Result<(), Failed> {
    let seeds = std::env::var("SEEDS").map_or(Ok(8), |text| text.parse())?;
    let store_runtime = cluster::runtime(1);
    let _context = store_runtime.enter();
    let mut marks = BTreeSet::new();
    for seed in 0..seeds {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new(store_runtime.block_on(cluster::start_store()));
        (0..STEPS).for_each(|_| world.step(random));
        world.check();
        marks.append(&mut world.marks);
    }
    for mark in
        ["a success on an earlier version", "a cancel", "a refusal", "a coordinator that woke up amid jobs"]
    {
        assert!(marks.contains(mark), "no failover was followed by {mark}");
    }
    Ok(())
}
