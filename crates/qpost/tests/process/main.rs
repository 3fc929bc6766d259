//! Tests that run the `qpost` binary.

mod command_line;
mod demo;
mod guides;
mod localnet;
mod mail;
mod protection;
mod restart;
mod support;
