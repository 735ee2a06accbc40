//! Messages: those of the PostgreSQL protocol before and after a login, and those between nodes. The first byte chooses.

use bytes::BytesMut;
use crossdock_protocol::ErrorKind;
use crossdock_protocol::messages::{ToCoordinator, ToWorker};
use pgwire::messages::{DecodeContext, PgWireFrontendMessage, ProtocolVersion};

const KINDS: u8 = 5;

pub fn seeds() -> Vec<Vec<u8>> {
    let message = |tag: &[u8], body: &[u8]| [tag, &(body.len() as u32 + 4).to_be_bytes(), body].concat();
    let requests = [
        message(b"Q", b"SELECT 1\0"),
        message(b"P", b"s\0SELECT $1\0\0\x01\0\0\0\x17"),
        message(b"B", b"\0s\0\0\x01\0\x01\0\x01\0\0\0\x04\0\0\0\x07\0\0"),
        message(b"D", b"P\0"),
        message(b"E", b"\0\0\0\0\0"),
        message(b"d", b"1,2\n"),
        message(b"S", b""),
    ];
    let refusal = ToWorker::Refused(ErrorKind::Io.with("no").with_hint("Try again."));
    vec![
        [vec![0], message(b"", b"\0\x03\0\0user\0admin\0\0"), message(b"p", b"SCRAM-SHA-256\0\0\0\0\x03n,,")]
            .concat(),
        [vec![1], requests.concat()].concat(),
        [vec![2], postcard::to_stdvec(&refusal).unwrap()].concat(),
        [vec![3], postcard::to_stdvec(&ToCoordinator::PartReceived).unwrap()].concat(),
    ]
}

pub fn run(input: &[u8]) -> bool {
    let Some((&kind, bytes)) = input.split_first() else { return false };
    match kind % KINDS {
        0 => postgres(bytes, false),
        1 => postgres(bytes, true),
        2 => postcard::from_bytes::<ToWorker>(bytes).is_ok(),
        3 => postcard::from_bytes::<ToCoordinator>(bytes).is_ok(),
        _ => {
            let portion = postcard::take_from_bytes::<crossdock_plan::StagePlan>(bytes).map(|(_, rest)| rest);
            portion.is_ok_and(|portion| crossdock_plan::Task::decode(bytes, portion).is_ok())
        }
    }
}

fn postgres(bytes: &[u8], is_logged_in: bool) -> bool {
    let mut buffer = BytesMut::from(bytes);
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    context.awaiting_frontend_ssl = false;
    context.awaiting_frontend_startup = !is_logged_in;
    context.authentication_in_progress = !is_logged_in;
    while let Ok(Some(message)) = PgWireFrontendMessage::decode(&mut buffer, &context) {
        context.awaiting_frontend_startup = false;
        if let PgWireFrontendMessage::PasswordMessageFamily(answer) = message {
            answer.into_sasl_initial_response().ok();
        }
    }
    buffer.is_empty()
}
