//! Takes the parts that other workers push, and serves the parts that they fetch.
//!
//! Hundreds of workers may call at once, so a connection has no buffer of its own. Bytes pass between
//! socket and file through one buffer for each thread, which is never held across a wait. The files are
//! read and written without leaving the thread, so this should have a runtime to itself.

use std::cell::RefCell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use crossdock_link::bulk::BulkStream;
use crossdock_protocol::{ErrorKind, SegmentId};
use futures::future::join_all;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use super::Peers;
use super::wire::{DECLINED, DONE, NOT_IN_STORE, Part, Request, STALL_LIMIT, WAIT, unless_stalled};
use crate::block::frame::Place;
use crate::copies::{Copies, Region};
use crate::{Exchange, spool};

const BUFFER_BYTES: usize = 256 << 10;

/// Callers that have not yet proved the secret cannot hold more sockets than this.
const MAX_HANDSHAKES: usize = 1024;

const RESTORES_AT_ONCE: usize = 16;

/// The many readers of a segment that the store lacks cause one request in this time.
const ABSENCE_REMEMBERED_FOR: Duration = Duration::from_millis(500);

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BUFFER_BYTES]);
}

struct Server {
    exchange: Exchange,
    peers: Arc<Peers>,
    copies: Arc<Copies>,
    /// A segment is restored under one of these locks, so only once. Each has the segments that were not in the store.
    restores: [Mutex<HashMap<SegmentId, Instant>>; RESTORES_AT_ONCE],
}

/// Serves until it is dropped, which closes every connection. `exchange` must be a worker's.
pub async fn serve(listener: Arc<TcpListener>, exchange: Exchange) {
    let peers = exchange.peers.clone().expect("a worker has peers");
    let copies = exchange.copies.clone().expect("a worker has copies");
    let server = Arc::new(Server { exchange, peers, copies, restores: Default::default() });
    let mut handshakes = JoinSet::new();
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if handshakes.len() < MAX_HANDSHAKES => match accepted {
                Ok((socket, _)) => drop(handshakes.spawn(server.clone().admit(socket))),
                // Usually the process is out of file descriptors, which takes a moment to pass.
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            },
            Some(admitted) = handshakes.join_next() => {
                if let Ok(Some(stream)) = admitted {
                    connections.spawn(server.clone().attend(stream));
                }
            }
            Some(_) = connections.join_next() => {}
        }
    }
}

impl Server {
    async fn admit(self: Arc<Self>, socket: TcpStream) -> Option<BulkStream> {
        let name = self.peers.name_of(self.peers.own_id?);
        let accepted = self.peers.links.accept(socket, name).await;
        accepted.inspect_err(|error| tracing::debug!(%error, "refused a connection")).ok()
    }

    async fn attend(self: Arc<Self>, mut stream: BulkStream) -> io::Result<()> {
        loop {
            match Request::receive(&mut stream).await? {
                Request::Push { segment, ranges } => self.take(&mut stream, segment, &ranges).await?,
                Request::Fetch(parts) => self.give(&mut stream, &parts).await?,
                Request::Ping => unless_stalled(stream.write_u8(DONE)).await?,
            }
            unless_stalled(stream.flush()).await?;
        }
    }

    /// With no room, or a broken disk, the bytes are read all the same so that the connection stays usable.
    async fn take(
        &self,
        stream: &mut BulkStream,
        segment: SegmentId,
        ranges: &[Range<u32>],
    ) -> io::Result<()> {
        let bytes = ranges.iter().map(ExactSizeIterator::len).sum();
        let mut region = self.copies.allocate(segment, bytes).ok();
        let mut position = 0;
        while position < bytes {
            let step = poll_fn(|context| {
                BUFFER.with_borrow_mut(|buffer| {
                    let room = BUFFER_BYTES.min(bytes - position);
                    let filled = ready!(poll_fill(stream, context, &mut buffer[..room]))?;
                    let written = region.as_ref().map(|region| region.write(position, &buffer[..filled]));
                    if matches!(written, Some(Err(_))) {
                        region = None;
                    }
                    Poll::Ready(Ok(filled))
                })
            });
            position += unless_stalled(step).await?;
        }
        if let Some(region) = &region {
            self.copies.publish(segment, ranges, region);
        }
        unless_stalled(stream.write_u8(if region.is_some() { DONE } else { DECLINED })).await
    }

    async fn give(&self, stream: &mut BulkStream, parts: &[Part]) -> io::Result<()> {
        let mut finding = pin!(join_all(parts.iter().map(|part| self.find(part))));
        let found = loop {
            if let Ok(found) = tokio::time::timeout(STALL_LIMIT / 4, &mut finding).await {
                break found;
            }
            // This fails once the caller has gone, which ends the restores that it asked for.
            unless_stalled(stream.write_u8(WAIT)).await?;
            unless_stalled(stream.flush()).await?;
        };
        let statuses: Vec<_> = found.iter().map(|found| *found.as_ref().err().unwrap_or(&DONE)).collect();
        unless_stalled(stream.write_all(&statuses)).await?;
        send_regions(stream, found.into_iter().flatten().collect()).await
    }

    /// The error is the status to send.
    async fn find(&self, part: &Part) -> Result<Region, u8> {
        let look = || self.copies.find(part.segment, part.range.clone()).ok_or(DECLINED);
        let Some(segment_bytes) = part.restore_bytes else { return look() };
        if let Ok(region) = look() {
            return Ok(region);
        }
        let lock = Place::start_of(part.segment).as_number() as usize % RESTORES_AT_ONCE;
        let mut absent = self.restores[lock].lock().await;
        absent.retain(|_, noticed| noticed.elapsed() < ABSENCE_REMEMBERED_FOR);
        if absent.contains_key(&part.segment) {
            return Err(NOT_IN_STORE);
        }
        if let Ok(region) = look() {
            return Ok(region);
        }
        match Box::pin(self.restore(part.segment, segment_bytes)).await {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                absent.insert(part.segment, Instant::now());
                Err(NOT_IN_STORE)
            }
            Ok(()) | Err(_) => look(),
        }
    }

    async fn restore(&self, segment: SegmentId, bytes: u32) -> crossdock_protocol::Result<()> {
        self.copies.check_room(bytes as usize)?;
        let _buffer = self.copies.borrow_buffer(bytes).await;
        let whole = self.exchange.storage.get_range(&spool::segment_path(segment), 0..bytes.into()).await?;
        self.copies.keep(segment, &[whole])
    }
}

/// Reads what has arrived, up to the size of `buffer`. It is pending only if nothing has.
fn poll_fill(
    stream: &mut BulkStream,
    context: &mut Context<'_>,
    buffer: &mut [u8],
) -> Poll<io::Result<usize>> {
    let mut buffer = ReadBuf::new(buffer);
    while buffer.remaining() > 0 {
        let before = buffer.filled().len();
        match Pin::new(&mut *stream).poll_read(context, &mut buffer)? {
            Poll::Pending if before == 0 => return Poll::Pending,
            Poll::Pending => break,
            Poll::Ready(()) if buffer.filled().len() == before => {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            Poll::Ready(()) => {}
        }
    }
    Poll::Ready(Ok(buffer.filled().len()))
}

/// What the socket does not take is read from the file again, which is cheaper than a buffer for each connection.
async fn send_regions(stream: &mut BulkStream, regions: Vec<Region>) -> io::Result<()> {
    let mut unsent = &regions[..];
    let mut position = 0;
    while !unsent.is_empty() {
        let step = poll_fn(|context| {
            // An empty write finds out cheaply whether the socket has room.
            ready!(Pin::new(&mut *stream).poll_write(context, &[]))?;
            BUFFER.with_borrow_mut(|buffer| {
                let filled = fill_from(unsent, position, buffer)?;
                Pin::new(&mut *stream).poll_write(context, &buffer[..filled])
            })
        });
        position += unless_stalled(step).await?;
        while let Some(first) = unsent.first().filter(|first| position >= first.bytes) {
            position -= first.bytes;
            unsent = &unsent[1..];
        }
    }
    Ok(())
}

/// Reads from `position` in the first region onwards, and returns how much.
fn fill_from(regions: &[Region], mut position: usize, buffer: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    for region in regions {
        let bytes = (region.bytes - position).min(buffer.len() - filled);
        region.read_into(position, &mut buffer[filled..][..bytes]).map_err(io::Error::other)?;
        filled += bytes;
        position = 0;
        if filled == buffer.len() {
            break;
        }
    }
    Ok(filled)
}
