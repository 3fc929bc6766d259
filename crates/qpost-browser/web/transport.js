// How a request reaches the client: through the outer page, which is shell.js. It replaces the daemon's file of this name.

/**
 * @param {string} path
 * @param {{method: string, headers: Record<string, string>, body: string | undefined}} options
 * @returns {Promise<Response>}
 */
export function fetchFromClient(path, options) {
  const { port1, port2 } = new MessageChannel();
  parent.postMessage({ path, ...options }, location.origin, [port2]);
  return new Promise((resolve) => {
    port1.onmessage = ({ data: { body, ...head } }) => {
      port1.close();
      resolve(new Response(body, head));
    };
  });
}
