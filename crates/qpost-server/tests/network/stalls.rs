//! Rounds resume after a stall, and deliver its backlog.
