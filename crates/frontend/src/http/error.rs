//! Errors as HTTP responses: a fitting status, and `{"error": {"message", "sqlstate", ...}}`.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use crossdock_protocol::{Error, ErrorKind};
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
        let Error { kind, message, hint, position } = self.0;
        let status = match kind {
            // There is no `WWW-Authenticate` on purpose. With it a browser would remember the
            // password, and attach it to requests that other sites make.
            Authentication => StatusCode::UNAUTHORIZED,
            Forbidden => StatusCode::FORBIDDEN,
            UndefinedTable | UndefinedObject => StatusCode::NOT_FOUND,
            AlreadyExists | Conflict => StatusCode::CONFLICT,
            Overloaded | NotEnoughWorkers | StoreUnavailable | Superseded => StatusCode::SERVICE_UNAVAILABLE,
            DiskFull => StatusCode::INSUFFICIENT_STORAGE,
            OutOfMemory | CrashesWorkers | Corrupt | Configuration | Io | Internal => {
                StatusCode::INTERNAL_SERVER_ERROR
            }
            _ => StatusCode::BAD_REQUEST,
        };
        let error =
            json!({"message": message, "sqlstate": kind.sqlstate(), "hint": hint, "position": position});
        (status, Json(json!({ "error": error }))).into_response()
    }
}
