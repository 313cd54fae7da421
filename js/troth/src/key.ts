import { cause, TrothError } from "./error.js";
import { fromHex, toHex } from "./hex.js";

/** WebCrypto holds its secret, which no script can read out. IndexedDB can store it as it is. */
export interface Key {
  /** In hex, as `GRANT KEY` takes it. */
  publicKey: string;
  secret: CryptoKey;
}

const ED25519 = "Ed25519";
/** All that PKCS #8 puts before the 32 bytes of an Ed25519 key. */
const WRAPPING = "302e020100300506032b657004220420";

export function generateKey(): Promise<Key> {
  return ifSupported(async () => {
    const pair = (await crypto.subtle.generateKey(ED25519, false, ["sign"])) as CryptoKeyPair;
    const publicKey = toHex(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey)));
    return { publicKey, secret: pair.privateKey };
  });
}

/** From the text of a file that `troth key new` or a founding wrote. */
export async function importKey(text: string): Promise<Key> {
  if (!/^[0-9a-f]{64}$/i.test(text.trim())) throw new TrothError("invalid", "a key's file holds 64 hex digits");
  const wrapped = fromHex(WRAPPING + text.trim());
  const load = (extractable: boolean) => crypto.subtle.importKey("pkcs8", wrapped, ED25519, extractable, ["sign"]);
  return ifSupported(async () => {
    // Only so does WebCrypto tell the public key of a secret one.
    const { x = "" } = await crypto.subtle.exportKey("jwk", await load(true));
    const bytes = Uint8Array.from(atob(x.replaceAll("-", "+").replaceAll("_", "/")), (letter) => letter.charCodeAt(0));
    return { publicKey: toHex(bytes), secret: await load(false) };
  });
}

/** In hex, as `GRANT KEY` takes it after `WITH PROOF`. It serves only this member of this network: see `phone.network`. */
export async function provePossession(key: Key, network: string, member: bigint): Promise<string> {
  if (!/^[0-9a-f]{64}$/i.test(network)) throw new TrothError("invalid", "a network's id is 64 hex digits");
  if (BigInt.asIntN(64, member) !== member) throw new TrothError("invalid", "a member's number has at most 64 bits");
  const number = new Uint8Array(8);
  new DataView(number.buffer).setBigInt64(0, member, true);
  const domain = new TextEncoder().encode("troth key possession ");
  const message = Uint8Array.of(...domain, ...fromHex(network), ...number, ...fromHex(key.publicKey));
  return toHex(new Uint8Array(await signWith(key, message)));
}

export function signWith({ secret }: Key, message: Uint8Array<ArrayBuffer>): Promise<ArrayBuffer> {
  return crypto.subtle.sign(ED25519, secret, message);
}

async function ifSupported(make: () => Promise<Key>): Promise<Key> {
  try {
    return await make();
  } catch (error) {
    throw new TrothError("unsupported", `signing needs Ed25519 in WebCrypto, and a page from HTTPS: ${cause(error)}`);
  }
}
