# The directory kept a retired authority's signature (D21)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** After a replacement of the authority, agents held a directory and a proof of growth that only the old one had signed. No peer would have taken that directory during an outage, and no member that proof.

**Cause.** The directory was signed only when the setup or the leadership changed, and the proof only when the setup did.

**Fix.** A member signs both again within two seconds of `certs sign-with`.

**Cost.** One page to each agent.

**Tests.** `TestWhatAgentsKeepIsSignedAgainByANewAuthority` in `internal/coordinator`.
