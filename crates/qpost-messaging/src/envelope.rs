//! End-to-end encryption of one cell's body.
//!
//! | elements | content |
//! |---|---|
//! | 1 | mask: a PRF of the pair's key, both mailboxes and the submission round |
//! | 1120 | 4,340 bytes: the Elligator representative of an ephemeral key, then the AEAD ciphertext |
//! | 1 | tag: another PRF of the same |
//!
//! The plaintext is an authenticator under the pair's key, a version, the [`Frame`] and zeros.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use qpost_field::{Fp, pack_bytes, unpack_bytes};
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::contact::{Contact, get_ledger_id};
use qpost_protocol::keys::{IdentitySeed, NetworkId, Secret, VerifyingKey};
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, EntryKey};
use qpost_protocol::{ClientId, SubmissionId};
use rand::{Rng as _, RngExt};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::Rng;
use crate::conversation::Frame;

const ENVELOPE_VERSION: u8 = 2;
/// A multiple of 8, so that whole bytes fill all 31 bits of every element.
const PACKED_ELEMENTS: usize = CIPHERTEXT_ELEMENTS.end - CIPHERTEXT_ELEMENTS.start;
/// The bytes that the ciphertext elements of a body hold.
pub const PACKED_BYTES: usize = PACKED_ELEMENTS * 31 / 8;
const REPRESENTATIVE_BYTES: usize = 32;
/// The bytes that ChaCha20-Poly1305 adds to a plaintext.
pub const AEAD_TAG_BYTES: usize = 16;
const AUTHENTICATOR_BYTES: usize = 16;
/// The padded length of the version, the sender and the frame.
const CONTENT_BYTES: usize = PACKED_BYTES - REPRESENTATIVE_BYTES - AEAD_TAG_BYTES - AUTHENTICATOR_BYTES;

type Representative = [u8; REPRESENTATIVE_BYTES];

/// A client's private ristretto255 key of end-to-end encryption.
pub struct MessageSecret {
    pub(crate) scalar: Zeroizing<Scalar>,
    public_key: [u8; 32],
    network: NetworkId,
    id: ClientId,
}

/// A decrypted body whose sender is not authenticated yet.
pub struct UnverifiedCell {
    /// The ledger identifier that the body states.
    pub claimed_sender: ClientId,
    frame: Frame,
    representative: Representative,
    plaintext: Zeroizing<Vec<u8>>,
}

impl UnverifiedCell {
    /// Returns whether the cell has no content.
    pub fn is_dummy(&self) -> bool {
        matches!(self.frame, Frame::Dummy)
    }
}

impl MessageSecret {
    /// Returns the key of the client `id`, which has `seed`.
    pub fn derive(seed: &IdentitySeed, network: NetworkId, id: ClientId) -> Self {
        let halves = [0u8, 1].map(|half| seed.0.derive_secret("message key", &half));
        let bytes = Zeroizing::new(std::array::from_fn(|index| halves[index / 32].expose_bytes()[index % 32]));
        let scalar = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&bytes));
        Self { public_key: RistrettoPoint::mul_base(&scalar).compress().to_bytes(), scalar, network, id }
    }

    /// Returns the message key of the client's admission.
    pub fn get_public_key(&self) -> [u8; 32] {
        self.public_key
    }

    /// Returns the client's identifier.
    pub fn get_id(&self) -> ClientId {
        self.id
    }

    /// Returns the static key of the direction to `recipient`.
    pub fn derive_outgoing_key(&self, recipient: &Contact) -> Secret {
        self.derive_pair_key(&decode_point(recipient.message_key), self.id, recipient.id)
    }

    /// Returns the static key of the direction from `sender`.
    pub fn derive_incoming_key(&self, sender: &Contact) -> Secret {
        self.derive_pair_key(&decode_point(sender.message_key), sender.id, self.id)
    }

    /// Returns the body that carries `frame` in `submission` to `mailbox` of `recipient`, under a new ephemeral key.
    pub fn seal_body(
        &self,
        recipient: &Contact,
        mailbox: ClientId,
        submission: SubmissionId,
        frame: &Frame,
        rng: &mut Rng,
    ) -> Vec<Fp> {
        let recipient_point = decode_point(recipient.message_key);
        let pair_key = self.derive_pair_key(&recipient_point, self.id, recipient.id);
        let mut content = Zeroizing::new(encode(&(ENVELOPE_VERSION, self.id, frame)));
        assert!(content.len() <= CONTENT_BYTES, "a payload has at most MAX_PAYLOAD_BYTES");
        content.resize(CONTENT_BYTES, 0);

        // A 31-bit chunk equals the modulus once in 2 million bodies. Redrawing keeps the rest uniform.
        let packed = loop {
            let (ephemeral, representative) = generate_ephemeral_key(rng);
            let authenticator = compute_authenticator(&pair_key, &representative, &content);
            let plaintext = Zeroizing::new([&authenticator[..], &content].concat());
            let cipher = self.create_cipher(&(*ephemeral * recipient_point), &representative, &recipient.message_key);
            let ciphertext = cipher.encrypt(&Nonce::default(), &plaintext[..]).expect("the plaintext is short");
            if let Some(packed) = pack_bytes(&[&representative[..], &ciphertext].concat()) {
                break packed;
            }
        };
        let entry_key = bind_sending_mailbox(derive_entry_key(&pair_key), self.id, submission.client);
        let key = bind_receiving_mailbox(entry_key, recipient.id, mailbox);
        [&[key.compute_mask(submission.round)], &packed[..], &[key.compute_tag(submission.round)]].concat()
    }

    /// Decrypts `body`. Returns `None` if it is not a well-formed body for this client.
    pub fn decrypt_body(&self, body: &[Fp]) -> Option<UnverifiedCell> {
        let bytes = unpack_bytes(body.get(CIPHERTEXT_ELEMENTS)?);
        let (&representative, ciphertext) = bytes.split_first_chunk::<REPRESENTATIVE_BYTES>()?;
        let shared_point = *self.scalar * RistrettoPoint::map_to_curve(representative);
        let cipher = self.create_cipher(&shared_point, &representative, &self.public_key);
        let plaintext = Zeroizing::new(cipher.decrypt(&Nonce::default(), ciphertext).ok()?);
        let (claimed_sender, frame) = parse_content(plaintext.get(AUTHENTICATOR_BYTES..)?)?;
        Some(UnverifiedCell { claimed_sender, frame, representative, plaintext })
    }

    /// Returns the frame of `cell` if `sender` created it for this client.
    pub fn authenticate_cell(&self, cell: UnverifiedCell, sender: &Contact) -> Option<Frame> {
        self.is_cell_from(&cell, sender).then_some(cell.frame)
    }

    /// Returns whether `sender` created `cell` for this client.
    pub fn is_cell_from(&self, cell: &UnverifiedCell, sender: &Contact) -> bool {
        let pair_key = self.derive_incoming_key(sender);
        let Some((authenticator, content)) = cell.plaintext.split_at_checked(AUTHENTICATOR_BYTES) else { return false };
        let expected = compute_authenticator(&pair_key, &cell.representative, content);
        authenticator.ct_eq(&expected).into()
    }

    /// Returns the key of the entries of the cells from `mailbox` of `sender` to this client's first mailbox.
    pub fn derive_incoming_entry_key(&self, sender: &Contact, mailbox: ClientId) -> EntryKey {
        bind_sending_mailbox(derive_entry_key(&self.derive_incoming_key(sender)), sender.id, mailbox)
    }

    /// Returns the key of one direction of a pair.
    fn derive_pair_key(&self, peer: &RistrettoPoint, sender: ClientId, recipient: ClientId) -> Secret {
        let context = (self.network, get_ledger_id(sender), get_ledger_id(recipient));
        to_secret(&(*self.scalar * peer)).derive_secret("pair key", &context)
    }

    /// Each key encrypts one plaintext, so the nonce is constant.
    fn create_cipher(
        &self,
        point: &RistrettoPoint,
        representative: &Representative,
        key: &[u8; 32],
    ) -> ChaCha20Poly1305 {
        let secret = to_secret(point).derive_secret("cell key", &(self.network, representative, key));
        ChaCha20Poly1305::new(secret.expose_bytes().into())
    }
}

/// Returns the body of a dummy, which is encrypted like any other. Nobody has the secret of a random key, so nobody
/// recognizes its tag or decrypts it.
pub fn create_dummy_body(rng: &mut Rng) -> Vec<Fp> {
    let id = ClientId(0);
    let sender = MessageSecret::derive(&IdentitySeed(Secret::generate(rng)), VerifyingKey(rng.random()), id);
    let recipient = Contact { id, name: String::new(), message_key: rng.random() };
    sender.seal_body(&recipient, id, SubmissionId { round: 0, client: id }, &Frame::Dummy, rng)
}

fn parse_content(content: &[u8]) -> Option<(ClientId, Frame)> {
    let ((version, sender, frame), _padding) = postcard::take_from_bytes::<(u8, ClientId, Frame)>(content).ok()?;
    (version == ENVELOPE_VERSION).then_some((sender, frame))
}

/// An invalid key or the identity becomes a point with an unknown discrete logarithm, so that such
/// a contact can neither read nor be impersonated.
pub(crate) fn decode_point(key: [u8; 32]) -> RistrettoPoint {
    let point = CompressedRistretto(key).decompress().filter(|point| *point != RistrettoPoint::default());
    point.unwrap_or_else(|| RistrettoPoint::map_to_curve(hash_value("invalid message key", &key)))
}

fn to_secret(point: &RistrettoPoint) -> Secret {
    Secret::from_bytes(point.compress().to_bytes())
}

/// Returns a scalar and a uniformly random 256-bit string that maps to its public key.
///
/// Every element of the curve's base field is one of the 16 candidate preimages of exactly one
/// point. A uniform point and a uniform candidate, redrawn if absent, thus give a uniform element.
fn generate_ephemeral_key(rng: &mut Rng) -> (Zeroizing<Scalar>, Representative) {
    loop {
        let mut bytes = Zeroizing::new([0; 64]);
        rng.fill_bytes(&mut *bytes);
        let scalar = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&bytes));
        let preimages = RistrettoPoint::mul_base(&scalar).map_to_curve_inverse();
        if let Some(mut representative) = preimages[rng.random_range(0..preimages.len())].into_option() {
            // The map ignores the top bit.
            representative[31] |= u8::from(rng.random::<bool>()) << 7;
            return (scalar, representative);
        }
    }
}

fn compute_authenticator(
    pair_key: &Secret,
    representative: &Representative,
    content: &[u8],
) -> [u8; AUTHENTICATOR_BYTES] {
    let mut hasher = blake3::Hasher::new_keyed(pair_key.derive_secret("authenticator", &()).expose_bytes());
    let mut authenticator = [0; AUTHENTICATOR_BYTES];
    hasher.update(representative).update(content).finalize_xof().fill(&mut authenticator);
    authenticator
}

fn derive_entry_key(pair_key: &Secret) -> EntryKey {
    EntryKey(pair_key.derive_secret("tag", &()))
}

/// Without this, the cells that the mailboxes of `owner` send to one recipient in one round would have equal tags.
fn bind_sending_mailbox(key: EntryKey, owner: ClientId, mailbox: ClientId) -> EntryKey {
    if mailbox == owner { key } else { EntryKey(key.0.derive_secret("sending mailbox", &mailbox)) }
}

/// Lets the search for the cells of one `mailbox` omit those of the other mailboxes of `owner`.
pub fn bind_receiving_mailbox(key: EntryKey, owner: ClientId, mailbox: ClientId) -> EntryKey {
    if get_ledger_id(mailbox) == get_ledger_id(owner) {
        key
    } else {
        EntryKey(key.0.derive_secret("receiving mailbox", &mailbox))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::{prop_assert, proptest};
    use qpost_fixtures::{create_proptest_config, get_network};
    use qpost_protocol::parameters::BODY_ELEMENTS;
    use rand::SeedableRng;

    use super::*;
    use crate::conversation::{Announcements, BackupSecret, Ratchet, RatchetMessage, SendOrder};
    use crate::messages::MAX_PAYLOAD_BYTES;

    fn create_party(index: u8) -> (MessageSecret, Contact) {
        let id = ClientId(u32::MAX - u32::from(index));
        let secret = MessageSecret::derive(&IdentitySeed(Secret::from_bytes([index; 32])), get_network(), id);
        let message_key = secret.get_public_key();
        (secret, Contact { id, name: String::new(), message_key })
    }

    fn create_largest_message() -> RatchetMessage {
        let (pair_key, rng) = (&Secret::from_bytes([0; 32]), &mut Rng::seed_from_u64(0));
        let backup_keys = [Some(BackupSecret::generate(rng).1); 2];
        let (mut sender, mut recipient, announcements) =
            (Ratchet::default(), Ratchet::default(), &mut Announcements::default());
        let greeting = recipient.encrypt_payload(&[], 0, pair_key, backup_keys, announcements, rng);
        sender.decrypt_message(&greeting, pair_key).unwrap();
        // The encoding of a lower identifier is shorter.
        assert!(greeting.session_id >= 1 << 28);
        recipient.set_restore_round(0);
        recipient.request_session(rng);
        sender.answer_request(&recipient.take_request(0, backup_keys, rng).unwrap(), 0, pair_key, announcements, rng);
        sender.encrypt_payload(&[0; MAX_PAYLOAD_BYTES], u64::MAX, pair_key, backup_keys, announcements, rng)
    }

    fn create_largest_frame() -> Frame {
        let message = create_largest_message();
        // The index in each of the two chains takes up to 9 more bytes.
        let ciphertext = [&message.ciphertext[..], &[0; 18]].concat();
        Frame::Message(RatchetMessage {
            order: SendOrder { run_round: u32::MAX, serial: u32::MAX },
            session_id: u32::MAX,
            ciphertext,
        })
    }

    #[test]
    fn only_the_recipient_decrypts_a_full_cell() {
        let ((sender, sender_contact), (recipient, contact)) = (create_party(0), create_party(1));
        let frame = create_largest_frame();
        let body = sender.seal_body(
            &contact,
            contact.id,
            SubmissionId { round: 7, client: sender.id },
            &frame,
            &mut Rng::seed_from_u64(1),
        );
        assert_eq!(body.len(), BODY_ELEMENTS);
        assert!(sender.decrypt_body(&body).is_none());
        let cell = recipient.decrypt_body(&body).unwrap();
        assert_eq!(cell.claimed_sender, sender_contact.id);
        assert_eq!(encode(&recipient.authenticate_cell(cell, &sender_contact).unwrap()), encode(&frame));
        assert_eq!(CONTENT_BYTES - encode(&(ENVELOPE_VERSION, sender.id, &frame)).len(), 0);
    }

    #[test]
    fn refuses_a_false_sender() {
        let ((_, victim), (recipient, contact), (mut impostor, _)) =
            (create_party(0), create_party(1), create_party(2));
        impostor.id = victim.id;
        let body = impostor.seal_body(
            &contact,
            contact.id,
            SubmissionId { round: 7, client: impostor.id },
            &Frame::Dummy,
            &mut Rng::seed_from_u64(2),
        );
        assert!(recipient.authenticate_cell(recipient.decrypt_body(&body).unwrap(), &victim).is_none());
    }

    #[test]
    fn every_bit_of_a_body_is_balanced() {
        const BODY_COUNT: u64 = 1024;
        let ((sender, _), (_, contact)) = (create_party(0), create_party(1));
        let (mut rng, frame) = (Rng::seed_from_u64(3), create_largest_frame());
        let mut one_counts = vec![0u64; BODY_ELEMENTS * 31];
        for round in 0..BODY_COUNT {
            let body =
                sender.seal_body(&contact, contact.id, SubmissionId { round, client: sender.id }, &frame, &mut rng);
            for (index, count) in one_counts.iter_mut().enumerate() {
                *count += u64::from(body[index / 31].value() >> (index % 31) & 1);
            }
        }
        // The standard deviation is 16.
        assert!(one_counts.iter().all(|count| count.abs_diff(BODY_COUNT / 2) < 96));
    }

    #[test]
    fn representatives_have_the_preimage_counts_of_random_strings() {
        let mut rng = Rng::seed_from_u64(4);
        let count_preimages = |bytes| {
            let preimages = RistrettoPoint::map_to_curve(bytes).map_to_curve_inverse();
            preimages.iter().filter(|preimage| preimage.is_some().into()).count()
        };
        let generated: usize = (0..2000).map(|_| count_preimages(generate_ephemeral_key(&mut rng).1)).sum();
        let random: usize = (0..2000).map(|_| count_preimages(rng.random())).sum();
        // Choosing among the existing preimages of a uniform point would differ by about 2,000.
        assert!(generated.abs_diff(random) < 600, "{generated} differs from {random}");
    }

    proptest! {
        #![proptest_config(create_proptest_config(128))]
        #[test]
        fn refuses_a_changed_element(index in 1..=PACKED_ELEMENTS, difference in 1..Fp::MODULUS) {
            let ((sender, _), (recipient, contact)) = (create_party(0), create_party(1));
            let mut body = sender.seal_body(&contact, contact.id, SubmissionId { round: 0, client: sender.id }, &Frame::Dummy, &mut Rng::seed_from_u64(5));
            body[index] += Fp::new(difference);
            prop_assert!(recipient.decrypt_body(&body).is_none());
        }
    }

    #[test]
    fn fuzz_content_parses_only_with_its_version_and_does_not_decrypt() {
        let mut seeds = [0, 1, 2].map(|kind| [&[ENVELOPE_VERSION, 7, kind][..], &[3; 200]].concat()).to_vec();
        seeds.push([&[ENVELOPE_VERSION, 7, 3][..], &[1; 200]].concat());
        seeds.push(encode(&(ENVELOPE_VERSION, ClientId(7), Frame::Message(create_largest_message()))));
        qpost_simulation::fuzz_parser(&seeds, 1000, |content| {
            let Some((sender, frame)) = parse_content(content) else { return false };
            let (version, expected_sender, kind): (u8, ClientId, u32) = postcard::from_bytes(content).unwrap();
            assert!(version == ENVELOPE_VERSION && sender == expected_sender && kind < 4);
            if let Frame::Message(message) = frame {
                let secret = Secret::from_bytes([1; 32]);
                assert!(crate::conversation::Ratchet::default().decrypt_message(&message, &secret).is_none());
                let (backup_secret, _) = BackupSecret::generate(&mut Rng::seed_from_u64(0));
                assert!(backup_secret.decrypt_message(&message, &secret).is_none());
            }
            true
        });
    }

    #[test]
    fn each_pair_of_mailboxes_has_its_own_tag() {
        let ((sender, from), (recipient, to), mut tags) = (create_party(0), create_party(1), Vec::new());
        for (client, mailbox) in
            [from.id, ClientId(1), ClientId(2)].into_iter().flat_map(|id| [(id, to.id), (id, ClientId(3))])
        {
            let tag = sender.seal_body(
                &to,
                mailbox,
                SubmissionId { round: 7, client },
                &Frame::Dummy,
                &mut Rng::seed_from_u64(1),
            )[BODY_ELEMENTS - 1];
            assert_eq!(
                bind_receiving_mailbox(recipient.derive_incoming_entry_key(&from, client), to.id, mailbox)
                    .compute_tag(7),
                tag
            );
            assert!(!tags.contains(&tag));
            tags.push(tag);
        }
    }
}
