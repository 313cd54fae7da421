// Key files, as crates/terminal/src/passphrase.rs reads and writes them: 64 hex digits, or those inside a JWE.

import { CompactEncrypt, compactDecrypt, errors } from "jose";
import { importKey, type Key } from "troth";
import { hex } from "../values";

export const PASSPHRASE_LENGTH_MIN = 12;
const [ALGORITHM, ENCRYPTION] = ["PBES2-HS512+A256KW", "A256GCM"] as const;
const ITERATIONS = 1_000_000;
const ITERATIONS_MAX = 10_000_000;
const FILE_BYTES_MAX = 4096;

const bytesOf = (text: string) => new TextEncoder().encode(text);
/** Systems differ in whether an accent is a character of its own. */
const secretOf = (passphrase: string) => bytesOf(passphrase.normalize("NFC"));

export const isEncrypted = (text: string) => text.startsWith("eyJ");
export const newPlainKey = () => hex(crypto.getRandomValues(new Uint8Array(32)));

export async function readKeyFile(file: Blob): Promise<string> {
  if (file.size > FILE_BYTES_MAX) throw new Error("that is far too large to be a key file");
  if (!isSecureContext) throw new Error("a browser signs only on a page from HTTPS, or from this machine");
  return (await file.text()).trim();
}

export function encrypt(plain: string, passphrase: string): Promise<string> {
  return new CompactEncrypt(bytesOf(`${plain}\n`))
    .setProtectedHeader({ alg: ALGORITHM, enc: ENCRYPTION })
    .setKeyManagementParameters({ p2c: ITERATIONS })
    .encrypt(secretOf(passphrase));
}

/** No script can read the secret out of what this returns. */
export async function decrypt(text: string, passphrase: string): Promise<Key> {
  const { plaintext } = await compactDecrypt(text, secretOf(passphrase), {
    keyManagementAlgorithms: [ALGORITHM],
    contentEncryptionAlgorithms: [ENCRYPTION],
    maxPBES2Count: ITERATIONS_MAX,
  }).catch((error) => {
    const isWrong = error instanceof errors.JWEDecryptionFailed;
    throw new Error(isWrong ? "that is not this key's passphrase" : "this is not a key file, or it is damaged");
  });
  return importKey(new TextDecoder().decode(plaintext));
}
