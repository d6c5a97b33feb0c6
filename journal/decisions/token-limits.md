# Tokens with prefixes, and the read log

Any writer token could read and replace every record of the cluster, for ever, and nothing recorded who had read what.

## Prefixes

| Question | Options | Choice |
|---|---|---|
| Where to check | In each owner, or once in the node that receives the request | The receiving node. Owners trust peers already. |
| A scan that is wider than the prefix | Filter it, or refuse it | Refuse. A filtered report would look complete. |
| Page tokens | Sign them, or bind them to a token | Neither. The range is checked on every page, and a position outside it was already refused. |
| Another token's outcome | Store the token with each outcome, or filter the reply | Filter conflicts and sums, and replace the error of a failed add, which names a key. Storing the token would break a resend after a token is rotated. Ids stay shared, so a token can still use up another's id. |
| New methods | Allowed or refused by default | Refused to a token with prefixes until the route says that it checks them. |

Expiry uses each node's wall clock. A clock that is wrong by an hour moves the expiry by an hour on that node; revocation does not depend on clocks.

## Read log

A line is appended before the reply leaves, so a killed process has disclosed nothing unlogged. An asynchronous logger would save one hop to a worker thread, and lose its queue
in a crash or drop lines when full. A sync for each read would put the system disk on every look-up, so a power loss can still drop lines. The log is off by default, because a node that cannot write it refuses reads.
