//! A connection that is opened during a handover. It may carry any kind of call, so all of it waits for the successor.
//!
//! But a gRPC client soon gives up a server that has not sent its first HTTP/2 `SETTINGS`. So we send an empty one
//! ourselves, and keep the client's acknowledgement from the successor, which would take it for a mistake.

use crossdock_protocol::Result;
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::handover::Gate;
use crate::sockets::Socket;

const CLIENT_PREFACE_BYTES: u64 = 24;
/// A frame begins with three bytes of length, its type, its flags, and four bytes of stream.
const EMPTY_SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
const SETTINGS_ACKNOWLEDGED: [u8; 9] = [0, 0, 0, 4, 1, 0, 0, 0, 0];

pub async fn pass_on(mut client: Socket, gate: Gate, is_decrypted: bool) -> Result<()> {
    client.write_all(&EMPTY_SETTINGS).await?;
    client.flush().await?;
    let (mut from_successor, mut to_successor) = io::split(gate.connect_for(is_decrypted).await?);
    let (mut from_client, mut to_client) = io::split(client);
    let requests = async {
        copy_until_acknowledged(&mut from_client, &mut to_successor).await?;
        io::copy(&mut from_client, &mut to_successor).await?;
        to_successor.shutdown().await
    };
    let answers = async {
        io::copy(&mut from_successor, &mut to_client).await?;
        to_client.shutdown().await
    };
    Ok(tokio::try_join!(requests, answers).map(drop)?)
}

async fn copy_until_acknowledged(
    client: &mut (impl AsyncRead + Unpin),
    successor: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let mut bytes = CLIENT_PREFACE_BYTES;
    loop {
        io::copy(&mut client.take(bytes), successor).await?;
        let mut header = [0; 9];
        client.read_exact(&mut header).await?;
        if header == SETTINGS_ACKNOWLEDGED {
            return Ok(());
        }
        successor.write_all(&header).await?;
        bytes = u32::from_be_bytes([0, header[0], header[1], header[2]]).into();
    }
}
