// What a worker hands to a manager: the link of the phone's QR code, or the key and the proof that `troth key` prints.

export interface KeyRequest {
  key: string;
  proof: string;
}

/** Nothing but the two runs of hex digits is taken from the text, so its maker chooses neither the name nor the scope. */
export function parseRequest(text: string, network: string, member: bigint): KeyRequest {
  const parameter = (name: string) => new RegExp(`[?&]${name}=(-?\\w+)`).exec(text)?.[1];
  if ((parameter("network") ?? network) !== network) throw new Error("this phone belongs to another network");
  const asked = parameter("charity") ?? `${member}`;
  if (asked !== `${member}`)
    throw new Error(`this phone asks to write for member ${asked}, and you are member ${member}`);

  const runs = new Set(text.toLowerCase().match(/\b[0-9a-f]{64,}\b/g));
  runs.delete(network);
  const [key, proof] = [64, 128].map((length) => [...runs].find((run) => run.length === length));
  if (!key || !proof || runs.size > 2) throw new Error("this does not hold one key and its proof. Copy the whole link");
  return { key, proof };
}
