// Updates the status page in place, so that the reader keeps the scroll position and the selection.

const REFRESH_MILLIS = 2000;
const TIMEOUT_MILLIS = 5000;

/**
 * Makes `current` equal to `next`. Of an element with `data-keyed`, the children are matched by their `id`.
 * @param {Element} current
 * @param {Element} next
 */
function updateElement(current, next) {
  if (current.isEqualNode(next)) return;
  current.setAttribute("class", next.getAttribute("class") ?? "");
  if (!next.hasAttribute("class")) current.removeAttribute("class");
  if (!next.hasAttribute("data-keyed")) return current.replaceChildren(...next.childNodes);
  const nextIds = new Set([...next.children].map(({ id }) => id));
  for (const child of [...current.children]) if (!nextIds.has(child.id)) child.remove();
  [...next.children].forEach((child, index) => {
    const existing = current.children[index];
    if (existing?.id === child.id) return updateElement(existing, child);
    document.getElementById(child.id)?.remove();
    current.insertBefore(child, existing ?? null);
  });
}

/**
 * Updates `main`. If its start is above the window, scrolls so that most visible rows stay where they are.
 * @param {Element} main
 * @param {Element} next
 */
function updateMain(main, next) {
  const rows = [...main.querySelectorAll("tbody tr")].map((row) => ({ id: row.id, top: row.getBoundingClientRect().top }));
  const visibleRows = rows.filter(({ top }) => scrollY > 0 && top >= 0 && top < innerHeight);
  updateElement(main, next);
  const offsets = visibleRows.map(({ id, top }) => (document.getElementById(id)?.getBoundingClientRect().top ?? top) - top);
  scrollBy(0, offsets.sort((left, right) => left - right)[Math.floor(offsets.length / 2)] ?? 0);
}

async function refreshPage() {
  const next = await fetch(location.pathname, { signal: AbortSignal.timeout(TIMEOUT_MILLIS) })
    .then(async (response) => new DOMParser().parseFromString(await response.text(), "text/html"))
    .catch(() => undefined);
  const [main, nextMain] = [document.querySelector("main"), next?.querySelector("main")];
  if (main && nextMain) updateMain(main, nextMain);
  document.body.classList.toggle("stale", !nextMain);
  document.title = next && nextMain ? next.title : "Out of date: qpost network status";
  setTimeout(refreshPage, REFRESH_MILLIS);
}

setTimeout(refreshPage, REFRESH_MILLIS);
