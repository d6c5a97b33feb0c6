"""Checks arguments against their annotations at run time.

Without it, a str would pass for a sequence of keys, and None for a prefix would select every record.
"""

import dataclasses
import functools
import inspect
import typing
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from types import UnionType
from typing import Any, Literal, TypeVar

Class = TypeVar("Class", bound=type)
# Receives a value and its name, and raises TypeError if the value does not match.
Checker = Callable[[Any, str], None]


def describe_annotation(annotation: object) -> str:
    if typing.get_origin(annotation) in (typing.Union, UnionType):
        return " or ".join(map(describe_annotation, typing.get_args(annotation)))
    if typing.get_origin(annotation) is Literal:
        return " or ".join(map(repr, typing.get_args(annotation)))
    return getattr(annotation, "__name__", str(annotation)).replace("NoneType", "None")


def build_predicate(annotation: object) -> Callable[[object], bool]:
    """Returns a test of a value's own type, which ignores its items and fields."""
    origin: Any = typing.get_origin(annotation) or annotation
    if origin is Any:
        return lambda _: True
    if origin is Literal:
        return lambda value: value in typing.get_args(annotation)
    accepted = (int, float) if origin is float else origin
    # These are instances of `origin` that a caller passes only by mistake.
    refused: Any = {int: bool, float: bool, Iterable: (str, bytes), Sequence: (str, bytes)}.get(origin, ())
    return lambda value: isinstance(value, accepted) and not isinstance(value, refused)


def build_content_checker(annotation: object) -> Checker | None:
    """Returns the check of the items or fields of a value whose own type matches, if it has any."""
    origin = typing.get_origin(annotation)
    if origin in (Iterable, Sequence, list):
        check_item = build_checker(*typing.get_args(annotation))

        def check_items(items: Iterable[object], name: str) -> None:
            for index, item in enumerate(items):
                check_item(item, f"{name}[{index}]")

        return check_items
    if origin in (Mapping, dict):
        check_key, check_value = map(build_checker, typing.get_args(annotation))

        def check_entries(entries: Mapping[object, object], name: str) -> None:
            for key, value in entries.items():
                check_key(key, f"a key of {name}")
                check_value(value, f"{name}[{key!r}]")

        return check_entries
    if dataclasses.is_dataclass(annotation):
        field_checkers = {field: build_checker(hint) for field, hint in typing.get_type_hints(annotation).items()}

        def check_fields(instance: object, name: str) -> None:
            for field, check_field in field_checkers.items():
                check_field(getattr(instance, field), f"{name}.{field}")

        return check_fields
    return None


def build_checker(annotation: object) -> Checker:
    is_union = typing.get_origin(annotation) in (typing.Union, UnionType)
    alternatives = [
        (build_predicate(member), build_content_checker(member))
        for member in (typing.get_args(annotation) if is_union else [annotation])
    ]

    def check_value(value: object, name: str) -> None:
        for is_match, check_content in alternatives:
            if is_match(value):
                if check_content:
                    check_content(value, name)
                return
        raise TypeError(f"{name} has type {type(value).__name__}; expected {describe_annotation(annotation)}")

    return check_value


def wrap_function(function: Callable[..., object]) -> Callable[..., object]:
    names = list(inspect.signature(function).parameters)
    checkers = {name: build_checker(hint) for name, hint in typing.get_type_hints(function).items() if name in names}

    def check_argument(name: str, value: object) -> object:
        # Checking an iterator would consume it.
        checked = list(value) if isinstance(value, Iterator) else value
        if name in checkers:
            checkers[name](checked, name)
        return checked

    @functools.wraps(function)
    def call_checked(*arguments: object, **options: object) -> object:
        # The call itself refuses surplus arguments and unknown names.
        return function(
            *map(check_argument, names, arguments),
            *arguments[len(names) :],
            **{name: check_argument(name, value) for name, value in options.items()},
        )

    return call_checked


def check_argument_types(cls: Class) -> Class:
    """Makes the constructor and each public method of `cls` raise TypeError for an argument of the wrong type."""
    for name, member in list(vars(cls).items()):
        if inspect.isfunction(member) and (name == "__init__" or not name.startswith("_")):
            setattr(cls, name, wrap_function(member))
    return cls
