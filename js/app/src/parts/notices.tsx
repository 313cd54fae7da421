import { useCell } from "../cell";
import { download } from "../download";
import { fork, lies } from "../lies";
import { href, parseRoute, route } from "../route";
import { isRefused } from "../staff/outbox";
import { kept } from "../staff/store";
import { moved, successor, trusted } from "../trust";
import { count } from "../words";
import { Icon } from "./icon";

export function Notices() {
  const [caught, evidence, next] = [useCell(lies), useCell(fork)?.evidence, useCell(successor)];
  const [hasMoved, { path }] = [useCell(moved), useCell(route)];
  const refused = useCell(kept)?.slips.filter(isRefused).length ?? 0;
  return (
    <>
      <div role="alert" class="alerts">
        {evidence && (
          <div class="notice bad">
            <Icon name="warning" />
            <div>
              <b>This network's servers have signed two different ledgers.</b>
              <p>
                This phone will accept nothing more from them. Anyone can check the evidence with{" "}
                <code>troth verify</code>.
              </p>
              <button type="button" onClick={() => download("openhand.fork", new Blob([evidence]))}>
                Save the evidence
              </button>
            </div>
          </div>
        )}
        {caught.map((lie) => (
          <div class="notice bad" key={lie.server}>
            <Icon name="warning" />
            <div>
              <b>Server {lie.server} lied, and this phone caught it.</b>
              <p>
                Its reply was thrown away
                {lie.truthful !== undefined && `, and server ${lie.truthful} proved the answer`}.
              </p>
              <p class="small">
                Server {lie.server} ({trusted.phone.servers[lie.server] ?? "a cache"}) {lie.reason}.
              </p>
            </div>
            <button
              type="button"
              class="bare"
              aria-label={`Dismiss the notice about server ${lie.server}`}
              onClick={() => lies.set(caught.filter((other) => other !== lie))}
            >
              <Icon name="close" />
            </button>
          </div>
        ))}
        {refused > 0 && (
          <div class="notice bad">
            <Icon name="warning" />
            <div>
              <b>{count(refused, "entry was", "entries were")} not saved.</b>
              <p>{path === "/staff" ? "The list below says why." : <a href="#/staff">See why</a>}</p>
            </div>
          </div>
        )}
      </div>
      {hasMoved && path !== "/network" && (
        <p class="notice">
          <Icon name="warning" />
          <span>
            The file that this phone was set up from now gives other addresses for the servers.{" "}
            <a href="#/network">Look at them</a>
          </span>
        </p>
      )}
      {next && (
        <p class="notice">
          <Icon name="warning" />
          <span>
            The file that this phone was set up from now names another network.{" "}
            <a
              href={href(parseRoute("#/"), { network: next.id, from: next.from })}
              onClick={() => successor.set(undefined)}
            >
              Look at it
            </a>
          </span>
        </p>
      )}
    </>
  );
}
