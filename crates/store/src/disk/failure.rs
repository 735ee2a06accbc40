//! Why the disk did not do as it was asked.

use std::io;

use crossdock_protocol::{Error, ErrorKind};

pub type Outcome<T> = Result<T, Failure>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the object is missing")]
    NoSuchKey,
    #[error("the object is shorter than expected")]
    TooShort,
    #[error("the object is damaged: it fails its checksum")]
    Damaged,
    #[error("the disk cannot read the object: {0}")]
    Unreadable(io::Error),
    #[error("there is no such upload")]
    NoSuchUpload,
    #[error("a part of the upload is missing or damaged")]
    BadPart,
    #[error("the object is not as the condition requires")]
    ConditionFailed,
    #[error("the request ended before all its bytes arrived")]
    Incomplete,
    #[error("{0}")]
    Invalid(&'static str),
    #[error("{0}")]
    Full(String),
    #[error("{0}")]
    Io(io::Error),
}

impl Failure {
    pub fn into_error(self) -> Error {
        let kind = match self {
            Self::NoSuchKey | Self::TooShort | Self::Damaged | Self::NoSuchUpload | Self::BadPart => {
                ErrorKind::Corrupt
            }
            Self::Unreadable(_) => ErrorKind::Io,
            Self::ConditionFailed => ErrorKind::Conflict,
            Self::Invalid(_) => ErrorKind::Configuration,
            Self::Full(_) => ErrorKind::DiskFull,
            Self::Incomplete | Self::Io(_) => ErrorKind::StoreUnavailable,
        };
        kind.with(self.to_string())
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Self::Full("its disk is full".into())
            }
            _ => Self::Io(error),
        }
    }
}
