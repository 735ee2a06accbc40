//! The command line: starts nodes and local clusters.

fn main() {}
