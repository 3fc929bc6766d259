# Coverage-guided fuzzing

The parsers' tests applied one random mutation to a valid value, with three separate mutators. One mutation rarely changes an enum's
variant into another that still decodes, and a signed value failed at its signature.

## Options

| option | result |
|---|---|
| cargo-fuzz | Not tried: its targets are a separate crate, but the ledger, the consensus pool, the frames and the envelopes are private. |
| bolero | Not tried: its corpus is files, which go stale with each change of a message. |
| libFuzzer's `LLVMFuzzerRunDriver`, called from a test | Chosen. A test builds its seeds from the current types, and has its crate's fixtures. It needs 40 lines, no crate and no nightly compiler. |

libFuzzer needs an instrumented build, so it cannot be the quick test too. One seeded mutator stays for `cargo test`.
