# Clients check argument types from their declarations

Model-written.

## Problem

From JavaScript, `scan("north/{c2}/")` returned every record: the string was spread into an object, and the protobuf library ignores unknown fields. So did `{prefx: ...}`.
In Python, `scan(None)` sent a JSON null, which means the empty prefix. One earlier patch had covered `get("key")` alone.

## Options

| Option | Result |
|---|---|
| A test in each method | The next method lacks it. Rejected. |
| typeguard or pydantic | The Python client needs only the standard library, and both accept a `str` as `Sequence[str]`. Rejected. |
| Derive the checks from the declarations | Chosen. Python wraps each public method from its annotations; a test calls every parameter of every method. TypeScript checks every request against its protobuf descriptor in `callMethod`. |

Programs that worked keep working: Python takes any iterable but text for a list, and TypeScript a safe integer for a `bigint`.
