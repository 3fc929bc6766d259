//! Padding on shares: keeps Z - (count mod Z) of the Z fillers, without opening the count.
//!
//! The servers open the count plus a mask of 30 shared random bits. The mask's low bits, in one-hot
//! encoding and rotated by the opened value, give the one-hot encoding of count mod Z. The high bits hide
//! the carry, which would otherwise be a bound on count mod Z once the number of rows is public.

use qpost_field::Fp;

use super::grid::Grid;
use crate::open::OpenedTensor;
use crate::reshare::Pipeline;
use crate::{Layout, MpcError, Request, Step, Tensor, balance_lanes};

/// The most bits with which the mask plus the count stays below the modulus.
const MASK_BITS: usize = 30;
/// (p + 1) / 4, which computes square roots because p = 3 mod 4.
const SQUARE_ROOT_EXPONENT: u64 = 1 << 29;
/// The inverse of 2.
const ONE_HALF: u32 = 1 << 30;

/// A shared random mask, and the one-hot encoding of its residue modulo the number of fillers.
pub(super) struct PaddingMask {
    /// `[1, 1; 1]`.
    value: Tensor,
    /// One-hot encodings `[digit, 1; 1]` of the residue's digits, least significant first.
    digits: Vec<Tensor>,
}

impl PaddingMask {
    /// Requests the random seeds of the mask's bits.
    pub fn request_seeds() -> Request {
        Request::randomize([1, MASK_BITS, 1], 1)
    }

    /// Requests the squares of `seeds`, which reveal everything but their signs.
    pub fn request_squares(seeds: &Tensor, max_lanes: usize) -> Request {
        Request::transpose(seeds.multiply_elements(seeds), balance_lanes(MASK_BITS, max_lanes))
    }

    /// Derives one bit from the sign of each seed. `filler_count` is a power of two.
    pub fn new(seeds: &Tensor, squares: &OpenedTensor, filler_count: usize) -> Result<Self, MpcError> {
        let compute_bit = |(&seed, square): (&Fp, Fp)| {
            let sign = seed * square.pow(SQUARE_ROOT_EXPONENT).inverse()?;
            Some((sign + Fp::ONE) * Fp::new(ONE_HALF))
        };
        let bits: Option<Vec<Fp>> = seeds.get_shares().iter().zip(squares.get_row(0, 0)).map(compute_bit).collect();
        let bits = bits.ok_or(MpcError::DegenerateRandomness(Step::Padding))?;
        let layout = Layout { row_count: 1, ..seeds.get_layout() };
        let value = bits.iter().rev().fold(Fp::ZERO, |value, &bit| value + value + bit);
        let encode_bit =
            |&bit: &Fp| Tensor::from_fn(Layout { plane_count: 2, ..layout }, |_, digit, _| [Fp::ONE - bit, bit][digit]);
        let digits = bits.iter().take(filler_count.ilog2() as usize).map(encode_bit).collect();
        Ok(Self { value: Tensor::from_fn(layout, |_, _, _| value), digits })
    }

    /// Returns `count` plus the mask.
    pub fn mask_count(&self, mut count: Tensor) -> Tensor {
        count.add_tensor(&self.value);
        count
    }

    /// Requests the keep bits of the filler planes, `[plane, 1; b]`. The pipeline must be complete.
    pub fn request_keep_bits(&self, masked_count: &OpenedTensor, grid: Grid) -> Request {
        let one_hot = merge_digits(&self.digits[0], &self.digits[1]);
        let filler_count = one_hot.get_layout().plane_count;
        let masked_residue = masked_count.get_value(0, 0, 0).value() as usize % filler_count;
        // Filler z is kept if count mod Z is below Z - z.
        let mut keep_bits = vec![Fp::ZERO; grid.filler_plane_count * grid.block_count];
        let mut prefix_sum = Fp::ZERO;
        for residue in 0..filler_count {
            prefix_sum += one_hot.get_share(0, (masked_residue + filler_count - residue) % filler_count, 0);
            keep_bits[filler_count - 1 - residue] = prefix_sum;
        }
        let layout =
            Layout { plane_count: grid.filler_plane_count, row_count: grid.block_count, ..one_hot.get_layout() };
        Request::transpose(
            Tensor::from_fn(layout, |_, plane, block| keep_bits[plane * grid.block_count + block]),
            grid.lanes,
        )
    }
}

/// Returns the one-hot encoding of the number with the digits `low` and `high`, as a product.
fn merge_digits(low: &Tensor, high: &Tensor) -> Tensor {
    let base = low.get_layout().plane_count;
    let length = base * high.get_layout().plane_count;
    let low = low.gather_rows(length, 1, |index, _| Some((index % base, 0)));
    low.multiply_elements(&high.gather_rows(length, 1, |index, _| Some((index / base, 0))))
}

/// Merges pairs of digits until two remain, whose product needs no exchange of its own.
impl Pipeline for PaddingMask {
    fn create_requests(&mut self) -> Vec<Request> {
        if self.digits.len() <= 2 {
            return Vec::new();
        }
        self.digits.chunks_exact(2).map(|pair| Request::transpose(merge_digits(&pair[0], &pair[1]), 1)).collect()
    }

    fn accept_results(&mut self, results: Vec<Tensor>) {
        self.digits.splice(..2 * results.len(), results);
    }
}
