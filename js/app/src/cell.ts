import { useLayoutEffect, useState } from "preact/hooks";

/** A value that lives outside any view, and redraws those that use it. */
export class Cell<T> extends EventTarget {
  constructor(public value: T) {
    super();
  }

  set(value: T) {
    this.value = value;
    this.dispatchEvent(new Event("change"));
  }
}

export function useCell<T>(cell: Cell<T>): T {
  const [, redraw] = useState({});
  useLayoutEffect(() => {
    const changed = () => redraw({});
    cell.addEventListener("change", changed);
    return () => cell.removeEventListener("change", changed);
  }, [cell]);
  return cell.value;
}
