//! Notices a client whose machine has vanished, and never mistakes one that is slow for that.
//!
//! A live machine answers TCP's questions whatever its program does. An idle connection is asked by
//! keep-alives, and the kernel gives it up. But they stop while anything is unsent or unacknowledged,
//! and the kernel then tries for a quarter of an hour. `TCP_USER_TIMEOUT` would shorten that, and also
//! end a client that merely does not read. So we look at when the kernel last got an answer.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);

const MAX_SILENCE: Duration = Duration::from_secs(40);
/// The latest may be still on its way.
const MIN_UNANSWERED: u8 = 2;
const LOOK_INTERVAL: Duration = Duration::from_secs(3);

/// Between questions to a client that does not read. Before Linux 6.15 it grows to 2 minutes.
const MAX_PROBE_INTERVAL_MILLISECONDS: libc::c_int = 15_000;
const TCP_RTO_MAX_MS: libc::c_int = 44;

pub(crate) fn keep_asking(socket: &TcpStream) -> io::Result<()> {
    let (interval, length) = (MAX_PROBE_INTERVAL_MILLISECONDS, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel only reads the value, which is as long as is said. One that lacks the option refuses.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            (&raw const interval).cast(),
            length,
        )
    };
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

/// Drops the conversation, and with it any query, if the client vanishes. It must hold its socket to the end.
pub(crate) async fn while_present<Conversation: Future<Output = Result<()>>>(
    socket: TcpStream,
    converse: impl FnOnce(TcpStream) -> Conversation,
) -> Result<()> {
    let descriptor = socket.as_raw_fd();
    let vanished = async {
        tokio::time::sleep(MAX_SILENCE).await;
        while !has_vanished(descriptor) {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        outcome = converse(socket) => outcome,
        () = vanished => Err(ErrorKind::Io.with("the client's machine no longer answers")),
    }
}

fn has_vanished(socket: RawFd) -> bool {
    // SAFETY: it holds only integers.
    let mut state: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&state) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes. If it fails, the zeros say that the client is there.
    unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut state).cast(), &raw mut length)
    };
    state.tcpi_probes.max(state.tcpi_retransmits) >= MIN_UNANSWERED
        && Duration::from_millis(state.tcpi_last_ack_recv.into()) >= MAX_SILENCE
}
