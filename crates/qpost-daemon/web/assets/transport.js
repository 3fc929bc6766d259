// How a request reaches the client. The build of qpost-browser replaces this file.

/**
 * Under the page's no-referrer policy, a browser may send `Origin: null`, which the daemon refuses.
 * @param {string} path
 * @param {{method: string, headers: Record<string, string>, body: string | undefined}} options
 */
export const fetchFromClient = (path, options) => fetch(path, { ...options, referrerPolicy: "same-origin" });
