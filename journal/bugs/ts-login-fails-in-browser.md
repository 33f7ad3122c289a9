# In a browser, a node's URL with a name and a password reached nothing

Found by an independent tester (a model).

**How it showed.** A page had a proxy's login in its profile. Chromium blocked every call at its preflight.

**Cause.** The proxy passes the preflight to the node, which did not allow the header `Authorization`.

**Fix.** The node allows it. The explorer still sends no login to other ports, so behind such a proxy it shows only the ledger that served it.

**Test.** `TestAPageMaySendAProxysLogin` in `server`.

**Cost.** None.
