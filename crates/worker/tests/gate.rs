//! Work that takes memory without asking, behind the real allocator. The limit is the process's, so this is one test.

use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use crossdock_protocol::ErrorKind;
use crossdock_resources::{blocking, blocking_with_permit, limit_blocking_work, too_much_abandoned};
use tokio::sync::Semaphore;
use tokio::time::timeout;

#[global_allocator]
static ALLOCATOR: crossdock_worker::Allocator = crossdock_worker::Allocator;

const MIB: usize = 1 << 20;
const LIMIT_BYTES: usize = 128 * MIB;
const PATIENCE: Duration = Duration::from_secs(120);

async fn a_crowd_takes_turns() {
    static HELD_BYTES: AtomicUsize = AtomicUsize::new(0);
    let hold = || {
        let block = black_box(vec![1_u8; 50 * MIB]);
        let held_bytes = HELD_BYTES.fetch_add(block.len(), SeqCst) + block.len();
        std::thread::sleep(Duration::from_millis(50));
        HELD_BYTES.fetch_sub(block.len(), SeqCst);
        Ok(held_bytes)
    };
    let crowd: Vec<_> = (0..12).map(|_| blocking(hold)).collect();
    for work in crowd {
        assert!(work.await.unwrap() <= 2 * LIMIT_BYTES);
    }
}

/// The barrier stands for a lock. The third to allocate must wait for the turn, which the second has.
async fn work_with_the_turn_may_wait_for_work_without() {
    let barrier = Arc::new(Barrier::new(3));
    let hold = move || Ok((black_box(vec![1_u8; 100 * MIB]), barrier.wait()).0.len());
    for work in [(); 3].map(|()| blocking(hold.clone())) {
        assert_eq!(timeout(PATIENCE, work).await.unwrap().unwrap(), 100 * MIB);
    }
}

async fn only_what_is_held_counts() {
    let churn = || Ok((0..20).map(|_| black_box(vec![1_u8; 100 * MIB]).len()).sum::<usize>());
    assert_eq!(blocking(churn).await.unwrap(), 2000 * MIB);
}

async fn runaway_work_fails_alone() {
    let at_once = blocking(|| Ok(black_box(vec![0_u8; 1 << 40]).len()));
    assert_eq!(at_once.await.unwrap_err().kind, ErrorKind::OutOfMemory);
    let by_degrees =
        blocking(|| Ok((0..1 << 20).map(|_| black_box(vec![1_u8; 1000])).collect::<Vec<_>>().len()));
    assert_eq!(by_degrees.await.unwrap_err().kind, ErrorKind::OutOfMemory);
    assert_eq!(blocking(|| Ok(black_box(vec![1_u8; 50 * MIB]).len())).await.unwrap(), 50 * MIB);
}

async fn repeated_runaways_keep_no_permit_and_ask_for_a_restart() {
    static ONE_AT_A_TIME: Semaphore = Semaphore::const_new(1);
    assert!(timeout(Duration::ZERO, too_much_abandoned()).await.is_err());
    for _ in 0..32 {
        let permit = timeout(PATIENCE, ONE_AT_A_TIME.acquire()).await.unwrap();
        let work = blocking_with_permit(Box::new(permit), || Ok(black_box(vec![0_u8; 1 << 40]).len()));
        assert_eq!(work.await.unwrap_err().kind, ErrorKind::OutOfMemory);
    }
    timeout(PATIENCE, too_much_abandoned()).await.unwrap();
}

#[test]
fn blocking_work_keeps_to_its_limit() {
    limit_blocking_work(LIMIT_BYTES);
    // It is never dropped, since that would wait for the abandoned threads.
    let runtime = Box::leak(Box::new(tokio::runtime::Runtime::new().unwrap()));
    runtime.block_on(async {
        a_crowd_takes_turns().await;
        work_with_the_turn_may_wait_for_work_without().await;
        only_what_is_held_counts().await;
        runaway_work_fails_alone().await;
        repeated_runaways_keep_no_permit_and_ask_for_a_restart().await;
    });
}
