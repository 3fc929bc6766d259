# Field kernels

## Problem

At 500 servers and 5,000 clients, one server multiplies about 7e9 field elements per round to scan a full window for
polls, and about 1e9 for everything else. Nearly all of it is matrix products modulo 2^31 - 1. The binary must run on
any volunteer's machine, so the instruction set is chosen at run time.

## Measurements

`cargo bench -p qpost-field`, one core of a 32-core AMD EPYC (family 26, 2.6 GHz nominal). Other jobs shared the machine
(load average 10 to 140), so each figure is the fastest sample, with the median in parentheses. Versions ran one after
another, not alternately: differences below 20% are noise. Products are in 1e9 multiplications per second.

| rows x inner x columns | reduce every product, autovectorized | final |
|---|---|---|
| 400 x 175 x 1 | 5.1 (5.0) | 6.0 (5.0) |
| 400 x 175 x 4 | 0.8 (0.8) | 5.8 (5.0) |
| 400 x 175 x 9 | 1.2 (1.2) | 16.1 (15.4) |
| 400 x 175 x 64 | 5.7 (5.5) | 29.5 (28.3) |
| 400 x 175 x 1200 | 6.9 (6.3) | 25.8 (23.3) |
| 75 x 450 x 1 | 9.7 (8.9) | 9.4 (9.3) |
| 75 x 450 x 9 | 1.4 (1.3) | 15.1 (14.6) |
| 75 x 450 x 1200 | 8.0 (5.9) | 25.6 (22.4) |
| 1 x 450 x 1200 | 7.5 (7.0) | 10.3 (9.2) |
| 140 x 5625 x 1124 | 3.8 (3.7) | 25.5 (22.9) |

The final kernel has three paths:

- **Tiles**, for most shapes. Four products fit in a 64-bit sum beside a folded remainder, so 32 multiplications cost
  11 AVX-512 instructions: 4 multiplies, 4 additions and a 3-instruction fold. At 4 vector instructions per cycle the
  roofline is 11.6 multiplications per cycle, or 30e9 per second at the nominal clock. The right operand is packed into
  panels of 16 x 256 elements that stay in the L1 cache.
- **Dot products**, up to 4 columns, where a tile would be mostly padding.
- **No packing**, up to 2 rows, where packing costs as much as the product.

| tile kernel, at 400 x 175 x 1200 | rows per tile | fastest (median) |
|---|---|---|
| AVX-512 | 4 | 24.4 (20.3) |
| AVX-512 | **6** | 25.8 (23.3) |
| AVX-512 | 8 | 22.6 (14.3) |
| AVX2 | 2 | 15.3 (12.2) |
| AVX2 | **3** | 15.5 (10.7) |
| AVX2 | 4 | 15.9 (13.9) |
| portable | 2 | 3.0 (2.0) |

The tile height made no difference beyond noise. Not built: IFMA needs two multiplier instructions per 8 products, which
caps it at 8 per cycle. Signed, centered operands would fold half as often (14% fewer instructions), but need an extra
pass over the left operand. There is no NEON kernel, so ARM servers use the portable one.

## Root finding

Each server factors about 150 polynomials of degree 73 per round, and a client at most one of degree 511.

| version | degree 73 | degree 511 |
|---|---|---|
| Cantor-Zassenhaus with exponent (p - 1) / 2 and long division | 411 (425) us | 5.4 (8.6) ms |
| Exponent (p + 1) / 2 = 2^30 (squarings only), a reduction table, the quadratic formula | 211 (254) us | 5.1 (5.9) ms |

That is about 40 ms per server per round, so the three changes were not measured separately. Unrolling the correlation
kernel by four gained half on 1 x 450 x 1200 (6.7 to 10.3), and nothing measurable here.

## PRF

Keyed BLAKE3 output: 160 ns for a new stream of 2 elements, 220 ns for 24, and 1.8e9 elements per second in bulk. A server
draws a few million elements per round, so a faster cipher would gain nothing that matters.

## A wrong guess

A 400 x 250 interpolation matrix took 410 us. Fusing its passes into one kernel changed nothing (450 us), because the time
was page faults: glibc returns each 400 KB buffer to the kernel. With `MALLOC_TRIM_THRESHOLD_` and
`MALLOC_MMAP_THRESHOLD_` raised, it takes 119 us. An allocator that keeps freed memory should help every step that builds
large temporary matrices.
