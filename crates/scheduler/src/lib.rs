//! Decides which worker runs what, and which attempt wins.
