import { render } from "preact";
import { App, Loading } from "./app";
import { firstAnswer } from "./checked";
import { findDemo } from "./demo";
import { ignoreDoubleTaps } from "./double-tap";
import { startFollowing } from "./following";
import { allowOwnWorkers } from "./own-workers";
import { route } from "./route";
import { startSending } from "./staff/outbox";
import { invitationIn, refresh, start, trusted } from "./trust";
import { loadStaffView } from "./views/lazy";

const root = document.getElementById("app") as HTMLElement;
const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

main();

async function main() {
  allowOwnWorkers();
  ignoreDoubleTaps();
  // Without a service worker the wasm comes over the network, which takes long enough to be worth a word.
  if (!navigator.serviceWorker?.controller) render(<Loading />, root);
  let problem: unknown;
  try {
    await start(invitationIn(route.value));
  } catch (error) {
    problem = error;
  }

  if (trusted) startFollowing();
  render(<App problem={problem} />, root);

  // The rest would only take the link and the processor from the first answer.
  await Promise.race([firstAnswer.then(() => pause(500)), pause(3000)]);
  if (trusted) startSending();
  await Promise.allSettled([installWorker(), loadStaffView(), findDemo(), refresh()]);
}

async function installWorker() {
  await navigator.serviceWorker.register("worker.js");
}
