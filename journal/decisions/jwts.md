# Trusting another's tokens

2027-01-05

Status: current

Tokens lasted for ever and had to be handed out by hand, while a company has an issuer already and every pod a service account.

`coreos/go-oidc` checks a JWT. The question was who fetches the keys. Nothing here was measured; the options were weighed on paper.

1. **The library's remote key set.** It fetches inside the call, whenever no key fits. But a coordinator identifies a caller on the connection's reader, before any bound applies, so a slow issuer would stall calls and
   a stranger with forged tokens could flood the issuer. It also keeps a withdrawn key until some token misses.
2. **Exchange a JWT for one of our tokens.** Each login would be an entry in the log, and every client would need a second step.
3. **Kubernetes' TokenReview.** It knows of deleted pods, but puts the API server on the path of every registration.
4. **Keys in the replicated log.** Members would agree, and would have them after a restart. But a key would change only when a leader can reach the issuer and commit.
5. **Each member fetches in the background**, and checks against what it has.

We chose the fifth. A call whose signature fits no key waits for the next fetch, which comes at most every 2 s, so a new key works at its first use and a flood costs the issuer nothing more.
Keys may also be given in a file, which does go into the log, since most Kubernetes clusters do not show theirs to strangers.

The rules are replicated settings and not part of the configuration file, so that members cannot disagree on who is an administrator, and a rule can be withdrawn at once.
