/** The page's policy lets no plain string name a script. This admits the service worker, and the verifier's worker. */
export function allowOwnWorkers() {
  type Rules = { createScriptURL(url: string): string | null };
  const { trustedTypes } = window as { trustedTypes?: { createPolicy(name: string, rules: Rules): unknown } };
  const folder = new URL(".", location.href).href;
  const isOwn = (url: string) => url.startsWith(folder) && /^assets\/worker-[\w-]+\.js$/.test(url.slice(folder.length));
  trustedTypes?.createPolicy("default", { createScriptURL: (url) => (url === "worker.js" || isOwn(url) ? url : null) });
}
