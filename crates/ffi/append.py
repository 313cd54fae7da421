

# Troth's changes to the code above, which UniFFI generated. scripts/build-bindings appends this file to it.

import asyncio as _asyncio
import functools as _functools
import itertools as _itertools
import os as _os
import threading as _threading
from collections.abc import Callable as _Callable
from collections.abc import Coroutine as _Coroutine
from collections.abc import Sequence as _Sequence

__all__ = [name for name in __all__ if not name.startswith("internal_")]


# Waiting for a call. The library never calls into Python, which would abort an exiting process: see src/python.rs.

_CALLBACK = _UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK(internal_callback_address())
_polls = _itertools.count(1)
_waiting = {}
_waker = None
_waker_lock = _threading.Lock()


def _wake_for_ever():
    while True:
        _wake(_waiting.get(internal_next_woken()))


def _wake(future):
    try:
        if future:
            future.get_loop().call_soon_threadsafe(_uniffi_set_future_result, future, None)
    except RuntimeError:
        pass  # Its loop has been closed.


def _start_waker():
    global _waker
    with _waker_lock:
        if not _waker:
            waker = _threading.Thread(target=_wake_for_ever, name="troth", daemon=True)
            waker.start()
            _waker = waker


async def _uniffi_rust_call_async(rust_future, ffi_poll, ffi_complete, ffi_free, lift, error_converter):
    """Unlike UniFFI's own, this does not yield once the call has ended, so no cancellation can lose its result."""
    poll = 0
    try:
        _refuse_if_forked()
        _start_waker()
        while True:
            poll = next(_polls)
            future = _waiting[poll] = _uniffi_get_event_loop().create_future()
            ffi_poll(rust_future, _CALLBACK, poll)
            if internal_take_ready(poll):
                return lift(_uniffi_rust_call_with_error(error_converter, ffi_complete, rust_future))
            await future
            del _waiting[poll]
            _refuse_if_forked()
    finally:
        _waiting.pop(poll, None)
        if not _is_forked:
            ffi_free(rust_future)
            internal_take_ready(poll)


# Parameters. UniFFI would take the letters of a string, the keys of a dict, or a set in any order.


def _only_lists(check):
    def checked(values):
        if isinstance(values, (str, bytes, bytearray, memoryview)) or not isinstance(values, _Sequence):
            raise TypeError(f"parameters must be a list or a tuple, not {type(values).__name__}")
        check(values)

    return staticmethod(checked)


_UniffiFfiConverterSequenceTypeCell.check_lower = _only_lists(_UniffiFfiConverterSequenceTypeCell.check_lower)


# Forking. The child has none of the library's threads, and any lock that one of them held stays locked.

_is_forked = False


def _refuse_if_forked(*_):
    if _is_forked:
        raise TrothError.Invalid(reason="the library's threads do not survive a fork; start this process with `spawn`")


def _after_fork():
    global _is_forked, _waker_lock
    _waker_lock = _threading.Lock()
    if _waker:
        _is_forked = True
        for shared in Phone, Rest, Subscription, Transaction:
            # Every method begins with the first of these.
            shared._uniffi_clone_handle = _refuse_if_forked
            shared.__del__ = lambda self: None
        # Nothing else would ever end the calls that were under way.
        for future in list(_waiting.values()):
            _wake(future)


if hasattr(_os, "register_at_fork"):
    _os.register_at_fork(after_in_child=_after_fork)


# Subscriptions. UniFFI has no iterators.


async def _next_change(self: Subscription) -> Change:
    while (change := self.take()) is None:
        await self.poll()
    return change


Subscription.__aiter__ = lambda self: self
Subscription.__anext__ = _next_change


# Transactions. A task that is cancelled before it starts runs no code, so nothing can notice that its statement is
# missing. A transaction therefore takes calls only from the task that began it, and a program that spreads one over
# several tasks fails on every run. See journal/2027-01-08-a-transaction-belongs-to-one-task.md.

_Method = _Callable[..., _Coroutine[object, object, object]]

_NOT_THE_OWNER = (
    "this transaction was begun by another task or thread, and now it cannot commit; "
    "call begin, run and commit from one task"
)


def _caller() -> object:
    """Returns the current task, or the current thread if it runs no event loop."""
    try:
        # A callback of the loop has no task, and can be cancelled like one, so it never counts as an owner.
        return _asyncio.current_task() or object()
    except RuntimeError:
        return _threading.current_thread()


async def _refuse_caller() -> object:
    raise TrothError.Invalid(reason=_NOT_THE_OWNER)


def _recording_owner(begin: _Callable[..., Transaction]) -> _Callable[..., Transaction]:
    @_functools.wraps(begin)
    def recording(self: Phone, key: Key | None = None) -> Transaction:
        transaction = begin(self, key)
        transaction._owner = _caller()
        transaction._unfinished = []
        return transaction

    return recording


def _only_for_owner(method: _Method) -> _Method:
    """Checks who makes the call. The owner may have another task await it, as `wait_for` and `shield` do."""

    @_functools.wraps(method)
    def checked(self: Transaction, *args: object, **kwargs: object) -> _Coroutine[object, object, object]:
        if _caller() is not self._owner:
            self.abandon()
            return _refuse_caller()
        return method(self, *args, **kwargs)

    return checked


def _counted(run: _Method) -> _Method:
    """Counts a statement as unfinished from the call until it succeeds or is rejected.

    Rust never hears of one that is cancelled before it starts, is not awaited, or has a parameter of the wrong type.
    """

    @_functools.wraps(run)
    def counted(self: Transaction, *args: object, **kwargs: object) -> _Coroutine[object, object, object]:
        async def statement() -> object:
            try:
                rows = await run(self, *args, **kwargs)
            except TrothError.Rejected:
                self._unfinished.pop()
                raise
            self._unfinished.pop()
            return rows

        self._unfinished.append(None)
        return statement()

    return counted


def _only_if_whole(end: _Method) -> _Method:
    @_functools.wraps(end)
    async def checked(self: Transaction, *args: object, **kwargs: object) -> object:
        # A task that was created and not awaited gets its turn to call `run`, and so to spoil the transaction.
        await _asyncio.sleep(0)
        if self._unfinished:
            self.abandon()
        return await end(self, *args, **kwargs)

    return checked


Phone.begin = _recording_owner(Phone.begin)
Transaction.run = _only_for_owner(_counted(Transaction.run))
Transaction.sign = _only_for_owner(_only_if_whole(Transaction.sign))
Transaction.commit = _only_for_owner(_only_if_whole(Transaction.commit))
