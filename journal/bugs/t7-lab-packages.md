# T7: `cargo test --workspace` failed with `--lib` or `--doc`

**Found by** a model that followed the README.

**Cause.** The lab builds three crates a second time, as packages with `test = false` and no development dependencies. Both options override
that setting.

**Fix.** Those packages enable the feature `lab-package`, with which a crate is empty in a test build. `.ci/run` has both commands.
