//! What the coordinator sends once for all of a stage's tasks: its plan, its homes and its log of winners.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crossdock_exchange::{ArrivingLog, Exchange, LogFeed, Logs};
use crossdock_protocol::messages::{Assignment, ToCoordinator};
use crossdock_protocol::{HomeChanges, Relay, StageId, WorkerId};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// A log that has been forgotten is kept this long for the coordinator's answer, since a copy may be waiting for it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Stages {
    stages: HashMap<StageId, Stage>,
    logs: Logs,
    relays: JoinSet<()>,
}

#[derive(Default)]
struct Stage {
    plan: Option<Bytes>,
    homes: Arc<[WorkerId]>,
    log: Option<LogFeed>,
}

/// An assignment, with all that it refers to as that was when it arrived.
pub(crate) struct Work {
    pub(crate) assignment: Assignment,
    /// It is `None` only if the query ended while the assignment was on its way.
    pub(crate) plan: Option<Bytes>,
    pub(crate) homes: Arc<[WorkerId]>,
    /// There is one for each of the assignment's inputs.
    pub(crate) logs: Vec<ArrivingLog>,
}

impl Stages {
    pub(crate) fn new(logs: Logs) -> Self {
        Self { stages: HashMap::new(), logs, relays: JoinSet::new() }
    }

    pub(crate) fn ids(&self) -> Vec<StageId> {
        self.stages.keys().copied().collect()
    }

    pub(crate) fn set_plan(&mut self, stage: StageId, plan: Bytes) {
        self.stages.entry(stage).or_default().plan = Some(plan);
    }

    pub(crate) fn change_homes(&mut self, stage: StageId, changes: &HomeChanges) {
        let homes = &mut self.stages.entry(stage).or_default().homes;
        *homes = changes.apply_to(homes);
    }

    /// Fetches entries of a log from another worker, and asks the coordinator for them if that fails.
    pub(crate) fn start_relay(
        &mut self,
        relay: Relay,
        exchange: Exchange,
        outbox: mpsc::Sender<ToCoordinator>,
        io: &Handle,
    ) {
        while self.relays.try_join_next().is_some() {}
        let feed = self.log(relay.stage).clone();
        let fetching = async move {
            if let Some(winners) = exchange.fetch_winners(&relay).await {
                tracing::debug!(stage = %relay.stage, from = %relay.from, "a log of winners was relayed");
                return feed.insert(relay.positions.start, winners);
            }
            let Relay { stage, positions, from, .. } = relay;
            tracing::info!(%stage, %from, "a worker has not relayed a log of winners");
            let arrival = feed.subscribe().at(positions.end);
            let _ = outbox.send(ToCoordinator::AskWinners { stage, positions }).await;
            let _ = tokio::time::timeout(ANSWER_TIMEOUT, arrival).await;
        };
        self.relays.spawn_on(fetching, io);
    }

    pub(crate) fn forget(&mut self, stages: &[StageId]) {
        for stage in stages {
            self.stages.remove(stage);
        }
    }

    pub(crate) fn log(&mut self, stage: StageId) -> &LogFeed {
        self.stages.entry(stage).or_default().log.get_or_insert_with(|| self.logs.feed(stage))
    }

    pub(crate) fn work_for(&mut self, assignment: Assignment) -> Work {
        let logs = assignment.inputs.iter().map(|input| self.log(input.stage).subscribe()).collect();
        let own = self.stages.get(&assignment.attempt.task.stage);
        Work {
            plan: own.and_then(|stage| stage.plan.clone()),
            homes: own.map(|stage| stage.homes.clone()).unwrap_or_default(),
            logs,
            assignment,
        }
    }
}
