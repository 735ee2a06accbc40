//! Runs a user's statements.
