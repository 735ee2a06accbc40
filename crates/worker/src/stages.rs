//! What the coordinator sends once for all of a stage's tasks: its plan, its homes and its log of winners.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_exchange::Log;
use crossdock_protocol::messages::Assignment;
use crossdock_protocol::{ErrorKind, Result, StageId, Winner, WorkerId};

#[derive(Default)]
pub(crate) struct Stages(HashMap<StageId, Stage>);

#[derive(Default)]
struct Stage {
    plan: Option<Bytes>,
    homes: Arc<[WorkerId]>,
    log: Log,
}

/// An assignment, with all that it refers to as that was when it arrived.
pub(crate) struct Work {
    pub(crate) assignment: Assignment,
    /// It is `None` only if the query ended while the assignment was on its way.
    pub(crate) plan: Option<Bytes>,
    pub(crate) homes: Arc<[WorkerId]>,
    /// There is one for each of the assignment's inputs.
    pub(crate) logs: Vec<Log>,
}

impl Stages {
    pub(crate) fn ids(&self) -> Vec<StageId> {
        self.0.keys().copied().collect()
    }

    pub(crate) fn set_plan(&mut self, stage: StageId, plan: Bytes) {
        self.0.entry(stage).or_default().plan = Some(plan);
    }

    pub(crate) fn set_homes(&mut self, stage: StageId, homes: Arc<[WorkerId]>) {
        self.0.entry(stage).or_default().homes = homes;
    }

    /// A gap or an overlap would give every later position to the wrong winner, so it ends the registration.
    pub(crate) fn extend_log(&mut self, stage: StageId, first: u32, winners: Vec<Winner>) -> Result<()> {
        let log = &mut self.0.entry(stage).or_default().log;
        if first != log.version() {
            let message =
                format!("the log of {stage} has {} entries, and cannot go on at {first}", log.version());
            return Err(ErrorKind::Protocol.with(message));
        }
        log.extend(winners);
        Ok(())
    }

    pub(crate) fn forget(&mut self, stages: &[StageId]) {
        for stage in stages {
            self.0.remove(stage);
        }
    }

    pub(crate) fn log(&self, stage: StageId) -> Log {
        self.0.get(&stage).map(|stage| stage.log.clone()).unwrap_or_default()
    }

    pub(crate) fn work_for(&self, assignment: Assignment) -> Work {
        let own = self.0.get(&assignment.attempt.task.stage);
        Work {
            plan: own.and_then(|stage| stage.plan.clone()),
            homes: own.map(|stage| stage.homes.clone()).unwrap_or_default(),
            logs: assignment.inputs.iter().map(|input| self.log(input.stage)).collect(),
            assignment,
        }
    }
}
