//! A connection that closes as soon as its process dies.
//!
//! Linux frees a dead process's memory before it closes its sockets, which takes about 0.2 s for each gigabyte. Until
//! then peers see only silence. But each thread lets go of its table of descriptors as it exits, and only the last one
//! frees the memory. So a sentinel's socket belongs to an idle thread that has a table of its own. If that thread
//! happens to be the last, the sentinel closes no sooner than other sockets. `journal/noticing-a-dead-worker.md` has more.

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use crossdock_protocol::{Result, Secret};
use serde::Serialize;
use tokio_rustls::TlsConnector;

use crate::{Connection, handshake, tls};

/// The watcher sends something this often, so that no proxy closes the connection for being idle.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The thread ends if its watcher has been silent for this long. No registration outlasts such a silence.
const WATCHER_TIMEOUT: Duration = Duration::from_secs(120);

/// Connects to `address` and sends `greeting`. The connection stays open until this process ends or the peer closes it.
pub async fn post<Out: Serialize>(address: SocketAddr, secret: &Secret, greeting: &Out) -> Result<()> {
    let connector = TlsConnector::from(tls::client_config(secret));
    let (stream, peer) = handshake::open(&address.to_string(), &connector).await?;
    let socket = stream.get_ref().0.as_raw_fd();
    // The wait blocks, since the socket must not be closed by a cancellation before the thread has it.
    let (report, outcome) = std::sync::mpsc::sync_channel(1);
    std::thread::Builder::new().name("sentinel".into()).spawn(move || {
        let isolation = keep_only(socket);
        let is_isolated = isolation.is_ok();
        if report.send(isolation).is_ok() && is_isolated {
            wait_until_closed(socket);
        }
    })?;
    outcome.recv().map_err(io::Error::other)??;
    Connection::<Out, ()>::new(stream, peer).sender.send(greeting).await
}

/// Returns when the sentinel's process has ended, or the connection has failed. The sentinel ignores `keepalive`.
pub async fn watch<Out: Serialize, In: serde::de::DeserializeOwned>(
    connection: Connection<Out, In>,
    keepalive: &Out,
) {
    let Connection { mut sender, mut receiver, .. } = connection;
    let keep_alive = async {
        while sender.send(keepalive).await.is_ok() {
            tokio::time::sleep(KEEPALIVE_INTERVAL).await;
        }
    };
    tokio::select! {
        _ = receiver.receive() => {}
        () = keep_alive => {}
    }
}

/// Gives this thread its own table of descriptors, with `socket` and the standard streams in it.
fn keep_only(socket: RawFd) -> io::Result<()> {
    let close_range = |first: RawFd, last: RawFd| {
        // SAFETY: the flag makes the kernel copy the table first, so no other thread loses a descriptor.
        match unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    // Signal handlers write to pipes that this thread will not have, so they must run on other threads.
    let mut signals = MaybeUninit::uninit();
    // SAFETY: the first call initialises the set, and the second only reads it.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
    close_range(socket + 1, RawFd::MAX)?;
    close_range(libc::STDERR_FILENO + 1, socket - 1)
}

fn wait_until_closed(socket: RawFd) {
    let mut wanted = libc::pollfd { fd: socket, events: libc::POLLIN, revents: 0 };
    let mut ignored = [0_u8; 256];
    // SAFETY: the socket is open in this thread's table, and each call writes only within what it is given.
    while unsafe {
        libc::poll(&raw mut wanted, 1, WATCHER_TIMEOUT.as_millis() as i32) > 0
            && libc::read(socket, ignored.as_mut_ptr().cast(), ignored.len()) > 0
    } {}
}
