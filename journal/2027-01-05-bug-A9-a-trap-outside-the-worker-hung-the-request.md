# A9: A trap outside the worker hung the request

**How it showed.** On a page with no worker, a query that ran out of memory never ended, and the trapped core went on giving answers.

**Cause.** The core runs in microtasks, so its trap reached no caller, and took the request's timer with it.

**Fix.** Every export of the wasm module is wrapped (`js/troth/src/trap.ts`). After a trap or a stack overflow the core is never entered again, nothing that it returned is stored,
and all requests fail as `unsupported`. In the worker the same guard ends the worker, also for a trap in a synchronous call, which used to pass as an ordinary error.

**Tests.** The two with "runs out of memory" in `js/troth/test/worker.test.ts` and `remembering.test.ts`.

**Cost.** A core on the calling thread cannot be replaced, so the page or program must start again. The build changes one line of wasm-bindgen's output, and fails if it cannot find it.

**Rejected.** Listening for the page's `error` event would not work in Node, nor for a trap that a storage catches.

**Review.** An independent review ran two queries and a write at once in Node, under 14 caps on memory. Every call ended, as `unsupported` or truly, and every process exited.
Deeply nested SQL is refused before it can overflow the stack. That the core cannot be replaced is a known issue, with a test that is expected to fail in `remembering.test.ts`.
