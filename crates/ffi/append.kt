
/**
 * Kotlin throws away the value of a coroutine that is cancelled just as it ends, and tells nobody.
 * So if the caller, or any coroutine around it, is cancelled soon after an outcome was returned, the write is outstanding again.
 */
@OptIn(DelicateCoroutinesApi::class, kotlinx.coroutines.ExperimentalCoroutinesApi::class)
private suspend fun Outcome.unlessDropped(keepOutstanding: (kotlin.String) -> Unit): Outcome {
    val id = when (this) {
        is Outcome.Committed -> id
        is Outcome.Aborted -> id
        is Outcome.Rejected -> id
        is Outcome.Expired -> id
        is Outcome.Unknown -> return this
    }
    val watches = generateSequence(kotlin.coroutines.coroutineContext[Job]) { it.parent }.toList().map { job ->
        job.invokeOnCompletion { cause -> if (cause != null) runCatching { keepOutstanding(id) } }
    }
    GlobalScope.launch {
        kotlinx.coroutines.delay(5000)
        watches.forEach { it.dispose() }
    }
    return this
}
