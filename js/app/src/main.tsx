import { render } from "preact";
import { App, Loading } from "./app";
import { firstAnswer } from "./checked";
import { findDemo } from "./demo";
import { firstRequest } from "./head-start";
import { route } from "./route";
import { startSending } from "./staff/outbox";
import { invitationIn, refresh, start, trusted } from "./trust";

const root = document.getElementById("app") as HTMLElement;
const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

main();

async function main() {
  // Without a worker the wasm comes over the network, which takes long enough to be worth a word.
  if (!navigator.serviceWorker?.controller) render(<Loading />, root);
  let problem: unknown;
  try {
    await start(invitationIn(route.value));
  } catch (error) {
    problem = error;
  }

  // Laying out the page takes a slow phone about as long as a round trip, so the first question leaves before it.
  render(<App problem={problem} />, root);
  root.hidden = !!root.querySelector(".stamp");
  await Promise.race([firstRequest, pause(200)]);
  root.hidden = false;

  // The rest would only take the link and the processor from the first answer.
  await Promise.race([firstAnswer.then(() => pause(500)), pause(3000)]);
  if (trusted) startSending();
  await Promise.allSettled([installWorker(), findDemo(), refresh()]);
}

async function installWorker() {
  // The page's policy lets no plain string name a script.
  type Policy = { createScriptURL(url: string): string };
  const { trustedTypes } = window as { trustedTypes?: { createPolicy(name: string, rules: Policy): Policy } };
  const policy = trustedTypes?.createPolicy("worker", { createScriptURL: () => "worker.js" });
  await navigator.serviceWorker.register(policy?.createScriptURL("") ?? "worker.js");
}
