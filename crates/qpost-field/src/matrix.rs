//! A dense row-major matrix.

use std::fmt;
use std::ops::{Index, IndexMut};

use crate::{Fp, add_products, multiply_matrices};

/// A dense row-major matrix. `Debug` prints only its dimensions. Methods panic on an index that is
/// out of range and on dimensions that do not match.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Matrix {
    row_count: usize,
    column_count: usize,
    elements: Vec<Fp>,
}

impl Matrix {
    /// Returns a matrix of zeros.
    pub fn zeros(row_count: usize, column_count: usize) -> Self {
        Self { row_count, column_count, elements: vec![Fp::ZERO; row_count * column_count] }
    }

    /// Wraps `elements`, which are in row-major order.
    pub fn from_vec(row_count: usize, column_count: usize, elements: Vec<Fp>) -> Self {
        assert_eq!(elements.len(), row_count * column_count, "elements do not fill {row_count} x {column_count}");
        Self { row_count, column_count, elements }
    }

    /// Calls `compute_element(row, column)` for each element, in row-major order.
    pub fn from_fn(row_count: usize, column_count: usize, mut compute_element: impl FnMut(usize, usize) -> Fp) -> Self {
        let mut elements = Vec::with_capacity(row_count * column_count);
        for row in 0..row_count {
            elements.extend((0..column_count).map(|column| compute_element(row, column)));
        }
        Self { row_count, column_count, elements }
    }

    /// Returns the matrix whose row e has `weights[j] * points[j]^e` in column j.
    pub fn from_weighted_powers(row_count: usize, points: &[Fp], weights: &[Fp]) -> Self {
        let (mut matrix, mut row) = (Self::zeros(row_count, points.len()), weights.to_vec());
        for index in 0..row_count {
            if index > 0 {
                row.fill(Fp::ZERO);
                add_products(&mut row, matrix.row(index - 1), points);
            }
            matrix.row_mut(index).copy_from_slice(&row);
        }
        matrix
    }

    /// Returns the number of rows.
    #[inline]
    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the number of columns.
    #[inline]
    pub fn column_count(&self) -> usize {
        self.column_count
    }

    /// Returns row `index`.
    #[inline]
    pub fn row(&self, index: usize) -> &[Fp] {
        &self.elements[index * self.column_count..][..self.column_count]
    }

    /// Returns row `index` for writing.
    #[inline]
    pub fn row_mut(&mut self, index: usize) -> &mut [Fp] {
        &mut self.elements[index * self.column_count..][..self.column_count]
    }

    /// Iterates over the rows.
    pub fn iter_rows(&self) -> impl ExactSizeIterator<Item = &[Fp]> {
        (0..self.row_count).map(|index| self.row(index))
    }

    /// Returns the elements in row-major order.
    pub fn as_slice(&self) -> &[Fp] {
        &self.elements
    }

    /// Returns the elements in row-major order, for writing.
    pub fn as_mut_slice(&mut self) -> &mut [Fp] {
        &mut self.elements
    }

    /// Returns the elements in row-major order.
    pub fn into_vec(self) -> Vec<Fp> {
        self.elements
    }

    /// Returns the transpose.
    pub fn transpose(&self) -> Self {
        // A band of this many source rows fills one cache line of each output row.
        const BAND_ROWS: usize = 16;
        let mut output = Self::zeros(self.column_count, self.row_count);
        for first_row in (0..self.row_count).step_by(BAND_ROWS) {
            let band = &self.elements[first_row * self.column_count..];
            for column in 0..self.column_count {
                for (offset, element) in output.row_mut(column)[first_row..].iter_mut().take(BAND_ROWS).enumerate() {
                    *element = band[offset * self.column_count + column];
                }
            }
        }
        output
    }

    /// Returns `self * right`.
    pub fn multiply(&self, right: &Self) -> Self {
        assert_eq!(self.column_count, right.row_count, "inner dimensions differ");
        let (rows, inner, columns) = (self.row_count, self.column_count, right.column_count);
        let mut output = Self::zeros(rows, columns);
        multiply_matrices(&self.elements, &right.elements, &mut output.elements, rows, inner, columns);
        output
    }

    /// Returns the product with the column vector `vector`.
    pub fn multiply_vector(&self, vector: &[Fp]) -> Vec<Fp> {
        let mut output = vec![Fp::ZERO; self.row_count];
        multiply_matrices(&self.elements, vector, &mut output, self.row_count, self.column_count, 1);
        output
    }
}

impl Index<(usize, usize)> for Matrix {
    type Output = Fp;

    #[inline]
    fn index(&self, (row, column): (usize, usize)) -> &Fp {
        &self.row(row)[column]
    }
}

impl IndexMut<(usize, usize)> for Matrix {
    #[inline]
    fn index_mut(&mut self, (row, column): (usize, usize)) -> &mut Fp {
        &mut self.row_mut(row)[column]
    }
}

impl zeroize::Zeroize for Matrix {
    fn zeroize(&mut self) {
        self.elements.as_mut_slice().zeroize();
    }
}

impl fmt::Debug for Matrix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Matrix({} x {})", self.row_count, self.column_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate_elements;

    #[test]
    fn transpose_swaps_indices() {
        for (rows, columns) in [(0, 3), (3, 0), (1, 1), (17, 5), (40, 33)] {
            let matrix = Matrix::from_vec(rows, columns, generate_elements(1, rows * columns));
            assert_eq!(matrix.transpose(), Matrix::from_fn(columns, rows, |row, column| matrix[(column, row)]));
        }
    }

    #[test]
    fn product_with_an_empty_inner_dimension_is_zero() {
        assert_eq!(Matrix::zeros(2, 0).multiply(&Matrix::zeros(0, 3)), Matrix::zeros(2, 3));
    }
}
