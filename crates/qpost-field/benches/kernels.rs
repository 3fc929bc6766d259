//! Throughput of the field kernels on the shapes of a 500-server network.

use divan::Bencher;
use divan::counter::ItemsCount;
use qpost_field::{Fp, Matrix, Prf};

const PRODUCT_SHAPES: [(usize, usize, usize); 10] = [
    (400, 175, 1),
    (400, 175, 4),
    (400, 175, 9),
    (400, 175, 64),
    (400, 175, 1200),
    (75, 450, 1),
    (75, 450, 9),
    (75, 450, 1200),
    (1, 450, 1200),
    (140, 5625, 1124),
];

fn main() {
    divan::main();
}

fn generate_elements(count: usize) -> Vec<Fp> {
    Prf::new(&[0; 32], &count.to_le_bytes()).take_elements(count)
}

#[divan::bench(args = PRODUCT_SHAPES, max_time = 1)]
fn multiply_matrices(bencher: Bencher, (rows, inner, columns): (usize, usize, usize)) {
    let (left, right) = (generate_elements(rows * inner), generate_elements(inner * columns));
    let mut output = vec![Fp::ZERO; rows * columns];
    bencher
        .counter(ItemsCount::new(rows * inner * columns))
        .bench_local(|| qpost_field::multiply_matrices(&left, &right, &mut output, rows, inner, columns));
}

#[divan::bench]
fn add_scaled(bencher: Bencher) {
    let (mut output, input) = (generate_elements(1124), generate_elements(1124));
    bencher.counter(input.len()).bench_local(|| qpost_field::add_scaled(&mut output, input[0], &input));
}

#[divan::bench]
fn pack_and_unpack_bytes(bencher: Bencher) {
    let elements = generate_elements(13_464);
    bencher.counter(elements.len()).bench_local(|| qpost_field::pack_bytes(&qpost_field::unpack_bytes(&elements)));
}

#[divan::bench]
fn transpose_matrix(bencher: Bencher) {
    let matrix = Matrix::from_vec(400, 1200, generate_elements(400 * 1200));
    bencher.counter(matrix.as_slice().len()).bench_local(|| matrix.transpose());
}

#[divan::bench]
fn compute_interpolation_matrix(bencher: Bencher) {
    let (from, to) = (generate_elements(250), generate_elements(400));
    bencher.bench_local(|| qpost_field::compute_interpolation_matrix(&from, &to));
}

#[divan::bench(args = [73, 511], max_time = 1)]
fn find_roots(bencher: Bencher, degree: usize) {
    let roots = generate_elements(degree);
    let sums: Vec<Fp> = (1..=degree as u64).map(|order| roots.iter().map(|root| root.pow(order)).sum()).collect();
    bencher.bench_local(|| qpost_field::find_roots_from_power_sums(&sums).expect("the roots are distinct"));
}

#[divan::bench(args = [2, 24, 10_000])]
fn fill_from_new_prf(bencher: Bencher, count: usize) {
    let mut output = vec![Fp::ZERO; count];
    bencher.counter(count).bench_local(|| Prf::new(divan::black_box(&[1; 32]), &[2; 40]).fill(&mut output));
}
