//! The tokens of the organizer's and the volunteers' tools, and their loading from arguments and files.

use std::path::Path;

use qpost_protocol::ServerId;
use qpost_protocol::admission::Invitation;
use qpost_protocol::chain::EpochProof;
use qpost_protocol::codec::{DecodeError, TOKEN_PREFIX, decode_record, encode_record};
use qpost_protocol::query::AdmissionList;
pub(crate) use qpost_protocol::token::RELEASED_VERSION;
pub use qpost_protocol::token::{Token, encode_token};
use qpost_protocol::token::{parse_token, remove_whitespace};
use qpost_runtime::Clock;

use crate::error::AdminError;
use crate::files::read_text;
use crate::monitor::{MembersFile, MonitorCredential};
use crate::order::{Confirmers, OrderFile};
use crate::{OperatorGrant, RevocationKey};

impl Token for OrderFile {
    const KIND: &'static str = "order";
    const VERSION: u8 = 4;

    fn encode_current(&self) -> Vec<u8> {
        let registration = match &self.confirmers {
            Confirmers::Membership(credential) => credential.registration.as_ref(),
            Confirmers::Survivors { .. } | Confirmers::Founders(_) => None,
        };
        encode_record(Self::VERSION, &(self, registration))
    }

    /// Also decodes version 3, of 0.2.0.
    fn decode_current(record: &[u8]) -> Result<Self, DecodeError> {
        if let Some(&version @ 3) = record.first() {
            return decode_record(version, record);
        }
        let (mut file, registration): (Self, _) = decode_record(Self::VERSION, record)?;
        if let Confirmers::Membership(credential) = &mut file.confirmers {
            credential.registration = registration;
        }
        Ok(file)
    }

    fn decode_released(record: &[u8]) -> Result<Self, DecodeError> {
        let (network, order, confirmers) = decode_record(RELEASED_VERSION, record)?;
        Ok(Self { network, orders: vec![order], confirmers })
    }
}

impl Token for OperatorGrant {
    const KIND: &'static str = "operator-grant";
}

impl Token for RevocationKey {
    const KIND: &'static str = "revocation-key";
    const VERSION: u8 = 3;

    fn encode_current(&self) -> Vec<u8> {
        encode_record(Self::VERSION, &(self, &self.credential.registration))
    }

    fn decode_current(record: &[u8]) -> Result<Self, DecodeError> {
        let (key, registration): (Self, _) = decode_record(Self::VERSION, record)?;
        Ok(Self { credential: MonitorCredential { registration, ..key.credential }, ..key })
    }

    fn decode_released(record: &[u8]) -> Result<Self, DecodeError> {
        let (permit, seed, credential) = decode_record(RELEASED_VERSION, record)?;
        Ok(Self { permit, seed, credential, registration: None })
    }
}

impl Token for MonitorCredential {
    const KIND: &'static str = "monitor-credential";
    const VERSION: u8 = 3;

    fn encode_current(&self) -> Vec<u8> {
        encode_record(Self::VERSION, &(self, &self.anchor, &self.registration))
    }

    fn decode_current(record: &[u8]) -> Result<Self, DecodeError> {
        decode_record(Self::VERSION, record).map(|(credential, anchor, registration)| Self {
            anchor,
            registration,
            ..credential
        })
    }
}

impl Token for MembersFile {
    const KIND: &'static str = "members";
    const VERSION: u8 = 5;

    /// Also decodes version 3, of 0.2.0, and version 4, of 0.3.0.
    fn decode_current(record: &[u8]) -> Result<Self, DecodeError> {
        let ((proof, (servers, clients, revoked)), anchor) = match record.first() {
            Some(&version @ 3) => (decode_record(version, record)?, None),
            Some(&version @ 4) => decode_record(version, record)?,
            _ => return decode_record(Self::VERSION, record),
        };
        Ok(Self { proof, admissions: AdmissionList { servers, clients, revoked, ..Default::default() }, anchor })
    }

    fn decode_released(record: &[u8]) -> Result<Self, DecodeError> {
        decode_record::<EpochProof>(RELEASED_VERSION, record).map(Self::from)
    }
}

/// Parses the token of `T` in `text`, which may be an email or a spreadsheet row. Whitespace, byte order marks and the
/// `>` of quoted lines are ignored at every position.
pub fn decode_token<T: Token>(text: &str) -> Result<T, AdminError> {
    parse_token(text).map_err(AdminError::InvalidInput)
}

/// Parses `argument`, which is a token, the path of a file that holds one, or `-` for standard input.
pub fn load_token<T: Token>(argument: &str) -> Result<T, AdminError> {
    load_argument(argument, parse_token)
}

/// Returns the text that [`load_token`] would parse for `argument`.
pub fn load_token_text(argument: &str) -> Result<String, AdminError> {
    load_argument(argument, |text| Ok(text.to_owned()))
}

/// A token from which a server is initialized.
pub enum ServerToken {
    /// Admits one server, once.
    Invitation(Invitation<ServerId>),
    /// Admits one server at a time in each slot.
    Grant(OperatorGrant),
}

/// Does the same as [`load_token`] for either kind of [`ServerToken`].
pub fn load_server_token(argument: &str) -> Result<ServerToken, AdminError> {
    load_argument(argument, |text| {
        match remove_whitespace(text).contains(&format!("{TOKEN_PREFIX}{}:", OperatorGrant::KIND)) {
            true => parse_token(text).map(ServerToken::Grant),
            false => parse_token(text).map(ServerToken::Invitation),
        }
    })
}

fn load_argument<T>(argument: &str, parse_token: impl Fn(&str) -> Result<T, String>) -> Result<T, AdminError> {
    // A token can be secret, so it must not reach an error message as a path.
    let compact_argument = remove_whitespace(argument);
    if compact_argument.contains(TOKEN_PREFIX) && compact_argument.contains(':') && !Path::new(argument).exists() {
        return parse_token(argument).map_err(AdminError::InvalidInput);
    }
    let text = read_text(Path::new(argument), encoding_rs::UTF_8)?;
    parse_token(&text).map_err(|cause| AdminError::InvalidInput(format!("{argument}: {cause}")))
}

/// Refuses an invitation that has expired by this machine's clock.
pub fn check_invitation_expiry<Id>(invitation: &Invitation<Id>) -> Result<(), AdminError> {
    qpost_protocol::token::check_invitation_expiry(invitation, Clock::from_system().get_unix_millis())
        .map_err(|cause| AdminError::InvalidInput(cause.into()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use qpost_protocol::admission::{Endpoint, Genesis, ServerAdmission};
    use qpost_protocol::keys::{ExchangeKey, Signed};

    use super::*;
    use crate::test_support::create_proptest_config;

    fn create_endpoint() -> Endpoint {
        Endpoint { address: "127.0.0.1:7400".into(), transport_key: ExchangeKey([7; 32]) }
    }

    #[test]
    fn token_loads_from_argument_and_from_utf16_file() {
        let token = encode_token(&create_endpoint());
        assert_eq!(load_token::<Endpoint>(&token).unwrap(), create_endpoint());
        let file = tempfile::NamedTempFile::new().unwrap();
        let bytes: Vec<u8> = format!("\u{feff}{token}\r\n").encode_utf16().flat_map(u16::to_le_bytes).collect();
        std::fs::write(file.path(), bytes).unwrap();
        assert_eq!(load_token::<Endpoint>(file.path().to_str().unwrap()).unwrap(), create_endpoint());
    }

    #[test]
    fn token_is_found_in_an_email_or_a_row_unless_there_are_several() {
        let token = encode_token(&create_endpoint());
        let quoted = format!("> {}\r\n> {}=\r\n> {}", &token[..9], &token[9..40], &token[40..]);
        for text in [
            format!("Dear Łukasz,\nit starts with qpost-endpoint: and so on.\n\n{quoted}\nBest wishes\nKiona"),
            format!("Ana\t{token}\tana\t2027"),
            format!("\"Silva, Ana\",\"{token}\",{token}."),
        ] {
            assert_eq!(load_token::<Endpoint>(&text).unwrap(), create_endpoint());
        }
        let other = encode_token(&Endpoint { address: "127.0.0.1:7401".into(), ..create_endpoint() });
        let error = decode_token::<Endpoint>(&format!("{token}\n{other}")).unwrap_err().to_string();
        assert!(error.contains("several endpoint tokens"), "{error}");
    }

    #[test]
    fn wrong_kind_is_named() {
        let error = decode_token::<ServerAdmission>(&encode_token(&create_endpoint())).unwrap_err();
        assert_eq!(error.to_string(), r#"expected a token of kind "server-admission", but found "endpoint""#);
    }

    #[test]
    fn every_truncation_and_substitution_is_refused() {
        let token = encode_token(&create_endpoint());
        for index in 0..token.len() {
            let replacement = if token[index..].starts_with('A') { 'B' } else { 'A' };
            let changed_token = format!("{}{replacement}{}", &token[..index], &token[index + 1..]);
            assert!(decode_token::<Endpoint>(&token[..index]).is_err());
            assert!(decode_token::<Endpoint>(&changed_token).is_err());
        }
    }

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn wrapped_token_decodes(line_length in 1..100usize) {
            let token = encode_token(&create_endpoint());
            let lines: Vec<_> = token.as_bytes().chunks(line_length).map(String::from_utf8_lossy).collect();
            let text = format!("\u{feff} {}\r\n", lines.join("\r\n  "));
            prop_assert_eq!(decode_token::<Endpoint>(&text).unwrap(), create_endpoint());
        }

        #[test]
        fn arbitrary_text_is_refused(text in "(qpost-(genesis:)?)?.{0,200}") {
            prop_assert!(decode_token::<Signed<Genesis>>(&text).is_err());
        }
    }
}
