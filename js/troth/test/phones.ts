import { mkdtempSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { connect, importKey, memoryStorage, type Options } from "troth";

const DIR = process.env.WORLD_DIR ?? "";
const read = (name: string) => readFileSync(join(DIR, "net", name), "utf8");
const urls = (name: string): string[] => JSON.parse(read(name)).servers.map(({ url }: { url: string }) => url);

export const NETWORK_FILE = join(DIR, "net/network.json");
export const NETWORK = read("network.json");
export const HONEST = urls("network.json");
export const [OMITTING = "", ALTERING = "", ENDLESS = "", SILENT = ""] = urls("liars.json");

export const phone = (options: Options = {}) => connect(NETWORK, { storage: memoryStorage(), ...options });
export const charity = (member = 0) => importKey(read(`keys/charity-${member}.key`));
export const folder = () => mkdtempSync(join(DIR, "folder-"));
