import { useState } from "preact/hooks";
import { LazySaver } from "../views/lazy";
import { Icon } from "./icon";
import type { SaverProps } from "./saver";
import { Sheet } from "./sheet";

export function SaveButton(props: SaverProps) {
  const [open, setOpen] = useState(false);
  return (
    <>
      <button type="button" class="pill" onClick={() => setOpen(true)}>
        <Icon name="save" /> Save
      </button>
      {open && (
        <Sheet title="Save this answer" onClose={() => setOpen(false)}>
          <LazySaver {...props} />
        </Sheet>
      )}
    </>
  );
}
