// Starts workers under a Content Security Policy that requires Trusted Types.

const policy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("workers", { createScriptURL: String });

/**
 * @param {"supervisor" | "rust-thread" | "volume"} name
 * @param {(cause: string) => void} reportFailure
 */
export function startWorker(name, reportFailure) {
  const url = `/${name}.js`;
  const worker = new Worker(policy?.createScriptURL(url) ?? url, { type: "module" });
  worker.addEventListener("error", (event) => reportFailure(event.message ?? `${url} cannot be loaded`));
  return worker;
}
