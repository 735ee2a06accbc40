//! A query's life, from admission to its last row.
