//! Tables, their versions and their files.
