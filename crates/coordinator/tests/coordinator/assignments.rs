//! What the coordinator asks of a heavy query's attempts.

use crossdock_plan::{Aggregate, AggregatePhase, Join, JoinKey, JoinKind, Query, Relation, Side};
use crossdock_protocol::UserId;
use crossdock_protocol::messages::Assignment;
use crossdock_resources::spawn;

use crate::rig::{Rig, numbers, series, until};

async fn first_assignment(root: Relation) -> Assignment {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    until(async || !rig.coordinator.workers().is_empty()).await;
    let handle = rig.coordinator.begin("analyst", UserId(1), "a test").unwrap();
    let _client = spawn(numbers(handle.run(Query::of(root), Default::default())));
    worker.assignment().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_with_one_large_input_is_heavy_from_its_first_task() {
    let distinct = |count| {
        Relation::Aggregate(Box::new(Aggregate {
            input: series(count),
            keys: vec![0],
            calls: Vec::new(),
            phase: AggregatePhase::Complete,
        }))
    };
    for [left, right] in [[100_000_000, 400_000_000], [400_000_000, 100_000_000]] {
        let join = Join {
            left: distinct(left),
            right: distinct(right),
            kind: JoinKind::Full,
            keys: vec![JoinKey { left: 0, right: 0, nulls_match: false }],
            residual: None,
            build: Side::Right,
            output: vec![0],
        };
        assert!(!first_assignment(Relation::Join(Box::new(join))).await.weight.is_short());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_heavy_result_may_ride_in_its_reports() {
    let assignment = first_assignment(series(200_000_000)).await;
    assert!(!assignment.weight.is_short());
    // It has about 20 tasks, which would share 2 MiB if it were short.
    assert!(assignment.inline_bytes > 512 << 10, "{}", assignment.inline_bytes);
}
