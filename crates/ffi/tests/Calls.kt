// What Kotlin does in its own way: big integers, outcomes, errors and cancellation.

import java.io.File
import java.net.InetAddress
import java.net.ServerSocket
import java.time.Duration
import kotlin.coroutines.*
import kotlinx.coroutines.*
import troth.*

object CancelOnWaking : AbstractCoroutineContextElement(ContinuationInterceptor), ContinuationInterceptor {
    override fun <T> interceptContinuation(continuation: Continuation<T>) = Continuation<T>(continuation.context) {
        continuation.context.cancel()
        Dispatchers.Default.asExecutor().execute { continuation.resumeWith(it) }
    }
}

suspend fun refuses(words: String, call: suspend () -> Any) {
    val error = runCatching { call() }.exceptionOrNull()
    check(error is TrothException.Invalid && words in error.reason) { "expected a refusal with `$words`, and got $error" }
}

suspend fun aTransactionBelongsToOneCoroutine(phone: Phone, key: Key) = coroutineScope {
    val debit = "INSERT INTO samples (id, n) VALUES (-11, -5)"
    val credit = "INSERT INTO samples (id, n) VALUES (-12, 5)"
    suspend fun debited() = phone.begin().also { it.run(debit) }

    val calls = listOf<suspend (Transaction) -> Any>({ it.run(credit) }, { it.sign(key) }, { it.commit(key) })
    for (call in calls) for (start in listOf(CoroutineStart.DEFAULT, CoroutineStart.UNDISPATCHED)) {
        val shared = debited()
        launch(start = start) { refuses("another coroutine") { withContext(Dispatchers.IO) { call(shared) } } }.join()
        refuses("has ended") { shared.commit(key) }
    }

    val delegated = phone.begin()
    async { delegated.run(debit) }.await()
    refuses("another coroutine") { delegated.commit(key) }

    val cutShort = debited()
    withTimeoutOrNull(1000) {
        cutShort.run("UPDATE samples SET s = 'sent' WHERE id = -11")
        delay(60_000)
        cutShort.run(credit)
    }
    refuses("has ended") { cutShort.commit(key) }

    // Blocks that the owner waits for are part of it. This also shows that none of the debits above was stored.
    val whole = phone.begin()
    withContext(Dispatchers.IO) { withTimeout(55_000) { whole.run(debit) } }
    coroutineScope { whole.run(credit) }
    check(withContext(NonCancellable) { whole.commit(key) } is Outcome.Committed)
}

fun main(args: Array<String>): Unit = runBlocking {
    val (network, home, key) = Triple(File(args[0]).readText(), args[1], importKey(File(args[2]).readText()))
    val phone = connect(network, home, Options(timeout = Duration.ofSeconds(55)))

    val invoice = listOf(
        Value.Uuid(java.util.UUID(7, 7)),
        Value.Decimal("-12.50".toBigDecimal()),
        Value.Date(java.time.LocalDate.of(1969, 12, 31)),
        Value.Text("GB "),
        Value.Time(java.time.Instant.parse("2026-03-01T12:00:00.000001Z")),
    )
    check(phone.write(key, "INSERT INTO invoices VALUES (\$1, \$2, \$3, \$4, \$5)", invoice) is Outcome.Committed)
    check(phone.query("SELECT * FROM invoices WHERE id = \$1", invoice.take(1)).rows == listOf(invoice))

    val sum = Long.MAX_VALUE.toBigInteger() * 3.toBigInteger() - 5.toBigInteger()
    val totals = phone.query("SELECT sum(amount), avg(amount) FROM entries WHERE fund = 9").rows
    check(totals == listOf(listOf(Value.Integer(sum), Value.Decimal((Long.MAX_VALUE - 2).toBigDecimal())))) { totals }

    check(phone.query("SELECT * FROM funds").warrant.ageProven)
    check(!phone.query("SELECT * FROM funds AS OF HEIGHT 0").warrant.ageProven) { "no server signed the time for this query" }

    val transaction = phone.begin()
    transaction.run("INSERT INTO samples (id, s) VALUES (-1, $1)", listOf(Value.Text("Kotlin")))
    val outcome = transaction.commit(key)
    check(outcome is Outcome.Committed) { outcome }
    check(phone.query("SELECT s, n FROM samples WHERE id = -1").rows == listOf(listOf(Value.Text("Kotlin"), Value.Null)))

    // Half of a surrogate pair has no UTF-8, so this statement fails before it reaches the library.
    val half = phone.begin()
    half.run("INSERT INTO samples (id) VALUES (-2)")
    check(runCatching { half.run("INSERT INTO samples (id, s) VALUES (-3, $1)", listOf(Value.Text("\uD800"))) }.isFailure)
    check(runCatching { half.commit(key) }.exceptionOrNull() is TrothException.Invalid) { "half of it was committed" }

    aTransactionBelongsToOneCoroutine(phone, key)

    // It is cancelled just as it is woken to take its outcome.
    val signed = phone.sign(key, "INSERT INTO samples (id) VALUES (-4)")
    var told: Outcome? = null
    launch(CancelOnWaking, CoroutineStart.UNDISPATCHED) { told = phone.submit(signed) }.join()
    check(told is Outcome.Committed || signed.id in phone.outstanding()) { "a cancellation lost an outcome" }

    // It is cancelled after the call has returned, but before its value has reached the caller.
    val late = phone.sign(key, "INSERT INTO samples (id) VALUES (-5)")
    launch {
        val caller = coroutineContext.job
        withContext(Dispatchers.IO) { coroutineScope { phone.submit(late) }.also { caller.cancel() } }
        error("the outcome was not dropped")
    }.join()
    check(late.id in phone.outstanding()) { "a late cancellation lost an outcome" }
    check(phone.settle(late.id) is Outcome.Committed && late.id !in phone.outstanding())

    // The same, but the transaction has been closed by then.
    var closed = ""
    launch {
        val caller = coroutineContext.job
        withContext(Dispatchers.IO) {
            phone.begin().use {
                it.run("INSERT INTO samples (id) VALUES (-6)")
                closed = (it.commit(key) as Outcome.Committed).id
            }
            caller.cancel()
        }
    }.join()
    check(closed in phone.outstanding()) { "closing a transaction lost its outcome" }
    check(phone.settle(closed) is Outcome.Committed)

    val stranger = phone.write(generateKey(), "DELETE FROM samples WHERE id = -1")
    check(stranger is Outcome.Unknown && stranger.error is TrothException.UnknownKey) { stranger }
    check(runCatching { phone.query("SELECT nothing FROM funds") }.exceptionOrNull() is TrothException.Invalid)

    val newer = ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))
    kotlin.concurrent.thread(isDaemon = true) {
        val socket = newer.accept()
        socket.getInputStream().read()
        socket.getOutputStream().write("HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n".toByteArray() + 200.toByte())
        runCatching { socket.getInputStream().readAllBytes() }
    }
    val outdated = connect(network, home, Options(servers = listOf("http://127.0.0.1:${newer.localPort}")))
    val refusal = runCatching { outdated.query("SELECT * FROM funds") }.exceptionOrNull()
    check(refusal is TrothException.Refused && "may need an update" in refusal.reason) { "$refusal" }
    check(refusal.failures.single().run { otherVersion && !lied }) { "a newer server was called a liar" }

    val silent = ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))
    val waiting = connect(network, home, Options(servers = listOf("http://127.0.0.1:${silent.localPort}")))
    val query = launch(Dispatchers.Default) { waiting.query("SELECT * FROM funds") }
    val call = silent.accept().getInputStream().apply { read() }
    query.cancelAndJoin()
    // A call that went on would also hang up in the end, but it would then ask again.
    try { call.readAllBytes() } catch (reset: java.net.SocketException) {}
    silent.soTimeout = 2000
    check(query.isCancelled && runCatching { silent.accept() }.isFailure) { "a cancelled query asked again" }
}
