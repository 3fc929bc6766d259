//! `send` queues the whole text, or fails.
