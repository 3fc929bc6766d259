//! Declares the `tokio_unstable` flag, under which the simulation seeds tokio's own random number generator.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(tokio_unstable)");
}
