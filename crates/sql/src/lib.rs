//! Turns SQL text into a plan.
