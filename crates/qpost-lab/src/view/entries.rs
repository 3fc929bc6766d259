//! Tests that the tag and the mask of an honest submission show only in its own entry of the sender table.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::Fp;
use qpost_protocol::parameters::BODY_ELEMENTS;
use qpost_protocol::table::CIPHERTEXT_ELEMENTS;

use crate::node::instrumentation::SubmittedBody;
use crate::node::published::PublishedCommit;

type BodyPredicate<'a> = dyn Fn(&SubmittedBody) -> bool + 'a;

/// The submissions that may fail one test. Each does by chance with a probability below 10^-4.
const MAX_COINCIDENCES: usize = 4;

/// The public values of a run.
#[derive(Default)]
pub(super) struct EntryRecord {
    /// The values that attempts have opened.
    pub opened_values: BTreeSet<Fp>,
    tag_counts: BTreeMap<Fp, usize>,
    /// By [`SubmittedBody::identifier`].
    published_bodies: BTreeMap<u32, Vec<Fp>>,
}

impl EntryRecord {
    pub fn add_commit(&mut self, commit: &PublishedCommit) {
        commit.entries.iter().for_each(|(.., entry)| *self.tag_counts.entry(entry.tag).or_default() += 1);
        let bodies = commit.bodies.chunks(BODY_ELEMENTS);
        self.published_bodies.extend(bodies.map(|body| (body[CIPHERTEXT_ELEMENTS.start].value(), body.to_vec())));
    }

    /// Describes each way in which the secrets of `honest_bodies` show elsewhere.
    pub fn list_leaks(&self, honest_bodies: &[SubmittedBody]) -> Vec<String> {
        let is_in_body = |body: &SubmittedBody| {
            let mut elements = self.published_bodies.get(&body.identifier).into_iter().flatten();
            elements.any(|element| [body.tag, body.mask].contains(element))
        };
        let tests: [(&str, &BodyPredicate<'_>); 3] = [
            ("tags are opened before their commit", &|body| self.opened_values.contains(&body.tag)),
            ("tags occur in several entries", &|body| self.tag_counts.get(&body.tag) > Some(&1)),
            ("published bodies contain their tag or mask", &is_in_body),
        ];
        let counts = tests.map(|(leak, is_leaked)| (honest_bodies.iter().filter(|body| is_leaked(body)).count(), leak));
        counts
            .iter()
            .filter(|(count, _)| *count > MAX_COINCIDENCES)
            .map(|(count, leak)| format!("{count} {leak}"))
            .collect()
    }
}
