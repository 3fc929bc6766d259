//! The source of random number generators.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SysRng;

/// A cryptographically secure random number generator.
pub type Rng = rand_chacha::ChaCha20Rng;

/// Creates independent random number generators.
#[derive(Clone)]
pub struct Entropy {
    seeded_source: Option<Arc<Mutex<Rng>>>,
}

impl Entropy {
    /// Returns the operating system's entropy.
    pub fn from_system() -> Self {
        Self { seeded_source: None }
    }

    /// Returns a predictable source for simulations. Clones draw from one sequence.
    pub fn from_seed(seed: u64) -> Self {
        Self { seeded_source: Some(Arc::new(Mutex::new(Rng::seed_from_u64(seed)))) }
    }

    /// Returns a generator with a fresh seed.
    ///
    /// # Panics
    /// If the operating system supplies no entropy, because no key or share can then be made safely.
    pub fn create_rng(&self) -> Rng {
        match &self.seeded_source {
            Some(source) => Rng::from_rng(&mut *source.lock()),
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
