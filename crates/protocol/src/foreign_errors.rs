//! Gives Arrow's and DataFusion's errors a kind. One of ours that passed through them is unwrapped.

use arrow_schema::ArrowError;
use datafusion_common::DataFusionError;

use crate::{Error, ErrorKind};

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Self {
        from_arrow(&error)
    }
}

impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Self {
        match error.find_root() {
            DataFusionError::ArrowError(error, _) => from_arrow(error),
            DataFusionError::External(error) => from_boxed(error.as_ref()),
            DataFusionError::NotImplemented(message) => ErrorKind::Unsupported.with(message),
            DataFusionError::Execution(message) => ErrorKind::InvalidArgument.with(message),
            DataFusionError::Plan(message) => ErrorKind::TypeMismatch.with(message),
            DataFusionError::ResourcesExhausted(message) => ErrorKind::OutOfMemory.with(message),
            other => ErrorKind::Internal.with(other.message()),
        }
    }
}

impl From<Error> for DataFusionError {
    fn from(error: Error) -> Self {
        Self::External(Box::new(error))
    }
}

impl From<Error> for ArrowError {
    fn from(error: Error) -> Self {
        Self::ExternalError(Box::new(error))
    }
}

fn from_arrow(error: &ArrowError) -> Error {
    match error {
        ArrowError::ExternalError(error) => from_boxed(error.as_ref()),
        ArrowError::DivideByZero => ErrorKind::DivisionByZero.with("division by zero"),
        ArrowError::ArithmeticOverflow(message) => ErrorKind::OutOfRange.with(message),
        ArrowError::CastError(message) | ArrowError::ParseError(message) => {
            ErrorKind::InvalidText.with(message)
        }
        ArrowError::InvalidArgumentError(message) | ArrowError::ComputeError(message) => {
            ErrorKind::InvalidArgument.with(message)
        }
        ArrowError::NotYetImplemented(message) => ErrorKind::Unsupported.with(message),
        ArrowError::ParquetError(message) => ErrorKind::Corrupt.with(message),
        other => ErrorKind::Internal.with(other.to_string()),
    }
}

fn from_boxed(error: &(dyn std::error::Error + Send + Sync + 'static)) -> Error {
    error.downcast_ref::<Error>().cloned().unwrap_or_else(|| ErrorKind::Internal.with(error.to_string()))
}
