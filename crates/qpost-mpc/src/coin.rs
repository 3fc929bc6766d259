//! Public coins, and the challenges that are derived from them.

use qpost_field::{Matrix, Prf};
use qpost_protocol::Digest;

/// The independent challenges of each check. Each detects an error with probability about 1 - 2^-29, and a leader
/// can try many coins.
pub(crate) const CHALLENGE_COUNT: usize = 4;

/// A public random value.
#[derive(Clone, Copy)]
pub(crate) struct Coin(pub Digest);

impl Coin {
    /// Returns the stream of challenges for one `purpose`.
    pub fn create_stream(&self, purpose: &str) -> Prf {
        Prf::new(&self.0, purpose.as_bytes())
    }

    /// Permutes `items` pseudorandomly. Unlike a library's shuffle, the order is the same in every release.
    pub fn shuffle_items<T>(&self, purpose: &str, items: &mut [T]) {
        let mut stream = self.create_stream(purpose);
        for index in 1..items.len() {
            items.swap(index, stream.next_element().value() as usize % (index + 1));
        }
    }
}

/// Returns [`CHALLENGE_COUNT`] rows of `length` challenges.
pub(crate) fn draw_challenges(stream: &mut Prf, length: usize) -> Matrix {
    Matrix::from_vec(CHALLENGE_COUNT, length, stream.take_elements(CHALLENGE_COUNT * length))
}
