//! A server's wrong clock has no effect once it is corrected.
