// The credentials in servers' URLs, as in `https://USER:PASSWORD@HOST`. The phone is never given them, so it cannot
// show or store them. They are added to each call for the address that had them.

import { unescape as percentDecoded } from "node:querystring";

const WITH_CREDENTIALS = /^(https?:\/\/)([^/?#]*)@(.*)$/;

export class Credentials {
  /** The header for each URL's calls. */
  readonly #headers = new Map<string, string>();

  /** Returns the URL without its credentials, and keeps those. A URL of any other form is left for the phone to refuse. */
  takeFrom(url: string): string {
    const [, scheme, pair = "", rest = ""] = WITH_CREDENTIALS.exec(url) ?? [];
    const isSound = /^https?:/.test(url) && URL.canParse(url);
    if (!scheme) return typeof url === "string" && !isSound ? url.replace(/.*@/, "...@") : url;
    const decoded = percentDecoded(pair.includes(":") ? pair : `${pair}:`);
    this.#headers.set(scheme + rest.replace(/\/+$/, ""), `Basic ${Buffer.from(decoded).toString("base64")}`);
    return scheme + rest;
  }

  /** The same for the servers and caches of a network's file. */
  takeFromFile(file: object): object {
    const { servers, caches }: { servers?: unknown; caches?: unknown } = file ?? {};
    const bare = (list: unknown) =>
      Array.isArray(list) ? list.map((place) => ({ ...place, url: this.takeFrom(place?.url) })) : list;
    return { ...file, servers: bare(servers), ...(caches ? { caches: bare(caches) } : {}) };
  }

  addedTo(fetch: typeof globalThis.fetch): typeof globalThis.fetch {
    if (!this.#headers.size) return fetch;
    return (url, init) => {
      const [, authorization] = [...this.#headers].find(([base]) => String(url).startsWith(`${base}/v1/`)) ?? [];
      return fetch(url, authorization ? { ...init, headers: { ...init?.headers, authorization } } : init);
    };
  }
}
