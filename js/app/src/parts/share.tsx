import { useEffect, useState } from "preact/hooks";
import { drawQr } from "../qr";
import type { Route } from "../route";
import { link } from "../trust";
import { useAction } from "./form";
import { Icon } from "./icon";
import { Sheet } from "./sheet";

export function ShareButton({ view }: { view: Route }) {
  const [open, setOpen] = useState(false);
  return (
    <>
      <button type="button" class="pill" onClick={() => setOpen(true)}>
        <Icon name="share" /> Share
      </button>
      {open && (
        <Sheet title="Share this view" onClose={() => setOpen(false)}>
          <p class="quiet">The link holds no figures. Whoever opens it checks them on their own phone.</p>
          <Shareable view={view} />
        </Sheet>
      )}
    </>
  );
}

/** A view as a QR code and as a link. */
export function Shareable({ view }: { view: Route }) {
  const url = link(view);
  const [code, setCode] = useState<{ size: number; path: string }>();
  // A link that is too long for a code is still a link.
  useEffect(() => void drawQr(url).then(setCode, () => setCode(undefined)), [url]);
  return (
    <div class="stack">
      <svg
        class="qr"
        role="img"
        aria-label="The link as a QR code"
        viewBox={`0 0 ${code?.size ?? 1} ${code?.size ?? 1}`}
      >
        <path d={code?.path} />
      </svg>
      <input readOnly aria-label="Link" value={url} onFocus={(event) => event.currentTarget.select()} />
      <div class="buttons">
        <Copy label="Copy link" text={url} />
        {"share" in navigator && (
          <button type="button" onClick={() => navigator.share({ url }).catch(() => {})}>
            Send…
          </button>
        )}
      </div>
    </div>
  );
}

export function Copy({ label, text }: { label: string; text: string }) {
  const [{ run, problem }, [copied, setCopied]] = [useAction(), useState<string>()];
  const copy = () => navigator.clipboard.writeText(text).then(() => setCopied(text));
  return (
    <>
      <button type="button" aria-live="polite" onClick={() => run(copy)}>
        {copied === text ? "Copied" : label}
      </button>
      {problem}
    </>
  );
}
