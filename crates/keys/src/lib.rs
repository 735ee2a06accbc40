//! When two values are the same key, and which sorts first.
