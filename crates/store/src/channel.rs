//! A bulk connection's socket, once it has a thread of its own to block.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use tokio_rustls::rustls::{ServerConnection, Stream};

pub(crate) struct Channel<'a> {
    pub socket: &'a TcpStream,
    /// Without it, bytes may go from a file straight to `socket`.
    pub tls: Option<ServerConnection>,
}

impl Channel<'_> {
    /// Returns once the kernel has all the bytes.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.socket.write_all(bytes) };
        let mut stream = Stream::new(tls, &mut self.socket);
        stream.write_all(bytes)?;
        stream.flush()
    }

    pub fn receive(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        match &mut self.tls {
            Some(tls) => Stream::new(tls, &mut self.socket).read_exact(buffer),
            None => self.socket.read_exact(buffer),
        }
    }
}
