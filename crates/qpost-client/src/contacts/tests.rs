use std::sync::Arc;

use qpost_protocol::admission::ClientAdmission;
use qpost_runtime::{Environment, MemoryDisk};

use super::*;
use crate::init_client;
use crate::testing::create_invitation;

/// Client 0 of a network in which `names[id]` is the name of client `id`.
pub struct Fixture {
    pub client: Client,
    admissions: Vec<ClientAdmission>,
}

fn admit_client(id: usize, name: &str) -> (Environment, ClientAdmission) {
    let environment = Environment::from_disk(Arc::new(MemoryDisk::new()));
    let admission = init_client(&environment, &create_invitation(ClientId(id as u32), name.to_owned())).unwrap();
    (environment, admission)
}

impl Fixture {
    pub fn new(names: &[&str]) -> Self {
        let (environments, admissions): (Vec<_>, _) =
            names.iter().enumerate().map(|(id, name)| admit_client(id, name)).unzip();
        let fixture = Self { client: Client::open(environments[0].clone(), Arc::new(())).unwrap(), admissions };
        fixture.write_directory(names.len(), &[]);
        fixture
    }

    fn write_directory(&self, length: usize, revoked_ids: &[u32]) {
        let revoked = revoked_ids.iter().map(|&id| ClientId(id)).collect();
        Directory::replace(&self.client.environment, &self.admissions[..length], revoked).unwrap();
    }

    async fn send_message(&self, name: &str) -> Result<ClientId> {
        let id = self.client.queue_message(name, "text").await?;
        Ok(self.client.get_outbox_message(id).await?.to_id)
    }

    async fn search_names(&self, query: &str) -> Vec<String> {
        self.client.search_contacts(query, 10).await.unwrap().into_iter().map(|card| card.name).collect()
    }

    async fn list_notices(&self) -> Vec<(u32, Trust, bool)> {
        let cards = self.client.list_notices().await.unwrap();
        cards.iter().map(|card| (card.id.0, card.trust, card.is_revoked)).collect()
    }
}

#[tokio::test]
async fn search_ignores_case_diacritics_and_forged_admissions() {
    let mut fixture = Fixture::new(&["kiona", "Ana Jos\u{e9}", "Jos\u{e9} Silva", "ليلى حداد", "Josefa"]);
    fixture.admissions[4].keys.value.message_key[0] ^= 1;
    fixture.write_directory(5, &[]);
    assert_eq!(fixture.search_names("JOSE").await, ["Jos\u{e9} Silva", "Ana Jos\u{e9}"]);
    assert_eq!(fixture.search_names("silva jo").await, ["Jos\u{e9} Silva"]);
    assert_eq!(fixture.search_names("حداد").await, ["ليلى حداد"]);
    assert_eq!(fixture.search_names("").await.len(), 4);
}

#[tokio::test]
async fn only_a_complete_name_selects_a_recipient() {
    let fixture = Fixture::new(&["kiona", "Ana Silva", "Ana Haddad"]);
    assert_eq!(fixture.send_message(" ana  SILVA").await.unwrap(), ClientId(1));
    let error = fixture.send_message("ana").await.unwrap_err().to_string();
    assert!(error.contains(r#""Ana Haddad", "Ana Silva""#), "{error}");
    assert!(matches!(fixture.send_message("haddad").await, Err(ClientError::InexactRecipient { .. })));
    assert!(matches!(fixture.send_message("ben").await, Err(ClientError::UnknownRecipient(_))));
    assert_eq!(fixture.client.list_outbox().await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_reassigned_name_needs_approval_even_after_a_deletion() {
    let fixture = Fixture::new(&["kiona", "ana", "Ana"]);
    let client = &fixture.client;
    fixture.write_directory(2, &[]);
    assert_eq!(fixture.send_message("ana").await.unwrap(), ClientId(1));
    let old_fingerprint = client.get_contact(ClientId(1)).await.unwrap().fingerprint;
    assert_eq!(fixture.list_notices().await, []);

    fixture.write_directory(2, &[1]);
    assert_eq!(fixture.list_notices().await, [(1, Trust::Unverified, true)]);
    assert!(matches!(fixture.send_message("ana").await, Err(ClientError::RevokedRecipient(_))));

    client.delete_conversation(ClientId(1), u64::MAX).await.unwrap();
    fixture.write_directory(3, &[1]);
    assert_eq!(fixture.list_notices().await, [(2, Trust::Changed, false)]);
    assert_eq!(fixture.search_names("ana").await, ["Ana"]);
    assert!(matches!(fixture.send_message("ana").await, Err(ClientError::KeyChanged(_))));

    let approve_key =
        |fingerprint, is_verified| client.approve_key(ClientId(2), KeyApproval { fingerprint, is_verified });
    assert!(matches!(approve_key(old_fingerprint, true).await, Err(ClientError::FingerprintMismatch(_))));
    let fingerprint = client.resolve_contact("ana").await.unwrap().fingerprint;
    assert_eq!(approve_key(fingerprint.clone(), false).await.unwrap().trust, Trust::Accepted);
    assert_eq!(approve_key(fingerprint.replace(' ', ""), true).await.unwrap().trust, Trust::Verified);
    assert_eq!(fixture.send_message("ana").await.unwrap(), ClientId(2));
    assert!(client.queue_messages_by_id(vec![ClientId(1)], "text").await.is_err());
    assert_eq!(fixture.list_notices().await, []);
}

#[tokio::test]
async fn a_reassigned_name_that_was_never_used_needs_no_approval() {
    let mut fixture = Fixture::new(&["kiona", "ana", "ana"]);
    fixture.admissions.swap(1, 2);
    fixture.write_directory(3, &[1]);
    assert_eq!(fixture.send_message("ana").await.unwrap(), ClientId(2));
}

#[tokio::test]
async fn the_fingerprint_is_that_of_the_key_in_use() {
    let mut fixture = Fixture::new(&["kiona", "ana", "ben"]);
    fixture.send_message("ana").await.unwrap();
    let ids = vec![ClientId(0), ClientId(1), ClientId(2)];
    let before = fixture.client.list_contacts(ids.clone()).await.unwrap();
    fixture.admissions = Fixture::new(&["kiona", "ana", "ben"]).admissions;
    fixture.write_directory(3, &[]);
    let after = fixture.client.list_contacts(ids).await.unwrap();
    assert_eq!([0, 1, 2].map(|index| before[index].fingerprint == after[index].fingerprint), [true, true, false]);
}

#[tokio::test]
async fn changed_key_needs_approval_while_the_directory_is_discarded() {
    let fixture = Fixture::new(&["kiona", "ana", "Ana"]);
    let client = &fixture.client;
    fixture.write_directory(2, &[]);
    fixture.send_message("ana").await.unwrap();
    fixture.write_directory(3, &[]);
    // This stores the new key without approving it, as a message from it does.
    client.set_blocked(ClientId(2), false).await.unwrap();
    fixture.write_directory(0, &[]);
    assert_eq!(fixture.list_notices().await, [(2, Trust::Changed, false)]);
    let queue_text = |id| client.queue_messages_by_id(vec![ClientId(id)], "text");
    assert!(matches!(queue_text(2).await, Err(ClientError::KeyChanged(_))));
    assert!(matches!(queue_text(1).await, Err(ClientError::RevokedRecipient(_))));
}

#[tokio::test]
async fn block_covers_an_earlier_key_whose_mail_arrives_later() {
    let fixture = Fixture::new(&["kiona", "ana", "Ana"]);
    let client = &fixture.client;
    assert_eq!(client.set_blocked(ClientId(2), true).await.unwrap().trust, Trust::Unverified);
    assert!(client.get_contact(ClientId(1)).await.unwrap().is_blocked);
    // This stores the earlier key, as a message from it does.
    let fingerprint = client.get_contact(ClientId(1)).await.unwrap().fingerprint;
    assert!(client.approve_key(ClientId(1), KeyApproval { fingerprint, is_verified: false }).await.unwrap().is_blocked);
    client.set_blocked(ClientId(2), false).await.unwrap();
    assert!(!client.get_contact(ClientId(1)).await.unwrap().is_blocked);
}

/// Replaces the admission of `id` with one of `name`, as after a restart with an old copy of the organizer's directory.
fn reassign_id(fixture: &mut Fixture, id: usize, name: &str) {
    fixture.admissions[id] = admit_client(id, name).1;
    fixture.write_directory(fixture.admissions.len(), &[]);
}

#[tokio::test]
async fn block_of_an_earlier_key_does_not_pass_to_another_person_with_its_identifier() {
    let mut fixture = Fixture::new(&["kiona", "ana", "Ana"]);
    fixture.client.set_blocked(ClientId(2), true).await.unwrap();
    reassign_id(&mut fixture, 1, "cy");
    assert!(!fixture.client.resolve_contact("cy").await.unwrap().is_blocked, "another person is blocked");
    fixture.send_message("cy").await.unwrap();
}

#[tokio::test]
async fn further_recipient_of_a_draft_does_not_become_another_person() {
    let mut fixture = Fixture::new(&["kiona", "ana", "ben"]);
    let draft = crate::Draft { text: "text".to_owned(), also_to: vec![ClientId(2)] };
    fixture.client.replace_draft(ClientId(1), draft.clone(), Default::default()).await.unwrap();
    reassign_id(&mut fixture, 2, "cy");
    let result = fixture.client.queue_draft(ClientId(1), &draft).await;
    assert!(
        matches!(result, Err(ClientError::RevokedRecipient(name)) if name == "ben"),
        "another person gets the text"
    );
}

#[tokio::test]
async fn block_that_fails_on_a_damaged_directory_is_not_stored() {
    let fixture = Fixture::new(&["Ana", "Ben"]);
    let (id, client) = (fixture.send_message("Ben").await.unwrap(), &fixture.client);
    let file = client.environment.disk.open_file(qpost_rounds::DIRECTORY_FILE).unwrap();
    file.write_at(file.get_length().unwrap() - 8, &[7; 8]).unwrap();
    let result = fixture.client.set_blocked(id, true).await;
    let is_blocked = client.store.read(|records| records.get_peer_flags(id)).unwrap().is_blocked;
    assert_eq!(is_blocked, result.is_ok());
}

#[tokio::test]
async fn lifetime_and_deletion_of_a_conversation_cover_both_devices_of_a_contact() {
    let fixture = Fixture::new(&["kiona", "ana", "Ana"]);
    let client = &fixture.client;
    fixture.write_directory(2, &[]);
    client.set_lifetime_seconds(ClientId(1), Some(60)).await.unwrap();
    fixture.write_directory(3, &[1]);
    assert_eq!(client.get_lifetime_seconds(ClientId(2)).await.unwrap(), Some(60), "S457");
    let fingerprint = client.get_contact(ClientId(2)).await.unwrap().fingerprint;
    client.approve_key(ClientId(2), KeyApproval { fingerprint, is_verified: false }).await.unwrap();
    let id = client.queue_message("ana", "text").await.unwrap();
    assert_eq!(client.get_outbox_message(id).await.unwrap().timer.and_then(|timer| timer.lifetime_seconds), Some(60));
    client.delete_conversation(ClientId(2), u64::MAX).await.unwrap();
    assert!(client.list_conversations().await.unwrap().is_empty(), "S456");
}
