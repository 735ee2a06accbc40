//! The caller's side of one call.

use std::io;

use bytes::Bytes;
use crossdock_link::bulk::BulkStream;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::bodies;
use super::wire::{self, Header, Kind, receive_into, unless_stalled};
use crate::regions::Region;

pub(super) enum Reply<A> {
    /// The stream is given back if it is fit for another call.
    Answered {
        answer: A,
        body: Bytes,
        stream: Option<BulkStream>,
    },
    Busy,
}

/// `kind` is that of the first frame.
pub(super) async fn call<A: DeserializeOwned>(
    mut stream: BulkStream,
    kind: Kind,
    request: &impl Serialize,
    body: &[Region],
) -> io::Result<Reply<A>> {
    let start = wire::encode(kind, request, bodies::length_of(body))?;
    bodies::send(&mut stream, start, if kind == Kind::Offer { &[] } else { body }).await?;
    loop {
        let header = unless_stalled(Header::receive(&mut stream)).await?;
        match header.kind {
            Kind::Wait => {}
            Kind::Continue if kind == Kind::Offer => bodies::send(&mut stream, Bytes::new(), body).await?,
            Kind::Busy => return Ok(Reply::Busy),
            Kind::Answer | Kind::LastAnswer => {
                let answer = header.receive_head(&mut stream).await?;
                let mut body = Vec::new();
                receive_into(&mut stream, &mut body, header.body_bytes as usize).await?;
                let stream = (header.kind == Kind::Answer).then_some(stream);
                return Ok(Reply::Answered { answer, body: body.into(), stream });
            }
            _ => return Err(header.unexpected()),
        }
    }
}
