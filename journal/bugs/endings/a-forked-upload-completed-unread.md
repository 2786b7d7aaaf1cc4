# ZE3: A block gave its word for a forked process's uploads

2027-01-10

**Found by.** A tester of the clients, in 5 of 5 runs, in place and through tunnels.

**How it showed.** The workers of a forked pool called `c.connect` and uploaded. The server read nothing, and died 9 s later. By then the block had succeeded, and its coflow was `complete`.

**Cause.** Two mistakes met.

- `connect` worked in a forked copy of the block, and added its connection to that copy's list. The parent knew of no connection, so it sealed with `received`.
- The leader believed that once the open connections had rested for 5 s. That is [K205](the-word-overruled-what-hosts-knew.md).

**Fix.** `connect` raises `bad_request` in any process but the block's own. So do `accept_broken` and `confirm_received`, which had changed only the copy, with no sign of that. A child may still use a socket that its parent has connected, since the parent watches that one.

We thought of letting children connect, and telling the parent through a pipe. The parent would then need each child's socket to judge its ending, and a child may outlive the block. The manual had always given a block to one process.

**Test.** `test_a_forked_process_cannot_use_the_block` in python/tests/test_block_endings.py.

**Cost.** A job that connected from forked workers, and happened to work, must use threads or a block in each process.
