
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
