//! Detects panics in spawned tasks, which tokio otherwise reports only to the task's join handle.

use std::cell::Cell;
use std::sync::Once;

thread_local! {
    static FIRST_PANIC: Cell<Option<String>> = const { Cell::new(None) };
}

/// Runs `function`, and returns the message of the first panic on this thread meanwhile.
pub(crate) fn detect_panic(function: impl FnOnce()) -> Option<String> {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            // Fails only while the thread is exiting, when no simulation runs on it.
            let _ = FIRST_PANIC.try_with(|first| first.set(first.take().or_else(|| Some(info.to_string()))));
            previous_hook(info);
        }));
    });
    FIRST_PANIC.take();
    function();
    FIRST_PANIC.take()
}
