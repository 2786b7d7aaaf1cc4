# A removed host's connection passed for one that never began (T135)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** As in [T134](an-exit-did-not-show-that-a-connection-had-begun.md), but only the server wrote. The entrance died with a byte unread and was removed, and the coflow completed. This was older than A70's fix.

**Cause.** The exit cannot tell whether a client that writes nothing has connected. The leader knew of a connection that was opened, and took it for one that never began.

**Fix.** A removed host will never say which it was. So the coflow fails if such a host's tally has opened more connections than have begun, unless the exits vouch for all that were used, or the host has answered the seal.

**Cost.** A coflow also fails if such a connection really never began.

**Tests.** `TestAPooledConnectionOfARemovedHostFailsItsCoflow` in `internal/agent/tunnel`.
