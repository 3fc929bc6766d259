//! Tests that run the `qpost` binary.

mod accounts;
mod checkpoint;
mod command_line;
mod copies;
mod demo;
mod device;
mod device_faults;
mod downloads;
mod files;
mod groups;
mod guides;
mod hangup;
mod key_leases;
mod localnet;
mod mail;
mod mailboxes;
mod operations;
mod operators;
mod orders;
mod protection;
mod reading;
mod restart;
mod stored_formats;
mod support;
mod text_input;
mod withdrawals;
