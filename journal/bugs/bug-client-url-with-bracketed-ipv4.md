# `init` wrote URLs that Python and TypeScript reject

Model-written. Found by a model that tested the clients.

**How it showed.** With a `client_address` such as `[127.0.0.1]:7001`, neither client could be created.

**Cause.** The address parser accepts brackets around an IPv4 address, and URL parsers do not.

**Fix.** `client.json` and `GetRoutes` omit those brackets. The parser still accepts them, so that existing topologies open. An existing `client.json` must be edited.

**Tests.** `ClientUrlsHaveBracketsOnlyAroundIpv6Addresses`.

**Cost.** None.
