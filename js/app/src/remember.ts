/** Stores what the app can do without. localStorage may be full, even of another app's data. */
export function remember(name: string, text: string) {
  try {
    localStorage.setItem(name, text);
  } catch {}
}
