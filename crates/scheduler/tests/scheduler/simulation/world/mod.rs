//! The simulated cluster: machines that crash, pause, slow down and are cut off, a network that
//! delays and loses messages, a store, and a coordinator that may stand still.
//!
//! A connection loses messages as a real one does: all of them, in one direction or both, from some
//! moment on. At most half of the machines are harmed at a time, and the harm always ends, unless it is
//! one of the `partial` faults.

mod churn;
mod copies;
mod partial;
mod partition;
mod slow_nodes;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_protocol::messages::{HEARTBEAT_INTERVAL, LEASE};
use crossdock_protocol::{AttemptId, Epoch, ErrorKind, QueryId, StageId, TaskId, UserId, WorkerId};
use crossdock_scheduler::{
    AttemptState, Command, Event, Failure, Health, Near, Output, Scheduler, TICK, Team, WorkerSpec,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::churn::CHURN_INTERVAL;
use self::copies::{Copies, CopyOrder, Input};
use self::partial::PartialFaults;
use self::partition::Partition;
use self::slow_nodes::SlowNodes;
use super::checker::Checker;
use super::queries::{Flaw, LOOKAHEAD, Query};
use super::rows::{Rows, StageRows};
use super::{Churn, Scenario, Slowness};

const FAULTS_END: Duration = Duration::from_secs(10);
const DEADLINE: Duration = Duration::from_secs(600);
const STOP_WITHIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Crashed,
    Paused,
    Slow,
    /// What it sends is lost.
    Unheard,
    /// What it is sent is lost.
    Deaf,
    Isolated,
    NoStore,
    /// It reaches the coordinator and the store, but no other worker.
    NoPeers,
    Draining,
    /// Its disk fails every attempt.
    Broken,
    /// Whatever touches its disk never returns.
    HungDisk,
    /// It passes probes, but what it sends to the store never arrives.
    HungUploads,
    /// It reaches only the coordinator.
    NoStoreNorPeers,
    /// The store refuses its key, and it never finds out.
    WrongKey,
    /// It dies and restarts every second or so.
    Flapping,
}

#[derive(Default)]
struct Machine {
    registration: Option<WorkerId>,
    harm: Option<Harm>,
    /// A message to or from this registration was lost, so none after it arrives.
    severed: [bool; 2],
    /// It has noticed that it reaches no other worker.
    feels_isolated: bool,
    lease_ends: Duration,
    /// When the latest message in each direction arrives.
    last_arrival: [Duration; 2],
    /// What has arrived during a pause.
    held: Vec<Order>,
    /// With whether each has been stopped.
    attempts: BTreeMap<AttemptId, bool>,
}

const UP: usize = 0;
const DOWN: usize = 1;

#[derive(Clone, Debug)]
enum Order {
    Start(AttemptId, u64),
    Stop(AttemptId),
    Copy(Rc<CopyOrder>),
    Probe,
    LeaseUntil(Duration),
}

#[derive(Debug)]
enum Happening {
    Tick,
    Fault,
    Churn(Churn),
    Stall,
    Heal(usize),
    /// The harm lasts.
    Inflict(usize, Harm),
    Partition,
    LoseSecondStore,
    RegainSecondStore,
    /// The worker flaps, or its watchdog gives up on an attempt that has ignored a stop.
    Restart(WorkerId),
    Beat(usize),
    Up(Event, Duration),
    Down(WorkerId, Order),
    AttemptDone(WorkerId, AttemptId, u64),
    CopyDone(WorkerId, Rc<CopyOrder>),
    Submit(QueryId),
    Plan(QueryId),
    Read(QueryId),
    Cancel(QueryId),
    CheckStopped(QueryId),
}

impl Happening {
    fn needs_the_coordinator(&self) -> bool {
        matches!(
            self,
            Self::Tick | Self::Up(..) | Self::Submit(_) | Self::Plan(_) | Self::Read(_) | Self::Cancel(_)
        )
    }
}

pub struct World {
    scenario: Scenario,
    verbose: bool,
    /// The real time that the scheduler took for each event, by its kind.
    costs: BTreeMap<&'static str, Vec<Duration>>,
    random: StdRng,
    origin: Instant,
    now: Duration,
    stalled_until: Duration,
    agenda: BTreeMap<(Duration, u64), Happening>,
    scheduled: u64,
    scheduler: Scheduler,
    checker: Checker,
    shape: (u32, u64),
    partial: PartialFaults,
    partition: Partition,
    slow_nodes: SlowNodes,
    machines: Vec<Machine>,
    /// By worker id.
    hosts: Vec<usize>,
    queries: BTreeMap<QueryId, Query>,
    unfinished: u64,
    store: BTreeSet<AttemptId>,
    /// Attempts that the scheduler has given up for lost. Only the sweeper finds what they write afterwards.
    lost: BTreeSet<AttemptId>,
    /// The objects that workers were ordered to write, by their ids.
    objects: BTreeMap<u64, StageId>,
    copies: BTreeMap<AttemptId, Copies>,
    /// What each attempt was told to read and where to push, until it ends.
    assignments: BTreeMap<AttemptId, (Vec<Input>, Arc<[WorkerId]>)>,
    outputs: BTreeMap<AttemptId, Rows>,
}

impl World {
    pub fn new(scenario: Scenario, verbose: bool) -> Self {
        let (mut random, origin) = (StdRng::seed_from_u64(!scenario.seed), Instant::now());
        let shape = *[(1, 800), (2, 150), (2, 6500), (4, 1600)].choose(&mut random).unwrap();
        Self {
            scenario,
            verbose,
            costs: Default::default(),
            random,
            origin,
            now: Duration::ZERO,
            stalled_until: Duration::ZERO,
            agenda: BTreeMap::new(),
            scheduled: 0,
            scheduler: Scheduler::new(origin),
            checker: Checker::default(),
            shape: (shape.0, shape.1 << 20),
            partial: PartialFaults::default(),
            partition: Partition::default(),
            slow_nodes: SlowNodes::default(),
            machines: (0..scenario.workers).map(|_| Machine::default()).collect(),
            hosts: Vec::new(),
            queries: BTreeMap::new(),
            unfinished: scenario.queries,
            store: BTreeSet::new(),
            lost: BTreeSet::new(),
            objects: BTreeMap::new(),
            copies: BTreeMap::new(),
            assignments: BTreeMap::new(),
            outputs: BTreeMap::new(),
        }
    }

    pub fn run(mut self) -> Checker {
        self.after(TICK, Happening::Tick);
        if let Some(slowness) = self.scenario.slowness {
            self.draw_slow_nodes(slowness);
        }
        if self.scenario.has_partial_faults {
            self.draw_partial_faults();
        } else if self.scenario.is_partitioned {
            self.within(FAULTS_END, Happening::Partition);
        } else if let Some(churn) = self.scenario.churn {
            self.after(CHURN_INTERVAL / 2, Happening::Churn(churn));
        } else {
            self.within(self.scenario.fault_interval, Happening::Fault);
        }
        if self.scenario.stalls {
            self.within(FAULTS_END / 2, Happening::Stall);
        }
        (0..self.machines.len())
            .for_each(|machine| self.within(HEARTBEAT_INTERVAL, Happening::Beat(machine)));
        for number in 0..self.scenario.queries {
            self.within(FAULTS_END, Happening::Submit(QueryId { epoch: Epoch(1), number }));
        }
        while self.unfinished > 0 || !self.scheduler.is_idle() || self.awaits_slow_nodes() {
            let ((at, _), happening) = self.agenda.pop_first().unwrap();
            self.now = at;
            assert!(
                at < DEADLINE || at < DEADLINE + self.partial.long_work(),
                "no progress, long after the last fault: {}",
                self.describe()
            );
            self.happen(happening);
        }
        for (what, mut costs) in self.costs {
            costs.sort_unstable();
            let (count, total) = (costs.len(), costs.iter().sum::<Duration>());
            let (median, p99) = (costs[count / 2], costs[count * 99 / 100]);
            println!(
                "{count} {what} in {:.1?} took {total:.1?}: median {median:.1?}, p99 {p99:.1?}",
                self.now
            );
        }
        let litter: Vec<_> = self.store.difference(&self.lost).collect();
        assert!(litter.is_empty(), "left in the store: {litter:?}");
        assert!(self.objects.is_empty(), "left in the store: {:?}", self.objects);
        self.checker.finish();
        self.checker
    }

    fn describe(&self) -> String {
        let machines =
            self.machines.iter().map(|machine| (machine.registration, machine.harm, machine.attempts.keys()));
        let live = self.queries.iter().filter(|(_, query)| !query.ended).map(|(id, query)| (id, query.flaw));
        let states = self.scheduler.workers().map(|worker| (worker.id, worker.state));
        format!(
            "{:?} on {:?} of {:?}",
            Vec::from_iter(live),
            Vec::from_iter(states),
            Vec::from_iter(machines)
        )
    }

    fn after(&mut self, delay: Duration, happening: Happening) {
        self.scheduled += 1;
        self.agenda.insert((self.now + delay, self.scheduled), happening);
    }

    fn within(&mut self, longest: Duration, happening: Happening) {
        let delay = longest.mul_f64(self.random.random());
        self.after(delay, happening);
    }

    fn happen(&mut self, happening: Happening) {
        match happening {
            _ if self.now < self.stalled_until && happening.needs_the_coordinator() => {
                self.after(self.stalled_until - self.now, happening);
            }
            Happening::Stall if self.now < 2 * FAULTS_END => {
                let length = LEASE.mul_f64(self.random.random_range(0.5..1.5));
                self.stalled_until = self.now + length;
                let calm = Duration::from_secs(1).mul_f64(self.random.random());
                self.after(length + calm, Happening::Stall);
            }
            Happening::Tick => {
                self.after(TICK, Happening::Tick);
                self.tell(Event::Tick);
                if self.scenario.slowness.is_some() {
                    self.check_slow_nodes();
                }
            }
            Happening::Fault if self.now < FAULTS_END => self.strike(),
            Happening::Fault | Happening::Stall => {}
            Happening::Churn(churn) => self.churn(churn),
            Happening::Heal(machine) => self.heal(machine),
            Happening::Inflict(machine, harm) => self.harm(machine, harm),
            Happening::Partition => self.split_workers(),
            Happening::LoseSecondStore => self.lose_second_store(),
            Happening::RegainSecondStore => self.regain_second_store(),
            Happening::Restart(worker) => {
                self.machine_of(worker).into_iter().for_each(|machine| self.disconnect(machine))
            }
            Happening::Beat(machine) => self.beat(machine),
            Happening::Up(event, sent) => {
                if let Event::Heartbeat { worker, .. } = event
                    && self.checker.is_connected(worker)
                {
                    self.send_down(worker, Order::LeaseUntil(sent + LEASE));
                }
                let leaver = match event {
                    Event::Heartbeat { worker, health } if health.draining => Some(worker),
                    _ => None,
                };
                self.tell(event);
                leaver.into_iter().for_each(|worker| self.dismiss_if_done(worker));
            }
            Happening::Down(worker, order) => self.obey(worker, order),
            Happening::AttemptDone(worker, attempt, memory) => self.end_attempt(worker, attempt, memory),
            Happening::CopyDone(worker, order) => self.end_copy(worker, order),
            Happening::Submit(id) => self.submit(id),
            Happening::Plan(id) => self.plan(id),
            Happening::Read(id) => self.read(id),
            Happening::Cancel(id) => self.end_query(id),
            Happening::CheckStopped(id) => {
                let awake = self.machines.iter().filter(|machine| machine.harm != Some(Harm::Paused));
                let mut attempts = awake.flat_map(|machine| &machine.attempts);
                let runs = attempts.any(|(attempt, stopped)| attempt.query() == id && !stopped);
                assert!(!runs || self.scenario.disorderly, "{id} still runs {STOP_WITHIN:?} after it ended");
            }
        }
    }

    // The coordinator.

    fn tell(&mut self, event: Event) {
        let (input, began) = (event.clone(), Instant::now());
        let mut commands = self.scheduler.handle(self.origin + self.now, input);
        if self.verbose {
            let cost = began.elapsed();
            let kind = match event {
                Event::Tick => "ticks",
                Event::Heartbeat { .. } | Event::Paced { .. } => "heartbeats",
                Event::Finished { .. } => "reports",
                _ => "other events",
            };
            self.costs.entry(kind).or_default().push(cost);
        }
        self.scenario.defect.inspect(|defect| defect(&event, &mut commands));
        if self.verbose
            && !(commands.is_empty()
                && matches!(event, Event::Tick | Event::Heartbeat { .. } | Event::Paced { .. }))
        {
            println!("{:?} {event:?}", self.now);
            commands.iter().for_each(|command| println!("    {command:?}"));
        }
        self.checker.observe(self.now, &event, &commands);
        commands.into_iter().for_each(|command| self.carry_out(command));
    }

    fn carry_out(&mut self, command: Command) {
        self.note_long_work(&command);
        match command {
            Command::Start { worker, attempt, memory_bytes, homes, .. } => {
                let divisions = &self.queries[&attempt.query()].divisions[&attempt.task.stage.number];
                let inputs = divisions.iter().map(|division| self.describe_input(attempt, division));
                self.assignments.insert(attempt, (inputs.collect(), homes));
                self.send_down(worker, Order::Start(attempt, memory_bytes));
            }
            Command::Stop { worker, attempt } => self.send_down(worker, Order::Stop(attempt)),
            Command::Copy { worker, stage, id, shards, winners, sources, target } => {
                let result = self.queries[&stage.query].result();
                let is_awaited = result.tasks > LOOKAHEAD && result.inputs.contains(&stage.number);
                let is_calm = self.scenario.churn == Some(Churn::None)
                    && self.scenario.slowness != Some(Slowness::Alone);
                assert!(!is_calm || is_awaited, "{stage} was copied in a calm run");
                let order = CopyOrder { stage, id, shards, winners, sources, target };
                self.send_down(worker, Order::Copy(Rc::new(order)));
            }
            Command::Saved { stage, winners } => self.evict(stage, &winners),
            Command::Read { worker, stage, partitions } => self.evict_partitions(worker, stage, &partitions),
            Command::Ended { attempt, state: AttemptState::Lost } => _ = self.lost.insert(attempt),
            Command::Probe(worker) => self.send_down(worker, Order::Probe),
            Command::Expel(_) | Command::Ended { .. } | Command::Queued(_) => {}
            Command::StageComplete { stage, tasks } => {
                // A later command of the same step may have discarded the stage already.
                let winners = (0..tasks).map(|task| self.checker.last_winner(stage.task(task))).collect();
                let query = self.queries.get_mut(&stage.query).unwrap();
                let rows = StageRows::of(&query.stages[stage.number as usize], winners, &self.outputs);
                query.outputs.insert(stage.number, Rc::new(rows));
                self.within(Duration::from_millis(5), Happening::Plan(stage.query));
            }
            Command::Withdraw(task) => {
                assert!(!self.scenario.harms_one_machine, "{task} was lost with a single machine");
                let may_lose = matches!(self.scenario.churn, None | Some(Churn::MassCrashes));
                assert!(may_lose, "{task} was lost, though there was time to copy it");
                self.delete(task, task);
            }
            Command::SetAside(attempt) => _ = self.partial.set_aside.insert(attempt),
            Command::Reinstate(attempt) => self.reinstate(attempt),
            Command::Discard(stage) => {
                let query = self.queries.get_mut(&stage.query).unwrap();
                query.is_delivering &= stage != query.result().id;
                self.delete(stage.task(0), stage.task(u32::MAX));
                self.sweep_objects();
            }
            Command::Deliver(query) => self.queries.get_mut(&query).unwrap().is_delivering = true,
            Command::Fail { query, error } => {
                assert!(self.deserves(query, error.kind), "{query} did not deserve: {error}");
                self.mark_ended(query);
            }
            Command::Drained(query) => {
                self.partial.set_aside.retain(|attempt| attempt.query() != query);
                self.delete(query.stage(0).task(0), query.stage(u32::MAX).task(0));
                self.sweep_objects();
            }
        }
    }

    fn delete(&mut self, first: TaskId, last: TaskId) {
        let range = first.attempt(0)..=last.attempt(u32::MAX);
        // An attempt that is still running may yet win, and keeps what it has written.
        let is_over = |attempt: &AttemptId| {
            !self.checker.is_running(*attempt) && !self.partial.set_aside.contains(attempt)
        };
        self.partial.on_lost_disk.extract_if(range.clone(), is_over).for_each(drop);
        self.store.extract_if(range.clone(), is_over).for_each(drop);
        self.copies.extract_if(range, |attempt, _| is_over(attempt)).for_each(drop);
    }

    /// Half of the tasks that read anything prefer the worker that holds some of it.
    fn plan(&mut self, id: QueryId) {
        for mut event in self.queries.get_mut(&id).unwrap().plan(self.scenario.planning_defect) {
            if let Event::StageAdded(stage) = &mut event
                && let Some(&input) = stage.inputs.first()
            {
                let read = &self.queries[&id].stages[input as usize];
                let near = |task| match read.partitions {
                    0 => Near::Task { input, task: task % read.tasks },
                    partitions => Near::Partition { input, partition: task * 7 % partitions },
                };
                stage.near =
                    (0..stage.tasks).map(|task| self.random.random::<bool>().then(|| near(task))).collect();
            }
            self.tell(event);
        }
    }

    // Clients.

    fn submit(&mut self, id: QueryId) {
        // On a smaller cluster its killings alone would take more than half of the workers.
        let may_kill = self.machines.len() >= 16
            && !self.scenario.harms_one_machine
            && self.scenario.churn.is_none()
            && !self.scenario.is_partitioned;
        self.queries.insert(id, Query::random(id, self.scenario.most_tasks, may_kill, &mut self.random));
        if self.scenario.churn.is_some() {
            self.queries.get_mut(&id).unwrap().task_time = Duration::from_secs(1);
        }
        let user = self.add_partial_flaw(id).unwrap_or(UserId((id.number % 3) as u32));
        self.tell(Event::QueryStarted { query: id, user, team: Team::of_one(user) });
        self.within(Duration::from_millis(5), Happening::Plan(id));
        self.after(Duration::ZERO, Happening::Read(id));
        if self.random.random_ratio(1, 4) {
            self.within(self.queries[&id].task_time * 10, Happening::Cancel(id));
        }
    }

    fn read(&mut self, id: QueryId) {
        let (stage, tasks) = (self.queries[&id].result().id, self.queries[&id].result().tasks);
        while let Some(winner) = self.next_result(id) {
            if !self.can_send(winner) {
                break;
            }
            let query = self.queries.get_mut(&id).unwrap();
            query.lineage.add(&self.outputs[&winner].lineage);
            assert!(!query.lineage.is_mixed, "the result of {id} mixes two runs of some task");
            query.readings.push(self.outputs[&winner].readings.clone());
            if query.readings.len() == tasks as usize {
                query.lineage.check_readings(&query.readings);
            }
            assert!(!query.lineage.is_misread, "the result of {id} lacks or repeats rows of some stage");
            assert!(self.store.contains(&winner), "the result {winner} is gone, but still needed");
            query.consumed += 1;
            if query.consumed == 1 {
                self.tell(Event::RowsSent(id));
            }
        }
        let query = &self.queries[&id];
        if query.ended {
            return;
        }
        let consumed = query.consumed;
        if consumed == tasks {
            let is_excused = matches!(
                query.flaw,
                None | Some(Flaw::NeedsBytes(_) | Flaw::LosesStoredData | Flaw::NeedsSecondStore)
            );
            assert!(is_excused || query.stages[0].enough_rows == Some(0), "{id} cannot have succeeded");
            return self.end_query(id);
        }
        self.tell(Event::HorizonMoved { stage, horizon: consumed + LOOKAHEAD });
        self.within(
            Duration::from_millis(if id.number.is_multiple_of(7) { 3000 } else { 200 }),
            Happening::Read(id),
        );
    }

    /// The winner that the client may read next.
    fn next_result(&self, id: QueryId) -> Option<AttemptId> {
        let query = Some(&self.queries[&id]).filter(|query| query.is_delivering && !query.ended)?;
        self.checker.winner(query.result().id.task(query.consumed))
    }

    fn end_query(&mut self, id: QueryId) {
        self.mark_ended(id);
        self.tell(Event::QueryEnded(id));
    }

    fn mark_ended(&mut self, id: QueryId) {
        if !std::mem::replace(&mut self.queries.get_mut(&id).unwrap().ended, true) {
            self.unfinished -= 1;
            self.after(STOP_WITHIN, Happening::CheckStopped(id));
            self.cancel_runaways_if_alone();
        }
    }

    // The network.

    /// How long a message takes, once for each copy that arrives.
    fn transit(&mut self, machine: usize, direction: usize, may_repeat: bool) -> Vec<Duration> {
        let Machine { harm, severed, last_arrival, .. } = &mut self.machines[machine];
        severed[direction] |=
            [Some(Harm::Isolated), Some([Harm::Unheard, Harm::Deaf][direction])].contains(harm);
        let is_late =
            self.scenario.churn.is_none() && self.now < FAULTS_END && self.random.random_ratio(1, 200);
        let delay = Duration::from_millis(if is_late { 900 } else { 2 }).mul_f64(self.random.random());
        if severed[direction] {
            Vec::new()
        } else if !self.scenario.disorderly {
            last_arrival[direction] = last_arrival[direction].max(self.now + delay);
            vec![last_arrival[direction] - self.now]
        } else if may_repeat && self.random.random_ratio(1, 20) {
            vec![delay, delay * 50]
        } else {
            vec![delay]
        }
    }

    fn send_up(&mut self, machine: usize, event: Event) {
        for delay in self.transit(machine, UP, true) {
            self.after(delay, Happening::Up(event.clone(), self.now));
        }
    }

    fn send_down(&mut self, worker: WorkerId, order: Order) {
        let Some(machine) = self.machine_of(worker) else { return };
        for delay in self.transit(machine, DOWN, !matches!(order, Order::Start(..))) {
            self.after(delay, Happening::Down(worker, order.clone()));
        }
    }

    // Workers.

    fn machine_of(&self, worker: WorkerId) -> Option<usize> {
        Some(self.hosts[worker.0 as usize])
            .filter(|&machine| self.machines[machine].registration == Some(worker))
    }

    fn beat(&mut self, index: usize) {
        self.after(HEARTBEAT_INTERVAL, Happening::Beat(index));
        let Machine { registration, harm, lease_ends, .. } = self.machines[index];
        match (registration, harm) {
            (_, Some(Harm::Paused)) => {}
            (Some(_), _) if self.now > lease_ends => self.disconnect(index),
            (Some(worker), _) => {
                let reaches_stores = !matches!(harm, Some(Harm::NoStore | Harm::NoStoreNorPeers));
                let draining = harm == Some(Harm::Draining);
                let notices = self.machines[index].feels_isolated || self.random.random_ratio(1, 10);
                let reaches_peers = !notices || !self.is_isolated(index);
                self.machines[index].feels_isolated = !reaches_peers;
                let missed_stores =
                    if reaches_stores { usize::from(self.partial.is_second_store_lost) } else { 2 };
                let is_short_of_room = self.scenario.is_short_of_room && index == 0;
                let health = Health {
                    reaches_stores,
                    missed_stores,
                    reaches_peers,
                    draining,
                    is_short_of_room,
                    is_download_bound: self.scenario.is_short_of_room,
                };
                if self.scenario.slowness.is_some() {
                    self.report_pace(index, worker);
                }
                if is_short_of_room && self.scenario.has_changing_room {
                    let bytes = (1 << self.random.random_range(0..40)) - 1;
                    self.send_up(index, Event::RoomLeft { worker, bytes });
                }
                self.send_up(index, Event::Heartbeat { worker, health });
            }
            (None, Some(Harm::Crashed | Harm::Unheard | Harm::Deaf | Harm::Isolated | Harm::Draining)) => {}
            (None, _) if self.now > self.stalled_until => {
                let id = WorkerId(self.hosts.len() as u64);
                self.hosts.push(index);
                self.machines[index] = Machine {
                    registration: Some(id),
                    harm,
                    lease_ends: self.now + LEASE,
                    ..Machine::default()
                };
                let (cores, grantable_bytes) = (self.shape.0, self.grantable_bytes(index));
                if harm == Some(Harm::Flapping) {
                    self.within(Duration::from_secs(2), Happening::Restart(id));
                }
                let machine = self.site(index) as u64;
                self.tell(Event::WorkerJoined(WorkerSpec {
                    id,
                    home: index as u64,
                    machine,
                    cores,
                    grantable_bytes,
                }));
            }
            (None, _) => {}
        }
    }

    /// A worker that is draining leaves as soon as it may.
    fn dismiss_if_done(&mut self, worker: WorkerId) {
        let is_idle = self.scheduler.workers().any(|load| load.id == worker && load.attempts == 0);
        if is_idle
            && !self.scheduler.is_needed_as_source(worker)
            && let Some(index) = self.machine_of(worker)
        {
            self.disconnect(index);
        }
    }

    /// What was under way may still reach the store.
    fn disconnect(&mut self, index: usize) {
        let Some(worker) = self.machines[index].registration else { return };
        self.send_up(index, Event::WorkerLeft(worker));
        self.machines[index].registration = None;
        for attempt in std::mem::take(&mut self.machines[index].attempts).into_keys() {
            if self.random.random() {
                self.store.insert(attempt);
            }
        }
    }

    fn obey(&mut self, worker: WorkerId, order: Order) {
        let Some(index) = self.machine_of(worker) else { return };
        let machine = &mut self.machines[index];
        match order {
            _ if machine.harm == Some(Harm::Paused) => machine.held.push(order),
            _ if self.now > machine.lease_ends => self.disconnect(index),
            Order::LeaseUntil(end) => machine.lease_ends = machine.lease_ends.max(end),
            Order::Stop(attempt) => {
                // Sometimes the attempt is too far on to notice, and succeeds.
                if let Some(stopped) = machine.attempts.get_mut(&attempt) {
                    *stopped = true;
                    self.within(Duration::from_millis(20), Happening::AttemptDone(worker, attempt, 0));
                }
            }
            Order::Probe => self.run_probe(index, worker),
            Order::Copy(order) => self.begin_copy(index, worker, order),
            Order::Start(attempt, memory_bytes) => {
                machine.attempts.insert(attempt, false);
                let slowdown = if machine.harm == Some(Harm::Slow) { 40 } else { 2 };
                let longest = self.queries[&attempt.query()].task_time * slowdown;
                let time = match self.scenario.slowness {
                    Some(_) => self.attempt_time(index, longest / 2),
                    None => longest.mul_f64(self.random.random()),
                };
                self.after(time, Happening::AttemptDone(worker, attempt, memory_bytes));
                // About half of these come after the attempt's report, and must then be ignored.
                if attempt.task.number % 3 == 1 {
                    self.after(longest / 2, Happening::Up(Event::Flushing { worker, attempt }, self.now));
                }
            }
        }
    }

    fn end_attempt(&mut self, worker: WorkerId, attempt: AttemptId, memory_bytes: u64) {
        let Some(index) = self.machine_of(worker) else { return };
        let harm = self.machines[index].harm;
        if harm == Some(Harm::Paused) {
            return self.after(HEARTBEAT_INTERVAL, Happening::AttemptDone(worker, attempt, memory_bytes));
        }
        if self.goes_on(index, worker, attempt, memory_bytes) {
            return;
        }
        let Some(stopped) = self.machines[index].attempts.remove(&attempt) else { return };
        let (query, task) = (&self.queries[&attempt.query()], attempt.task);
        let (cpu, flaw) =
            (query.task_time, query.flaw.filter(|_| (task.stage.number, task.number) == (0, 0)));
        let (inputs, homes) = self.assignments.remove(&attempt).unwrap();
        if self.queries[&attempt.query()].flaw == Some(Flaw::LosesStoredData) {
            self.damage_the_store(&inputs);
        }
        let unreadable = inputs.iter().find_map(|input| self.unreadable(index, input));
        let is_on_lost_store = unreadable.is_some_and(|(_, kind)| kind == ErrorKind::StoreUnavailable);
        let failure = match (flaw, harm) {
            _ if stopped && self.random.random() => Some(ErrorKind::Cancelled),
            (Some(Flaw::NeverEnds), _) => Some(ErrorKind::Cancelled),
            (_, Some(Harm::NoStore | Harm::NoStoreNorPeers)) => Some(ErrorKind::StoreUnavailable),
            (_, Some(Harm::WrongKey)) => Some(ErrorKind::Configuration),
            (_, Some(Harm::HungUploads)) if stopped => Some(ErrorKind::Cancelled),
            (Some(Flaw::NeedsSecondStore), _) if self.partial.is_second_store_lost => {
                Some(ErrorKind::StoreUnavailable)
            }
            _ if is_on_lost_store => Some(ErrorKind::StoreUnavailable),
            (_, Some(Harm::Broken)) => Some(ErrorKind::DiskFull),
            _ if unreadable.is_some() => Some(ErrorKind::Corrupt),
            (Some(Flaw::NeedsBytes(bytes)), _) if bytes > memory_bytes => Some(ErrorKind::OutOfMemory),
            (Some(Flaw::DividesByZero), _) => Some(ErrorKind::DivisionByZero),
            (Some(Flaw::CrashesWorkers), _) => Some(ErrorKind::CrashesWorkers),
            _ => None,
        };
        if self.scenario.is_partitioned && failure == Some(ErrorKind::Corrupt) {
            self.count_failed_fetch(task);
        }
        let outcome = match failure {
            None => Ok(self.write_output(index, attempt, &inputs, &homes)),
            Some(kind) => {
                self.store.insert(attempt);
                let unreadable_input = unreadable.map(|(input, _)| input).filter(|_| {
                    kind == ErrorKind::Corrupt || (is_on_lost_store && kind == ErrorKind::StoreUnavailable)
                });
                Err(Failure { error: kind.with("simulated"), unreadable_input })
            }
        };
        self.send_up(index, Event::Finished { worker, attempt, outcome, cpu });
        if failure == Some(ErrorKind::CrashesWorkers) {
            self.disconnect(index);
        }
    }

    fn write_output(
        &mut self,
        index: usize,
        attempt: AttemptId,
        inputs: &[Input],
        homes: &[WorkerId],
    ) -> Output {
        let inputs = &Vec::from_iter(inputs.iter().map(|input| (&*input.rows, input.reading)));
        let query = &self.queries[&attempt.query()];
        let number = attempt.task.stage.number as usize;
        let (stage, variation) = (&query.stages[number], query.variations[number]);
        let rows = Rows::compute(stage, variation, attempt.task.number, inputs, &mut self.random);
        // A small output rides in the report, which is as safe as the store.
        let may_push = stage.horizon.is_none() && self.random.random_ratio(9, 10);
        let location = self.place_output(index, attempt, rows.segments, homes, may_push);
        let output = Output { rows: rows.count, fingerprint: rows.fingerprint, bytes: 4 << 20, location };
        self.outputs.insert(attempt, rows);
        output
    }

    // Faults.

    fn strike(&mut self) {
        use Harm::*;
        self.within(2 * self.scenario.fault_interval, Happening::Fault);
        let harms = [
            Crashed, Crashed, Crashed, Paused, Slow, Unheard, Deaf, Isolated, NoStore, NoPeers, Draining,
            Broken,
        ];
        let harm = *harms.choose(&mut self.random).unwrap();
        let is_mass_failure = harm == Crashed && self.random.random_ratio(1, self.machines.len() as u32 + 2);
        for _ in 0..if is_mass_failure { self.machines.len() } else { 1 } {
            let struck =
                if self.scenario.harms_one_machine { self.scenario.workers_per_machine } else { usize::MAX };
            let index = self.random.random_range(0..self.machines.len().min(struck));
            let takes_the_machine = harm == Crashed && self.random.random();
            for other in 0..self.machines.len() {
                if other == index || (takes_the_machine && self.site(other) == self.site(index)) {
                    self.inflict(other, harm);
                }
            }
        }
    }

    fn inflict(&mut self, index: usize, harm: Harm) {
        let harmed = self.machines.iter().filter_map(|machine| machine.harm);
        let is_too_much = 2 * (harmed.clone().count() + 1) > self.machines.len();
        // Disks that break by turns rightly fail a query, once it has met more than half of them.
        let is_too_broken = harm == Harm::Broken && harmed.clone().any(|harm| harm == Harm::Broken);
        if self.machines[index].harm.is_none() && !is_too_much && !is_too_broken {
            self.within(Duration::from_secs(7), Happening::Heal(index));
            self.harm(index, harm);
        }
    }

    fn harm(&mut self, index: usize, harm: Harm) {
        self.machines[index].harm = Some(harm);
        if matches!(harm, Harm::Crashed | Harm::Flapping) {
            self.disconnect(index);
        }
    }

    fn heal(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let (harm, held) = (machine.harm.take(), std::mem::take(&mut machine.held));
        match machine.registration {
            Some(_) if harm == Some(Harm::Draining) || self.now > machine.lease_ends => {
                self.disconnect(index)
            }
            Some(worker) => held.into_iter().for_each(|order| self.obey(worker, order)),
            None => {}
        }
    }
}
