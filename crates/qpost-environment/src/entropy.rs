//! The source of random number generators.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::panic::Location;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SysRng;

/// A cryptographically secure random number generator.
pub type Rng = rand_chacha::ChaCha20Rng;

/// Creates independent random number generators.
#[derive(Clone)]
pub struct Entropy {
    seeded_source: Option<Arc<Mutex<SeededSource>>>,
}

struct SeededSource {
    rng: Rng,
    /// If present, each call site draws from its own stream of `rng`.
    streams: Option<BTreeMap<&'static Location<'static>, Rng>>,
}

impl SeededSource {
    fn select_stream(&mut self, caller: &'static Location<'static>) -> &mut Rng {
        let Some(streams) = &mut self.streams else { return &mut self.rng };
        streams.entry(caller).or_insert_with(|| {
            let mut stream = Rng::from_seed(self.rng.get_seed());
            stream.set_stream(BuildHasherDefault::<DefaultHasher>::default().hash_one(caller));
            stream
        })
    }
}

impl Entropy {
    /// Returns the operating system's entropy.
    pub fn from_system() -> Self {
        Self { seeded_source: None }
    }

    /// Returns a predictable source for simulations. Clones draw from one sequence.
    pub fn from_seed(seed: u64) -> Self {
        Self {
            seeded_source: Some(Arc::new(Mutex::new(SeededSource { rng: Rng::seed_from_u64(seed), streams: None }))),
        }
    }

    /// Returns a source in which further draws at one call site do not change those at another. The operating
    /// system's entropy stays as it is.
    pub fn split_by_caller(&self) -> Self {
        let create_source =
            |_| Arc::new(Mutex::new(SeededSource { rng: self.create_rng(), streams: Some(BTreeMap::new()) }));
        Self { seeded_source: self.seeded_source.as_ref().map(create_source) }
    }

    /// Returns a generator with a fresh seed.
    ///
    /// # Panics
    /// If the operating system supplies no entropy, because no key or share can then be made safely.
    #[track_caller]
    pub fn create_rng(&self) -> Rng {
        match &self.seeded_source {
            Some(source) => Rng::from_rng(source.lock().select_stream(Location::caller())),
            None => Rng::try_from_rng(&mut SysRng).expect("the operating system supplies entropy"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generators_differ_and_seeded_sequences_repeat() {
        let draw_seeds = |entropy: Entropy| [entropy.clone().create_rng().get_seed(), entropy.create_rng().get_seed()];
        for [first, second] in [draw_seeds(Entropy::from_system()), draw_seeds(Entropy::from_seed(1))] {
            assert_ne!(first, second);
        }
        assert_eq!(draw_seeds(Entropy::from_seed(1)), draw_seeds(Entropy::from_seed(1)));
        assert_ne!(draw_seeds(Entropy::from_seed(1)), draw_seeds(Entropy::from_seed(2)));
    }
}
