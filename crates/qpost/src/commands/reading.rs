//! `qpost client profile`, and the status of waiting mail.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use indicatif::HumanDuration;
use qpost_client::{ClientStatus, ReadingProfile};

use super::passphrase::open_client;
use crate::output::print_line;

/// The command line's form of a [`ReadingProfile`].
#[derive(Clone, Copy, ValueEnum)]
pub enum ProfileName {
    /// Search recent mail and that of an absence
    Standard,
    /// Search all stored mail in every round
    Long,
}

/// Sets the profile if `name` is given, and prints it. The user must have seen what the long one reveals.
pub fn run_profile(directory: &Path, name: Option<ProfileName>, is_confirmed: bool) -> Result<()> {
    let client = open_client(directory);
    let status = match name {
        None => client.get_status()?,
        Some(ProfileName::Standard) => client.set_reading_profile(ReadingProfile::Standard)?,
        Some(ProfileName::Long) => {
            ensure!(is_confirmed, "the profile is unchanged; add --yes to accept this: {}", ReadingProfile::DISCLOSURE);
            client.set_reading_profile(ReadingProfile::Long)?
        }
    };
    print_line(describe_profile(status.reading_profile))
}

fn describe_profile(profile: ReadingProfile) -> &'static str {
    match profile {
        ReadingProfile::Standard => "standard",
        ReadingProfile::Long => "long, which every server can see",
    }
}

/// Returns the status lines about the profile, the retention and the expiry of waiting mail.
pub fn describe_reading(status: &ClientStatus) -> Vec<(&'static str, String)> {
    let mut fields = vec![("profile", describe_profile(status.reading_profile).to_owned())];
    let Some(forecast) = status.forecast else { return fields };
    let retention = HumanDuration(Duration::from_secs(forecast.retention_seconds));
    fields.push(("retention", format!("the network keeps unread mail for about {retention}")));
    if let Some(unix_millis) = forecast.expiry_unix_millis.filter(|_| status.pending_poll_count > 0) {
        let expiry = match (UNIX_EPOCH + Duration::from_millis(unix_millis)).duration_since(SystemTime::now()) {
            Ok(duration) => format!("expires in about {}", HumanDuration(duration)),
            Err(_) => "has probably expired".to_owned(),
        };
        fields.push(("expiry", format!("the oldest waiting cell {expiry}")));
        if forecast.old_cell_count > 0 && status.reading_profile == ReadingProfile::Standard {
            let advice =
                "cells are old, so this profile may not read them before they expire; see qpost client profile --help";
            fields.push(("backlog", format!("{} {advice}", forecast.old_cell_count)));
        }
    }
    fields
}
