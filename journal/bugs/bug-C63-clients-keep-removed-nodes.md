# C63: Python and TypeScript clients tried every removed node in a failover

Model-written. Found by a model that tested the clients' connections. C50's fix was incomplete.

**Symptom.** South's 24 nodes had been replaced. When North failed, 7 of 20 running clients committed nothing for 30 to 61 s.

**Cause.** Discovery only appended URLs, and a client tried a site's URLs in order, about one every 2 s.

**Fix.** A client cycles through the URLs that the latest routes list. Any other URL may be an alias or a load balancer, so each cycle includes one of them, at random. Discovery also moves a site's selection off such a URL, unless it has just answered. C62's fix covers the C++ client.

**Tests.** `test_failover_prefers_nodes_that_the_routes_list`, and "failover prefers nodes that the routes list" in TypeScript.

**Cost.** A failover prefers a directly reachable node to a listed load balancer. Each cycle can still spend one attempt on a removed node. Until its first discovery, 10 s after its start, a client tries the listed URLs in order.
