//! A stage's log of winners reaches its likely readers before the stage ends.

use crossdock_coordinator::{Pinned, Tuning};
use crossdock_plan::{Aggregate, AggregatePhase, Query, Relation};
use crossdock_protocol::messages::{HEARTBEAT_INTERVAL, ToCoordinator, ToWorker, Usage};
use crossdock_protocol::{AttemptId, Location, Manifest, UserId};
use crossdock_resources::spawn;
use crossdock_store::TestStore;

use crate::rig::{Known, Rig, heartbeat, numbers, registration, series, until};

fn report(attempt: AttemptId) -> ToCoordinator {
    let location = Location { segments: 1, is_stored: true, ..Location::default() };
    let outcome = Ok(Manifest { rows: 1, bytes: 8, decoded_bytes: 8, location, ..Manifest::default() });
    ToCoordinator::Finished {
        attempt,
        outcome,
        usage: Usage::default(),
        profile: Vec::new(),
        unreadable_input: None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn most_of_a_long_log_arrives_while_a_task_still_runs_and_readers_get_the_rest() {
    let rig = Rig::start().await;
    let (address, secret) = (rig.coordinator.address().to_string(), TestStore::secret());
    let mut link = crossdock_link::connect::<ToCoordinator, ToWorker>(&address, &secret).await.unwrap();
    link.sender.send(&ToCoordinator::Register(registration(None))).await.unwrap();
    until(async || !rig.coordinator.workers().is_empty()).await;
    let (input, phase) = (series(20_000_000_000), AggregatePhase::Complete);
    let root = Relation::Aggregate(Box::new(Aggregate { input, keys: vec![0], calls: Vec::new(), phase }));
    let mut handle = rig.coordinator.begin("analyst", UserId(1), "a test").unwrap();
    handle.tune(Tuning { task_bytes: Some(8 << 20), ..Tuning::default() });
    let query = handle.id();
    let _client = spawn(numbers(handle.run(Query::of(root), Pinned::new())));

    let mut beats = tokio::time::interval(HEARTBEAT_INTERVAL);
    let mut known = Known::default();
    // The first task is held back until half of the log has come.
    let mut held_back = Vec::new();
    let mut entries = 0;
    let input = loop {
        let order = tokio::select! {
            _ = beats.tick() => {
                let ToCoordinator::Heartbeat(mut beat) = heartbeat(Vec::new()) else { unreachable!() };
                beat.known_stages = known.stages();
                link.sender.send(&ToCoordinator::Heartbeat(beat)).await.unwrap();
                continue;
            }
            order = link.receiver.receive() => order.unwrap(),
        };
        if let ToWorker::Winners { winners, .. } = &order {
            entries += winners.len() as u32;
        }
        match known.absorb(order) {
            Some(ToWorker::Start(start)) if !start.inputs.is_empty() => break start.inputs[0].clone(),
            Some(ToWorker::Start(start)) if start.attempt.task.number == 0 => held_back.push(start.attempt),
            Some(ToWorker::Start(start)) => link.sender.send(&report(start.attempt)).await.unwrap(),
            _ => {}
        }
        if entries > 0 && 2 * entries > rig.coordinator.query(query).unwrap().stages[0].tasks {
            for attempt in held_back.drain(..) {
                link.sender.send(&report(attempt)).await.unwrap();
            }
        }
    };
    assert!(input.tasks > 1000, "{}", input.tasks);
    assert_eq!([input.version, entries], [input.tasks; 2]);
}
