# `export` failed with a token limited to `report`

Model-written. Found by a model that tested the clients.

**How it showed.** The documented token for reports got `permission_denied`.

**Cause.** `import`, `export`, and `backup follow`, `restore` and `undo` always asked for `batch`.

**Fix.** Without `--priority`, they call `GetRoutes` at `batch` first, and use `report` if that is refused. This also works with older nodes.

**Tests.** `test_default_priority_is_within_the_limit_of_the_token`.

**Cost.** One more request per command.
