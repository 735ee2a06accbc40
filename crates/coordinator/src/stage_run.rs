//! What the coordinator holds for one stage: the log of its winners, and what each worker has been told.
//!
//! All of it takes a little for each task and for each worker. Where the partitions of an output lie is known
//! only to the workers that hold them.

pub(crate) mod image;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeBounds;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::messages::ToWorker;
use crossdock_protocol::{AttemptId, Manifest, Winner, WorkerId};

use crate::stage_plan::EncodedStage;

/// One message has at most this many entries of a log.
const WINNERS_PER_MESSAGE: usize = 16_384;

/// No grant covers what a worker keeps between attempts, and a thousand queries may be open. So a worker that
/// is not using a stage drops its plan and its inline outputs, if they take more than this.
const MAX_IDLE_BYTES: usize = 16 << 10;

pub(crate) struct StageRun {
    pub(crate) encoded: Arc<EncodedStage>,
    /// Every commit appends to it. The scheduler counts positions in the same way.
    log: Vec<Winner>,
    /// By task, with their positions in the log. Those of the result are forgotten once the client has read them.
    winners: BTreeMap<u32, (usize, Committed)>,
    told: HashMap<WorkerId, Told>,
    /// The home of each shard, when the latest attempt started.
    pub(crate) homes: Arc<[WorkerId]>,
    /// By task: the memory of its latest winner, even if that is forgotten.
    pub(crate) winning_bytes: HashMap<u32, u64>,
    /// Likewise its seed.
    pub(crate) winning_seeds: HashMap<u32, u128>,
    /// The tasks that have ever run out of memory.
    pub(crate) out_of_memory: HashSet<u32>,
    /// Known once it has been complete.
    pub(crate) tasks: Option<u32>,
    pub(crate) held_bytes: u64,
    pub(crate) spooled_bytes: u64,
    pub(crate) inline_bytes: u64,
}

/// A task's winner, and what it wrote.
#[derive(Clone)]
pub(crate) struct Committed {
    pub(crate) attempt: AttemptId,
    pub(crate) manifest: Arc<Manifest>,
}

/// What one worker has been sent.
#[derive(Default)]
struct Told {
    /// The credentials of the plan that the worker has, if it has one.
    plan: Option<u64>,
    homes: Arc<[WorkerId]>,
    version: usize,
    /// The size of the plan and the inline outputs.
    bytes: usize,
    /// Its running attempts that belong to the stage or read it.
    users: u32,
}

impl StageRun {
    pub(crate) fn new(encoded: EncodedStage) -> Self {
        Self {
            encoded: Arc::new(encoded),
            log: Vec::new(),
            winners: BTreeMap::new(),
            told: HashMap::new(),
            homes: Arc::default(),
            winning_bytes: HashMap::new(),
            winning_seeds: HashMap::new(),
            out_of_memory: HashSet::new(),
            tasks: None,
            held_bytes: 0,
            spooled_bytes: 0,
            inline_bytes: 0,
        }
    }

    pub(crate) fn winner(&self, task: u32) -> Option<&Committed> {
        self.winners.get(&task).map(|(_, winner)| winner)
    }

    pub(crate) fn winner_count(&self) -> u32 {
        self.winners.len() as u32
    }

    /// Returns the winners in task order, if the stage is complete.
    pub(crate) fn output(&self) -> Option<Vec<Committed>> {
        (0..self.tasks?).map(|task| self.winner(task).cloned()).collect()
    }

    pub(crate) fn add_winner(&mut self, winner: Committed) {
        let task = winner.attempt.task.number;
        self.forget(task..=task);
        self.held_bytes += held_bytes(&winner.manifest);
        self.spooled_bytes += spooled_bytes(&winner.manifest);
        self.inline_bytes += inline_bytes(&winner.manifest);
        self.log.push(Winner::new(winner.attempt, winner.manifest.location.clone()));
        self.winners.insert(task, (self.log.len() - 1, winner));
    }

    pub(crate) fn forget(&mut self, tasks: impl RangeBounds<u32>) {
        for (_, (position, Committed { manifest, .. })) in self.winners.extract_if(tasks, |_, _| true) {
            self.held_bytes -= held_bytes(&manifest);
            self.spooled_bytes -= spooled_bytes(&manifest);
            self.inline_bytes -= inline_bytes(&manifest);
            // The entry keeps its count of segments, so it could never pass for an empty output.
            self.log[position].location.inline = None;
        }
    }

    /// Returns what a worker lacks to run one of the stage's tasks. The caller must send it.
    pub(crate) fn plan_for(
        &mut self,
        worker: WorkerId,
        grant_bytes: u64,
        homes: Arc<[WorkerId]>,
    ) -> Vec<ToWorker> {
        let stage = self.encoded.stage.id;
        let told = self.told.entry(worker).or_default();
        let mut messages = Vec::new();
        let credentials = Some(self.encoded.credentials());
        if told.plan != credentials
            && let Some(plan) = self.encoded.plan_within(grant_bytes)
        {
            told.plan = credentials;
            told.bytes += plan.len();
            messages.push(ToWorker::Plan { stage, plan });
        }
        if !Arc::ptr_eq(&told.homes, &homes) && told.homes != homes {
            messages.push(ToWorker::Homes { stage, homes: homes.clone() });
        }
        told.homes = homes.clone();
        self.homes = homes;
        messages
    }

    /// Returns the entries of the log that a worker lacks, which the caller must send, and the log's version.
    pub(crate) fn log_for(&mut self, worker: WorkerId) -> (Vec<ToWorker>, u32) {
        let stage = self.encoded.stage.id;
        let told = self.told.entry(worker).or_default();
        let known = std::mem::replace(&mut told.version, self.log.len());
        told.bytes += self.log[known..]
            .iter()
            .flat_map(|winner| &winner.location.inline)
            .map(Bytes::len)
            .sum::<usize>();
        let firsts = (known as u32..).step_by(WINNERS_PER_MESSAGE);
        let message = |(winners, first): (&[Winner], u32)| ToWorker::Winners {
            stage,
            first,
            winners: winners.to_vec(),
        };
        let news = self.log[known..].chunks(WINNERS_PER_MESSAGE).zip(firsts).map(message).collect();
        (news, self.log.len() as u32)
    }

    pub(crate) fn users_on(&mut self, worker: WorkerId) -> &mut u32 {
        &mut self.told.entry(worker).or_default().users
    }

    /// Returns whether the worker should forget the stage. It is then sent everything afresh if it needs it again.
    pub(crate) fn take_back_if_idle(&mut self, worker: WorkerId) -> bool {
        let is_idle =
            self.told.get(&worker).is_some_and(|told| told.users == 0 && told.bytes > MAX_IDLE_BYTES);
        if is_idle {
            self.told.remove(&worker);
        }
        is_idle
    }
}

fn held_bytes(manifest: &Manifest) -> u64 {
    let sample_bytes: usize = manifest.sample.iter().map(|key| size_of_val(key) + key.len()).sum();
    let statistics_bytes =
        sample_bytes + size_of_val(&manifest.hot[..]) + size_of_val(&manifest.partition_rows[..]);
    let location_bytes = size_of::<Winner>() + 2 * size_of_val(&manifest.location.strays[..]);
    (size_of::<Manifest>() + statistics_bytes + location_bytes) as u64 + inline_bytes(manifest)
}

fn inline_bytes(manifest: &Manifest) -> u64 {
    manifest.location.inline.as_ref().map_or(0, |bytes| bytes.len() as u64)
}

pub(crate) fn spooled_bytes(manifest: &Manifest) -> u64 {
    if manifest.location.inline.is_some() { 0 } else { manifest.bytes }
}
