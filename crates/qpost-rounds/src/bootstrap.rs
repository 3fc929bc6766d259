//! The servers and the rendezvous names that the client tries after the key holders of its epoch.

use qpost_protocol::admission::Endpoint;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::Signed;
use qpost_protocol::rendezvous::{Rendezvous, replace_rendezvous_names};

use crate::Rounds;
use crate::error::Result;
use crate::public_files::{BOOTSTRAP_FILE, PublicFiles, write_record_file};
use crate::session::Session;
use crate::sync::read_replaceable_record;
use crate::view::View;

/// Holds the latest names of all accepted epochs. After a restart, the current epoch can have earlier ones, or none.
const RENDEZVOUS_FILE: &str = "rendezvous.bin";

fn read_rendezvous_names(files: &PublicFiles) -> Result<Option<Signed<Rendezvous>>> {
    read_replaceable_record(&files.environment, RENDEZVOUS_FILE)
}

/// Stores the names of the verified `epoch`, unless later ones are stored.
pub fn store_rendezvous_names(files: &PublicFiles, epoch: &Epoch) -> Result<()> {
    match &epoch.rendezvous {
        Some(new) if read_rendezvous_names(files)?.is_none_or(|stored| stored.value < new.value) => {
            write_record_file(&files.environment, RENDEZVOUS_FILE, new)
        }
        _ => Ok(()),
    }
}

/// Returns the servers that the user has added, those of the invitation, and the latest names. A backup has only the
/// names in `view`.
pub async fn read_bootstrap(session: &Session, view: Option<&View>) -> Result<Vec<Endpoint>> {
    let stored = session.files.run_blocking(read_rendezvous_names).await?;
    let lists = stored.iter().chain(view.and_then(|view| view.epoch.rendezvous.as_deref()));
    let invited = replace_rendezvous_names(&session.rounds.identity.bootstrap, lists.max_by_key(|list| &list.value));
    let read_added = |rounds: &Rounds| read_replaceable_record(&rounds.environment, BOOTSTRAP_FILE);
    Ok([session.rounds.run_blocking(read_added).await?.unwrap_or_default(), invited].concat())
}
