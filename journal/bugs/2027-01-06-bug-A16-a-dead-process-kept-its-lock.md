---
state: fixed
---

# A16: in Node, a killed process locked the storage for good

**How it showed.** An independent tester of the clients ended a script while it held its storage's lock. Every later run with a `timeoutMs` of 4,000 failed, because the home was locked.

**The cause.** A lock is broken after 5 s, but each process counted those from when it first saw the lock.

**The fix.** The count now starts when the lock was taken, by the file system's dates. If a clock jumps, a lock may be broken early. That is safe, since its holder's update then fails.

**The test.** `the lock of a process that died long ago` in `js/troth/test/remembering.test.ts`. The fix costs a process that finds the lock taken two more calls to the file system.

**Review.** An independent tester ended scripts until one left its lock behind. The next five runs with a `timeoutMs` of 4,000 all got their answers.
