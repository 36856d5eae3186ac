"""Turns a function of the state into a typed remote call, and into a method of the client."""

import enum
import functools
import inspect
import typing
from collections.abc import Callable, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, overload

from splittune.errors import FrameError
from splittune.files import DECODE_ERRORS
from splittune.ledger.encoding import create_decoder, encode_value
from splittune.ledger.run_state import RunLedger

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class OperationKind(enum.Enum):
    COMMAND = enum.auto()
    """It may change the state. It is safe to repeat after an unknown outcome."""
    QUERY = enum.auto()
    PEEK = enum.auto()
    """A query whose result the leader returns at once, before the log has confirmed it."""
    SCAN = enum.auto()
    """A query that visits every phone, which would stall the leader."""


class Operation(Generic[Parameters, Result]):
    """The function must raise its errors before it records its first event.

    Its first parameter is the `LedgerState`, or the `RunLedger` of the run that the caller names.
    """

    def __init__(
        self, function: Callable[Concatenate[Any, Parameters], Result], kind: OperationKind, is_ordered: bool
    ) -> None:
        self.name = function.__name__
        self.kind = kind
        self.is_ordered = is_ordered
        self._function = function
        self._signature = inspect.signature(function)
        hints = typing.get_type_hints(function)
        self._result_type = hints.pop("return")
        self._arguments_type = tuple[bytes, tuple[*list(hints.values())[1:]]]  # type: ignore[misc]
        self.is_for_run = next(iter(hints.values())) is RunLedger
        self.__doc__ = function.__doc__
        assert self.name not in OPERATIONS
        OPERATIONS[self.name] = self

    def __call__(self, state: Any, /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        return self._function(state, *args, **kwargs)

    @overload
    def __get__(self, client: None, owner: type) -> Self: ...

    @overload
    def __get__(self, client: object, owner: type) -> Callable[Parameters, Result]: ...

    def __get__(self, client: Any, owner: type) -> Any:
        """As a client's attribute, it calls the operation for the client's run."""
        return self if client is None else functools.partial(self._call_through, client)

    def _call_through(self, client: Any, /, *args: Any, **kwargs: Any) -> Result:
        return client.call(self, *self._bind_arguments(*args, **kwargs))

    def _bind_arguments(self, *args: Any, **kwargs: Any) -> tuple[Any, ...]:
        bound = self._signature.bind(None, *args, **kwargs)
        bound.apply_defaults()
        return bound.args[1:]

    def encode_arguments(self, run_id: bytes, args: Sequence[Any]) -> bytes:
        is_complete = len(args) + 1 == len(self._signature.parameters)
        return encode_value((run_id, args if is_complete else self._bind_arguments(*args)))

    def decode_arguments(self, encoded: bytes) -> tuple[bytes, tuple[Any, ...]]:
        """Return the run's ID and the arguments."""
        return self._decode_value(encoded, self._arguments_type)

    def encode_result(self, result: Result) -> bytes:
        return encode_value(result)

    def decode_result(self, encoded: bytes) -> Result:
        return self._decode_value(encoded, self._result_type)

    def _decode_value(self, encoded: bytes, value_type: Any) -> Any:
        try:
            return create_decoder(value_type).decode(encoded)
        except DECODE_ERRORS as error:
            raise FrameError(
                f"a message of the ledger's operation {self.name} is malformed: {error}"
            ) from None


OPERATIONS: dict[str, Operation[..., Any]] = {}
"""By name."""


class _Decorator:
    def __init__(self, kind: OperationKind, *, is_ordered: bool = False) -> None:
        self._kind = kind
        self._is_ordered = is_ordered

    def __call__(
        self, function: Callable[Concatenate[Any, Parameters], Result]
    ) -> Operation[Parameters, Result]:
        return Operation(function, self._kind, self._is_ordered)


command = _Decorator(OperationKind.COMMAND)
ordered_command = _Decorator(OperationKind.COMMAND, is_ordered=True)
"""An operator's command. It returns nothing, and its clients send it through `apply_in_order`."""
query = _Decorator(OperationKind.QUERY)
peek = _Decorator(OperationKind.PEEK)
scan = _Decorator(OperationKind.SCAN)
