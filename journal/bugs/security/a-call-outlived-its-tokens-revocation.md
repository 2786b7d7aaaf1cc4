# A call outlived its token's revocation (X83)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A thief sent the headers of a call, and its body once his token had been revoked. He got a working ticket, or a new administrator's token. With 50 calls queued, he made 49 tokens after the revocation had been answered, which `token list` had not shown.

**Cause.** A token was checked only when the headers came. The body may take 10 s, and changes of the setup wait for each other.

**Fix.** The token is checked again once the body is there, and a third time when an administrator's change has its turn.

**Cost.** A hash and a look-up for each check. The Go client's `Register`, `Seal` and `Wait` arrive whole, and pay nothing.

**Tests.** `TestACallThatIsFinishedAfterItsTokenIsRevokedIsRefused` and `TestARevokedAdministratorsQueuedCallsMakeNoToken` in `internal/coordinator`.
