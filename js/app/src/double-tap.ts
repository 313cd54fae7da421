// The first tap of a double tap often changes the screen, so the second lands on a control that nobody has looked at.
// The second tap is dropped here, for the whole app, so that no control has to defend itself.

/** A little more than the 500 ms that systems allow for a double click. */
const WINDOW_MS = 600;
const RADIUS_PX = 40;

/** A control that is meant to be tapped again and again opts out with `data-repeats`. */
export function ignoreDoubleTaps() {
  let lastClick: MouseEvent | undefined;
  let isSecondTap = false;

  // This is decided when the finger comes down, because one tap on a label makes two clicks.
  function onPointerDown({ timeStamp, clientX, clientY }: PointerEvent) {
    isSecondTap =
      !!lastClick &&
      timeStamp - lastClick.timeStamp < WINDOW_MS &&
      Math.hypot(clientX - lastClick.clientX, clientY - lastClick.clientY) < RADIUS_PX;
  }
  function onClick(event: MouseEvent) {
    const isFromKeyboard = event.detail === 0;
    if (isFromKeyboard) return;
    lastClick = event;
    if (!isSecondTap || (event.target as Element).closest("[data-repeats]")) return;
    event.preventDefault();
    event.stopPropagation();
  }
  // Holding Enter is the keyboard's double tap.
  function onKeyDown(event: KeyboardEvent) {
    if (event.repeat && event.key === "Enter") event.preventDefault();
  }
  addEventListener("pointerdown", onPointerDown, { capture: true });
  addEventListener("click", onClick, { capture: true });
  // Two taps with typing between them are no double tap.
  addEventListener("input", () => (lastClick = undefined), { capture: true });
  addEventListener("keydown", onKeyDown, { capture: true });
}
