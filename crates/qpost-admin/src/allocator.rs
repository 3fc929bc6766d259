//! The settings of the system allocator for a server process.

/// Makes all threads allocate from one heap. Call it before the process starts its threads.
///
/// glibc otherwise gives each thread of the blocking pool its own arena, which keeps the memory of the largest scan or
/// repair batch that has run there. A larger dropbox keeps more threads busy at once, so memory would grow with it.
/// See journal/allocator.md.
pub fn limit_allocator_arenas() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code)]
    // SAFETY: `mallopt` takes no pointer, and changes the setting under the allocator's lock.
    unsafe {
        nix::libc::mallopt(nix::libc::M_ARENA_MAX, 1);
    }
}
