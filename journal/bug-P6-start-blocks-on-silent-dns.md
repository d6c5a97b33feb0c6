# Start blocks on silent dns

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/deployment/start-blocks-on-silent-dns.py`. No fix has been merged.

**O28** ("On SIGTERM or SIGINT a node exits 0 within 3 s").

Steps: the addresses are DNS names, and both name servers are silent. Restart a node, and send SIGTERM 1 s later.

Got: exit code 0 after 39 s.
Expected: within 3 s.

Repeated: seen once, in an exploratory script with the same steps. This script has run only with `--control` (the name servers answer), which passes.

Cause, by reading: `TcpListener::listen` calls `HostCache::wait_for_addresses`, which waits for the lookup although the file `hosts` has the address: about 20 s for each of the two names. The SIGTERM handler is installed by then, but runs only on the event loop, which has not started. A restart without DNS is delayed as long.
