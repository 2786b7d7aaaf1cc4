# Answers that a tenant did not read filled a follower (X82)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A tenant asked a follower for 1,200 long lists over HTTP/2, and left no room for the answers. The follower grew from 34 to 1,036 MB.

**Cause.** The leader charges an answer until it has left. It left into the follower's window, of up to 1 GiB for each connection, where nothing counted it.

**Fix.** A follower reads the whole answer, and charges it to the caller as the leader does. The same attack now reaches 137 MB.

**Cost.** One more copy of each forwarded answer.

**Tests.** `TestForwardedAnswersThatATenantDoesNotReadAreBounded` in `test/hostile`.
