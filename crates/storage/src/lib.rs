//! The engine's view of the object stores.
