// Whether the user can see the conversation. A browser need not report a covered window as hidden.

/** The events that only a user at the page causes. */
const INPUT_EVENTS = ["keydown", "pointerdown", "pointermove", "wheel"];

/** Returns whether the page has the focus, and neither a dialog nor a concealment covers its messages. */
export const isConversationVisible = () =>
  !document.hidden && document.hasFocus() && !document.querySelector("dialog[open], #app[data-is-concealed]");

/** @param {() => void} listener It runs before the page reacts to the input. */
export function listenToInput(listener) {
  for (const type of INPUT_EVENTS) {
    window.addEventListener(type, (event) => event.isTrusted && listener(), { capture: true, passive: true });
  }
}
