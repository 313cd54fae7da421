import { render } from "preact";
import { App } from "./app";
import { firstAnswer } from "./checked";
import { findDemo } from "./demo";
import { route } from "./route";
import { startSending } from "./staff/outbox";
import { invitationIn, refresh, start, trusted } from "./trust";

start(invitationIn(route.value)).then(() => draw(), draw);

async function draw(problem?: unknown) {
  render(<App problem={problem} />, document.getElementById("app") as HTMLElement);

  // The rest would only take the link and the processor from the first answer.
  await Promise.race([firstAnswer, new Promise((resolve) => setTimeout(resolve, 1500))]);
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
