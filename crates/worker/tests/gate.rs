//! Work that takes memory without asking, behind the real allocator. The limit is the process's, so this is one test.

use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use crossdock_protocol::ErrorKind;
use crossdock_resources::{blocking, limit_blocking_work};

#[global_allocator]
static ALLOCATOR: crossdock_worker::Allocator = crossdock_worker::Allocator;

const MIB: usize = 1 << 20;
const LIMIT_BYTES: usize = 128 * MIB;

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

#[test]
fn blocking_work_keeps_to_its_limit() {
    limit_blocking_work(LIMIT_BYTES);
    // It is never dropped, since that would wait for the abandoned threads.
    let runtime = Box::leak(Box::new(tokio::runtime::Runtime::new().unwrap()));
    runtime.block_on(async {
        a_crowd_takes_turns().await;
        only_what_is_held_counts().await;
        runaway_work_fails_alone().await;
    });
}
