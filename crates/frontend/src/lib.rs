//! The client protocols and the console.
