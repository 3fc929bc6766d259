//! Declares the flags `tokio_unstable`, under which the simulation seeds tokio's own random number generator, and
//! `fuzzing`, which `.ci/fuzz` sets.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(tokio_unstable, fuzzing)");
}
