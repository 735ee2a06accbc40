//! Finds a driver's batch among the messages that have arrived: one statement that is bound and executed again and again.

use bytes::BytesMut;
use pgwire::messages::extendedquery::{Bind, TARGET_TYPE_BYTE_PORTAL};
use pgwire::messages::{DecodeContext, PgWireFrontendMessage as Request};

use super::wire::split_message;

/// `Bind` to the unnamed portal, perhaps `Describe`, and `Execute`.
pub struct Execution {
    pub bind: Bind,
    pub is_described: bool,
    /// Of its messages together.
    pub bytes: usize,
}

/// The executions of one statement with which `messages` begin.
pub fn leading_executions(mut messages: &[u8], context: &DecodeContext, most: usize) -> Vec<Execution> {
    let mut found: Vec<Execution> = Vec::new();
    while found.len() < most
        && let Some(execution) = take_execution(&mut messages, context)
        && found.first().is_none_or(|first| first.bind.statement_name == execution.bind.statement_name)
    {
        found.push(execution);
    }
    found
}

fn take_execution(messages: &mut &[u8], context: &DecodeContext) -> Option<Execution> {
    let all_bytes = messages.len();
    let mut next = || {
        let (b'B' | b'D' | b'E', _, rest) = split_message(messages)? else { return None };
        let mut message = BytesMut::from(messages.split_off(..messages.len() - rest.len())?);
        Request::decode(&mut message, context).ok()?
    };
    let is_unnamed = |name: &Option<String>| name.as_ref().is_none_or(String::is_empty);
    let Request::Bind(bind) = next()? else { return None };
    let (is_described, last) = match next()? {
        Request::Describe(it) if it.target_type == TARGET_TYPE_BYTE_PORTAL && is_unnamed(&it.name) => {
            (true, next()?)
        }
        other => (false, other),
    };
    let is_whole =
        is_unnamed(&bind.portal_name) && matches!(last, Request::Execute(it) if is_unnamed(&it.name));
    is_whole.then(|| Execution { bind, is_described, bytes: all_bytes - messages.len() })
}
