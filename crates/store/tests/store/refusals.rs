//! Requests that must change nothing.

use aws_lc_rs::{digest, hmac};
use crossdock_protocol::{ErrorKind, Secret};
use crossdock_storage::Storage;
use crossdock_storage::wire::{BUCKET, secret_key};
use crossdock_store::{StoreConfig, TestStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

use crate::{leftovers, noise};

#[tokio::test]
async fn a_wrong_secret_is_refused() {
    let store = TestStore::start().await;
    store.storage().put("spool/q/private", noise(9)).await.unwrap();
    let stranger = Storage::connect(&[store.url()], &Secret::new("a guess")).unwrap();
    let errors = [
        stranger.probe().await.unwrap_err(),
        stranger.get_range("spool/q/private", 0..9).await.unwrap_err(),
        stranger.put("spool/q/private", noise(1)).await.unwrap_err(),
        stranger.delete_prefix("spool").await.unwrap_err(),
    ];
    for error in errors {
        assert_eq!(error.kind, ErrorKind::Configuration, "{error}");
        assert!(error.hint.unwrap().contains("CROSSDOCK_SECRET"));
    }
    for path in ["/", "/crossdock?list-type=2", "/crossdock/spool/q/private"] {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        assert_eq!(client.get(store.url() + path).send().await.unwrap().status(), 403);
    }
    assert_eq!(store.storage().get("spool/q/private").await.unwrap(), noise(9));
}

/// Signed and sent by hand, since HTTP clients and signers tidy a path first.
async fn send_signed(store: &TestStore, method: &str, target: &str) -> String {
    let now = chrono::DateTime::<chrono::Utc>::from(crossdock_storage::clock::now())
        .format("%Y%m%dT%H%M%SZ")
        .to_string();
    let (scope, names) =
        (format!("{}/here/s3/aws4_request", &now[..8]), "host;x-amz-content-sha256;x-amz-date");
    let headers =
        format!("host:{}\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:{now}\n", store.address());
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let canonical = format!("{method}\n{path}\n{query}\n{headers}\n{names}\nUNSIGNED-PAYLOAD");
    let digest = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
    let to_sign = format!("AWS4-HMAC-SHA256\n{now}\n{scope}\n{digest}");
    let key = format!("AWS4{}", secret_key(&TestStore::secret()).reveal()).into_bytes();
    let sign = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
    };
    let signature = hex::encode(scope.split('/').chain([to_sign.as_str()]).fold(key, sign));
    let text = format!(
        "{method} {target} HTTP/1.1\nconnection: close\ncontent-length: 0\n{headers}authorization: \
         AWS4-HMAC-SHA256 Credential={BUCKET}/{scope}, SignedHeaders={names}, Signature={signature}\n\n"
    );
    let mut socket = TcpStream::connect(store.address()).await.unwrap();
    socket.write_all(text.replace('\n', "\r\n").as_bytes()).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn no_key_reaches_outside_the_objects() {
    let store = TestStore::start().await;
    for key in ["../identity", "a/../../identity", "/etc/hostname", "a//b", "a/", "a%00b"] {
        for method in ["GET", "PUT", "DELETE"] {
            let answer = send_signed(&store, method, &format!("/crossdock/{key}")).await;
            assert!(answer.contains("must be a file name"), "{method} {key}: {answer}");
        }
    }
    let error = store.storage().get_range("../identity", 0..1).await.unwrap_err();
    assert!(error.message.contains("must be a file name"), "{error}");
    let listing = send_signed(&store, "GET", "/crossdock?list-type=2&prefix=..%2F").await;
    assert!(listing.contains("<KeyCount>0</KeyCount>"), "{listing}");
    let abort = send_signed(&store, "DELETE", "/crossdock/a?uploadId=..%2Fobjects").await;
    assert!(abort.contains("NoSuchUpload"), "{abort}");
    assert!(send_signed(&store, "PUT", "/another/a").await.contains("NoSuchBucket"));
    assert_eq!(leftovers(&store), [""; 0]);
}

#[tokio::test]
async fn an_object_cannot_also_be_a_folder() {
    let store = TestStore::start().await;
    let storage = store.storage();
    storage.put("a/b", noise(1)).await.unwrap();
    for path in ["a", "a/b/c", "a/b/c/d"] {
        assert!(
            storage.put(path, noise(2)).await.unwrap_err().message.contains("both an object and a folder")
        );
    }
    assert_eq!(leftovers(&store).len(), 2);
}

#[tokio::test]
async fn a_port_or_a_folder_in_use_is_refused() {
    let (store, spare) = (TestStore::start().await, tempfile::tempdir().unwrap());
    let free_port = (store.address().ip(), 0).into();
    for (address, folder, reason) in
        [(store.address(), spare.path(), "cannot listen"), (free_port, store.folder(), "another process")]
    {
        let config = StoreConfig {
            host_name: "localhost".into(),
            address,
            folder: folder.to_owned(),
            secret: TestStore::secret(),
            require_tls: false,
        };
        let error = crossdock_store::serve(config, CancellationToken::new()).await.unwrap_err();
        assert!(error.message.contains(reason), "{error}");
    }
}

#[test]
fn an_address_of_no_known_form_is_refused() {
    for url in ["", "10.0.0.1:9000", "ftp://host", "http://host:9000/bucket", "s3://"] {
        let error = Storage::connect(&[url.to_owned()], &TestStore::secret()).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Configuration, "{url}");
    }
}
