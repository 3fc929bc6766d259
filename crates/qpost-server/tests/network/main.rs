//! Runs real servers and clients in the simulation. `RUST_LOG` shows their logs.

#![allow(clippy::unwrap_used)]

mod addresses;
mod altered_replies;
mod answers;
mod bad_clients;
mod chain;
mod clocks;
mod closing;
mod cluster;
mod committees;
mod conversations;
mod copied_clients;
mod crafted_client;
mod departures;
mod discarded_joins;
mod disk;
mod endorsement;
mod expiry;
mod floods;
mod incarnations;
mod lineages;
mod long_scans;
mod lost_keys;
mod mailbox_resets;
mod malformed;
mod mass_loss;
mod membership;
mod migration;
mod organizer;
mod outages;
mod publication;
mod rendezvous;
mod replies;
mod resize;
mod restart;
mod second_attempt;
mod sleep;
mod stalls;
mod statements;
mod stored_network;
mod stored_releases;
mod timeline;
mod traffic;
mod traffic_limit;
mod used_invitations;
