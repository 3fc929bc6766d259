//! The status of waiting mail.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use indicatif::HumanDuration;
use qpost_client::{ClientStatus, ReadingProgress};

/// Returns what the client knows of the mail that it has not fetched.
pub fn describe_waiting_mail(status: &ClientStatus) -> String {
    match (status.reading, status.pending_poll_count) {
        (ReadingProgress::Unchecked, 0) => "and more may wait: the mailbox has no recent check".to_owned(),
        (ReadingProgress::Unchecked, count) => {
            format!("at least {count} cells still to fetch: the mailbox has no recent check")
        }
        (ReadingProgress::Fetching, 0) => "and the search for the earlier messages of a group continues".to_owned(),
        (_, count) => format!("{count} cells still to fetch"),
    }
}

/// Returns the status lines about the retention and the expiry of waiting mail.
pub fn describe_reading(status: &ClientStatus) -> Vec<(&'static str, String)> {
    let Some(forecast) = status.forecast else { return Vec::new() };
    let retention = HumanDuration(Duration::from_secs(forecast.retention_seconds));
    let mut fields = vec![("retention", format!("the network keeps unread mail for about {retention}"))];
    if let Some(unix_millis) = forecast.expiry_unix_millis.filter(|_| status.pending_poll_count > 0) {
        let expiry = match (UNIX_EPOCH + Duration::from_millis(unix_millis)).duration_since(SystemTime::now()) {
            Ok(duration) => format!("expires in about {}", HumanDuration(duration)),
            Err(_) => "has probably expired".to_owned(),
        };
        fields.push(("expiry", format!("the oldest waiting cell {expiry}")));
    }
    fields
}
