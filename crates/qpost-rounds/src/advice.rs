//! The descriptions of network problems. Each says what the user can do.

use qpost_protocol::wire::Refusal;

/// The servers have other requests of the same mailbox and round.
pub const OTHER_COPY: &str = "another copy of this client is running, so mail stays queued on this device; stop one \
    copy; if you have none, your keys are stolen: ask the organizer to revoke them";
/// An upload takes longer than a round allows.
pub const SLOW_UPLINK: &str = "this device's internet connection is too slow to upload within a round, so no mail \
    arrives; use a faster connection";
/// Several consecutive fetches have no reply.
pub const UNANSWERED_FETCHES: &str = "no mail can arrive, because the latest fetches got no reply; either the servers \
    or this device's internet connection are too slow; tell the organizer if this lasts an hour on a fast one";

/// Several consecutive replies have too many wrong shares.
pub const UNDECODABLE_REPLIES: &str = "no mail can arrive, because too many servers send wrong replies; it stays on the \
    servers until it expires; tell the organizer";

/// Describes a local clock that the servers' clocks exceed by `offset_millis`, which is too much to correct.
pub fn describe_clock_error(offset_millis: i64) -> String {
    let (minutes, direction) =
        (offset_millis.unsigned_abs().saturating_add(30_000) / 60_000, if offset_millis > 0 { "slow" } else { "fast" });
    format!("this device's clock is {minutes} minutes {direction}; correct its date, time and time zone")
}

/// Describes why the servers refuse this client or its submissions.
pub fn describe_refusal(refusal: Refusal) -> String {
    let advice = match refusal {
        Refusal::Backlog => {
            return "the network is not completing rounds, so the servers take no more mail for now; nothing is lost, \
                    and the client keeps trying; tell the organizer if this lasts an hour"
                .to_owned();
        }
        Refusal::StorageFull => {
            return "the servers' storage is full, so they take no new mail; it stays queued on this device; ask the \
                    organizer to raise the storage budget"
                .to_owned();
        }
        Refusal::Revoked | Refusal::InvitationExpired | Refusal::Rejected => "ask the organizer for a new invitation",
        Refusal::Suspended => "ask the organizer to reinstate it; mail stays queued on this device until then",
        Refusal::InvitationUsed => "unless you used it yourself, tell the organizer at once; ask for a new invitation",
        Refusal::WrongRound => "check this device's clock",
        Refusal::OverQuota => "check that no second copy of this client is running",
        Refusal::Malformed => "install the release of qpost that the organizer names",
        _ => "the client keeps trying; tell the organizer if this lasts an hour",
    };
    format!("the servers refuse this client, because {refusal}; {advice}")
}

/// Describes a submission that only `count` of `required_count` servers have acknowledged.
pub fn describe_missing_acknowledgements(count: usize, required_count: usize) -> String {
    format!(
        "only {count} of the {required_count} required servers answered; either the others or this device's internet \
         connection are down or too slow; the client keeps trying"
    )
}
