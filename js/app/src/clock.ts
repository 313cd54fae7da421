let [steady, wall, total] = [performance.now(), Date.now(), 0];

/**
 * Milliseconds since the app started, never too few. The steady clock stops in sleep and the wall clock can be set
 * back, so each step counts whichever has moved further.
 */
export function elapsedMs(): number {
  const [steadyNow, wallNow] = [performance.now(), Date.now()];
  total += Math.max(steadyNow - steady, Math.abs(wallNow - wall));
  [steady, wall] = [steadyNow, wallNow];
  return total;
}
