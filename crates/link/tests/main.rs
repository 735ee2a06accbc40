//! Who gets through a handshake, and what arrives afterwards.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_link::bulk::BulkLinks;
use crossdock_link::{Connection, Listener, MAX_MESSAGE_BYTES, connect, tls};
use crossdock_protocol::{ErrorKind, Result, Secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::{TlsAcceptor, TlsConnector, client::TlsStream};

type Link = Connection<Bytes, Bytes>;

fn secret() -> Secret {
    Secret::new("the right secret")
}

async fn listener() -> Listener<Bytes, Bytes> {
    Listener::bind("127.0.0.1:0".parse().unwrap(), secret()).await.unwrap()
}

async fn pair(listener: &mut Listener<Bytes, Bytes>) -> (Link, Link) {
    let (address, secret) = (listener.address().to_string(), secret());
    let (client, server) = tokio::join!(connect(&address, &secret), listener.accept());
    (client.unwrap(), server)
}

/// Runs `visitor` while the listener is accepting, and fails if the listener lets it in.
async fn refused<T>(listener: &mut Listener<Bytes, Bytes>, visitor: impl Future<Output = T>) -> T {
    tokio::select! {
        _ = listener.accept() => panic!("the visitor was let in"),
        outcome = visitor => outcome,
    }
}

async fn greet(address: std::net::SocketAddr, config: Arc<ClientConfig>) -> TlsStream<TcpStream> {
    let socket = TcpStream::connect(address).await.unwrap();
    let mut stream = TlsConnector::from(config).connect(address.ip().into(), socket).await.unwrap();
    let version = crossdock_link::build_fingerprint().unwrap();
    stream.write_all(&[&[version.len() as u8], version.as_bytes()].concat()).await.unwrap();
    stream
}

#[tokio::test]
async fn messages_arrive_whole_and_in_order_until_the_close() {
    let (mut client, mut server) = pair(&mut listener().await).await;
    let messages: Vec<Bytes> =
        [0, 1, 40_000, 3, 5 << 20, 9].into_iter().map(|bytes| vec![bytes as u8; bytes].into()).collect();
    let send = async {
        client.sender.send_all(&messages).await.unwrap();
        drop(client);
    };
    let receive = async {
        for message in &messages {
            assert!(server.receiver.receive().await.unwrap() == message);
        }
        assert_eq!(server.receiver.receive().await.unwrap_err().kind, ErrorKind::Io);
    };
    tokio::join!(send, receive);
}

#[tokio::test]
async fn a_wrong_secret_is_named() {
    let mut listener = listener().await;
    let address = listener.address().to_string();
    let outcome: Result<Link> = refused(&mut listener, connect(&address, &Secret::new("a guess"))).await;
    assert_eq!(outcome.err().unwrap().kind, ErrorKind::Authentication);
}

#[tokio::test]
async fn a_client_that_trusts_the_server_must_still_prove_the_secret() {
    let mut listener = listener().await;
    let address = listener.address();
    let mut impostor = ClientConfig::clone(&tls::client_config(&secret()));
    impostor.client_auth_cert_resolver =
        tls::client_config(&Secret::new("a guess")).client_auth_cert_resolver.clone();
    let visit = async { greet(address, Arc::new(impostor)).await.read_u8().await };
    assert!(refused(&mut listener, visit).await.is_err());
}

#[tokio::test]
async fn another_version_is_refused_by_name() {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, secret) = (socket.local_addr().unwrap().to_string(), secret());
    let old_node = async {
        let acceptor = TlsAcceptor::from(tls::server_config(&secret));
        let mut stream = acceptor.accept(socket.accept().await.unwrap().0).await.unwrap();
        stream.write_all(b"\x050.0.7").await.unwrap();
        stream
    };
    let (outcome, _stream): (Result<Link>, _) = tokio::join!(connect(&address, &secret), old_node);
    let error = outcome.err().unwrap();
    assert_eq!(error.kind, ErrorKind::Configuration);
    assert!(error.message.contains("0.0.7"), "{error}");
}

#[tokio::test]
async fn garbage_and_silence_keep_nobody_out() {
    let mut listener = listener().await;
    let _silent = TcpStream::connect(listener.address()).await.unwrap();
    let mut noisy = TcpStream::connect(listener.address()).await.unwrap();
    noisy.write_all(&[0xff; 4096]).await.unwrap();
    let (mut client, mut server) = pair(&mut listener).await;
    client.sender.send(&Bytes::from("hello")).await.unwrap();
    assert_eq!(server.receiver.receive().await.unwrap(), "hello");
}

#[tokio::test]
async fn an_oversized_message_is_neither_sent_nor_awaited() {
    let mut listener = listener().await;
    let (mut client, _server) = pair(&mut listener).await;
    let error = client.sender.send(&vec![0; MAX_MESSAGE_BYTES].into()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Protocol);

    let address = listener.address();
    let (mut raw, mut server) =
        tokio::join!(greet(address, tls::client_config(&secret())), listener.accept());
    raw.write_all(&u32::MAX.to_be_bytes()).await.unwrap();
    assert_eq!(server.receiver.receive().await.unwrap_err().kind, ErrorKind::Protocol);
}

#[tokio::test]
async fn a_port_in_use_is_explained() {
    let first = listener().await;
    let error = Listener::<Bytes, Bytes>::bind(first.address(), secret()).await.err().unwrap();
    assert!(error.message.contains(&first.address().to_string()) && error.hint.is_some(), "{error}");
}

/// Whether the caller and the callee, whose name is 7, each accept the other.
async fn bulk_call(caller: &BulkLinks, name: u128, callee: &BulkLinks) -> (bool, bool) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let opening = caller.open(listener.local_addr().unwrap(), name);
    let accepting = async { callee.accept(listener.accept().await.unwrap().0, 7).await };
    let (opened, accepted) = tokio::join!(opening, accepting);
    (opened.is_ok(), accepted.is_ok())
}

#[tokio::test]
async fn a_bulk_stream_needs_the_same_secret_name_and_encryption_at_both_ends() {
    for encrypted in [false, true] {
        let ours = BulkLinks::new(&secret(), encrypted);
        assert_eq!(bulk_call(&ours, 7, &ours).await, (true, true));
        assert_eq!(bulk_call(&ours, 8, &ours).await, (false, false));
        for other in
            [BulkLinks::new(&Secret::new("another"), encrypted), BulkLinks::new(&secret(), !encrypted)]
        {
            assert_eq!(bulk_call(&other, 7, &ours).await, (false, false));
        }
    }
}

#[tokio::test]
async fn a_callees_own_proof_does_not_let_a_caller_in() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut stranger = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let reflect = async {
        let mut nonce_and_proof = [0; 64];
        stranger.write_all(&[0; 32]).await.unwrap();
        stranger.read_exact(&mut nonce_and_proof).await.unwrap();
        stranger.write_all(&nonce_and_proof[32..]).await.unwrap();
    };
    let callee = BulkLinks::new(&secret(), false);
    let ((), accepted) = tokio::join!(reflect, callee.accept(listener.accept().await.unwrap().0, 7));
    assert_eq!(accepted.err().unwrap().kind, ErrorKind::Authentication);
}

#[tokio::test]
async fn a_sentinels_thread_holds_its_socket_and_no_other() {
    let mut listener = listener().await;
    let (earlier, mut its_peer) = pair(&mut listener).await;
    let secret = secret();
    let greeting = Bytes::from("hello");
    let posting = crossdock_link::sentinel::post(listener.address(), &secret, &greeting);
    let (posted, mut watched) = tokio::join!(posting, listener.accept());
    posted.unwrap();
    assert_eq!(watched.receiver.receive().await.unwrap(), greeting);
    drop(earlier);
    assert!(its_peer.receiver.receive().await.is_err());

    let list = |folder: PathBuf| std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let is_sentinel =
        |thread: &PathBuf| std::fs::read(thread.join("comm")).is_ok_and(|name| name == b"sentinel\n");
    let thread = list("/proc/self/task".into()).find(is_sentinel).unwrap();
    let targets = |folder| list(folder).filter_map(|descriptor| descriptor.read_link().ok());
    let shared: Vec<_> = targets("/proc/self/fd".into()).collect();
    assert_eq!(targets(thread.join("fd")).filter(|target| !shared.contains(target)).count(), 1);

    drop(watched);
    while thread.exists() {
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
}
