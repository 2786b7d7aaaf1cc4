# A break in TLS fails the next exchange (QH2, open)

2027-01-09

**Found by.** An independent tester, who ran programs of 0.3.0.

**How it shows.** A Go job makes exchanges in TLS with a server that answers and hangs up, and means to call `ConfirmReceived` last. A later `CloseWrite` fails before that.

**Cause.** The first closing message meets a closed server (U14). After a break, no stream ends cleanly until the job has called `AcceptBroken`.

**Why it stays.** Without that rule, a failing job's other servers take parts for wholes. The manual now says to call `AcceptBroken` first.

**Test.** `TestConfirmReceivedExcusesExchangesInTLSWhoseServersHangUp` is expected to fail.
