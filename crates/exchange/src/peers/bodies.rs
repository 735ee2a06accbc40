//! Moves bodies between sockets and regions.
//!
//! Hundreds of workers may call at once, so a connection has no buffer of its own. Bytes in memory go straight to or
//! from the socket. Those on disk pass through one buffer for each thread, which is never held across a wait. Files
//! are read and written without leaving the thread.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use crossdock_link::bulk::BulkStream;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::wire::{receive_into, unless_stalled};
use crate::regions::{Region, RegionWriter};

const BUFFER_BYTES: usize = 256 << 10;
const MAX_SLICES_PER_WRITE: usize = 128;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BUFFER_BYTES]);
}

pub(super) fn length_of(body: &[Region]) -> usize {
    body.iter().map(Region::len).sum()
}

/// Sends an encoded header and head, and then `body`.
pub(super) async fn send(stream: &mut BulkStream, start: Bytes, body: &[Region]) -> io::Result<()> {
    let mut regions = vec![Region::from(start)];
    regions.extend_from_slice(body);
    regions.retain(|region| region.len() > 0);
    let mut unsent = &regions[..];
    let mut position = 0;
    while !unsent.is_empty() {
        match unless_stalled(poll_fn(|context| poll_send(stream, context, unsent, position))).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            sent => position += sent,
        }
        while let Some(first) = unsent.first().filter(|first| position >= first.len()) {
            position -= first.len();
            unsent = &unsent[1..];
        }
    }
    unless_stalled(stream.flush()).await
}

/// Writes from `position` in the first region onwards, and returns how much the socket took.
fn poll_send(
    stream: &mut BulkStream,
    context: &mut Context<'_>,
    regions: &[Region],
    position: usize,
) -> Poll<io::Result<usize>> {
    let next = &regions[..regions.len().min(MAX_SLICES_PER_WRITE)];
    let mut in_memory: Vec<_> = next.iter().map_while(Region::borrow).collect();
    if let Some(first) = in_memory.first_mut() {
        first.advance(position);
    }
    if in_memory.len() == next.len() || in_memory.iter().map(Bytes::len).sum::<usize>() >= BUFFER_BYTES {
        let slices: Vec<_> = in_memory.iter().map(|bytes| IoSlice::new(bytes)).collect();
        return Pin::new(stream).poll_write_vectored(context, &slices);
    }
    // An empty write finds out cheaply whether the socket has room.
    ready!(Pin::new(&mut *stream).poll_write(context, &[]))?;
    // What the socket does not take is read from the file again, which is cheaper than a buffer for each connection.
    BUFFER.with_borrow_mut(|buffer| {
        let filled = fill_from(regions, position, buffer)?;
        Pin::new(stream).poll_write(context, &buffer[..filled])
    })
}

/// Reads from `position` in the first region onwards, and returns how much.
fn fill_from(regions: &[Region], mut position: usize, buffer: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    for region in regions {
        let bytes = (region.len() - position).min(buffer.len() - filled);
        region.read_into(position, &mut buffer[filled..][..bytes]).map_err(io::Error::other)?;
        filled += bytes;
        position = 0;
        if filled == buffer.len() {
            break;
        }
    }
    Ok(filled)
}

/// Stores the next `bytes` of the stream. With no `writer`, or a broken disk, they are read all the same so that the
/// connection stays usable.
pub(super) async fn receive(
    stream: &mut BulkStream,
    bytes: usize,
    mut writer: Option<RegionWriter>,
) -> io::Result<Option<Region>> {
    if let Some(buffer) = writer.as_mut().and_then(RegionWriter::buffer) {
        receive_into(stream, buffer, bytes).await?;
        return Ok(writer.map(RegionWriter::finish));
    }
    let mut position = 0;
    while position < bytes {
        let step = poll_fn(|context| {
            BUFFER.with_borrow_mut(|buffer| {
                let room = BUFFER_BYTES.min(bytes - position);
                let filled = ready!(poll_fill(stream, context, &mut buffer[..room]))?;
                writer.take_if(|writer| writer.write(&mut [IoSlice::new(&buffer[..filled])]).is_err());
                Poll::Ready(Ok(filled))
            })
        });
        position += unless_stalled(step).await?;
    }
    Ok(writer.map(RegionWriter::finish))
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
