import { render } from "preact";
import { App } from "./app";
import { allowOwnWorkers, trouble } from "./from-app";
import { start } from "./network";
import { findUnsettled } from "./writing";

const root = document.getElementById("app") as HTMLElement;
const say = (text: string) =>
  render(
    <p class="loading" role="status">
      <b>Troth console</b> {text}
    </p>,
    root,
  );

allowOwnWorkers();
if (window.top !== window) {
  // Another site could lay its own page over a button that signs, and a static host may not forbid that.
  say("It does not run inside another page. Open it in a tab of its own.");
} else {
  say("Loading the verifier…");
  start().then(
    () => {
      render(<App />, root);
      findUnsettled();
    },
    (error) => say(trouble(error)),
  );
}
