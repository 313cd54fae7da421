// Every payment over 1,000 from fund 7 last March. See docs/sdks.md.

import java.io.File
import java.time.Instant
import kotlin.system.exitProcess
import kotlinx.coroutines.runBlocking
import troth.*

const val PAYMENTS = """
    SELECT id, at, amount, memo FROM entries
    WHERE fund = $1 AND kind = 'payment' AND amount > $2 AND month(at) = $3 ORDER BY at"""

fun main(args: Array<String>) = runBlocking {
    if (args.size != 2) fail("usage: Audit.kt NETWORK_JSON HOME_FOLDER")
    val march = Value.Time(Instant.parse("2026-03-01T00:00:00Z"))
    val parameters = listOf(Value.Integer(7.toBigInteger()), Value.Integer(100_000.toBigInteger()), march)
    val answer = try {
        connect(File(args[0]).readText(), home = args[1]).use { phone -> phone.query(PAYMENTS, parameters) }
    } catch (error: TrothException) {
        fail("no answer: $error")
    }

    for ((entry, at, cents, memo) in answer.rows) {
        check(entry is Value.Integer && at is Value.Time && cents is Value.Integer && memo is Value.Text)
        println("${entry.value}\t${at.value}\t${cents.value}\t${memo.value}")
    }
    for (failure in answer.warrant.failures) System.err.println("server ${failure.server} ${failure.reason}")
    System.err.println("${answer.rows.size} rows, complete at height ${answer.warrant.asOf}")
}

fun fail(message: String): Nothing {
    System.err.println(message)
    exitProcess(1)
}
