//! Errors as HTTP responses: a fitting status, and `{"error": {"message", "sqlstate", ...}}`.

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use crossdock_protocol::{Error, ErrorKind};
use crossdock_session::Database;
use serde_json::json;

pub(crate) struct HttpError(pub Error);

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        use ErrorKind::*;
        let Error { kind, message, hint, position } = &self.0;
        let status = match kind {
            // There is no `WWW-Authenticate` on purpose. With it a browser would remember the
            // password, and attach it to requests that other sites make.
            Authentication => StatusCode::UNAUTHORIZED,
            Forbidden => StatusCode::FORBIDDEN,
            UndefinedTable | UndefinedObject => StatusCode::NOT_FOUND,
            AlreadyExists | Conflict => StatusCode::CONFLICT,
            Overloaded | NotEnoughWorkers | StoreUnavailable | Superseded | CannotConnectNow => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            DiskFull => StatusCode::INSUFFICIENT_STORAGE,
            OutOfMemory | CrashesWorkers | Corrupt | StoreLostData | Configuration | Io | Internal => {
                StatusCode::INTERNAL_SERVER_ERROR
            }
            _ => StatusCode::BAD_REQUEST,
        };
        let error =
            json!({"message": message, "sqlstate": kind.sqlstate(), "hint": hint, "position": position});
        (status, Extension(self.0), Json(json!({ "error": error }))).into_response()
    }
}

/// Replaces a handler's error by its cause, as when a load's files are missing because a successor has swept them.
pub(super) async fn diagnose(State(database): State<Database>, mut response: Response) -> Response {
    match response.extensions_mut().remove::<Error>() {
        Some(error) => HttpError(database.coordinator().diagnose(error).await).into_response(),
        None => response,
    }
}
