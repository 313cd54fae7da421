import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { count, download, Icon, trouble, useCell } from "../from-app";
import { fork, lies } from "../network";
import { settle, UnknownOutcome, unsettled } from "../writing";
import { Action } from "./action";

/** What must be told on every page: forks, lies, and writes whose outcome is not known. */
export function Alerts() {
  const [forked, caught, writes] = [useCell(fork), useCell(lies), useCell(unsettled)];
  const [endings, setEndings] = useState<string[]>([]);
  async function findOut() {
    const ending = ({ height }: { height: bigint }) => `It took effect in block ${height}.`;
    const failure = (error: unknown) =>
      error instanceof UnknownOutcome ? "No outcome is proven yet." : trouble(error);
    setEndings(await Promise.all(writes.map((signed) => settle(signed).then(ending, failure))));
  }
  return (
    <div class="alerts">
      {forked && (
        <Notice isBad>
          <b>The servers have signed two histories, so this page accepts nothing more from them.</b>
          <Action class="link" run={() => download("fork.proof", new Blob([forked.evidence ?? ""]))}>
            Save the evidence for the members
          </Action>
        </Notice>
      )}
      {caught.map((lie) => (
        <Notice key={lie.server} isBad onDismiss={() => lies.set(caught.filter((other) => other !== lie))}>
          <b>Server {lie.server} lied, and this page threw its reply away.</b>
          <span>
            It <bdi>{lie.reason}</bdi>
          </span>
        </Notice>
      ))}
      {writes.length > 0 && (
        <Notice>
          <b>This browser has sent {count(writes.length, "write")} whose outcome is not known.</b>
          <span>Do not repeat {writes.length > 1 ? "them" : "it"} yet.</span>
          <Action class="link" run={findOut}>
            Find out
          </Action>
        </Notice>
      )}
      {endings.length > 0 && <Notice onDismiss={() => setEndings([])}>{endings.join(" ")}</Notice>}
    </div>
  );
}

export function Notice(props: { isBad?: boolean; onDismiss?(): void; children: ComponentChildren }) {
  return (
    <div class={props.isBad ? "notice bad" : "notice"} role="alert">
      <Icon name="warning" />
      <div>{props.children}</div>
      {props.onDismiss && (
        <button type="button" class="bare" aria-label="Dismiss" onClick={props.onDismiss}>
          <Icon name="close" />
        </button>
      )}
    </div>
  );
}
