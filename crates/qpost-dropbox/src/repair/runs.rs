//! Run-length encodings of the lists in repair's messages. A batch is mostly one run of spans, which most servers hold.

use serde::de::Error;

use super::message::MAX_BATCH_SPANS;

/// Returns an error unless runs of `lengths` make a list of at most [`MAX_BATCH_SPANS`] items.
fn check_lengths<E: Error>(lengths: impl Iterator<Item = u16>) -> Result<(), E> {
    let item_count: u64 = lengths.map(u64::from).sum();
    (item_count <= MAX_BATCH_SPANS as u64).then_some(()).ok_or_else(|| E::custom("a list exceeds a batch"))
}

/// In a run, each span directly precedes the previous one and is as long. The first spans of the runs are followed by the
/// lengths of the runs, up to the last that exceeds 1.
pub(super) mod spans {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::repair::message::Span;

    pub fn serialize<S: Serializer>(spans: &[Span], serializer: S) -> Result<S::Ok, S::Error> {
        let runs = spans.chunk_by(|span, next| span.find_predecessor() == Some(*next));
        let (first_spans, mut lengths): (Vec<Span>, Vec<u16>) = runs.map(|run| (run[0], run.len() as u16)).unzip();
        while lengths.pop_if(|length| *length == 1).is_some() {}
        (first_spans, lengths).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Span>, D::Error> {
        let (first_spans, lengths) = <(Vec<Span>, Vec<u16>)>::deserialize(deserializer)?;
        let runs = first_spans.into_iter().zip(lengths.into_iter().chain(std::iter::repeat(1)));
        super::check_lengths(runs.clone().map(|(_, length)| length))?;
        let iter_run = |(first, length): (Span, u16)| {
            std::iter::successors(Some(first), |span| span.find_predecessor()).take(length.into())
        };
        Ok(runs.flat_map(iter_run).collect())
    }
}

/// Each run is a flag and the number of its repetitions.
pub(super) mod flags {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(flags: &[bool], serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(flags.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u16))).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<bool>, D::Error> {
        let runs = Vec::<(bool, u16)>::deserialize(deserializer)?;
        super::check_lengths(runs.iter().map(|&(_, length)| length))?;
        Ok(runs.into_iter().flat_map(|(flag, length)| std::iter::repeat_n(flag, length.into())).collect())
    }
}
