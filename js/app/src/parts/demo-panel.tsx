import { useState } from "preact/hooks";
import { useCell } from "../cell";
import { liar, setLie } from "../demo";
import { useAction } from "./form";
import { Sheet } from "./sheet";

/** The demo's lies that a reader can catch in the act. Its other liars only stall, or tamper with writes. */
const LIES: Record<string, [string, string]> = {
  omitting: ["Hide a row", "Every hash in its proof still matches"],
  altering: ["Alter a row", "It changes a single bit"],
  another: ["Answer another question", "A true proof, but of the fund next door"],
};

export function DemoPanel() {
  const [now, [open, setOpen], { run, problem }] = [useCell(liar), useState(false), useAction()];
  if (!now) return null;
  const choose = (lie: string | null) =>
    run(async () => {
      await setLie(now, lie);
      setOpen(false);
    });
  return (
    <>
      <button type="button" class={now.lie ? "pill demo lying" : "pill demo"} onClick={() => setOpen(true)}>
        {now.lie ? `Server ${now.server} is lying` : "Make a server lie"}
      </button>
      {open && (
        <Sheet title={`Make server ${now.server} lie`} onClose={() => setOpen(false)}>
          <div class="stack">
            <p class="quiet">
              This is a demo, so you may choose a lie. This phone then asks that server first, and checks its reply like
              any other.
            </p>
            {Object.entries(LIES)
              .filter(([lie]) => now.lies.includes(lie))
              .map(([lie, [label, detail]]) => (
                <button type="button" key={lie} class="option" onClick={() => choose(lie)}>
                  <b>{label}</b>
                  <span>{detail}</span>
                </button>
              ))}
            {now.lie && (
              <button type="button" onClick={() => choose(null)}>
                Let it tell the truth again
              </button>
            )}
            {problem}
          </div>
        </Sheet>
      )}
    </>
  );
}
