//! An S3-compatible file server.
