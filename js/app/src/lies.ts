import { type Failure, TrothError, type Warrant } from "troth";
import { Cell } from "./cell";
import { keepHintFresh } from "./hints";
import { reconnect } from "./trust";

export interface Lie extends Failure {
  /** The server that then proved the answer, if one did. */
  truthful?: number;
}

/** The last lie of each server that told one. They stay until dismissed, however often a view is checked again. */
export const lies = new Cell<Lie[]>([]);

/** Set once the servers are proven to have signed two histories. The phone then accepts nothing more. */
export const fork = new Cell<TrothError | undefined>(undefined);

/** Every call to the servers goes through this, so that no lie is caught in silence. */
export async function witness<T extends object>(call: Promise<T>): Promise<T> {
  try {
    const result = await keepHintFresh(call);
    const { warrant, lastKnown, error } = result as { warrant?: Warrant; lastKnown?: object; error?: TrothError };
    note(warrant ?? lastKnown ?? error);
    return result;
  } catch (error) {
    note(error);
    throw error;
  }
}

/** Takes a warrant, a page, or whatever was thrown. */
export function note(ending: unknown) {
  if (ending instanceof TrothError && ending.kind === "fork") fork.set(ending);
  if (ending instanceof TrothError && ending.kind === "unsupported") reconnect();
  const { failures = [], server: truthful } = (ending ?? {}) as Partial<Warrant>;
  for (const lie of failures.filter(({ lied }) => lied)) {
    lies.set([...lies.value.filter(({ server }) => server !== lie.server), { ...lie, truthful }]);
  }
}
