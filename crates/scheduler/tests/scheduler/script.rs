//! Runs the scripts in `scripts/`. Each line is an event, and the `>` lines after it are exactly the
//! commands that must follow. `1.2.3.4` is query 1, stage 2, task 3, attempt 4.
//!
//! A worker has one core and 1000 MiB unless it says otherwise, which makes two bulk slots of 400 MiB
//! and two express slots of 200 MiB. Workers send heartbeats during a `wait`, unless they are muted.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossdock_protocol::messages::Priority;
use crossdock_protocol::{AttemptId, Epoch, ErrorKind, QueryId, StageId, UserId, WorkerId};
use crossdock_scheduler::{AttemptCause, Command, Event, Scheduler, StageSpec, TICK, WorkerSpec};

macro_rules! scripts {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            run(include_str!(concat!("scripts/", stringify!($name), ".txt")));
        }
    )*};
}

scripts! {
    lost_worker_costs_only_its_attempts
    original_wakes_before_its_duplicate_starts
    original_wakes_while_its_duplicate_runs
    original_wakes_after_its_duplicate_won
    worker_silent_past_its_lease
    own_stall_is_not_silence
    own_stall_is_no_tasks_fault
    success_twice_or_after_failure
    success_after_cancel
    worker_cut_off_from_the_stores
    draining_worker
    straggler
    a_slow_stage_is_not_doubled
    half_the_workers_lost
    task_that_kills_workers
    task_that_kills_a_small_cluster
    half_die_under_one_task
    task_that_kills_workers_that_come_back
    unlucky_task
    unlucky_task_in_a_shrinking_cluster
    failure_tries_other_workers
    error_in_the_statement
    store_outage
    two_outages_far_apart
    no_workers
    out_of_memory
    short_query_passes_a_claim
    enough_rows
    input_outlasts_its_readers
    slow_client
    large_queries_queue
    endless_tasks_make_room
}

fn run(script: &str) {
    let now = Instant::now();
    let mut player =
        Player { scheduler: Scheduler::new(now), now, workers: BTreeMap::new(), hosts: BTreeMap::new() };
    let mut transcript = String::new();
    for line in script.lines().filter(|line| !line.starts_with('>')) {
        transcript += &format!("{line}\n");
        if !line.is_empty() && !line.starts_with('#') {
            for command in player.play(&line.split_whitespace().collect::<Vec<_>>()) {
                if let Command::Start { worker, attempt, .. } = command {
                    player.hosts.insert(attempt, worker);
                }
                transcript += &format!("> {}\n", show(&command).replace("q1_", ""));
            }
        }
    }
    assert!(transcript == script, "the scheduler did this instead:\n{transcript}");
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Well,
    Mute,
    CutOff,
    Draining,
}

struct Player {
    scheduler: Scheduler,
    now: Instant,
    workers: BTreeMap<WorkerId, Health>,
    hosts: BTreeMap<AttemptId, WorkerId>,
}

impl Player {
    fn play(&mut self, words: &[&str]) -> Vec<Command> {
        let option = |name: &str| words.iter().find_map(|word| word.strip_prefix(name)?.strip_prefix('='));
        let number = |name: &str| option(name).map(|text| text.parse::<u64>().unwrap());
        let event = match *words {
            ["wait", milliseconds] => return self.wait(duration(milliseconds)),
            ["stall", milliseconds] => {
                self.now += duration(milliseconds);
                Event::Tick
            }
            ["join", name, ..] => {
                let (id, cores) = (worker(name), number("cores").unwrap_or(1) as u32);
                self.workers.insert(id, Health::Well);
                let grantable_bytes = number("mib").unwrap_or(1000) << 20;
                Event::WorkerJoined(WorkerSpec { id, home: id.0, cores, grantable_bytes })
            }
            ["kill", name] => Event::WorkerLeft(worker(name)),
            ["mute", name] => return self.set_health(worker(name), Health::Mute),
            ["cut", name] => return self.set_health(worker(name), Health::CutOff),
            ["drain", name] => return self.set_health(worker(name), Health::Draining),
            ["heal", name] => return self.set_health(worker(name), Health::Well),
            ["query", name, ..] => {
                Event::QueryStarted { query: query(name), user: UserId(number("user").unwrap_or(1) as u32) }
            }
            ["stage", name, ..] => Event::StageAdded(StageSpec {
                id: stage(name),
                tasks: number("tasks").unwrap_or(1) as u32,
                task_cpu: Duration::from_millis(20),
                inputs: number("reads").into_iter().map(|input| input as u32).collect(),
                enough_rows: number("enough"),
                horizon: number("horizon").map(|task| task as u32),
                affinity: Vec::new(),
            }),
            ["release", name] => Event::StageReleased(stage(name)),
            ["horizon", name, task] => {
                Event::HorizonMoved { stage: stage(name), horizon: task.parse().unwrap() }
            }
            ["end", name] => Event::QueryEnded(query(name)),
            ["ok" | "fail", name, ..] => {
                let outcome = match words[0] {
                    "ok" => Ok(number("rows").unwrap_or(1)),
                    _ => Err(error_kind(words[2]).with("trouble")),
                };
                let (attempt, cpu) = (attempt(name), Duration::from_millis(number("cpu").unwrap_or(10)));
                Event::Finished { worker: self.hosts[&attempt], attempt, outcome, cpu }
            }
            _ => panic!("cannot play {words:?}"),
        };
        self.scheduler.handle(self.now, event)
    }

    fn set_health(&mut self, worker: WorkerId, health: Health) -> Vec<Command> {
        self.workers.insert(worker, health);
        if health == Health::Mute {
            return Vec::new();
        }
        let (reaches_stores, draining) = (health != Health::CutOff, health == Health::Draining);
        self.scheduler.handle(self.now, Event::Heartbeat { worker, reaches_stores, draining })
    }

    fn wait(&mut self, duration: Duration) -> Vec<Command> {
        let (end, mut commands) = (self.now + duration, Vec::new());
        while self.now < end {
            self.now += TICK;
            for (worker, health) in self.workers.clone() {
                commands.extend(self.set_health(worker, health));
            }
            commands.extend(self.scheduler.handle(self.now, Event::Tick));
        }
        commands
    }
}

fn show(command: &Command) -> String {
    match command {
        Command::Start { worker, attempt, cause, memory_bytes, priority } => {
            let cause = if *cause == AttemptCause::First {
                String::new()
            } else {
                format!(", after {}", cause.name())
            };
            let priority = match priority {
                Priority::Short => "",
                Priority::Yielding => ", in the background",
                Priority::Level => ", level with a flood",
            };
            format!("start {attempt} on {worker} with {} MiB{priority}{cause}", memory_bytes >> 20)
        }
        Command::Stop { worker, attempt } => format!("stop {attempt} on {worker}"),
        Command::Expel(worker) => format!("expel {worker}"),
        Command::Ended { attempt, state } => format!("{} {attempt}", state.name()),
        Command::StageComplete { stage, tasks } => format!("complete {stage} with {tasks}"),
        Command::Delete(stage) => format!("delete {stage}"),
        Command::Queued(query) => format!("queued {query}"),
        Command::Fail { query, error } => format!("fail {query} with {}: {error}", error.kind.sqlstate()),
        Command::Drained(query) => format!("drained {query}"),
    }
}

fn error_kind(name: &str) -> ErrorKind {
    use ErrorKind::*;
    let kinds = [Cancelled, Corrupt, DiskFull, DivisionByZero, OutOfMemory, StoreUnavailable];
    kinds.into_iter().find(|kind| format!("{kind:?}") == name).unwrap()
}

fn duration(milliseconds: &str) -> Duration {
    Duration::from_millis(milliseconds.strip_suffix("ms").unwrap().parse().unwrap())
}

fn worker(name: &str) -> WorkerId {
    WorkerId(name.strip_prefix('w').unwrap().parse().unwrap())
}

fn query(name: &str) -> QueryId {
    QueryId { epoch: Epoch(1), number: name.parse().unwrap() }
}

fn stage(name: &str) -> StageId {
    let (owner, number) = name.split_once('.').unwrap();
    query(owner).stage(number.parse().unwrap())
}

fn attempt(name: &str) -> AttemptId {
    let (task, number) = name.rsplit_once('.').unwrap();
    let (owner, task) = task.rsplit_once('.').unwrap();
    stage(owner).task(task.parse().unwrap()).attempt(number.parse().unwrap())
}
