//! Reads and writes a table's Parquet files.
