//! Fuzz targets. A test run gives them seeded mutations, and `.ci/fuzz` the inputs of libFuzzer.

use qpost_runtime::Rng;
use rand::SeedableRng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{TrackingAllocator, mutate_bytes};

/// serde reserves at most 1 MiB for a sequence, whatever its stated length.
const MAX_ALLOCATION_BYTES: usize = 2 << 20;

/// Calls `parse` with `mutation_count` mutations of `seeds`. It returns whether it accepts the input, and must accept
/// every seed. If the test binary has a [`TrackingAllocator`], no allocation may exceed 2 MiB.
///
/// A test calls it once, and its name starts with `fuzz_`. Under `.ci/fuzz`, the call does not return.
pub fn fuzz_parser(seeds: &[impl AsRef<[u8]>], mutation_count: usize, mut parse: impl FnMut(&[u8]) -> bool) {
    let seeds = Vec::from_iter(seeds.iter().map(AsRef::as_ref));
    for (index, seed) in seeds.iter().enumerate() {
        assert!(parse(seed), "the parser refuses seeds[{index}]");
    }
    let mut check_input = |input: &[u8]| {
        TrackingAllocator.take_max_allocation_bytes();
        parse(input);
        let max_bytes = TrackingAllocator.take_max_allocation_bytes();
        assert!(max_bytes <= MAX_ALLOCATION_BYTES, "an input of {} bytes allocates {max_bytes}", input.len());
    };
    #[cfg(fuzzing)]
    libfuzzer::run_driver(&seeds, &mut check_input);
    let mut rng = Rng::seed_from_u64(1);
    for seed in seeds.iter().cycle().take(mutation_count) {
        let mut input = seed.to_vec();
        mutate_bytes(&mut rng, &mut input);
        check_input(&input);
    }
}

/// Like [`fuzz_parser`], but mutates the `postcard` encodings of `seeds`, and calls `check` with each value that decodes.
pub fn fuzz_values<T: Serialize + DeserializeOwned>(seeds: &[T], mutation_count: usize, mut check: impl FnMut(T)) {
    let seeds = Vec::from_iter(seeds.iter().map(|seed| postcard::to_stdvec(seed).expect("the seed is serializable")));
    fuzz_parser(&seeds, mutation_count, |input| postcard::from_bytes(input).map(&mut check).is_ok());
}

#[cfg(fuzzing)]
#[allow(unsafe_code)]
mod libfuzzer {
    use std::cell::Cell;
    use std::ffi::{CString, c_char, c_int};
    use std::{env, fs, ptr};

    type Target<'a> = &'a mut dyn FnMut(&[u8]);
    type Callback = extern "C" fn(*const u8, usize) -> c_int;

    thread_local!(static TARGET: Cell<*mut ()> = const { Cell::new(ptr::null_mut()) });

    unsafe extern "C" {
        fn LLVMFuzzerRunDriver(count: *mut c_int, arguments: *mut *mut *mut c_char, callback: Callback) -> c_int;
    }

    /// A panic aborts the process here, and libFuzzer then saves the input.
    extern "C" fn run_input(input: *const u8, length: usize) -> c_int {
        // SAFETY: libFuzzer passes a buffer of `length` bytes, on the thread on which `run_driver` holds the target.
        unsafe { (*TARGET.get().cast::<Target>())(std::slice::from_raw_parts(input, length)) };
        0
    }

    /// Adds `seeds` to the corpus in `QPOST_FUZZ_DIRECTORY`, runs libFuzzer with `QPOST_FUZZ_OPTIONS`, and exits.
    pub(super) fn run_driver(seeds: &[&[u8]], mut target: Target) {
        let directory = env::var("QPOST_FUZZ_DIRECTORY").expect("QPOST_FUZZ_DIRECTORY is set");
        let corpus = format!("{directory}/corpus");
        fs::create_dir_all(&corpus).expect("the corpus directory is created");
        for (index, seed) in seeds.iter().enumerate() {
            fs::write(format!("{corpus}/seed-{index}"), seed).expect("the seed is written");
        }
        let (options, prefix) =
            (env::var("QPOST_FUZZ_OPTIONS").unwrap_or_default(), format!("-artifact_prefix={directory}/"));
        let arguments = ["fuzz", &corpus, &prefix].into_iter().chain(options.split_whitespace());
        let mut arguments =
            Vec::from_iter(arguments.map(|text| CString::new(text).expect("no option has a NUL").into_raw()));
        TARGET.set((&raw mut target).cast());
        // SAFETY: The count is that of `arguments`, whose strings are never freed.
        let status =
            unsafe { LLVMFuzzerRunDriver(&mut (arguments.len() as c_int), &mut arguments.as_mut_ptr(), run_input) };
        std::process::exit(status);
    }
}
