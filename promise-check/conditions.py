"""Reads and rewrites the condition of a request's first scan, so that a liar can get a true answer to another question."""

import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import wire

AND, OR, NOT, COMPARE, IN, IS_NULL, LIKE = range(7)
LESS, EQUAL = 0, 2
ENTRIES = 4  # the table's number
SINCE, UNTIL, ID, KIND = 0, 1, 2, 5  # the numbers of columns


@dataclass
class Condition:
    tag: int
    parts: list["Condition"] = field(default_factory=list)
    rest: bytes = b""

    def encode(self) -> bytes:
        count = struct.pack("<I", len(self.parts)) * (self.tag in (AND, OR))
        return bytes([self.tag]) + count + b"".join(part.encode() for part in self.parts) + self.rest

    def walk(self) -> Iterator["Condition"]:
        yield self
        for part in self.parts:
            yield from part.walk()


def compare(column: int, comparison: int, value: int) -> Condition:
    return Condition(COMPARE, rest=bytes([column, comparison]) + wire.value(value))


def count_at(data: bytes, at: int) -> int:
    return int.from_bytes(data[at : at + 4], "little")


def skip_value(data: bytes, at: int) -> int:
    return at + 1 + (data[at] if data[at] < 9 else 0 if data[at] == 9 else 4 + count_at(data, at + 1))


def read(data: bytes, at: int) -> tuple[Condition, int]:
    """The condition, and where it ends."""
    tag, parts = data[at], []
    if tag in (AND, OR, NOT):
        count, end = (1, at + 1) if tag == NOT else (count_at(data, at + 1), at + 5)
        for _ in range(count):
            part, end = read(data, end)
            parts.append(part)
        return Condition(tag, parts), end
    if tag == COMPARE:
        end = skip_value(data, at + 3)
    elif tag == IN:
        end = at + 6
        for _ in range(count_at(data, at + 2)):
            end = skip_value(data, end)
    elif tag == IS_NULL:
        end = at + 2
    elif tag == LIKE:
        end = at + 6 + count_at(data, at + 2)
    else:
        raise ValueError(f"a condition with the tag {tag}")
    return Condition(tag, rest=data[at + 1 : end]), end


def first_scan(request: bytes) -> int:
    query = wire.query_start(request)
    return query + 1 + 8 * (request[query] > 0) + 4


def rewritten(request: bytes, change: Callable[[Condition], Condition]) -> bytes:
    start = first_scan(request) + 3
    condition, end = read(request, start)
    return request[:start] + change(condition).encode() + request[end:]
