//! How a standby learns that the process which holds the lease has ended, and need not be waited for.
//!
//! Its machine then refuses connections to its port. A refusal counts only where a connection to the same holder was
//! accepted before, since its address may mean another machine here, or a firewall may refuse them all.

use std::io;
use std::time::Duration;

use crossdock_resources::{AbortOnDropHandle, spawn};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(100);
/// A holder opens its ports only once it has taken over. The pause between tries doubles from this.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct HolderPort(Option<Holder>);

struct Holder {
    id: Uuid,
    address: String,
    /// It ends once a connection has been accepted.
    first_contact: AbortOnDropHandle<()>,
}

impl HolderPort {
    /// Due whenever the lease has been read.
    pub(crate) fn follow(&mut self, id: Uuid, address: &str) {
        if self.0.as_ref().is_some_and(|holder| holder.id == id) {
            return;
        }
        let first_contact = spawn(until_open(address.to_owned()));
        self.0 = Some(Holder { id, address: address.to_owned(), first_contact });
    }

    pub(crate) async fn has_closed(&self) -> bool {
        let Some(holder) = self.0.as_ref().filter(|holder| holder.first_contact.is_finished()) else {
            return false;
        };
        connect(&holder.address).await.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    }
}

async fn until_open(address: String) {
    let mut pause = FIRST_PAUSE;
    while connect(&address).await.is_err() {
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

async fn connect(address: &str) -> io::Result<()> {
    timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await?.map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn only_a_port_that_was_open_counts_as_closed() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let mut port = HolderPort::default();
        port.follow(Uuid::from_u128(1), &address);
        assert!(!port.has_closed().await);

        let listener = socket.listen(16).unwrap();
        while !port.0.as_ref().unwrap().first_contact.is_finished() {
            sleep(FIRST_PAUSE).await;
        }
        assert!(!port.has_closed().await);
        drop(listener);
        assert!(port.has_closed().await);

        port.follow(Uuid::from_u128(2), &address);
        assert!(!port.has_closed().await);
    }
}
