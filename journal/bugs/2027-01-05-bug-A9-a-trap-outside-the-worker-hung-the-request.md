---
state: fixed
---

# A9: A trap outside the worker hung the request

**How it showed.** On a page with no worker, a query that ran out of memory never ended, and the trapped core went on giving answers.

**Cause.** The core runs in microtasks, so its trap reached no caller, and took the request's timer with it.

**Fix.** Every export of the wasm module is wrapped (`js/troth/src/trap.ts`). After a trap or a stack overflow the core is never entered again, nothing that it returned is stored,
and all requests fail as `unsupported`. In the worker the same guard ends the worker, also for a trap in a synchronous call, which used to pass as an ordinary error.

**Tests.** The two with "runs out of memory" in `js/troth/test/worker.test.ts` and `remembering.test.ts`.

**Cost.** The clients of a core that has trapped stay failed, and the program must connect again. The build changes two lines of wasm-bindgen's output, and fails if it cannot find them.

**Rejected.** Listening for the page's `error` event would not work in Node, nor for a trap that a storage catches.

**Review.** An independent review ran two queries and a write at once in Node, under 14 caps on memory. Every call ended, as `unsupported` or truly, and every process exited.
Deeply nested SQL is refused before it can overflow the stack.

**Connecting again.** At first a core on the calling thread could not be replaced, because the generated script keeps its one instance in variables of the module. The build now puts that script in a function,
and `connect` makes a new instance once the last has trapped. The test is "a process whose core has run out of memory can connect again".

**Review.** An independent tester of that change made the core trap 101 times in one Node process, each time with three writes under way on two clients. Every `connect` worked, and memory stayed at about 100 MB.
No write that threw was applied, and the new client settled each unknown one exactly once. Browsers were not run.
