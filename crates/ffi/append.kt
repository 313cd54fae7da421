
// Each takes a handle of its own, since the caller may close the object before the outcome is dropped.
private suspend fun Phone.unlessDropped(call: suspend () -> Outcome) =
    watched(Phone(UniffiWithHandle, callWithHandle { it }), Phone::keepOutstanding, call)

private suspend fun Transaction.unlessDropped(call: suspend () -> Outcome) =
    watched(Transaction(UniffiWithHandle, callWithHandle { it }), Transaction::keepOutstanding, call)

/**
 * Kotlin throws away the value of a coroutine that is cancelled just as it ends, and tells nobody.
 * So if the caller, or any coroutine around it, is cancelled soon after an outcome was returned, the write is outstanding again.
 */
@OptIn(DelicateCoroutinesApi::class, kotlinx.coroutines.ExperimentalCoroutinesApi::class)
private suspend fun <T : AutoCloseable> watched(
    keeper: T,
    keepOutstanding: T.(kotlin.String) -> Unit,
    call: suspend () -> Outcome,
): Outcome {
    val outcome = runCatching { call() }.onFailure { keeper.close() }.getOrThrow()
    val id = when (outcome) {
        is Outcome.Committed -> outcome.id
        is Outcome.Aborted -> outcome.id
        is Outcome.Rejected -> outcome.id
        is Outcome.Expired -> outcome.id
        is Outcome.Unknown -> return outcome.also { keeper.close() }
    }
    val watches = generateSequence(kotlin.coroutines.coroutineContext[Job]) { it.parent }.toList().map { job ->
        job.invokeOnCompletion { cause -> if (cause != null) runCatching { keeper.keepOutstanding(id) } }
    }
    GlobalScope.launch {
        kotlinx.coroutines.delay(5000)
        watches.forEach { it.dispose() }
        keeper.close()
    }
    return outcome
}

/**
 * Ties a transaction to the coroutine that first uses it. `begin` does not suspend, so it cannot tell who called it.
 *
 * A coroutine that is cancelled before it starts runs no code, so nothing can notice that its statement is missing.
 * With this guard, a program that spreads a transaction over several coroutines fails on every run instead.
 */
private class TransactionGuard(private val abandon: () -> Unit) {
    private var owner: Any? = null

    /** The blocks, such as that of `withTimeoutOrNull`, in which the owner has used the transaction. */
    private val scopes = mutableSetOf<Job>()

    suspend fun <T> admit(call: suspend () -> T): T =
        try {
            enter(kotlin.coroutines.coroutineContext[Job])
            call()
        } catch (rejection: TrothException.Rejected) {
            // The transaction knows of it, and can go on from a savepoint.
            throw rejection
        } catch (error: Throwable) {
            // Rust never hears of a parameter that Kotlin cannot convert, nor of a cancellation that comes as a call ends.
            // Abandoning fails only if the transaction has been closed, which must not hide this error.
            runCatching(abandon)
            throw error
        }

    @Synchronized
    private fun enter(job: Job?) {
        val jobs = generateSequence(job, ::callerOf).toList()
        // A bare `suspend fun main` has no job.
        val caller = jobs.lastOrNull() ?: Unit
        if (owner == null) owner = caller
        if (owner !== caller) {
            throw TrothException.Invalid(
                "this transaction belongs to another coroutine, and now it cannot commit; call run and commit from one coroutine"
            )
        }
        scopes.addAll(jobs)
        scopes.removeAll { it.isCompleted && !it.isCancelled }
        if (scopes.any { it.isCancelled && it !in jobs }) {
            throw TrothException.Invalid("this transaction has ended: a block that used it failed or was cancelled; begin again")
        }
    }

    /**
     * Returns the job of the code that is waiting for `job`, if that is a block such as `withContext` or `withTimeout`.
     * Such a block is a frame on its caller's stack. A coroutine made by `launch` or `async` is not.
     */
    @OptIn(kotlinx.coroutines.ExperimentalCoroutinesApi::class)
    private fun callerOf(job: Job): Job? {
        if (job !is kotlin.coroutines.jvm.internal.CoroutineStackFrame) return null
        // Under `NonCancellable` the parent is not the caller.
        val caller = job.callerFrame as? kotlin.coroutines.Continuation<*> ?: return job.parent
        return caller.context[Job]
    }
}
