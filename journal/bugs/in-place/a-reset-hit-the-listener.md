# A reset hit the server's listener

2027-01-08

**Found by.** Clients that share no code with the product, [on six separate machines](../../measurements/a-thousand-hosts-in-place.md).

**How it showed.** Within 140 s, `accept` failed with `EINVAL` in the server of every host. Their ports refused all connections from then on.

**Cause.** A connection that outlasts an injected reset is destroyed with `SOCK_DESTROY`. The request named only addresses, and where no connection has those, the kernel takes the listener on their port.
The agent first checked that the socket had not been seen to end. That is a race at best, and here some ends were never seen. Release 0.2.0 sends the same request.

**Fix.** The agent looks the socket up, checks that it has the peer's port, and destroys it by its cookie. The kernel refuses a cookie that is another socket's.

**Test,** in `internal/agent/inplace/clamp`. `TestDestroyingAConnectionThatHasGoneLeavesItsListener`.
