//! Tokens: the one-line strings in which people exchange invitations, admissions and orders.
//!
//! A token is `qpost-KIND:` and the base64url encoding of a versioned record with a checksum.

mod search;

use std::collections::BTreeMap;

use data_encoding::BASE64URL_NOPAD;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::search::{Candidate, find_candidates};
use crate::admission::{ClientAdmission, Endpoint, Genesis, Invitation, ServerAdmission};
use crate::codec::{DecodeError, TOKEN_PREFIX, decode_record, encode_record, format_token};
use crate::keys::Signed;
use crate::ownership::REQUEST_TOKEN_FORMAT;
use crate::{ClientId, ServerId};

/// The version of every kind of token in 0.1.0.
pub const RELEASED_VERSION: u8 = 2;
const MAX_KIND_BYTES: usize = 32;

/// A value that has a token.
pub trait Token: Serialize + DeserializeOwned {
    /// The name of the value's type in the token and in errors.
    const KIND: &'static str;
    /// The version of the format that this release writes.
    const VERSION: u8 = RELEASED_VERSION;

    /// Returns the record of [`Self::VERSION`].
    fn encode_current(&self) -> Vec<u8> {
        encode_record(Self::VERSION, self)
    }

    /// Decodes a record of [`Self::VERSION`].
    fn decode_current(record: &[u8]) -> Result<Self, DecodeError> {
        decode_record(Self::VERSION, record)
    }

    /// Decodes a record of 0.1.0.
    fn decode_released(record: &[u8]) -> Result<Self, DecodeError> {
        decode_record(RELEASED_VERSION, record)
    }
}

impl Token for Invitation<ClientId> {
    const KIND: &'static str = "client-invitation";
    const VERSION: u8 = 4;

    fn encode_current(&self) -> Vec<u8> {
        encode_record(Self::VERSION, &(self, &self.extra_grants, self.max_earlier_lineage))
    }

    /// Also decodes version 3, of 0.2.0 and 0.3.0.
    fn decode_current(record: &[u8]) -> Result<Self, DecodeError> {
        if let Some(&version @ 3) = record.first() {
            return decode_record(version, record)
                .map(|(invitation, extra_grants)| Self { extra_grants, ..invitation });
        }
        let (invitation, extra_grants, max_earlier_lineage) = decode_record(Self::VERSION, record)?;
        Ok(Self { extra_grants, max_earlier_lineage, ..invitation })
    }
}

impl Token for Invitation<ServerId> {
    const KIND: &'static str = "server-invitation";
}

impl Token for ServerAdmission {
    const KIND: &'static str = "server-admission";
}

impl Token for ClientAdmission {
    const KIND: &'static str = REQUEST_TOKEN_FORMAT.0;
    const VERSION: u8 = REQUEST_TOKEN_FORMAT.1;
}

impl Token for Signed<Genesis> {
    const KIND: &'static str = "genesis";
}

impl Token for Endpoint {
    const KIND: &'static str = "endpoint";
}

/// Returns the token of `value`.
pub fn encode_token<T: Token>(value: &T) -> String {
    format_token(T::KIND, &value.encode_current())
}

/// Refuses an invitation that has expired at `unix_millis`.
pub fn check_invitation_expiry<Id>(invitation: &Invitation<Id>, unix_millis: u64) -> Result<(), &'static str> {
    match invitation.grant.value.expiry_unix_millis < unix_millis {
        true => Err("the invitation has expired: ask the organizer to reissue it"),
        false => Ok(()),
    }
}

/// Returns `text` without whitespace and byte order marks.
pub fn remove_whitespace(text: &str) -> String {
    text.chars().filter(|&character| !character.is_whitespace() && character != '\u{feff}').collect()
}

/// Returns the only token of `T` in `text`. Its checksum shows where it ends.
pub fn parse_token<T: Token>(text: &str) -> Result<T, String> {
    let candidates = find_candidates(text, &format!("{TOKEN_PREFIX}{}:", T::KIND));
    let find_token = |candidate: &Candidate| {
        candidate.iter_tokens().find_map(|token| Some((token.to_owned(), parse_exact_token::<T>(token).ok()?)))
    };
    let mut values: BTreeMap<_, _> = candidates.iter().filter_map(find_token).collect();
    match values.pop_first() {
        Some((_, value)) if values.is_empty() => Ok(value),
        Some(_) => Err(format!("the text has several {} tokens; pass only the one that is meant for you", T::KIND)),
        None if candidates.is_empty()
            && remove_whitespace(text).to_lowercase().contains("content-transfer-encoding:base64") =>
        {
            Err("the email's text is encoded in base64; open it in a mail program, and copy the token from there"
                .into())
        }
        None => parse_exact_token(candidates.iter().flat_map(Candidate::iter_tokens).next().unwrap_or(text)),
    }
}

fn parse_exact_token<T: Token>(text: &str) -> Result<T, String> {
    let (text, expected_kind) = (remove_whitespace(text), T::KIND);
    let (kind, payload) = text
        .strip_prefix(TOKEN_PREFIX)
        .and_then(|rest| rest.split_once(':'))
        .filter(|(kind, _)| kind.len() <= MAX_KIND_BYTES)
        .ok_or_else(|| format!("expected a token that starts with \"{TOKEN_PREFIX}{expected_kind}:\""))?;
    if kind != expected_kind {
        return Err(format!("expected a token of kind {expected_kind:?}, but found {kind:?}"));
    }
    let record = BASE64URL_NOPAD
        .decode(payload.as_bytes())
        .map_err(|cause| format!("the {kind} token is truncated or damaged: {cause}"))?;
    let result = if record.first() == Some(&RELEASED_VERSION) {
        T::decode_released(&record)
    } else {
        T::decode_current(&record)
    };
    result.map_err(|cause| format!("cannot decode the {kind} token: {cause}"))
}
