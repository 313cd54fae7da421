// Every payment over 1,000 from fund 7 last March. This has never been compiled: see docs/sdks.md.
// It is built in one module with the generated Troth.swift, so it imports nothing of Troth.

import Foundation

let payments = """
    SELECT id, at, amount, memo FROM entries
    WHERE fund = $1 AND kind = 'payment' AND amount > $2 AND month(at) = $3 ORDER BY at
    """

func note(_ line: String) {
    FileHandle.standardError.write(Data("\(line)\n".utf8))
}

let arguments = CommandLine.arguments
guard arguments.count == 3 else {
    note("usage: audit NETWORK_JSON HOME_FOLDER")
    exit(1)
}

do {
    let network = try String(contentsOfFile: arguments[1], encoding: .utf8)
    let phone = try await connect(network: network, home: arguments[2])
    let march = try Date("2026-03-01T00:00:00Z", strategy: .iso8601)
    let parameters: [Value] = [.integer(value: 7), .integer(value: 100_000), .time(value: march)]
    let answer = try await phone.query(sql: payments, parameters: parameters)

    for row in answer.rows {
        guard case let (.integer(entry), .time(at), .integer(cents), .text(memo)) = (row[0], row[1], row[2], row[3])
        else { fatalError("these are not Openhand's tables") }
        print(entry, at.ISO8601Format(), cents, memo, separator: "\t")
    }
    for failure in answer.warrant.failures { note("server \(failure.server) \(failure.reason)") }
    note("\(answer.rows.count) rows, complete at height \(answer.warrant.asOf)")
} catch {
    note("no answer: \(error)")
    exit(1)
}
