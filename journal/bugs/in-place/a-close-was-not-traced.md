# A close was not traced

2027-01-08

**Found by.** Clients that share no code with the product, [on six separate machines](../../measurements/a-thousand-hosts-in-place.md). All figures are real.

**How it showed.** With no fault, 23 of 974 coflows stayed active although every byte had been read and every socket closed. Such a coflow later fails as abandoned. Each had three new connections.

**Cause.** Only [the programs on TCP's tracepoints](the-end-of-a-socket-went-unseen.md) could tell that a socket had ended. In the stuck slots both FINs had passed and the socket was gone, but neither `on_state` nor `on_destroy` had said so.

We do not know why. Our guess was the kernel's guard against recursion, which does skip `on_state` now and then on one machine: up to 12 times in 35 s. On these machines its counters were all 0.
Without the token bucket before each host, none of 974 stuck. So it seems to take a last segment that a timer delivers. In namespaces on one machine, none of 528 stuck.

**Fix.** The agent looks at each socket once a second anyway. If that is not found and its FIN has been acknowledged, it counts as gone.
A missing socket alone is not enough, since a program can hide one by binding it to another interface, and go on sending. Reads are still taken only from the socket, so this completes no coflow with unread bytes.

Two narrower rules came first.

- We also asked for the peer's FIN. All of 974 fetches then completed, but 16 uploads among 2,200 coflows stuck. An uploader's socket ends before that FIN comes.
- We also took a remnant in `TIME_WAIT` for proof. One of 2,203 stuck. Its connection had the port of an upload that was reset 50 s before, and was reset itself. A reset takes the remnant, and a test showed that the slot then stays.

**Two false completions.** A review detached the programs in turn, under five kinds of ending. These figures are emulated.

- With neither program, a reset left its slot, and the next connection with those addresses inherited it. Its later sequence numbers passed for reads: a coflow with a byte unread was complete, and counted 486,621 bytes for 1,000. Now a SYN or SYN-ACK of the host's own ends a slot that has no socket.
- Without `on_state` alone, a program that wrote behind `TCP_CORK` and then reset its socket lost bytes that no packet had shown. Now `on_destroy` notes them.

Without `on_read` no ending changed.

**What is left.** Such a coflow completes up to a second late. If the end that goes untraced is a reset of a socket that its program has closed, and whose FIN has no ACK, the coflow may still wait for its idle time-out, and the slot stay taken until its addresses are used again.

**Tests,** in `internal/agent/inplace`. `TestACoflowCompletesThoughTheKernelSkipsTheTracepointsOfItsClose`, `TestAnUntracedCloseLeavesNoSlotOnceItsCoflowHasFailed`, `TestALaterConnectionIsNotTakenForOneWhoseResetWentUntraced` and `TestACorkedTailIsLostWithAResetWhoseChangeOfStateGoesUntraced`.
