//! The prime field of order 2^31 - 1.

use std::iter::{Product, Sum};
use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};

use rand::Rng;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::FieldError;

/// An integer modulo [`Fp::MODULUS`], always stored in the range `0..MODULUS`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(transparent)]
pub struct Fp(pub(crate) u32);

impl Fp {
    /// The Mersenne prime 2^31 - 1.
    pub const MODULUS: u32 = (1 << 31) - 1;
    /// The additive identity.
    pub const ZERO: Self = Self(0);
    /// The multiplicative identity.
    pub const ONE: Self = Self(1);

    /// Reduces `value` modulo the prime.
    #[inline]
    pub const fn new(value: u32) -> Self {
        Self::from_u64(value as u64)
    }

    /// Reduces `value` modulo the prime.
    #[inline]
    pub const fn from_u64(value: u64) -> Self {
        Self::reduce_once(fold_bits(fold_bits(value)) as u32)
    }

    /// Reduces a `value` below twice the modulus.
    #[inline]
    pub(crate) const fn reduce_once(value: u32) -> Self {
        let reduced = value.wrapping_sub(Self::MODULUS);
        Self(if reduced < value { reduced } else { value })
    }

    /// Returns the representative in `0..MODULUS`.
    #[inline]
    pub const fn value(self) -> u32 {
        self.0
    }

    /// Raises the element to `exponent`. The running time depends on `exponent`.
    pub fn pow(self, mut exponent: u64) -> Self {
        let (mut result, mut square) = (Self::ONE, self);
        while exponent > 0 {
            if exponent & 1 == 1 {
                result *= square;
            }
            square *= square;
            exponent >>= 1;
        }
        result
    }

    /// Returns the multiplicative inverse, or `None` for zero.
    pub fn inverse(self) -> Option<Self> {
        (self != Self::ZERO).then(|| self.invert_or_zero())
    }

    /// Returns the multiplicative inverse, or zero for zero.
    pub(crate) fn invert_or_zero(self) -> Self {
        self.pow(u64::from(Self::MODULUS) - 2)
    }

    /// Draws a uniform element.
    pub fn random(rng: &mut (impl Rng + ?Sized)) -> Self {
        loop {
            let candidate = rng.next_u32() & Self::MODULUS;
            if candidate != Self::MODULUS {
                return Self(candidate);
            }
        }
    }

    /// Draws a uniform nonzero element.
    pub fn random_nonzero(rng: &mut (impl Rng + ?Sized)) -> Self {
        loop {
            let candidate = Self::random(rng);
            if candidate != Self::ZERO {
                return candidate;
            }
        }
    }

    /// Iterates over the powers of the element, from exponent 0.
    pub fn iter_powers(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(Self::ONE), move |&power| Some(power * self))
    }
}

/// Returns an integer below 2^33 + 2^31 that is congruent to `value`.
#[inline]
pub(crate) const fn fold_bits(value: u64) -> u64 {
    (value & Fp::MODULUS as u64) + (value >> 31)
}

/// Replaces each nonzero element of `values` with its inverse, at the cost of one inversion.
pub fn batch_invert(values: &mut [Fp]) {
    let mut prefix_products = Vec::with_capacity(values.len());
    let mut product = Fp::ONE;
    for &value in values.iter().filter(|&&value| value != Fp::ZERO) {
        prefix_products.push(product);
        product *= value;
    }
    let mut inverse = product.invert_or_zero();
    let nonzero_values = values.iter_mut().filter(|value| **value != Fp::ZERO);
    for (value, prefix_product) in nonzero_values.rev().zip(prefix_products.into_iter().rev()) {
        (*value, inverse) = (inverse * prefix_product, inverse * *value);
    }
}

impl Add for Fp {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self::reduce_once(self.0.wrapping_add(other.0))
    }
}

impl Sub for Fp {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        let difference = self.0.wrapping_sub(other.0);
        Self(difference.min(difference.wrapping_add(Self::MODULUS)))
    }
}

impl Mul for Fp {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        Self::reduce_once(fold_bits(u64::from(self.0) * u64::from(other.0)) as u32)
    }
}

impl Neg for Fp {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

impl AddAssign for Fp {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Fp {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl MulAssign for Fp {
    #[inline]
    fn mul_assign(&mut self, other: Self) {
        *self = *self * other;
    }
}

impl Sum for Fp {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::ZERO, Add::add)
    }
}

impl<'a> Sum<&'a Fp> for Fp {
    fn sum<I: Iterator<Item = &'a Self>>(terms: I) -> Self {
        terms.copied().sum()
    }
}

impl Product for Fp {
    fn product<I: Iterator<Item = Self>>(factors: I) -> Self {
        factors.fold(Self::ONE, Mul::mul)
    }
}

impl zeroize::DefaultIsZeroes for Fp {}

impl Serialize for Fp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.to_le_bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Fp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = u32::from_le_bytes(Deserialize::deserialize(deserializer)?);
        if value < Self::MODULUS { Ok(Self(value)) } else { Err(serde::de::Error::custom(FieldError::NonCanonical)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate_elements;

    const MODULUS: u64 = Fp::MODULUS as u64;

    #[test]
    fn operations_match_integer_arithmetic() {
        let mut values = generate_elements(1, 50);
        values.extend([0, 1, 2, 1 << 30, Fp::MODULUS - 2, Fp::MODULUS - 1].map(Fp));
        for &left in &values {
            for &right in &values {
                let (a, b) = (u64::from(left.0), u64::from(right.0));
                assert_eq!(u64::from((left + right).0), (a + b) % MODULUS);
                assert_eq!(u64::from((left - right).0), (a + MODULUS - b) % MODULUS);
                assert_eq!(u64::from((left * right).0), a * b % MODULUS);
            }
            assert_eq!(left + -left, Fp::ZERO);
        }
    }

    #[test]
    fn constructors_reduce_boundary_values() {
        for value in [0, MODULUS, MODULUS + 1, 2 * MODULUS, u32::MAX.into(), MODULUS * MODULUS, u64::MAX] {
            assert_eq!(u64::from(Fp::from_u64(value).0), value % MODULUS);
        }
        assert_eq!(Fp::new(u32::MAX), Fp::ONE);
    }

    #[test]
    fn batch_inversion_inverts_nonzero_elements_and_keeps_zeros() {
        let mut values = generate_elements(2, 20);
        values[7] = Fp::ZERO;
        let mut inverses = values.clone();
        batch_invert(&mut inverses);
        for (value, inverse) in values.into_iter().zip(inverses) {
            assert_eq!(value.inverse().unwrap_or(Fp::ZERO), inverse);
            assert_eq!(value * inverse == Fp::ONE, value != Fp::ZERO);
        }
    }

    #[test]
    fn deserialization_refuses_the_modulus() {
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&-Fp::ONE).unwrap()), Ok(-Fp::ONE));
        assert!(postcard::from_bytes::<Fp>(&Fp::MODULUS.to_le_bytes()).is_err());
    }
}
