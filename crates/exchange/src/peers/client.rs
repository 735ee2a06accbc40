//! The caller's side of each request. Each takes a stream, and gives it back only if it is fit for the next.

use std::io::{self, IoSlice};
use std::ops::Range;

use bytes::{BufMut, Bytes};
use crossdock_link::bulk::BulkStream;
use crossdock_protocol::SegmentId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Answer;
use super::wire::{DONE, NOT_IN_STORE, Part, Request, WAIT, unless_stalled};

/// Returns whether the worker has kept the ranges.
pub(super) async fn push(
    mut stream: BulkStream,
    segment: SegmentId,
    ranges: Vec<Range<u32>>,
    chunks: &[Bytes],
) -> io::Result<(BulkStream, bool)> {
    send(&mut stream, &Request::Push { segment, ranges }, chunks).await?;
    let status = unless_stalled(stream.read_u8()).await?;
    Ok((stream, status == DONE))
}

pub(super) async fn fetch(mut stream: BulkStream, parts: Vec<Part>) -> io::Result<(BulkStream, Vec<Answer>)> {
    let lengths: Vec<_> = parts.iter().map(|part| part.range.len()).collect();
    send(&mut stream, &Request::Fetch(parts), &[]).await?;
    let mut statuses = Vec::new();
    while statuses.len() < lengths.len() {
        let more = receive(&mut stream, lengths.len() - statuses.len(), Receive::Some).await?;
        statuses.extend(more.into_iter().filter(|&status| status != WAIT));
    }
    let found_bytes =
        statuses.iter().zip(&lengths).filter(|&(&status, _)| status == DONE).map(|(_, bytes)| bytes);
    let mut body = receive(&mut stream, found_bytes.sum(), Receive::All).await?;
    let answers = statuses.into_iter().zip(lengths).map(|(status, bytes)| match status {
        DONE => Answer::Found(body.split_to(bytes)),
        NOT_IN_STORE => Answer::NotInStore,
        _ => Answer::NotHere,
    });
    Ok((stream, answers.collect()))
}

pub(super) async fn ping(mut stream: BulkStream) -> io::Result<(BulkStream, ())> {
    send(&mut stream, &Request::Ping, &[]).await?;
    unless_stalled(stream.read_u8()).await?;
    Ok((stream, ()))
}

async fn send(stream: &mut BulkStream, request: &Request, body: &[Bytes]) -> io::Result<()> {
    let header = request.encode()?;
    let mut slices = vec![IoSlice::new(&header)];
    slices.extend(body.iter().map(|chunk| IoSlice::new(chunk)));
    let mut unsent = slices.as_mut_slice();
    while !unsent.is_empty() {
        match unless_stalled(stream.write_vectored(unsent)).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            sent => IoSlice::advance_slices(&mut unsent, sent),
        }
    }
    unless_stalled(stream.flush()).await
}

#[derive(Clone, Copy, PartialEq)]
enum Receive {
    All,
    /// As many as have arrived, and at least one.
    Some,
}

async fn receive(stream: &mut BulkStream, bytes: usize, amount: Receive) -> io::Result<Bytes> {
    let mut buffer = Vec::with_capacity(bytes).limit(bytes);
    while buffer.has_remaining_mut() {
        let received = unless_stalled(stream.read_buf(&mut buffer)).await?;
        if received == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if amount == Receive::Some {
            break;
        }
    }
    Ok(buffer.into_inner().into())
}
