//! Cuts a query into stages, and replans as sizes become known.
