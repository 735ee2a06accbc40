//! Proves the secret on a connection that will not be encrypted, at a fraction of the cost of TLS.
//!
//! ```text
//! caller                    callee
//! a nonce          ->
//!                  <-       a nonce, and its proof
//! its proof        ->
//! ```
//!
//! A proof is an HMAC of both nonces, so it cannot be replayed, and of its maker's role, so it cannot be reflected. It
//! also covers the build and the callee's name. Both ends must therefore agree on those, though neither is sent.

use aws_lc_rs::{hmac, rand};
use crossdock_protocol::{ErrorKind, Result, Secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::build_fingerprint;

type Nonce = [u8; 32];
type Proof = [u8; 32];

const CALLER: &[u8] = b"caller";
const CALLEE: &[u8] = b"callee";

#[derive(Clone)]
pub(crate) struct Challenger(hmac::Key);

impl Challenger {
    pub(crate) fn new(secret: &Secret) -> Self {
        let master = hmac::Key::new(hmac::HMAC_SHA256, secret.reveal().as_bytes());
        Self(hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&master, b"crossdock exchange").as_ref()))
    }

    /// Fails unless the other end is the node called `name`.
    pub(crate) async fn call(&self, socket: &mut TcpStream, name: u128) -> Result<()> {
        let ours = nonce()?;
        socket.write_all(&ours).await?;
        let theirs = receive(socket).await?;
        self.verify(&statement(CALLEE, name, &ours, &theirs)?, &receive(socket).await?)?;
        let proof = hmac::sign(&self.0, &statement(CALLER, name, &ours, &theirs)?);
        Ok(socket.write_all(proof.as_ref()).await?)
    }

    /// Fails unless the other end holds the secret, and wants the node called `name`.
    pub(crate) async fn answer(&self, socket: &mut TcpStream, name: u128) -> Result<()> {
        let theirs = receive(socket).await?;
        let ours = nonce()?;
        let proof = hmac::sign(&self.0, &statement(CALLEE, name, &theirs, &ours)?);
        socket.write_all(&[&ours, proof.as_ref()].concat()).await?;
        self.verify(&statement(CALLER, name, &theirs, &ours)?, &receive(socket).await?)
    }

    fn verify(&self, statement: &[u8], proof: &Proof) -> Result<()> {
        let refusal = |_| {
            ErrorKind::Authentication.with("the other end is another node, or has another secret or build")
        };
        hmac::verify(&self.0, statement, proof).map_err(refusal)
    }
}

fn statement(role: &[u8], name: u128, callers: &Nonce, callees: &Nonce) -> Result<Vec<u8>> {
    Ok([role, &name.to_le_bytes(), callers, callees, build_fingerprint()?.as_bytes()].concat())
}

fn nonce() -> Result<Nonce> {
    let mut nonce = Nonce::default();
    rand::fill(&mut nonce).map_err(|_| ErrorKind::Internal.with("the system gives no random numbers"))?;
    Ok(nonce)
}

async fn receive<const BYTES: usize>(socket: &mut TcpStream) -> Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    socket.read_exact(&mut bytes).await?;
    Ok(bytes)
}
