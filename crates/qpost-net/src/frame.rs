//! Frames inside the plaintext of records.
//!
//! A record's plaintext is empty (a keep-alive), or a priority byte and then the next bytes of that priority's frame
//! sequence. A frame is a varint length, a topic and the payload. Only the payload may span records. The highest bit of
//! the priority byte states that the sender has cancelled that priority's incomplete frame.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use tokio::time::Instant;

use crate::record::MAX_PLAINTEXT_BYTES;
use crate::recovery::TRAILER_BYTES;
use crate::{NetError, PeerFault};

/// Names the subsystem that a mesh frame belongs to.
pub type Topic = u8;

/// The largest payload of a frame.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

/// Bounds the time that a normal frame waits behind a bulk frame.
const MAX_BULK_PLAINTEXT_BYTES: usize = 16 << 10;

/// A larger frame starts a new record. The pacer would otherwise hold a leader's decision back as long as the dealing
/// that follows it, and delay that receiver's own dealings.
const MAX_APPENDED_FRAME_BYTES: usize = 512;

const MAX_HEADER_BYTES: usize = 6;

/// The memory that a queued frame is charged in addition to its payload.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// The bit of a priority byte that cancels the incomplete frame.
const CANCELLATION_FLAG: u8 = 0x80;

/// Frames of one priority keep their order, and overtake those of the priorities after it. The values are part of the
/// wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The frames of [`FrameClass::Control`], which keeps them within a quota. No other priority gets any of the rate while they wait.
    Control = 5,
    /// Small transfers whose delay causes further ones.
    Urgent = 3,
    /// The default.
    Normal = 0,
    /// Transfers that may be delayed, but that background work waits for.
    BelowNormal = 4,
    /// Work that may be delayed, but whose absence enlarges later work.
    AboveBackground = 6,
    /// Work that may be delayed.
    Background = 1,
    /// Large transfers.
    Bulk = 2,
}

pub(crate) const PRIORITIES: [Priority; 7] = [
    Priority::Control,
    Priority::Urgent,
    Priority::Normal,
    Priority::BelowNormal,
    Priority::AboveBackground,
    Priority::Background,
    Priority::Bulk,
];

/// How a frame may deviate from the order of its priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameClass {
    /// It keeps that order.
    Ordinary,
    /// All servers send its receiver about as much, so it also waits for this server's part of that downlink.
    Converging,
    /// Control frames of its topic overtake it, and [`Mesh::cancel_frames`](crate::Mesh::cancel_frames) removes it. It is awaited.
    Cancellable,
    /// A short frame that gets [`Priority::Control`]. It keeps its own priority if its receiver's quota is used, or if it would
    /// overtake a frame of its topic that is not cancellable, or one of `preceding_topic`.
    Control {
        /// A topic of the same priority whose frames the receiver must get first.
        preceding_topic: Option<Topic>,
        /// Whether a step waits for this very frame, and not for any quorum of such frames. On lossy paths an empty record then
        /// follows it, which reveals a loss sooner.
        is_awaited: bool,
    },
}

impl FrameClass {
    /// A control frame that depends on no other topic, and is not awaited.
    pub const CONTROL: Self = Self::Control { preceding_topic: None, is_awaited: false };
    /// The same, but awaited.
    pub const AWAITED_CONTROL: Self = Self::Control { preceding_topic: None, is_awaited: true };
}

struct QueuedFrame {
    topic: Topic,
    class: FrameClass,
    /// Whether the header is encoded.
    is_started: bool,
    remaining: Bytes,
    push_time: Instant,
}

/// Packs queued frames into plaintexts.
#[derive(Default)]
pub(crate) struct FrameEncoder {
    queues: [VecDeque<QueuedFrame>; PRIORITIES.len()],
    queued_bytes: [usize; PRIORITIES.len()],
    /// Whether the next record must cancel the peer's incomplete frame.
    has_cancellation: [bool; PRIORITIES.len()],
    has_awaited_end: bool,
}

/// Returns the most bytes of a plaintext of `priority`, up to `max_bytes`.
fn limit_plaintext_bytes(priority: Priority, max_bytes: usize) -> usize {
    max_bytes.min(if priority == Priority::Normal { MAX_PLAINTEXT_BYTES } else { MAX_BULK_PLAINTEXT_BYTES })
}

impl FrameEncoder {
    pub(crate) fn push_frame(&mut self, priority: Priority, topic: Topic, payload: Bytes) -> Result<(), NetError> {
        self.push_classified_frame(priority, FrameClass::Ordinary, topic, payload)
    }

    /// Queues a frame at `priority`, whatever its `class` is.
    pub(crate) fn push_classified_frame(
        &mut self,
        priority: Priority,
        class: FrameClass,
        topic: Topic,
        payload: Bytes,
    ) -> Result<(), NetError> {
        if payload.len() > MAX_FRAME_BYTES {
            return Err(NetError::Misuse("a payload exceeds MAX_FRAME_BYTES"));
        }
        self.queued_bytes[priority as usize] += payload.len() + FRAME_OVERHEAD_BYTES;
        let frame = QueuedFrame { topic, class, is_started: false, remaining: payload, push_time: Instant::now() };
        self.queues[priority as usize].push_back(frame);
        Ok(())
    }

    /// Returns whether a control frame of `topic` may overtake all frames of `priority`.
    pub(crate) fn allows_overtaking(&self, priority: Priority, topic: Topic, preceding_topic: Option<Topic>) -> bool {
        (self.queues[priority as usize].iter().rev()).all(|frame| {
            (frame.class == FrameClass::Cancellable || frame.topic != topic) && Some(frame.topic) != preceding_topic
        })
    }

    /// Removes the cancellable frames of `topic` and `priority`. Returns their unsent payload bytes, or `None` if there were none.
    pub(crate) fn cancel_frames(&mut self, priority: Priority, topic: Topic) -> Option<usize> {
        let (index, mut cancelled_bytes) = (priority as usize, None);
        self.queues[index].retain(|frame| {
            let is_cancelled = frame.class == FrameClass::Cancellable && frame.topic == topic;
            if is_cancelled {
                *cancelled_bytes.get_or_insert(0) += frame.remaining.len();
                self.queued_bytes[index] -= frame.remaining.len() + FRAME_OVERHEAD_BYTES;
                self.has_cancellation[index] |= frame.is_started;
            }
            !is_cancelled
        });
        cancelled_bytes
    }

    /// Returns the approximate length of the result of [`Self::pop_priority_plaintext`].
    pub(crate) fn estimate_plaintext_bytes(&self, priority: Priority, max_bytes: usize) -> Option<usize> {
        let max_bytes = limit_plaintext_bytes(priority, max_bytes);
        let mut lengths = self.queues[priority as usize].iter().map(|frame| frame.remaining.len());
        let mut byte_count = 1 + MAX_HEADER_BYTES + lengths.next()?;
        while let Some(length) =
            lengths.next().filter(|&length| length <= MAX_APPENDED_FRAME_BYTES && byte_count < max_bytes)
        {
            byte_count += MAX_HEADER_BYTES + length;
        }
        Some(byte_count.min(max_bytes))
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes.iter().sum()
    }

    pub(crate) fn get_priority_bytes(&self, priority: Priority) -> usize {
        self.queued_bytes[priority as usize]
    }

    /// Returns the time at which the first frame of `priority` was queued.
    pub(crate) fn get_first_push_time(&self, priority: Priority) -> Option<Instant> {
        self.queues[priority as usize].front().map(|frame| frame.push_time)
    }

    /// Returns the class of the first frame of `priority`.
    pub(crate) fn get_first_class(&self, priority: Priority) -> Option<FrameClass> {
        self.queues[priority as usize].front().map(|frame| frame.class)
    }

    /// Returns whether an awaited frame has ended in a plaintext since the previous call.
    pub(crate) fn take_awaited_end(&mut self) -> bool {
        std::mem::take(&mut self.has_awaited_end)
    }

    /// Returns the plaintext of the next record, or `None` if no frame is queued.
    pub(crate) fn pop_plaintext(&mut self) -> Option<Vec<u8>> {
        PRIORITIES.into_iter().find_map(|priority| self.pop_priority_plaintext(priority, MAX_PLAINTEXT_BYTES))
    }

    /// Returns the plaintext of the next record of `priority`, or `None` if it has no frame queued. It has at most `max_bytes`,
    /// which must exceed a frame's header.
    pub(crate) fn pop_priority_plaintext(&mut self, priority: Priority, max_bytes: usize) -> Option<Vec<u8>> {
        let max_bytes = limit_plaintext_bytes(priority, max_bytes);
        let queue = Some(&mut self.queues[priority as usize]).filter(|queue| !queue.is_empty())?;
        let mut plaintext = Vec::with_capacity(self.queued_bytes[priority as usize].min(max_bytes) + TRAILER_BYTES);
        let has_cancellation = std::mem::take(&mut self.has_cancellation[priority as usize]);
        plaintext.push(priority as u8 | if has_cancellation { CANCELLATION_FLAG } else { 0 });
        while let Some(frame) = queue.front_mut().filter(|_| plaintext.len() + MAX_HEADER_BYTES <= max_bytes) {
            if plaintext.len() > 1 && frame.remaining.len() > MAX_APPENDED_FRAME_BYTES {
                break;
            }
            if !std::mem::replace(&mut frame.is_started, true) {
                let header = (frame.remaining.len() as u32, frame.topic);
                plaintext = postcard::to_extend(&header, plaintext).expect("integers always serialize");
            }
            let chunk_bytes = frame.remaining.len().min(max_bytes - plaintext.len());
            plaintext.extend_from_slice(&frame.remaining[..chunk_bytes]);
            frame.remaining.advance(chunk_bytes);
            self.queued_bytes[priority as usize] -= chunk_bytes;
            if frame.remaining.is_empty() {
                self.has_awaited_end |=
                    matches!(frame.class, FrameClass::Cancellable | FrameClass::Control { is_awaited: true, .. });
                queue.pop_front();
                self.queued_bytes[priority as usize] -= FRAME_OVERHEAD_BYTES;
            }
        }
        if queue.is_empty() {
            queue.shrink_to(4);
        }
        Some(plaintext)
    }
}

struct PartialFrame {
    topic: Topic,
    length: usize,
    missing_bytes: usize,
    /// `None` if the frame is being discarded.
    payload: Option<Vec<u8>>,
}

/// Returns the check of [`FrameDecoder::pop_frame`] that fails on a frame above `max_bytes`.
pub(crate) fn limit_length(max_bytes: usize) -> impl Fn(Topic, usize) -> Result<bool, NetError> {
    move |_, length| if length > max_bytes { Err(NetError::FrameTooLarge { length, max_bytes }) } else { Ok(true) }
}

/// Reassembles frames from plaintexts.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    /// The unparsed end of the current plaintext.
    input: Bytes,
    plaintext_bytes: usize,
    priority_index: usize,
    partial_frames: [Option<PartialFrame>; PRIORITIES.len()],
}

impl FrameDecoder {
    /// Supplies the next plaintext, after [`Self::pop_frame`] returned `None`. Returns the topic and the length of the
    /// incomplete frame that it cancels, unless that frame was being discarded.
    pub(crate) fn push_plaintext(&mut self, plaintext: Vec<u8>) -> Option<(Topic, usize)> {
        (self.plaintext_bytes, self.input) = (plaintext.len(), plaintext.into());
        let priority_byte = self.input.try_get_u8().unwrap_or(0);
        self.priority_index = (priority_byte & !CANCELLATION_FLAG).into();
        let partial_frame = self.partial_frames.get_mut(self.priority_index)?;
        let cancelled = partial_frame.take_if(|_| priority_byte & CANCELLATION_FLAG != 0)?;
        cancelled.payload.map(|_| (cancelled.topic, cancelled.length))
    }

    /// Returns the next complete frame. An error consumes nothing, so it repeats.
    ///
    /// `check_header` gets each frame's topic and length before anything is allocated, and returns whether to keep it.
    pub(crate) fn pop_frame(
        &mut self,
        mut check_header: impl FnMut(Topic, usize) -> Result<bool, NetError>,
    ) -> Result<Option<(Topic, Bytes)>, NetError> {
        let partial_frame =
            self.partial_frames.get_mut(self.priority_index).ok_or(PeerFault::UnknownPriority(self.priority_index))?;
        let mut complete_frame = None;
        while complete_frame.is_none() && !self.input.is_empty() {
            let frame = match partial_frame {
                Some(frame) => frame,
                None => {
                    let ((length, topic), rest) = postcard::take_from_bytes::<(u32, Topic)>(&self.input)
                        .map_err(PeerFault::MalformedFrameHeader)?;
                    let payload = check_header(topic, length as usize)?.then(Vec::new);
                    self.input.advance(self.input.len() - rest.len());
                    let fills_record = self.input.len() == length as usize
                        && self.plaintext_bytes <= 1 + MAX_HEADER_BYTES + self.input.len();
                    if fills_record && payload.is_some() {
                        return Ok(Some((topic, std::mem::take(&mut self.input))));
                    }
                    let length = length as usize;
                    partial_frame.insert(PartialFrame { topic, length, missing_bytes: length, payload })
                }
            };
            // Any other payload is copied, so that a small frame never keeps a large record alive.
            let chunk = self.input.split_to(self.input.len().min(frame.missing_bytes));
            if let Some(payload) = &mut frame.payload {
                if payload.capacity() - payload.len() < chunk.len() {
                    payload.reserve_exact(chunk.len().max(payload.len()).min(frame.missing_bytes));
                }
                payload.extend_from_slice(&chunk);
            }
            frame.missing_bytes -= chunk.len();
            let finished = partial_frame.take_if(|frame| frame.missing_bytes == 0);
            complete_frame = finished.and_then(|frame| Some((frame.topic, frame.payload?.into())));
        }
        if self.input.is_empty() {
            self.input = Bytes::new();
        }
        Ok(complete_frame)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn transfer_record(encoder: &mut FrameEncoder, decoder: &mut FrameDecoder) -> Option<Vec<(Topic, Bytes)>> {
        let plaintext = encoder.pop_plaintext()?;
        assert!(plaintext.len() <= MAX_PLAINTEXT_BYTES);
        decoder.push_plaintext(plaintext);
        Some(std::iter::from_fn(|| decoder.pop_frame(limit_length(MAX_FRAME_BYTES)).unwrap()).collect())
    }

    #[test]
    fn normal_frames_share_a_record_and_overtake_a_bulk_frame() {
        let (mut encoder, mut decoder) = Default::default();
        FrameEncoder::push_frame(&mut encoder, Priority::Bulk, 0, vec![0; 1 << 20].into()).unwrap();
        assert_eq!(transfer_record(&mut encoder, &mut decoder).unwrap(), []);
        let frames = [(1, Bytes::from("a")), (2, Bytes::new())];
        for (topic, payload) in frames.clone() {
            encoder.push_frame(Priority::Normal, topic, payload).unwrap();
        }
        assert_eq!(transfer_record(&mut encoder, &mut decoder).unwrap(), frames);
    }

    #[test]
    fn large_frame_does_not_share_the_record_of_an_earlier_one() {
        let (mut encoder, mut decoder) = (FrameEncoder::default(), FrameDecoder::default());
        let frames = [1, MAX_APPENDED_FRAME_BYTES + 1, 1].map(|length| (0, Bytes::from(vec![7; length])));
        for (topic, payload) in frames.clone() {
            encoder.push_frame(Priority::Normal, topic, payload).unwrap();
        }
        assert_eq!(transfer_record(&mut encoder, &mut decoder).unwrap(), frames[..1]);
        assert_eq!(transfer_record(&mut encoder, &mut decoder).unwrap(), frames[1..]);
    }

    #[test]
    fn cancellation_ends_a_started_frame_and_keeps_all_others() {
        let (mut encoder, mut decoder) = (FrameEncoder::default(), FrameDecoder::default());
        let (cancellable, ordinary) = (FrameClass::Cancellable, FrameClass::Ordinary);
        for (class, topic, length) in
            [(cancellable, 1, 20_000), (ordinary, 1, 1), (cancellable, 2, 2), (cancellable, 1, 3)]
        {
            encoder.push_classified_frame(Priority::Bulk, class, topic, vec![7; length].into()).unwrap();
        }
        assert_eq!(transfer_record(&mut encoder, &mut decoder).unwrap(), []);
        assert_eq!(encoder.cancel_frames(Priority::Bulk, 1), Some(20_000 + 5 - MAX_BULK_PLAINTEXT_BYTES + 3));
        assert_eq!(decoder.push_plaintext(encoder.pop_plaintext().unwrap()), Some((1, 20_000)));
        let frames = Vec::from_iter(std::iter::from_fn(|| decoder.pop_frame(limit_length(10)).unwrap()));
        assert_eq!(frames, [(1, Bytes::from(vec![7])), (2, Bytes::from(vec![7; 2]))]);
        assert_eq!((encoder.get_queued_bytes(), encoder.cancel_frames(Priority::Bulk, 1)), (0, None));
    }

    #[test]
    fn announced_length_allocates_nothing() {
        let mut decoder = FrameDecoder::default();
        decoder.push_plaintext(postcard::to_stdvec(&(0u8, MAX_FRAME_BYTES as u32, 0u8, [7u8; 10])).unwrap());
        assert!(matches!(decoder.pop_frame(limit_length(100)), Err(NetError::FrameTooLarge { max_bytes: 100, .. })));
        assert_eq!(decoder.pop_frame(limit_length(MAX_FRAME_BYTES)).unwrap(), None);
        assert_eq!(decoder.partial_frames[0].as_ref().unwrap().payload.as_ref().unwrap().capacity(), 10);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn frames_round_trip_in_order_per_priority(
            steps in vec((0..2u8, prop_oneof![0..4usize, 16_370..16_390usize, 65_500..65_530usize], any::<bool>()), 0..12),
        ) {
            let (mut encoder, mut decoder) = (FrameEncoder::default(), FrameDecoder::default());
            let (mut expected, mut received) = (Vec::new(), Vec::new());
            for (index, (topic, length, is_flushed)) in steps.into_iter().enumerate() {
                let payload: Bytes = (index..index + length).map(|byte| byte as u8).collect();
                encoder.push_frame([Priority::Normal, Priority::Bulk][topic as usize], topic, payload.clone()).unwrap();
                expected.push((topic, payload));
                if is_flushed {
                    received.extend(transfer_record(&mut encoder, &mut decoder).unwrap());
                }
            }
            received.extend(std::iter::from_fn(|| transfer_record(&mut encoder, &mut decoder)).flatten());
            expected.sort_by_key(|&(topic, _)| topic);
            received.sort_by_key(|&(topic, _)| topic);
            prop_assert!(received == expected);
            prop_assert_eq!(encoder.get_queued_bytes(), 0);
        }
    }

    #[test]
    fn fuzz_plaintexts_respect_the_limit() {
        let mut encoder = FrameEncoder::default();
        for (priority, length) in [(Priority::Normal, 3), (Priority::Bulk, 50), (Priority::Bulk, 51)] {
            encoder.push_frame(priority, 1, vec![1; length].into()).unwrap();
        }
        let partial_frame = postcard::to_stdvec(&(0u8, 20u32, 0u8, [1u8; 10])).unwrap();
        let cancellation = vec![partial_frame.clone(), vec![CANCELLATION_FLAG, 1, 0, 7]];
        let seeds = [vec![encoder.pop_plaintext().unwrap()], vec![partial_frame; 6], cancellation];
        qpost_simulation::fuzz_values(&seeds, 5000, |plaintexts| {
            let mut decoder = FrameDecoder::default();
            for plaintext in plaintexts {
                decoder.push_plaintext(plaintext);
                while let Ok(Some((_, payload))) = decoder.pop_frame(limit_length(50)) {
                    assert!(payload.len() <= 50);
                }
            }
        });
    }
}
