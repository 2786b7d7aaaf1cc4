# Bugs

Each entry says who found one bug, how it showed, what caused it, how it was fixed and which test shows it. The IDs are those of the review that found the bug.

## Endings of connections

- 2027-01-10 [ZE3: A block gave its word for a forked process's uploads](endings/a-forked-upload-completed-unread.md)
- 2027-01-10 [K205: The word overruled what hosts knew](endings/the-word-overruled-what-hosts-knew.md)
- 2027-01-10 [XA1 to XA4, XA8 to XA10: The word still passed unread bytes](endings/the-word-still-passed-unread-bytes.md)
- 2027-01-10 [ZD1: A partition failed coflows that moved](endings/a-partition-failed-coflows-that-moved.md)
- 2027-01-10 [A new caller spoke for an older coflow's unlisted callers](endings/a-new-caller-spoke-for-unlisted-ones.md)
- [A lost upload made a complete coflow (T2, A1, T20)](endings/a-lost-upload-made-a-complete-coflow.md)
- 2027-01-05 [T22: A lost or old disk hid a lost connection](endings/a-lost-disk-hid-a-lost-connection.md)
- 2027-01-05 [A43: A wrong clock hid a lost upload](endings/a-wrong-clock-hid-a-lost-upload.md)
- 2027-01-05 [A44: A wrong clock failed a sound coflow](endings/a-wrong-clock-failed-a-sound-coflow.md)
- 2027-01-05 [T70: A coflow was dated from its admission, though its ticket was older](endings/a-coflow-was-dated-from-its-admission.md)
- [A server answered after its client's close and the seal (T71)](endings/a-server-answered-after-the-seal.md)
- [One caller's word excused another's loss (T72)](endings/one-callers-word-excused-anothers-loss.md)
- [A ledger was trusted without its findings (T100)](endings/a-ledger-was-trusted-without-its-findings.md)
- [A slow commit hid a reboot (T101)](endings/a-slow-commit-hid-a-reboot.md)
- [An agent trusted the ledger at its old place (T102)](endings/an-agent-trusted-the-ledger-at-its-old-place.md)
- [A ledger beside another socket went unseen (R32)](endings/a-ledger-beside-another-socket-went-unseen.md)
- 2027-01-05 [K49: A ledger on another tmpfs passed for the same](endings/a-ledger-on-another-tmpfs-passed-for-the-same.md)
- 2027-01-05 [K50: A read-only ledger passed for current](endings/a-read-only-ledger-passed-for-current.md)
- [A new life's first leader vouched for hosts of the last (T103)](endings/a-new-lifes-leader-vouched-for-old-hosts.md)
- [One caller's word ended another's wait (T104)](endings/one-callers-word-ended-anothers-wait.md)
- [Any user could take the ledger's directory (N50)](endings/any-user-could-take-the-ledgers-directory.md)
- [A setgid directory lost the ledger (N51)](endings/a-setgid-directory-lost-the-ledger.md)
- [Why a reboot still fails coflows (A18)](endings/why-a-reboot-still-fails-coflows.md)
- [A failover forgot how old a ledger was (N52)](endings/a-failover-forgot-how-old-a-ledger-was.md)
- [A failover forgot how old a coflow was (N60)](endings/a-failover-forgot-how-old-a-coflow-was.md)
- [A failover forgot that a host was new (N61)](endings/a-failover-forgot-that-a-host-was-new.md)
- [A restore completed a coflow that had failed (N80)](endings/a-restore-completed-a-failed-coflow.md)
- [A quick reboot undid its host's answer to a seal (N83)](endings/a-quick-reboot-undid-an-answer.md)
- [A paused machine made a coflow seem younger (N84)](endings/a-paused-machine-made-a-coflow-younger.md)
- [A time namespace made a ledger seem older (N85)](endings/a-time-namespace-made-a-ledger-older.md)
- [A paused leader could date a ledger by its own start (N88)](endings/a-paused-leader-dated-a-ledger-by-its-start.md)
- [A deposed leader could date a ledger by its successor's coflow (N89)](endings/a-deposed-leader-dated-its-successors-coflow.md)
- [A leader vouched for a new host that had a past (N90)](endings/a-leader-vouched-for-a-host-with-a-past.md)
- [A leader whose machine was paused took a ledger for older (N100)](endings/a-paused-leader-took-a-ledger-for-older.md)
- [A registration that was applied late dated a ledger (N101)](endings/a-late-registration-dated-a-ledger.md)
- [Drift made a ledger seem older (N102)](endings/drift-made-a-ledger-older.md)
- [Terms piled up for a new host (N104)](endings/terms-piled-up-for-a-new-host.md)
- [A renewed lease hid a reboot (A131)](endings/a-renewed-lease-hid-a-reboot.md)
- [A last word before a planned reboot (N62, open)](endings/a-last-word-before-a-reboot.md)
- 2027-01-05 [most of T45, part of A18: What a reader did went unseen](endings/the-end-of-a-reader-went-unseen.md)
- 2027-01-05 [N40: Nobody could say that a retry was over](endings/nobody-could-say-that-a-retry-was-over.md)
- 2027-01-05 [N41: A slow reader out of sight was abandoned](endings/a-slow-reader-out-of-sight-was-abandoned.md)
- [A failed dial reset a pooled connection that had all its bytes (T23, A17)](endings/a-failed-dial-reset-a-finished-connection.md)
- [One coflow's failure failed the next (T24)](endings/one-coflows-failure-failed-the-next.md)
- [Another user could fail a coflow (T40)](endings/another-user-could-fail-a-coflow.md)
- [A writer of unknown owner was taken for a stranger (T41)](endings/an-unknown-writer-was-taken-for-a-stranger.md)
- [An agent with no capability opened no tunnel (T46)](endings/an-unprivileged-agent-opened-no-tunnel.md)
- [A stopping agent dropped its pools' moves (T42)](endings/a-stopping-agent-dropped-moves.md)
- 2027-01-05 [T21: A move died with its agent](endings/a-move-died-with-its-agent.md)
- 2027-01-05 [A20: An idle port failed its coflow](endings/an-idle-port-failed-its-coflow.md)
- [A cancelled coflow failed the one before it (A40)](endings/a-cancelled-coflow-failed-the-one-before.md)
- [A seal overtook a move that had waited for long (T43)](endings/a-seal-overtook-a-move-that-waited.md)
- [A seal overtook a move to a tenant that was new to the pool (T118)](endings/a-seal-overtook-a-move-to-a-new-tenant.md)
- 2027-01-05 [R33: A copy of a descriptor outlived its socket](endings/a-copy-of-a-descriptor-outlived-its-socket.md)
- 2027-01-05 [T132: A copy from File outlived its connection](endings/a-copy-from-file-outlived-its-connection.md)
- 2027-01-05 [A71: A failed dial came before the park](endings/a-failed-dial-came-before-the-park.md)
- 2027-01-05 [A70: A park died with its agent](endings/a-park-died-with-its-agent.md)
- 2027-01-05 [T133: A binding ended unheard, and its exit died](endings/a-binding-ended-unheard-and-its-exit-died.md)
- 2027-01-05 [A87: A tunnel ended unheard, and its exit died](endings/a-tunnel-ended-unheard-and-its-exit-died.md)
- 2027-01-05 [A86: A blank agent's restart made its records younger](endings/a-blank-agents-restart-made-its-records-younger.md)
- 2027-01-05 [A85: An ended coflow reset a connection that had moved on](endings/an-ended-coflow-reset-a-connection-that-had-moved-on.md)
- 2027-01-05 [T134: An exit's word did not show that a pooled connection had begun](endings/an-exit-did-not-show-that-a-connection-had-begun.md)
- 2027-01-05 [T135: A removed host's connection passed for one that never began](endings/a-removed-hosts-connection-passed-for-unused.md)
- 2027-01-05 [T136: A flood of orders held up all seals](endings/a-flood-of-orders-held-up-all-seals.md)
- 2027-01-05 [T140: A removal passed for an answer to a seal](endings/a-removal-passed-for-an-answer.md)
- 2027-01-05 [T141: A refused connection failed a sound coflow when its host was removed](endings/a-refused-connection-failed-a-coflow-at-a-removal.md)
- 2027-01-05 [T142: Closing thousands of asyncio's sockets took minutes](endings/closing-many-sockets-of-asyncio-took-minutes.md)
- [A new survivor was not given the idle ports (T120)](endings/a-new-survivor-lacked-the-idle-ports.md)
- 2027-01-05 [K51: A new survivor got only some of the idle ports](endings/a-new-survivor-got-only-some-idle-ports.md)
- [A writer that reset its connection was taken for a stranger (T44, T47)](endings/a-reset-writer-was-taken-for-a-stranger.md)
- [One tenant's pool failed every tenant's coflows (T110)](endings/one-tenants-pool-failed-all-coflows.md)
- [A killed survivor was not replaced (T111)](endings/a-killed-survivor-was-not-replaced.md)
- [A stopped survivor hid its agent's death (T112)](endings/a-stopped-survivor-hid-a-death.md)
- [A long line hid the moves behind it (T113)](endings/a-long-line-hid-the-moves-behind-it.md)
- [A move that was refused made a complete coflow (T116)](endings/a-refused-move-made-a-complete-coflow.md)
- [Orders passed a host's bound on coflows (T117)](endings/orders-passed-the-bound-on-coflows.md)
- [One tenant's refused moves hid another's (R30)](endings/one-tenants-refused-moves-hid-anothers.md)
- [The guard of a port never ran as deployed (T114)](endings/a-ports-guard-never-ran-as-deployed.md)
- [A flood defeated the guard of a port (T115)](endings/a-flood-defeated-a-ports-guard.md)
- [A failover forgot that a host had answered a seal (N10)](endings/a-failover-forgot-a-hosts-last-word.md)
- 2027-01-06 [K93: A client wrote on after its server had closed](endings/a-client-wrote-on-after-its-server-had-closed.md)
- 2027-01-06 [D30: A namesake answered a seal for a dead host](endings/a-namesake-answered-for-a-dead-host.md)
- 2027-01-06 [D31: A removal left seals refused or waiting](endings/a-removal-left-seals-refused-or-waiting.md)
- 2027-01-06 [D43: A host that had left the cluster took uploads](endings/a-host-that-had-left-took-uploads.md)
- 2027-01-06 [K99: A client wrote on after its pool had closed](endings/a-client-wrote-on-after-its-pool-had-closed.md)
- 2027-01-06 [D47: An automatic removal passed for an answer](endings/an-automatic-removal-passed-for-an-answer.md)
- 2027-01-06 [T200: An exit vouched for a client that wrote on](endings/an-exit-vouched-for-a-client-that-wrote-on.md)
- 2027-01-06 [T201: A closed socket passed for one with no more bytes](endings/a-closed-socket-passed-for-one-with-no-more-bytes.md)
- 2027-01-06 [T202: A reset met the next request](endings/a-reset-met-the-next-request.md)
- 2027-01-06 [D80: A replacement passed for an answer](endings/a-replacement-passed-for-an-answer.md)
- 2027-01-06 [D81: A restart forgot that a host had left](endings/a-restart-forgot-that-a-host-had-left.md)
- 2027-01-06 [D82: A host that had answered failed a seal](endings/a-host-that-had-answered-failed-a-seal.md)
- 2027-01-06 [D83: A repeated seal conflicted after a replacement](endings/a-repeated-seal-conflicted-after-a-replacement.md)
- 2027-01-06 [D84: A seal waited for the caller on a removed host](endings/a-seal-waited-for-the-caller-on-a-removed-host.md)
- 2027-01-06 [T221: A second caller's word was dropped after a replacement](endings/a-second-callers-word-was-dropped-after-a-replacement.md)
- 2027-01-06 [T222: A failover forgot that a replaced host had answered](endings/a-failover-forgot-that-a-replaced-host-had-answered.md)
- 2027-01-06 [T223: A FIN before a reset passed for a byte](endings/a-fin-before-a-reset-passed-for-a-byte.md)
- 2027-01-06 [T226: A reset met a client's own timer](endings/a-reset-met-a-clients-own-timer.md)
- 2027-01-06 [K100, in part: A write fell between a look and a reset](endings/a-write-fell-between-a-look-and-a-reset.md)
- 2027-01-06 [K151: Closing a large pool outlasted its grace](endings/closing-a-large-pool-outlasted-its-grace.md)
- 2027-01-06 [K152: A last write waited for an ACK](endings/a-last-write-waited-for-an-ack.md)
- 2027-01-06 [K153, in part: A close passed for a last write](endings/a-close-passed-for-a-last-write.md)
- 2027-01-06 [T227, in part: A stop came before a last look](endings/a-stop-came-before-a-last-look.md)
- 2027-01-06 [T205: A closed server left no account](endings/a-closed-server-left-no-account.md)
- 2027-01-09 [M1, Y1: A home took a seal that conflicted](endings/a-home-took-a-seal-that-conflicted.md)
- 2027-01-09 [M2: `delivered` missed whatever used the leader's ticket](endings/delivered-missed-the-leaders-ticket.md)
- 2027-01-09 [M6, O7, O8: A token's end lost a confirmed seal](endings/a-tokens-end-lost-a-confirmed-seal.md)
- 2027-01-09 [M7: A kill emptied a home's record](endings/a-kill-emptied-a-homes-record.md)
- 2027-01-09 [AB2: An old package took a seal for a delivery](endings/an-old-package-took-a-seal-for-a-delivery.md)
- 2027-01-09 [VB13: A new agent took connections after its host's answer](endings/a-new-agent-had-no-fences.md)
- 2027-01-09 [VF1: A restore dropped the fences and kept the answers](endings/a-restore-dropped-fences.md)
- 2027-01-09 [VF2: A stale file of fences passed for whole](endings/a-stale-file-of-fences-passed-for-whole.md)
- 2027-01-09 [VF6: Later seals evicted a fence](endings/later-seals-evicted-a-fence.md)
- 2027-01-09 [VF7: A repeated claim was refused in an outage](endings/a-repeated-claim-was-refused-in-an-outage.md)
- 2027-01-09 [U20: A seal that names no hosts is unverified after any host's restart](endings/a-bystanders-restart-leaves-a-seal-unverified.md)
- 2027-01-09 [VB14: A booted host refuses older tickets in an outage](endings/a-booted-host-refuses-older-tickets-in-an-outage.md)
- 2027-01-09 [A88: A cut-off host refuses tickets after another's removal](endings/a-cut-off-host-refuses-tickets-after-a-removal.md)

## Tunnels and pools

- [A tunnel acknowledged bytes that nobody had read (T1, A5, T27)](tunnels/a-tunnel-acknowledged-unread-bytes.md)
- [A park left bytes behind, and a move gave them to the wrong coflow (T7, A2, A13)](tunnels/a-park-left-bytes-behind.md)
- [A seal overtook a move (T26)](tunnels/a-seal-overtook-a-move.md)
- [A program that wrote and closed at once was refused (T6)](tunnels/a-quick-writer-was-refused.md)
- [A pool said `stale` after the server had had the request (T15)](tunnels/stale-was-said-after-a-request.md)
- [Closing a parked connection did not reset its server (T19)](tunnels/a-parked-server-was-never-reset.md)
- [A keep-alive reset a slow tunnel (T25)](tunnels/a-keep-alive-reset-a-slow-tunnel.md)
- [A pool's unread events filled its agent's memory (X4)](tunnels/unread-events-filled-an-agent.md)
- 2027-01-06 [K90: A tunnel dropped an urgent byte](tunnels/a-tunnel-dropped-an-urgent-byte.md)
- 2027-01-06 [K95: A port closed on a handshake](tunnels/a-port-closed-on-a-handshake.md)
- 2027-01-06 [K96: A closed socket did not outlast its wait](tunnels/a-closed-socket-did-not-outlast-its-wait.md)
- 2027-01-06 [K98: An exit gave up on a busy server](tunnels/an-exit-gave-up-on-a-busy-server.md)
- 2027-01-06 [S45, A150: A parked connection outlived its other end](tunnels/a-parked-connection-outlived-its-other-end.md)
- 2027-01-06 [K113, K120: A repeated dial reached its server twice](tunnels/a-repeated-dial-reached-its-server-twice.md)
- 2027-01-06 [K111: Other sockets held up a port for one connection](tunnels/other-sockets-held-up-a-port-for-one.md)
- 2027-01-06 [T240: A SYN cookie could swallow a stream's first bytes](tunnels/a-syn-cookie-could-swallow-first-bytes.md)
- 2027-01-06 [T190: A forgotten handshake left no trace](tunnels/a-forgotten-handshake-left-no-trace.md)
- 2027-01-06 [K110: A survivor counted a stranger's handshake](tunnels/a-survivor-counted-a-strangers-handshake.md)
- 2027-01-06 [K133: A pool dropped bytes that no client took](tunnels/a-pool-dropped-bytes-that-no-client-took.md)
- 2027-01-06 [K112: Closed sockets filled the agent's](tunnels/closed-sockets-filled-the-agent.md)
- 2027-01-06 [K121: A port missed a handshake whose socket had changed hands](tunnels/a-port-missed-a-socket-that-changed-hands.md)
- 2027-01-06 [K130: The next agent of an exit dialled a connection again](tunnels/a-restarted-exit-dialled-again.md)
- 2027-01-06 [K131, K150: An exit dialled two addresses of its name at once](tunnels/an-exit-dialled-both-families-at-once.md)
- 2027-01-06 [D128, D160: A retired ticket hid a refused move](tunnels/a-retired-ticket-hid-a-refused-move.md)
- 2027-01-09 [A late dial reached another worker (E1)](tunnels/a-late-dial-reached-another-worker.md)
- 2027-01-09 [A pool can delay other tenants' seals (U24)](tunnels/a-pool-can-delay-other-tenants-seals.md)
- 2027-01-09 [A closed pool refused megabytes of orders to nobody](tunnels/a-closed-pool-refused-megabytes-of-orders.md)
- 2027-01-09 [An agent that had just started missed a death (QC7)](tunnels/a-new-agent-missed-a-death.md)
- 2027-01-09 [`forward` exited if its agent restarted during a drain (QC8)](tunnels/forward-left-during-a-drain.md)
- 2027-01-09 [A death in a pool's binding completed its coflow (T322)](tunnels/a-death-in-a-pools-binding-completed-its-coflow.md)
- 2027-01-09 [A late reset passed for a program out of sight](tunnels/a-late-reset-passed-for-a-hidden-program.md)
- 2027-01-09 [A tenant's resting readers shrank another's window (RE1)](tunnels/a-tenants-resting-readers-shrank-anothers-window.md)
- 2027-01-09 [An agent that could see no death vouched for an end (T322)](tunnels/a-blind-agent-vouched-for-an-end.md)
- 2027-01-09 [Idle tenants shrank a busy one's windows (RF6)](tunnels/idle-tenants-shrank-a-busy-ones-windows.md)
- 2027-01-09 [A busy leader passed for none](tunnels/a-busy-leader-passed-for-none.md)
- 2027-01-09 [A late dial leaves a doubt (RG2, open)](tunnels/a-late-dial-leaves-a-doubt.md)
- 2027-01-09 [An open in a cut leaves a doubt (RG3, open)](tunnels/an-open-in-a-cut-leaves-a-doubt.md)
- 2027-01-09 [A short cut fails a pool's coflow (RK2, open)](tunnels/a-short-cut-fails-a-pools-coflow.md)
- 2027-01-09 [A held close fails a pool's request (QJ2, open)](tunnels/a-held-close-fails-a-pools-request.md)
- 2027-01-09 [A server that stopped in good order failed its block (QG4, open)](tunnels/a-server-that-stopped-in-good-order-failed-its-block.md)
- 2027-01-09 [A new agent's first greeting blamed a leader that it had not asked](tunnels/a-new-agents-greeting-blamed-the-leader.md)
- 2027-01-10 [A forgotten coflow cuts off the connections of hosts that had left before it (RL1, open)](tunnels/a-forgotten-coflow-cuts-off-its-connections.md)

## Connections in place

- 2027-01-10 [A relayed ask was lost while its flow was on offer](in-place/a-relayed-ask-was-lost-during-an-offer.md)
- 2027-01-10 [Short connections passed their cap while the agent was down (ZK15)](in-place/short-connections-passed-the-cap.md)
- 2027-01-10 [New connections overran a server's port while either agent was down (ZR3, ZR5)](in-place/a-dead-agents-port-had-no-limit.md)
- 2027-01-10 [Enforcing again stalled a sound host (ZK9)](in-place/unheld-grants-outlived-the-off-switch.md)
- 2027-01-10 [A restarted agent granted its whole port while its kernel still paid the floor (ZR7)](in-place/a-slow-start-had-two-payers.md)
- 2027-01-10 [An idle tenant lost its cap when its host's agent stopped (ZR1, ZK12)](in-place/an-idle-tenant-lost-its-cap.md)
- 2027-01-05 [T2: A coflow in place was complete, and its bytes were lost](in-place/a-coflow-in-place-completed-without-its-bytes.md)
- 2027-01-05 [T5, T8, A7, A11, T30: The end of a socket went unseen](in-place/the-end-of-a-socket-went-unseen.md)
- 2027-01-05 [T3, A4: Connections in place stood still for seconds](in-place/probes-stopped-the-trickle.md)
- 2027-01-05 [T9, A12: A connection in place slept on after a cut](in-place/a-connection-in-place-slept-after-a-cut.md)
- 2027-01-05 [A3: A connection in place got a third of its share](in-place/a-connection-got-a-third-of-its-share.md)
- 2027-01-05 [T11: Counts in place were too high and too low](in-place/counts-in-place-were-of-grants.md)
- 2027-01-05 [T4: A socket that was bound to its interface escaped](in-place/a-bound-socket-escaped.md)
- 2027-01-05 [T12: A socket that ignored resets kept its slot](in-place/a-deaf-socket-kept-its-slot.md)
- 2027-01-05 [T13: The kernel intercepted connections by their port alone](in-place/the-kernel-intercepted-by-port-alone.md)
- 2027-01-05 [T14: An interface changed, and the agent did not notice](in-place/an-interface-changed-unnoticed.md)
- 2027-01-05 [T17: Connections towards a paused agent only trickled](in-place/a-paused-agent-got-no-floor.md)
- 2027-01-05 [Part of T10: A claim returned before it held](in-place/a-claim-returned-before-it-held.md)
- 2027-01-05 [T10: Connections in place overfilled their ports](in-place/connections-in-place-overfilled-their-ports.md)
- 2027-01-05 [T80: A program that rested counted as reading](in-place/a-resting-program-counted-as-reading.md)
- 2027-01-05 [T90: Large probes starved other tenants](in-place/large-probes-starved-other-tenants.md)
- 2027-01-05 [T93: A probe counted as read before it had arrived](in-place/a-probe-counted-as-read-before-it-came.md)
- 2027-01-05 [T16: Resting programs in a container hid a stall](in-place/unseen-programs-hid-a-stall.md)
- 2027-01-05 [T33: A test raced with the dial that warms a link](in-place/a-test-raced-with-a-warming-dial.md)
- 2027-01-05 [T34: Three tests starved one another's servers](in-place/three-tests-starved-their-servers.md)
- 2027-01-05 [T32: A damaged ACK was repeated with a good checksum](in-place/a-damaged-ack-was-repeated.md)
- 2027-01-05 [A review of the ways for a coflow in place to hide a loss](in-place/more-losses-in-place.md)
- 2027-01-05 [T50: A repeated claim was granted by one agent alone](in-place/a-repeated-claim-was-granted-by-one-agent-alone.md)
- 2027-01-05 [T51: A reboot hid a claim that no leader had heard of](in-place/a-reboot-hid-a-claim-that-no-leader-had-heard-of.md)
- 2027-01-05 [T52: A late write to a peer that had gone was judged by nobody](in-place/a-late-write-to-a-peer-that-had-gone-was-judged-by-nobody.md)
- 2027-01-05 [T53: A disconnect was taken for a read](in-place/a-disconnect-was-taken-for-a-read.md)
- 2027-01-05 [T54: An end during a cut left its coflow active](in-place/an-end-during-a-cut-left-its-coflow-active.md)
- 2027-01-05 [A18, in part: A reboot failed a coflow whose claim was unanswered](in-place/a-reboot-failed-a-coflow-whose-claim-was-unanswered.md)
- 2027-01-05 [K52: A socket that was bound to its interface could not be claimed](in-place/a-bound-socket-could-not-be-claimed.md)
- 2027-01-05 [T31: An interface that was made again had no programs](in-place/a-new-interface-had-no-programs.md)
- 2027-01-05 [T18: Connections that left the cluster were held to the floor](in-place/connections-that-left-the-cluster-were-held.md)
- 2027-01-05 [T94: A probe that TCP's timer had not sent counted as read](in-place/a-late-probe-counted-as-read.md)
- 2027-01-05 [T92: The slice starved large probes](in-place/the-slice-starved-large-probes.md)
- 2027-01-05 [T154: A wide slice took the room of a burst](in-place/a-wide-slice-took-the-room-of-a-burst.md)
- 2027-01-05 [T150: A probe that was lost counted as read](in-place/a-lost-probe-counted-as-read.md)
- 2027-01-05 [T151: A slow answer cost a probe its place](in-place/a-slow-answer-cost-a-probe-its-place.md)
- 2027-01-05 [T153: A recall took back a large probe](in-place/a-recall-took-back-a-large-probe.md)
- 2027-01-05 [A72: An agent loaded its programs at every start](in-place/an-agent-loaded-its-programs-at-every-start.md)
- 2027-01-08 [A booting agent waited for the kernel](in-place/a-booting-agent-waited-for-the-kernel.md)
- 2027-01-08 [Two writers that hung](in-place/two-writers-that-hung.md)
- 2027-01-08 [T331: A late agent made itself later, and still left windows shut](in-place/a-late-agent-made-itself-later.md)
- 2027-01-08 [T330: A cut was taken for a round trip](in-place/a-cut-was-taken-for-a-round-trip.md)
- 2027-01-08 [BBR took a cut for a rate](in-place/bbr-took-a-cut-for-a-rate.md)
- 2027-01-08 [A lost SYN-ACK slowed every repeat](in-place/a-lost-syn-ack-slowed-every-repeat.md)
- 2027-01-08 [A full queue cost half a second (T310)](in-place/a-full-queue-cost-half-a-second.md)
- 2027-01-08 [A flow was confirmed by an old size](in-place/a-flow-was-confirmed-by-an-old-size.md)
- 2027-01-08 [A receiver did not count its sender's last bytes](in-place/a-receiver-did-not-count-its-senders-last-bytes.md)
- 2027-01-08 [Bytes were dated when their agent looked](in-place/bytes-were-dated-when-their-agent-looked.md)
- 2027-01-08 [Late sweeps stretched every rest (T310)](in-place/late-sweeps-stretched-every-rest.md)
- 2027-01-08 [A coflow waited for a vanished pod's ACK (T344)](in-place/a-coflow-waited-for-a-vanished-pods-ack.md)
- 2027-01-06 [A110: A second agent removed the programs of the first](in-place/a-second-agent-removed-the-programs-of-the-first.md)
- 2027-01-06 [K94: A corked tail never left](in-place/a-corked-tail-never-left.md)
- 2027-01-06 [D126, D162: A revoked claim set its connection free](in-place/a-revoked-claim-ran-free.md)
- 2027-01-06 [K134, D175: A refused claim left the earlier one standing](in-place/a-refused-claim-left-the-earlier-one.md)
- 2027-01-06 [D127, D163: Removing the default tenant set unclaimed connections free](in-place/removing-the-default-tenant-set-connections-free.md)
- 2027-01-08 [G83: Connections in place behind an uplink's long queue](in-place/behind-a-long-queue.md)
- 2027-01-08 [A reset hit the server's listener](in-place/a-reset-hit-the-listener.md)
- 2027-01-10 [SYN cookies reset a burst's connections](in-place/syn-cookies-reset-a-burst.md)
- 2027-01-10 [A deferred accept cost 129 ms](in-place/a-deferred-accept-waited-for-the-floor.md)
- 2027-01-10 [An upgrade left listed ports unscheduled](in-place/an-upgrade-left-listed-ports-unscheduled.md)
- 2027-01-08 [A close was not traced](in-place/a-close-was-not-traced.md)
- 2027-01-09 [An interface that comes after the agent is never taken up (W1)](in-place/a-late-interface-was-never-taken-up.md)
- 2027-01-09 [A host's other address runs free (W2)](in-place/a-hosts-other-address-ran-free.md)
- 2027-01-09 [Hidden programs hold a host at the floor (W3)](in-place/hidden-programs-held-a-host-at-the-floor.md)
- 2027-01-09 [A released host holds each new connection (O1)](in-place/a-released-host-held-new-connections.md)
- 2027-01-09 [The way back to 0.2.0 left maps behind (O5)](in-place/the-way-back-left-maps-behind.md)
- 2027-01-09 [T322, U5: A killed writer's coflow completed](in-place/a-killed-writers-coflow-completed.md)
- 2027-01-09 [U11: A skipped urgent byte counted as read](in-place/a-skipped-urgent-byte-counted-as-read.md)
- 2027-01-09 [U4: A block took a tunnel after its server had accepted it](in-place/a-block-took-a-tunnel-after-its-server-had-accepted.md)
- 2027-01-09 [H1: Keep-alive never fired, and a time-out had the wrong error](in-place/keep-alive-never-fired.md)
- 2027-01-09 [T348: An untraced reset left a coflow waiting](in-place/an-untraced-reset-left-a-coflow-waiting.md)
- 2027-01-09 [T353: A failed coflow's reader waited for a leader to reset it](in-place/a-reader-waited-for-a-leader-to-reset-it.md)
- 2027-01-09 [DA1: A loss left its reader hanging](in-place/a-loss-left-its-reader-hanging.md)
- 2027-01-09 [DA3: A coflow completed before its upload's end had arrived](in-place/a-coflow-completed-before-its-end-had-arrived.md)
- 2027-01-09 [DA4: The end of a pod with no interface never came](in-place/the-end-of-a-pod-with-no-interface-never-came.md)
- 2027-01-09 [DA2: A pod that reused an address was taken for the old one](in-place/a-pod-that-reused-an-address-was-taken-for-the-old-one.md)
- 2027-01-09 [A block completed although its server had died before the claim (QC4)](in-place/a-server-died-before-its-claim.md)
- 2027-01-09 [io_uring hid a death (QC5)](in-place/a-ring-hid-a-death.md)
- 2027-01-09 [A block failed if it outlived its server's socket (RC1)](in-place/a-block-outlived-its-servers-socket.md)
- 2027-01-09 [A crowd's probes shut out the share of a host that is short of processor time](in-place/a-crowds-probes-shut-out-a-share.md)
- 2027-01-09 [A pod that was killed with no interface left its reader hanging (QC11)](in-place/a-killed-pod-with-no-interface-left-its-reader.md)
- 2027-01-09 [GA9: A claim for a complete coflow was accepted, and ran free](in-place/a-late-claim-was-accepted.md)
- 2027-01-09 [The books forgot grants that the kernel kept (V3, U30, U31)](in-place/the-books-forgot-grants-that-the-kernel-kept.md)
- 2027-01-09 [A lost pod was sent old grants (T359)](in-place/a-lost-pod-was-sent-old-grants.md)
- 2027-01-09 [A pod that was set down passed for working (T320)](in-place/a-pod-that-was-set-down-passed-for-working.md)
- 2027-01-09 [Connections that were older than the first agent ran free (T352, RF2)](in-place/older-connections-ran-free.md)
- 2027-01-09 [A server claimed an older connection (RF1)](in-place/a-server-claimed-an-older-connection.md)
- 2027-01-09 [A second SYN-ACK raced the handshake (RF3)](in-place/a-second-syn-ack-raced-the-handshake.md)
- 2027-01-09 [Idle connections keep their parts of the floor (RF5)](in-place/idle-connections-keep-the-floor.md)
- 2027-01-10 [Without a living agent, the floor has no clock (KN1)](../decisions/a-dead-agent-is-an-expired-lease.md#the-rule)
- 2027-01-10 [The floor came on top of a cap, and a cap lowered all floors (OU5, OU7)](../decisions/caps-at-the-floor.md)
- 2027-01-10 [Overload reset sound connections](in-place/overload-reset-sound-connections.md)
- 2027-01-10 [The floor's credit was used all at once, and an old disk raised the floor (LT2)](in-place/the-floors-credit-came-all-at-once.md)
- 2027-01-10 [A pool's first claim waited for two agents (LB1)](in-place/a-first-claim-waited-for-two-agents.md)
- 2027-01-10 [External bills lacked their last bytes, a cap lowers their floor, and a FIN was taken off twice (XF1 to XF5)](../measurements/records-bills-and-external-servers-from-outside.md#breaches)
- 2027-01-10 [A late refusal does not reach the server (LR1)](../measurements/a-second-reading-of-early-answers-and-the-floor.md#a-late-refusal-does-not-reach-the-server-lr1)
- 2027-01-09 [Multipath clients run free, and hung when made to fall back (U25, RF4)](in-place/multipath-clients-ran-free.md)
- 2027-01-09 [Lost SYN-ACKs freed a connection (GC2)](in-place/lost-syn-acks-freed-a-connection.md)
- 2027-01-09 [A long load of the programs failed claims (U17)](in-place/a-long-load-failed-claims.md)
- 2027-01-09 [A port took more coflows than it could keep moving (T91)](in-place/a-port-took-more-coflows-than-it-could-move.md)
- 2027-01-09 [A starved coflow waited for both agents (T354, T345, U32, T411, G111)](in-place/a-starved-coflow-waited-for-both-agents.md)
- 2027-01-09 [Handshakes exceed a tenant's share (T342)](in-place/handshakes-exceed-a-share.md)
- 2027-01-09 [A late agent lengthened a crowd's round (part of V2)](in-place/a-late-agent-lengthened-a-crowds-round.md)
- 2027-01-09 [A crowd gets half of the floor (T400)](in-place/a-crowd-gets-half-of-the-floor.md)
- 2027-01-09 [Under SYN cookies, a path that drops option 253 could not connect (GC7)](in-place/syn-cookies-kept-a-path-from-connecting.md)
- 2027-01-09 [Hidden programs of 0.3.0 stay after the upgrade (GC6)](in-place/hidden-programs-of-the-last-release-stay.md)
- 2027-01-09 [OE5, OE6: Programs at the pins' former place held a host at the floor](in-place/programs-stayed-at-the-former-pins.md)
- 2027-01-09 [OE4: Connections to a host that had joined anew ran free](in-place/a-host-that-joined-anew-left-connections-free.md)
- 2027-01-09 [OE9: A claim stayed at the floor once its other host was removed](in-place/a-claim-waited-for-a-removed-host.md)
- 2027-01-09 [A reset leaves a sound coflow unverified (T410)](in-place/a-reset-leaves-a-sound-coflow-unverified.md)
- 2027-01-09 [A block fails at a translated port (U15)](in-place/a-block-fails-at-a-translated-port.md)
- 2027-01-09 [The slice kept an uplink's probes waiting for a minute (RT1)](in-place/the-slice-emptied-an-uplinks-probes.md)
- 2027-01-09 [Linux 6.6 refused the programs (W4)](in-place/linux-6-6-refused-the-programs.md)
- 2027-01-09 [A late look dated many bytes at one instant](in-place/a-late-look-dated-many-bytes-at-once.md)
- 2027-01-10 [The gate and the kernel both paid a floor (RY3)](in-place/the-gate-and-the-kernel-both-paid-a-floor.md)
- 2027-01-10 [The rest of a grant voided a unit probe (SH1)](in-place/the-rest-of-a-grant-voided-a-unit-probe.md)
- 2027-01-10 [A lane's last bytes hid its sender's plea for a probe](in-place/a-lanes-last-bytes-hid-its-senders-plea.md)
- 2027-01-10 [A repeated segment passed a full window](in-place/a-repeated-segment-passed-a-full-window.md)
- 2027-01-10 [T360: Signals and dials kept the network full](in-place/signals-kept-the-network-full.md)
- 2027-01-10 [A new backlog's first bytes and probes filled a marked queue](in-place/first-probes-were-marked.md)
- 2027-01-10 [A long host name cut the cause off a refusal](in-place/a-long-name-cut-a-refusals-cause-off.md)
- 2027-01-10 [Unit probes had no slack](in-place/unit-probes-had-no-slack.md)
- 2027-01-10 [A boot's first agent could die before its kernel had a floor](in-place/a-boots-first-agent-left-no-floor.md)
- 2027-01-10 [ZK8: A refused FIN shut an upload for good](in-place/a-refused-fin-shut-an-upload.md)
- 2027-01-10 [ZW1, ZK6, ZK14, ZG2, YR5: A debt stopped all of a user's external connections](in-place/a-debt-stopped-all-of-a-users-connections.md)
- 2027-01-10 [ZW19: Listing a server again shrank its window](in-place/listing-again-shrank-a-window.md)
- 2027-01-10 [ZW13: A lost turn was never asked for again](in-place/a-lost-turn-was-never-asked-for-again.md)
- 2027-01-10 [ZK10: Short waits added up to a time-out](in-place/short-waits-added-up-to-a-time-out.md)
- 2027-01-10 [ZW11: An entry of IPv6 held IPv4](in-place/an-entry-of-ipv6-held-ipv4.md)
- 2027-01-10 [YR4, ZK15: External connections' first windows passed the cap](in-place/first-windows-passed-the-cap.md)
- 2027-01-10 [XD4: Accepted connections and Fast Open pass the cap](in-place/accepted-connections-and-fast-open-pass-the-cap.md)
- 2027-01-10 [XD3: Refused external connections spent the floor](in-place/refused-connections-spent-the-floor.md)
- 2027-01-10 [XD2: External connections that opened together passed the cap](in-place/connections-that-opened-together-passed-the-cap.md)
- 2027-01-10 [ZK4, ZR6: A cancel reset released connections](in-place/a-cancel-reset-released-connections.md)
- 2027-01-10 [ZK5: A connection that was accepted late escaped for good](in-place/a-late-accept-escaped-for-good.md)
- 2027-01-10 [ZK7: Closed connections filled the kernel's table](in-place/closed-connections-filled-the-table.md)
- 2027-01-10 [XH2: A lost SYN-ACK took closed connections off the bill](in-place/a-lost-syn-ack-lost-the-inherited-bytes.md)
- 2027-01-10 [XH1: The first cap bound every tenant of a host with no agent](in-place/a-first-cap-bound-every-tenant.md)
- 2027-01-10 [XH3: A guarded upload crawled](in-place/a-guarded-upload-crawled.md)
- 2027-01-10 [ZK2: Closed connections filled a tenant's limit](in-place/closed-connections-filled-the-limit.md)
- 2027-01-10 [Connections that a listed machine opens pass the cap (ZW2, open)](in-place/a-listed-machines-connections-pass-the-cap.md)
- 2027-01-10 [A firewall stops the agent from undoing TCP's back-off (ZD3, open)](in-place/a-firewall-keeps-the-back-off.md)
- 2027-01-10 [Keep-alive is put off after the other host dies (ZK16, open)](in-place/keep-alive-is-put-off.md)
- 2027-01-10 [Pools' claims pass a full port (ZG4, open)](in-place/pools-claims-pass-a-full-port.md)

## Clients and commands

- 2027-01-10 [XB1 to XB5: The connectors' mends had bugs of their own](clients/the-connectors-mends-had-bugs.md)
- 2027-01-10 [YE1: Spark read another application's rows](clients/spark-read-another-applications-rows.md)
- 2027-01-10 [K220: Spark broadcast in clear under encrypt_payload](clients/spark-broadcast-in-clear.md)
- 2027-01-10 [ZE4: A Spark session's shuffle ran as another tenant](clients/a-session-lost-its-tenant.md)
- 2027-01-10 [ZE8: A stopped engine left its coflows in the queue](clients/a-stopped-engine-left-its-queue.md)
- 2027-01-10 [ZE5 and ZE10: A Spark stage outlived its cancel](clients/a-cancelled-stage-fetched-on.md)
- 2027-01-10 [ZE1, ZE2 and ZE6: Dask's runs each held their own connections and calls](clients/dask-held-too-much.md)
- 2027-01-10 [YE2: Dask stood still after a worker's death](clients/dask-dialled-a-dead-worker.md)
- 2027-01-10 [YE3: Forward completed a refused upload](clients/forward-completed-a-refused-upload.md)
- [A failed job ended its streams cleanly (K1)](clients/a-failed-job-ended-its-streams-cleanly.md)
- [A review of the ways in which a block ended a part cleanly](clients/more-ways-to-a-short-clean-end.md)
- [A block succeeded with bytes unsent or unread (K2)](clients/a-block-succeeded-with-bytes-unsent.md)
- [A Spark task that read on another thread hung (K3)](clients/a-task-on-another-thread-hung.md)
- [A silent server stalled Spark for ten minutes (K4)](clients/a-silent-server-stalled-spark.md)
- [An agent's restart cancelled a slow fetch's job (K5)](clients/a-restart-cancelled-a-slow-fetch.md)
- [A block that gave up left its coflow in the queue (K9)](clients/giving-up-left-a-coflow-in-the-queue.md)
- [A Python block hung at its end (K10)](clients/a-python-block-hung-at-its-end.md)
- [HTTPS failed after a whole exchange (K11)](clients/https-failed-after-a-whole-exchange.md)
- [Replacing a session's token cancelled its stage (K12)](clients/a-replaced-token-cancelled-a-stage.md)
- [Two races for a stage's ticket threw (K13)](clients/two-races-in-a-stage-threw.md)
- [A client of 0.1.0 could mix two files (K6)](clients/an-old-client-mixed-two-files.md)
- [A drain ended while bytes still arrived (K7)](clients/a-drain-ended-while-bytes-arrived.md)
- [Commands exited 0 against an old cluster, and did not do their work (K8)](clients/commands-did-nothing-to-an-old-cluster.md)
- [Commands lost their output and exited 0 (K14)](clients/commands-lost-their-output-and-exited-0.md)
- 2027-01-05 [K24: A Python block succeeded with text still in a file](clients/text-stayed-in-a-python-file.md)
- 2027-01-05 [K25: A failed Python job ended its TLS stream cleanly](clients/a-failed-python-job-ended-its-tls-stream.md)
- 2027-01-05 [K26: A tenant's first stage had no standing ticket](clients/a-tenants-first-stage-had-no-standing-ticket.md)
- 2027-01-05 [K27: A stage ran on after its coflow was cancelled](clients/a-cancelled-stage-ran-on.md)
- 2027-01-05 [K30: Text stayed in a file of a socket's descriptor](clients/text-stayed-in-a-descriptors-file.md)
- 2027-01-05 [K31: A failed write through TLS ended cleanly](clients/a-failed-write-through-tls-ended-cleanly.md)
- 2027-01-05 [R31: A file's failed write ended cleanly](clients/a-files-failed-write-ended-cleanly.md)
- 2027-01-05 [R34: A TLS socket with no name could not send](clients/a-tls-socket-with-no-name-could-not-send.md)
- 2027-01-05 [K40: A backup replaced a link or a device](clients/a-backup-replaced-a-link-or-a-device.md)
- 2027-01-05 [K41: An interrupted pipeline ended its flow cleanly](clients/an-interrupted-pipeline-ended-its-flow-cleanly.md)
- 2027-01-05 [K42: A Go job's failed copy ended cleanly](clients/a-go-jobs-failed-copy-ended-cleanly.md)
- 2027-01-05 [K43: A write outlasted its block](clients/a-write-outlasted-its-block.md)
- 2027-01-05 [K44: A write that a signal had interrupted ended cleanly](clients/an-interrupted-write-ended-cleanly.md)
- 2027-01-05 [K45: A duplicate ended a failed stream cleanly](clients/a-duplicate-ended-a-failed-stream-cleanly.md)
- 2027-01-05 [K46: A cancelled write of asyncio ended cleanly](clients/a-cancelled-write-of-asyncio-ended-cleanly.md)
- 2027-01-05 [K47: A failed task ended its stream with `write_eof`](clients/a-failed-task-ended-its-stream-with-write-eof.md)
- 2027-01-05 [K48: A failed job's shutdown woke no thread](clients/a-failed-jobs-shutdown-woke-no-thread.md)
- 2027-01-05 [K60: A seal of flows alone hid a lost connection](clients/a-seal-of-flows-hid-a-lost-connection.md)
- 2027-01-05 [K80: A seal of flows alone hid lost bytes in place](clients/a-seal-of-flows-hid-lost-bytes-in-place.md)
- 2027-01-05 [K62: Many small writes of asyncio ended cleanly](clients/many-small-writes-of-asyncio-ended-cleanly.md)
- 2027-01-05 [K63: A duplicate ended a failed job's TLS](clients/a-duplicate-ended-a-failed-jobs-tls.md)
- 2027-01-05 [K64: A copy outlasted its Go job](clients/a-copy-outlasted-its-go-job.md)
- 2027-01-05 [K81: A `Close` hid a copy that outlasted its Go job](clients/a-close-hid-a-copy-that-outlasted-its-job.md)
- 2027-01-05 [K65: A refused buffer reset a socket](clients/a-refused-buffer-reset-a-socket.md)
- 2027-01-05 [K66: `forward` did not name its coflow](clients/forward-did-not-name-its-coflow.md)
- 2027-01-05 [K67: A backup took a dash for a file](clients/a-backup-took-a-dash-for-a-file.md)
- 2027-01-05 [R40: A copy ended cleanly after an early answer](clients/a-copy-ended-cleanly-after-an-early-answer.md)
- 2027-01-06 [A90: A stop failed what a kill spared](clients/a-stop-failed-what-a-kill-spared.md)
- 2027-01-06 [A91: A short tunnel left no account](clients/a-short-tunnel-left-no-account.md)
- 2027-01-06 [T180: A proxy's last copy passed for a failed write](clients/a-proxys-last-copy-passed-for-a-failed-write.md)
- 2027-01-06 [K61, in part: A seal of flows ignored the registered entrances](clients/a-seal-of-flows-ignored-the-registered-entrances.md)
- 2027-01-05 [K28: A second tenant's Spark job was cancelled](clients/a-session-of-another-tenant-was-cancelled.md)
- 2027-01-05 [K20: Any answer was taken for the end of an upload](clients/any-answer-was-taken-for-the-end-of-an-upload.md)
- 2027-01-05 [K21: A close after a failed write ended a stream cleanly](clients/a-close-after-a-failed-write-ended-a-stream-cleanly.md)
- 2027-01-05 [K22: Closing one descriptor cut off the others](clients/closing-one-descriptor-cut-off-the-others.md)
- 2027-01-05 [K15: A failed Go job ended its TLS stream cleanly](clients/a-failed-go-job-ended-its-tls-stream-cleanly.md)
- 2027-01-05 [K16: A Python block succeeded with bytes in a wrapper](clients/a-python-block-succeeded-with-bytes-in-a-wrapper.md)
- 2027-01-06 [K91: A failed try ended cleanly when its job went on](clients/a-failed-try-ended-cleanly-when-its-job-went-on.md)
- 2027-01-06 [K92: A dropped file ended a failed stream](clients/a-dropped-file-ended-a-failed-stream.md)
- 2027-01-06 [K135: The next connect ended a child's stream](clients/the-next-connect-ended-a-childs-stream.md)
- 2027-01-06 [T210: A socket that was left behind passed for whole](clients/a-socket-that-was-left-behind-passed-for-whole.md)
- 2027-01-06 [K132: A hidden child ended a failed stream](clients/a-hidden-child-ended-a-failed-stream.md)
- 2027-01-06 [S61: A hidden child held up a sound job](clients/a-hidden-child-held-up-a-sound-job.md)
- 2027-01-06 [S62: A greeting excused an abort](clients/a-greeting-excused-an-abort.md)
- 2027-01-06 [C64: A slow program behind recv was abandoned](clients/a-slow-program-behind-recv-was-abandoned.md)
- 2027-01-06 [C65: A seal dropped the largest flow](clients/a-seal-dropped-the-largest-flow.md)
- 2027-01-06 [D32: A drain missed retries and resumed flows](clients/a-drain-missed-retries-and-resumed-flows.md)
- 2027-01-06 [K97: A stranger's refusal failed the owner's block](clients/a-strangers-refusal-failed-the-owners-block.md)
- 2027-01-06 [K98: A deadline that had passed failed a job](clients/a-passed-deadline-failed-a-job.md)
- 2027-01-06 [D45: The doctor failed on a draining host](clients/the-doctor-failed-on-a-draining-host.md)
- 2027-01-06 [T203: A dropped wrapper ended a failed stream](clients/a-dropped-wrapper-ended-a-failed-stream.md)
- 2027-01-06 [T204: A greeting passed for the answer to a later upload](clients/a-greeting-passed-for-the-answer-to-a-later-upload.md)
- 2027-01-06 [T206: Each close searched a forked child](clients/each-close-searched-a-forked-child.md)
- 2027-01-06 [D122, C134: The doctor passed a cluster of one that looked like three](clients/the-doctor-counted-non-members.md)
- 2027-01-06 [T255: Python's connect tried again after a reset](clients/python-connected-again-after-a-reset.md)
- 2027-01-08 [A sealed coflow had no name yet](clients/a-sealed-coflow-had-no-name.md)
- 2027-01-09 [A list repeated coflows, and left out active ones (M8, O6)](clients/a-list-lost-its-place.md)
- 2027-01-09 [Q8: A Go block that had failed ended its other streams cleanly](clients/a-failed-go-block-ended-its-other-streams-cleanly.md)
- 2027-01-09 [Q4: A library's spare dial failed a Go block](clients/a-spare-dial-failed-a-go-block.md)
- 2027-01-09 [T300: A timer let TLS's closing message go](clients/a-timer-let-the-closing-message-of-tls-go.md)
- 2027-01-09 [U2: A try that a Go job gave up ended cleanly](clients/a-try-that-a-go-job-gave-up-ended-cleanly.md)
- 2027-01-09 [U14: HTTPS and gRPC failed Go blocks that had all their answers](clients/a-late-frame-failed-a-go-block.md)
- 2027-01-09 [A stream's writer forgot that its copy had failed](clients/a-writer-forgot-that-its-copy-had-failed.md)
- 2027-01-09 [U2: The death of its producer ended `send`'s flow cleanly](clients/the-death-of-a-producer-ended-a-flow-cleanly.md)
- 2027-01-09 [`recv` ignored a signal behind a full pipe](clients/recv-ignored-a-signal-behind-a-full-pipe.md)
- 2027-01-09 [Dask answered a repeat before it had stored the first copy (E9)](clients/dask-answered-a-repeat-before-it-had-stored-the-first.md)
- 2027-01-09 [A TLS socket of an ended block wrote into another flow (Q1)](clients/a-tls-socket-wrote-into-another-flow.md)
- 2027-01-09 [After a block, asyncio's next connection hung (Q2)](clients/asyncio-hung-after-a-block.md)
- 2027-01-09 [Python's connect hung after its agent's restart (Q3)](clients/pythons-connect-hung-after-a-restart.md)
- 2027-01-09 [A timeout of one second took fifteen (Q5)](clients/pythons-timeout-was-overrun.md)
- 2027-01-09 [A block threw away part of a child's download (Q6)](clients/a-block-ate-a-childs-download.md)
- 2027-01-09 [A shutdown hid a write that was cut short (Q7)](clients/a-shutdown-hid-a-cancelled-write.md)
- 2027-01-09 [A socket that was given up still ended cleanly (T210)](clients/a-greeting-ended-a-socket-that-was-given-up.md)
- 2027-01-09 [An ExitStack or an older child hid a job's failure (U1)](clients/a-hidden-failure-ended-an-upload.md)
- 2027-01-09 [A download through TLS took a reset for its end (U2)](clients/a-tls-download-took-a-reset-for-its-end.md)
- 2027-01-09 [A Python block that had to fail still ended its other streams](clients/a-failing-python-block-ended-other-streams.md)
- 2027-01-09 [Python took another connection's acceptance for its own](clients/python-took-anothers-acceptance-for-its-own.md)
- 2027-01-09 [The kernel gave up a closed upload that its server had yet to read](clients/a-closed-upload-was-given-up-by-the-kernel.md)
- 2027-01-09 [V1: A block that failed in an outage stayed active](clients/a-block-that-failed-in-an-outage-stayed-active.md)
- 2027-01-09 [AB3: A wait for a lost ticket blamed the leader](clients/a-wait-for-a-lost-ticket-blamed-the-leader.md)
- 2027-01-09 [Inferred coflows' IDs do not fit a double (GA11)](clients/inferred-ids-do-not-fit-a-double.md)
- 2027-01-09 [A Spark rerun inherited a cancelled coflow (E3)](clients/a-spark-rerun-inherited-a-cancelled-coflow.md)
- 2027-01-09 [A passing fault failed a connector's registration for good (E4, E5)](clients/a-passing-fault-failed-a-registration-for-good.md)
- 2027-01-09 [A job outlived its coflow's cancellation (E7)](clients/a-job-outlived-its-coflows-cancellation.md)
- 2027-01-09 [A drain failed shuffles through tunnels (E6)](clients/a-drain-failed-shuffles-through-tunnels.md)
- 2027-01-09 [The agent took malformed JSON (GA12)](clients/the-agent-took-malformed-json.md)
- 2027-01-09 [A connect reset another thread's TLS socket as it closed (QB1)](clients/a-connect-reset-a-socket-that-was-closing.md)
- 2027-01-09 [A whole TLS download raised a reset after a half-close (QB2)](clients/a-whole-tls-download-raised-a-reset.md)
- 2027-01-09 [A timeout of zero hid a cancelled write (QB3)](clients/a-timeout-of-zero-hid-a-cancelled-write.md)
- 2027-01-09 [A background worker's upload was cut short (QB5)](clients/a-background-worker-was-cut-short.md)
- 2027-01-09 [A connect sends a held end after a greeting (QB4)](clients/a-connect-sends-a-held-end.md)
- 2027-01-09 [A Python server that crashes ends its answer cleanly (GB1)](clients/crashed-python-server-completes.md)
- 2027-01-09 [TLS's tickets pass for an answer (GB2)](clients/tls-tickets-pass-for-an-answer.md)
- 2027-01-09 [Closing idle connections fails a block of HTTPS (GB3)](clients/close-idle-connections-fails-https-blocks.md)
- 2027-01-09 [A Go block discards what a goroutine is still reading (GB4)](clients/go-block-eats-a-download.md)
- 2027-01-09 [An empty copy clears a failed one (GB5)](clients/empty-copy-clears-a-failure.md)
- 2027-01-09 [A library's close drops TLS's closing message (GB6)](clients/library-close-drops-close-notify.md)
- 2027-01-09 [A try with no bytes ends cleanly (GB7)](clients/empty-try-ends-cleanly.md)
- 2027-01-09 [A refused dial counts as a connection (GB8)](clients/refused-connect-counts-as-a-connection.md)
- 2027-01-09 [`CloseWrite` ended a stream cleanly after another had broken](clients/closewrite-ignored-a-known-break.md)
- 2027-01-09 [A Flink job failed when its exchange passed `queue-for` (QC3)](clients/a-flink-job-failed-when-its-queue-ran-out.md)
- 2027-01-09 [A long Spark task's coflow failed as abandoned (QC6)](clients/a-long-spark-task-abandoned-its-coflow.md)
- 2027-01-09 [`send` missed the failure of a producer that was its parent (QC1)](clients/send-missed-a-failing-parent.md)
- 2027-01-09 [Rotating a token fails a Flink job that runs on its standing ticket (QC13)](clients/a-rotation-voids-flinks-standing-ticket.md)
- 2027-01-09 [EE2: In an outage, one reset stopped a Spark stage](clients/a-reset-stopped-spark-for-an-outage.md)
- 2027-01-09 [U19: A dead Dask or Flink master's coflows held their places for a day](clients/a-dead-masters-coflows-held-their-places.md)
- 2027-01-09 [EE1: After a token's rotation, a Spark stage inherited a park's refusal](clients/a-stage-inherited-a-parks-refusal.md)
- 2027-01-09 [VD4: Rotating a token failed a Dask shuffle on its standing ticket](clients/a-rotation-voided-dasks-standing-ticket.md)
- 2027-01-09 [Dask's shuffles waited for each other at the tenant's limit (QC9)](clients/dasks-shuffles-waited-for-each-other.md)
- 2027-01-09 [A Dask shuffle waited for its own idle tunnels (QC10)](clients/a-dask-shuffle-waited-for-its-idle-tunnels.md)
- 2027-01-09 [A full pool of urllib3 failed a sound block (QC12)](clients/a-full-pool-of-urllib3-failed-a-block.md)
- 2027-01-09 [An ignored SIGCHLD hid a background worker (QC14)](clients/an-ignored-sigchld-hid-a-worker.md)
- 2027-01-09 [Held ends used up a server's workers (QD3), and a late hang-up fails a block (QD4)](clients/held-ends-used-up-a-servers-workers.md)
- 2027-01-09 [An answer in HTTP excused an exception (VD1)](clients/an-answer-in-http-excused-an-exception.md)
- 2027-01-09 [Calls over TLS hung a server that shook hands first (VD2)](clients/tls-calls-hung-a-server-that-shook-hands-first.md)
- 2027-01-09 [A library's retry ended its failed try cleanly (VD3)](clients/a-retry-ended-the-failed-try-cleanly.md)
- 2027-01-09 [A try that was closed after an answer ended cleanly (U2)](clients/a-try-that-was-closed-after-an-answer-ended-cleanly.md)
- 2027-01-09 [EE3: A barrier that was held in an outage passed for Dask's next run](clients/a-held-barrier-passed-for-the-next-run.md)
- 2027-01-09 [EE4: A tunnel that broke just before TLS failed a Dask shuffle](clients/a-broken-start-of-tls-failed-dask.md)
- 2027-01-09 [OE7: The chart turned a values file's ports into floats](clients/helm-made-floats-of-ports.md)
- 2027-01-09 [OE8: The doctor left its coflows in a busy tenant's queue](clients/the-doctor-left-queued-coflows.md)
- 2027-01-09 [EE5: A Spark stage ran although its queued coflow was cancelled](clients/a-stage-outlived-its-queued-coflows-cancel.md)
- 2027-01-09 [EE6: A Dask shuffle failed when `queue-for` ran out](clients/dask-failed-when-queue-for-ran-out.md)
- 2027-01-09 [EE7: A sound Spark stage's coflow can end unverified](clients/a-resting-stages-coflow-ends-unverified.md)
- 2027-01-09 [`forward` waited out an outage (QH4)](clients/forward-waited-out-an-outage.md)
- 2027-01-09 [A break in TLS fails the next exchange (QH2, open)](clients/a-break-in-tls-fails-the-next-exchange.md)
- 2027-01-09 [A stopped copy had no upgrade step (QH3)](clients/a-stopped-copy-had-no-upgrade-step.md)
- 2027-01-09 [`send` answers for an outer pipeline (QH5, open)](clients/send-answers-for-an-outer-pipeline.md)
- 2027-01-09 [`forward` vouched for a killed program (QH7)](clients/forward-vouched-for-a-killed-program.md)
- 2027-01-09 [The connectors of 0.3.0 wait out an outage (QH6)](clients/old-connectors-wait-out-an-outage.md)
- 2027-01-09 [A provisional seal awaited its own caller (QH1)](clients/a-provisional-seal-awaited-its-own-caller.md)
- 2027-01-09 [A crash was forgotten behind a slow reader (QF10)](clients/a-crash-was-forgotten-behind-a-slow-reader.md)
- 2027-01-09 [A cut link failed whole fetches (QF3)](clients/a-cut-link-failed-whole-fetches.md)
- 2027-01-09 [A writer that was still flushing hung its block (QF5)](clients/a-flushing-writer-hung.md)
- 2027-01-09 [A handled 404 failed a Python block (QF4)](clients/a-handled-404-failed-a-block.md)
- 2027-01-09 [A heartbeat hung a Go block (QF9)](clients/a-heartbeat-hung-a-go-block.md)
- 2027-01-09 [A hidden server failed confirmed fetches (QF8)](clients/a-hidden-server-failed-confirmed-fetches.md)
- 2027-01-09 [A server that panics completes its coflow (QF1)](clients/a-panicking-server-completes.md)
- 2027-01-09 [A wrapper failed whole fetches in TLS (QF6)](clients/a-wrapper-failed-whole-fetches-in-tls.md)
- 2027-01-09 [Rarer reads hid an unwitnessed end (QF7)](clients/rarer-reads-hid-an-unwitnessed-end.md)
- 2027-01-09 [`send` missed deaths in its pipeline (QF2)](clients/send-missed-deaths-in-its-pipeline.md)
- 2027-01-09 [A slow serial server fails a block (QG3)](clients/a-slow-serial-server-fails-a-block.md)
- 2027-01-09 [TLS's `CloseWrite` waited for an agent (QG2)](clients/the-close-write-of-tls-waited-for-an-agent.md)
- 2027-01-09 [`timeout` hid a producer from `send` (QG1)](clients/timeout-hid-a-producer-from-send.md)
- 2027-01-09 [`report` ignored declared racks (OG3)](clients/report-ignored-racks.md)
- 2027-01-09 [OG6: The commands that `dev` prints broke at a space](clients/printed-commands-broke-at-a-space.md)
- 2027-01-09 [OG7: `compare` refused a report with a byte order mark](clients/compare-refused-a-byte-order-mark.md)
- 2027-01-09 [The dashboard misled about Spark's stages](clients/the-dashboard-misled-about-spark.md)
- 2027-01-09 [OU3: A forward that never ran its command kept the others waiting](clients/a-forward-that-never-ran-kept-others-waiting.md)
- 2027-01-10 [A write that had just begun failed a Go block](clients/a-write-that-had-just-begun-failed-a-block.md)
- 2027-01-10 [A queued registration with no name was orphaned (ZC14)](clients/a-nameless-registration-was-orphaned.md)
- 2027-01-10 [A caller that was refused still held a shared coflow (YR1)](clients/a-refused-caller-held-a-shared-coflow.md)
- 2027-01-10 [A whole gRPC download fails its Go block (ZE9, open)](clients/window-updates-look-like-a-request.md)
- 2027-01-10 [Under a shared name, a sound block fails for another's doubt (ZE7, open)](clients/a-shared-name-fails-a-sound-block.md)

## Streams and files

- [Two messages from one tenant broke a link that all share (S1, X1)](streams/two-messages-broke-a-shared-link.md)
- [After a restart a flow was delivered twice (S2)](streams/a-flow-was-delivered-twice.md)
- [An abort was lost with its link, and its reader waited for ever (S3)](streams/an-abort-was-lost-with-its-link.md)
- [Aborts starved other tenants (S4)](streams/aborts-starved-other-tenants.md)
- [One tenant's waiting flows got another's aborted (S5, X7)](streams/waiting-flows-were-counted-by-coflow.md)
- [Accept returned a flow twice, once with an error (S6, A8)](streams/accept-returned-a-flow-twice.md)
- [recv confirmed bytes that were elsewhere, or not on disk (S7)](streams/recv-confirmed-bytes-that-were-elsewhere.md)
- [After a failed copy a reader skipped bytes (S8)](streams/a-failed-copy-skipped-bytes.md)
- [A restart forgot that a flow was doomed (S9, A9)](streams/a-restart-forgot-that-a-flow-was-doomed.md)
- [Accept waited for ever on a cancelled coflow (S10)](streams/accept-waited-on-a-cancelled-coflow.md)
- [A killed recv left a hidden file (S11)](streams/a-killed-recv-left-a-hidden-file.md)
- [Completion ended a retry whose receiver listened (A15)](streams/completion-ended-a-listeners-retry.md)
- [A kill let a delivered attempt be delivered again (S12)](streams/a-kill-let-an-attempt-be-delivered-again.md)
- [Flows timed out while they waited at the meter (S20)](streams/flows-timed-out-at-the-meter.md)
- [One tenant's aborts made a host forget another's (S21)](streams/aborts-were-charged-to-the-first-tenant.md)
- [Most aborts of a wide task were not repeated (S22)](streams/a-wide-tasks-aborts-were-not-repeated.md)
- [A writer forgot a reader that had no number (S23)](streams/a-writer-forgot-a-reader-without-a-number.md)
- [A restart forgot a reader that had died (S24)](streams/a-dead-reader-was-forgotten.md)
- 2027-01-05 [S25: A restart forgot a writer that had died](streams/a-dead-writer-was-forgotten.md)
- 2027-01-05 [S13: Tiny frames starved other tenants](streams/tiny-frames-starved-other-tenants.md)
- 2027-01-06 [C61: A completion ended a resumed retry](streams/a-completion-ended-a-resumed-retry.md)
- 2027-01-06 [C66: A reader exited before its confirmation had left](streams/a-reader-exited-before-its-confirmation-had-left.md)
- 2027-01-06 [C68: A repeated confirmation was answered before it was saved](streams/a-repeated-confirmation-was-answered-unsaved.md)
- 2027-01-06 [C69: A restart counted finished flows twice](streams/a-restart-counted-finished-flows-twice.md)
- 2027-01-06 [D42: A drained host took flows from an uninformed one](streams/a-drained-host-took-flows-from-an-uninformed-one.md)
- 2027-01-06 [N121: A confirmation of a failed flow succeeded](streams/a-confirmation-of-a-failed-flow-succeeded.md)
- 2027-01-06 [N122: A reader exited while its agent restarted](streams/a-reader-exited-while-its-agent-restarted.md)
- 2027-01-06 [N123: A copy to a slow writer was abandoned](streams/a-copy-to-a-slow-writer-was-abandoned.md)
- 2027-01-06 [N126: A restart counted retries twice](streams/a-restart-counted-retries-twice.md)
- 2027-01-06 [N127: Delivered retries were logged as failed](streams/delivered-retries-were-logged-as-failed.md)
- 2027-01-06 [S42, C130: A retry overtook the count of an aborted attempt](streams/a-retry-overtook-the-count-of-an-aborted-attempt.md)
- 2027-01-06 [N120: A restart forgot that a retry's coflow was complete](streams/a-restart-forgot-that-a-retrys-coflow-was-complete.md)
- 2027-01-06 [S63: A late retry was noted too late](streams/a-late-retry-was-noted-too-late.md)
- 2027-01-06 [C90: A running flow resumed behind a million confirmations](streams/a-running-flow-resumed-behind-old-confirmations.md)
- 2027-01-06 [T220: A reader saw the end before its agent had saved it](streams/a-reader-saw-the-end-before-its-agent-had-saved-it.md)
- 2027-01-06 [T224: A copy to a slow pipe was abandoned](streams/a-copy-to-a-slow-pipe-was-abandoned.md)
- 2027-01-06 [S50: A cancelled context passed for a flow's end](streams/a-cancelled-context-passed-for-a-flows-end.md)
- 2027-01-06 [S60: A reader failed a flow that was acknowledged](streams/a-reader-failed-a-flow-that-was-acknowledged.md)
- 2027-01-08 [T343, open: Readers got bursts from a paced port](streams/readers-got-bursts-from-a-paced-port.md)
- 2027-01-09 [A pause of the disk failed all of a client's streams](streams/a-pause-of-the-disk-failed-all-streams.md)
- 2027-01-10 [A restart cut a flow that ran on after its coflow's completion (ZC3)](streams/a-restart-cut-a-flow-of-a-complete-coflow.md)
- 2027-01-10 [A late retry did not outlast a restart of its writer's agent (ZC10)](streams/a-late-retry-died-in-a-restart.md)

## The log and the disks

- 2027-01-05 [An old disk made a second leader (C1)](log/an-old-disk-made-a-second-leader.md)
- 2027-01-05 [A second leader became a follower with a log of its own (C20)](log/a-second-leader-became-a-follower.md)
- 2027-01-05 [A revocation denied its own token (C22)](log/a-revocation-denied-its-own-token.md)
- 2027-01-05 [A bad sector passed for a torn write (C3)](log/a-bad-sector-passed-for-a-torn-write.md)
- 2027-01-05 [A frame whose sync had failed was read back as durable (D1)](log/a-failed-sync-was-read-back.md)
- 2027-01-05 [A refused data directory got advice that could not be followed (R1)](log/a-refused-directory-got-wrong-advice.md)
- 2027-01-05 [A busy cluster could not be backed up (C4)](log/a-busy-cluster-could-not-be-backed-up.md)
- 2027-01-05 [Reads hung when the last follower was removed (C5)](log/reads-hung-when-the-last-follower-left.md)
- 2027-01-05 [A leader that could not replicate led on (C6)](log/a-leader-that-could-not-replicate-led-on.md)
- 2027-01-05 [A limit that the registry refused left a cluster that never served (C11)](log/a-refused-limit-left-a-cluster-that-never-served.md)
- 2027-01-05 [A jump of the clock shortened the longer of two limits (C12)](log/a-jump-of-the-clock-shortened-a-limit.md)
- 2027-01-05 [A hung disk held the lock on the credentials (D3)](log/a-hung-disk-held-the-credentials-lock.md)
- 2027-01-05 [A log that nobody read stopped its daemon (D4)](log/a-stuck-log-stopped-its-daemon.md)
- 2027-01-05 [Five members on slow disks elected no leader (D7)](log/slow-disks-elected-no-leader.md)
- 2027-01-05 [An agent did not restart on a full or read-only disk (D8)](log/an-agent-did-not-restart-on-a-full-disk.md)
- 2027-01-05 [New secrets were not synced (D11)](log/new-secrets-were-not-synced.md)
- 2027-01-05 [X22: An old ID named a new coflow](log/an-old-id-named-a-new-coflow.md)
- 2027-01-05 [C30: An old disk repeated an ID](log/an-old-disk-repeated-an-id.md)
- 2027-01-05 [A stray ticket led a restarted agent out of its life (X30)](log/a-stray-ticket-led-a-restarted-agent-away.md)
- 2027-01-05 [An administrator's repeated call took effect twice (C31)](log/a-repeated-call-took-effect-twice.md)
- 2027-01-05 [C21: A founder strayed, and only the leader could tell it](log/a-founder-strayed-and-nobody-told-it.md)
- 2027-01-05 [C33: Members could copy a strayed founder's log](log/members-copied-a-strayed-founders-log.md)
- 2027-01-05 [C34: A wiped leader waited for entries that only it had held](log/a-wiped-leader-waited-for-its-own-entries.md)
- 2027-01-05 [One member dead and one crashed: why the wait stays (C10)](log/one-dead-and-one-crashed.md)
- 2027-01-05 [A founder that had strayed went on, though it was told (C40)](log/a-stray-founder-was-told-and-went-on.md)
- 2027-01-05 [A founder overtook the proofs of growth (C41)](log/a-founder-overtook-the-proofs.md)
- 2027-01-05 [Forged proofs kept a shared reader busy (C43)](log/forged-proofs-kept-a-reader-busy.md)
- 2027-01-05 [Agents ignored a lone member that was put back from a copy (C42)](log/agents-ignored-a-lone-members-old-disk.md)
- 2027-01-05 [An agent answered a greeting before it dropped the old link (S30)](log/an-answer-overtook-the-drop-of-a-link.md)
- 2027-01-05 [A log with no reader killed its daemon (D20)](log/a-log-with-no-reader-killed-its-daemon.md)
- 2027-01-05 [The directory kept a retired authority's signature (D21)](log/the-directory-kept-a-retired-signature.md)
- 2027-01-05 [A change of members was left half done (C32)](log/a-change-of-members-was-left-half-done.md)
- 2027-01-05 [Agents did not say why they ignored a leader (C50)](log/agents-did-not-say-why-they-ignored-a-leader.md)
- 2027-01-06 [D33: Agents relayed calls only to former members](log/agents-relayed-calls-only-to-former-members.md)
- 2027-01-06 [D34: A join listed former members](log/a-join-listed-former-members.md)
- 2027-01-06 [D36: A restore brought back forgotten coflows](log/a-restore-brought-back-forgotten-coflows.md)
- 2027-01-06 [D38: An old backup doubled its counts](log/an-old-backup-doubled-its-counts.md)
- 2027-01-06 [C71: A leader that could not write gave out tickets](log/a-leader-that-could-not-write-gave-tickets.md)
- 2027-01-06 [D90: A restart handed the cluster back to another life](log/a-restart-handed-the-cluster-back-to-another-life.md)
- 2027-01-06 [D91: Two old disks outnumbered a life that was still booting](log/two-old-disks-outnumbered-a-life-that-was-still-booting.md)
- 2027-01-06 [D92: A kill left a new cluster unformed](log/a-kill-left-a-new-cluster-unformed.md)
- 2027-01-06 [D93: One old disk of five left no leader](log/one-old-disk-of-five-left-no-leader.md)
- 2027-01-06 [D94: A memo was compared with another life's log](log/a-memo-was-compared-with-another-lifes-log.md)
- 2027-01-06 [S41: A move halted the new process](log/a-move-halted-the-new-process.md)
- 2027-01-06 [S46: A member answered its leader's former address](log/a-member-answered-its-leaders-former-address.md)
- 2027-01-06 [D96: An empty member was told to stop, because its address was spelt in two ways](log/an-empty-member-was-told-to-stop.md)
- 2027-01-06 [D97: A memo of another life kept a member out of a restored cluster](log/a-memo-kept-a-member-from-a-restored-cluster.md)
- 2027-01-06 [D100: A member could not vote for one whose move it had missed](log/a-member-could-not-vote-for-one-that-had-moved.md)
- 2027-01-06 [D101: A memo of another life kept a member out of a recovered cluster](log/a-memo-kept-a-member-from-a-recovered-cluster.md)
- 2027-01-06 [D121: A restore hid a lost upload from a seal of flows](log/a-restore-hid-a-loss-from-a-seal-of-flows.md)
- 2027-01-06 [D110: A restart of a recovered leader kept a member out](log/a-restart-kept-a-member-from-a-recovered-cluster.md)
- 2027-01-06 [C115, D161: A member could not catch up with a large registry](log/a-large-copy-outlasted-its-own-time-out.md)
- 2027-01-06 [C133: The runbook's remedy for a moved member lacked a step](log/a-remedy-for-a-moved-member-lacked-a-step.md)
- 2027-01-09 [A crash record could lose log entries (C141)](log/a-crash-record-lost-entries.md)
- 2027-01-09 [Running agents never found a cluster that was restored elsewhere (O2)](log/agents-missed-a-cluster-restored-elsewhere.md)
- 2027-01-09 [Damage after a power cut passed for a torn write (U7)](log/damage-after-a-power-cut-passed-for-a-torn-write.md)
- 2027-01-09 [An old disk revives an ended coflow (U6)](log/an-old-disk-revives-a-coflow.md)
- 2027-01-09 [Hand-overs had no slack](log/hand-overs-had-no-slack.md)
- 2027-01-09 [Commands went by a leaderless member's state (RA1)](log/commands-went-by-a-leaderless-members-state.md)
- 2027-01-09 [A lone member could not move (RA6)](log/a-lone-member-could-not-move.md)
- 2027-01-09 [M4, U3: A ticket was void if its program exited](log/a-ticket-was-void-when-its-program-exited.md)
- 2027-01-09 [M5: One slow registration ended a quota](log/one-slow-registration-ended-a-quota.md)
- 2027-01-09 [M9, C150: Dead slots blocked a tenant that ran nothing](log/dead-slots-blocked-a-tenant.md)
- 2027-01-09 [GA5: Expired tokens kept their slots](log/expired-tokens-kept-their-slots.md)
- 2027-01-09 [M3: An adopted coflow lost fields of its registration](log/an-adopted-coflow-lost-its-fields.md)
- 2027-01-09 [A home admitted ahead of the queue](log/a-home-admitted-ahead-of-the-queue.md)
- 2027-01-09 [AB1: A log entry that protocol 12 lacked](log/an-entry-that-protocol-12-lacked.md)
- 2027-01-09 [AB4: An old Go client still lost its ticket](log/an-old-go-client-still-lost-its-ticket.md)
- 2027-01-09 [A full disk spoils a graceful restart (RA5)](log/a-full-disk-spoils-a-graceful-restart.md)
- 2027-01-09 [VF8: A witness's pause spoils a graceful restart](log/a-witnesss-pause-spoils-a-graceful-restart.md)
- 2027-01-09 [A typo took a running agent back to its first coordinators (OC3)](log/a-typo-took-an-agent-back-to-its-first-coordinators.md)
- 2027-01-09 [A host's first `join --config` ignored the coordinators, and undid its edits (OC7)](log/a-hosts-first-file-was-compared-with-the-defaults.md)
- 2027-01-09 [The runbook grew a cluster of one in the wrong order (OC6)](log/the-runbook-grew-a-cluster-in-the-wrong-order.md)
- 2027-01-09 [A recall of quotas could be lost](log/a-recall-of-quotas-was-lost.md)
- 2027-01-09 [VB9: A busy agent's stop leaked its slots](log/a-stop-leaked-slots.md)
- 2027-01-09 [VB8: Quotas from a backup queued a tenant that had room](log/restored-quotas-blocked-a-tenant.md)
- 2027-01-09 [VB10: A restart forgot the seals that had freed slots](log/a-restart-forgot-seals-that-freed-slots.md)
- 2027-01-09 [OC4: An expired host passed for drained](log/an-expired-host-passed-for-drained.md)
- 2027-01-09 [OC5: A new leader finished an upgrade past an old agent](log/a-new-leader-finished-an-upgrade-too-soon.md)
- 2027-01-09 [OC10: Idle quotas keep new jobs from theirs](log/idle-quotas-keep-new-jobs-from-theirs.md)
- 2027-01-09 [OU4: Slow handshakes leave the cluster with no leader](log/slow-handshakes-leave-no-leader.md)
- 2027-01-10 [Seals freed no slot that a restarted home had inherited (ZC9)](log/a-restart-kept-sealed-slots-taken.md)
- 2027-01-10 [A reboot lost a provisional coflow (K201)](log/a-reboot-lost-a-provisional-coflow.md)
- 2027-01-10 [Each new leader begins the wait for a pledge again (ZC8, open)](log/a-new-leader-puts-the-pledge-off.md)

## Identity and security

- 2027-01-10 [Any local user could read the records](security/any-user-could-read-the-records.md) (ZG7)
- 2027-01-05 [C2, N4: A cluster that formed anew trusted the last one's acknowledgements](security/a-new-cluster-trusted-old-acknowledgements.md)
- 2027-01-05 [D2: A restore gave a host's number twice](security/a-restore-gave-a-hosts-number-twice.md)
- 2027-01-05 [X6: A join token took over a live host](security/a-join-token-took-over-a-live-host.md)
- 2027-01-05 [A41: Tickets stayed expired after a clock was put right](security/tickets-stayed-expired-after-a-clock-was-put-right.md)
- 2027-01-05 [X2: Unread answers filled a coordinator](security/unread-answers-filled-a-coordinator.md)
- 2027-01-05 [X3: A call's headers had no bound](security/a-calls-headers-had-no-bound.md)
- 2027-01-05 [X5: Requests were decoded before they were charged](security/requests-were-decoded-before-they-were-charged.md)
- 2027-01-05 [X10: A stranger filled the log](security/a-stranger-filled-the-log.md)
- 2027-01-05 [X11: A stranger kept hosts from joining](security/a-stranger-kept-hosts-from-joining.md)
- 2027-01-05 [C9: A late administrator's call undid a later one](security/a-late-call-undid-a-setting.md)
- 2027-01-05 [C8: A deposed leader gave a ticket for a revoked token](security/a-deposed-leader-gave-a-ticket.md)
- 2027-01-05 [X9: Provisional tickets escaped admission](security/provisional-tickets-escaped-admission.md)
- 2027-01-05 [C7, X12: One tenant's seals filled every coordinator](security/one-tenants-seals-filled-the-coordinators.md)
- 2027-01-05 [X8: Revoking, removing and cancelling did not end access](security/revoking-did-not-end-access.md)
- 2027-01-05 [L1: Calls for the status expired every lease](security/status-calls-expired-every-lease.md)
- 2027-01-05 [L2: One tenant's lists stalled all registrations](security/lists-stalled-all-registrations.md)
- 2027-01-05 [D5: A host with useless credentials could not join again](security/useless-credentials-kept-a-host-out.md)
- 2027-01-05 [D6: The directory in the safe stopped working after a year](security/the-directory-in-the-safe-expired.md)
- 2027-01-05 [D9: A running command did not follow `ca.pem`](security/a-command-did-not-follow-its-authority.md)
- 2027-01-05 [X20: A cluster got its disks back, and the agents ignored it](security/a-cluster-got-its-disks-back-and-was-ignored.md)
- 2027-01-05 [X21: A ticket led an agent into a past life](security/a-ticket-led-an-agent-into-a-past-life.md)
- 2027-01-05 [X23: Estimates of decoded sizes crowded out large seals](security/estimates-crowded-out-large-seals.md)
- 2027-01-05 [X26: The agents' port closed the cluster's own connections](security/the-agents-port-closed-the-clusters-own-connections.md)
- 2027-01-05 [X27: Forged JWTs slowed forwarded calls](security/forged-jwts-slowed-forwarded-calls.md)
- 2027-01-05 [X28: One bad address spoilt other hosts' moves](security/one-bad-address-spoilt-all-moves.md)
- 2027-01-05 [X29: Calls for the status flooded the members with questions](security/status-calls-flooded-the-members.md)
- 2027-01-05 [X13: A cancelled coflow's ticket worked on hosts that had not heard of it](security/a-cancelled-ticket-worked-on-other-hosts.md)
- 2027-01-05 [X50: The seals of queued coflows could block an active one's](security/queued-seals-blocked-an-active-one.md)
- 2027-01-05 [X51: The registry's lists of hosts were in no pool](security/lists-of-hosts-had-no-bound.md)
- 2027-01-05 [X25: Sparse flows grew the leader](security/sparse-flows-grew-the-leader.md)
- 2027-01-05 [X52: Coflows on many hosts grew the leader](security/coflows-on-many-hosts-grew-the-leader.md)
- 2027-01-05 [L3: The leader held four times what it needed](security/the-leader-held-four-times-its-data.md)
- 2027-01-05 [X53: Three things that a caller could grow had no bound](security/three-tables-had-no-bound.md)
- 2027-01-05 [X54: One caller could fill six pools against the others](security/one-caller-could-fill-six-pools.md)
- 2027-01-05 [A42: A host whose clock was weeks ahead refused every ticket](security/a-fast-clock-expired-every-ticket.md)
- 2027-01-05 [A47: A jump of the leader's clock expired every ticket](security/a-jump-of-the-leaders-clock-expired-every-ticket.md)
- 2027-01-05 [N86: An old coflow kept expired tickets alive](security/an-old-coflow-kept-expired-tickets-alive.md)
- 2027-01-05 [N87: A jump of the clocks revived a revoked ticket](security/a-jump-revived-a-revoked-ticket.md)
- 2027-01-05 [X55: One tenant's acknowledgements could swamp the leader](security/acknowledgements-could-swamp-the-leader.md)
- 2027-01-05 [X70: One tenant's acknowledgements slowed the others'](security/one-tenants-acknowledgements-slowed-the-others.md)
- 2027-01-05 [X71: Paced acknowledgements multiplied the reports](security/paced-acknowledgements-multiplied-the-reports.md)
- 2027-01-05 [R35: The removal of the last host could crash the leader](security/the-last-hosts-removal-crashed-the-leader.md)
- 2027-01-05 [X72: A tenant could make the leader pass for slow](security/a-tenant-could-make-the-leader-pass-for-slow.md)
- 2027-01-05 [X73: Many narrow coflows held up other tenants' links](security/narrow-coflows-held-up-other-tenants-links.md)
- 2027-01-05 [X74: Any user could fill the ledger's place](security/any-user-could-fill-the-ledgers-place.md)
- 2027-01-05 [A48: An expired ticket held up its client's other flows](security/an-expired-ticket-held-up-its-client.md)
- 2027-01-05 [X24: Seals that waited kept their estimated size](security/waiting-seals-kept-their-estimates.md)
- 2027-01-05 [A stranger's watches hid the leader from every agent (X80)](security/a-strangers-watches-hid-the-leader-from-agents.md)
- 2027-01-05 [One user's long call held up all calls of a host (X81)](security/one-users-long-call-held-up-a-hosts-calls.md)
- 2027-01-05 [Answers that a tenant did not read filled a follower (X82)](security/unread-answers-filled-a-follower.md)
- 2027-01-05 [A call outlived its token's revocation (X83)](security/a-call-outlived-its-tokens-revocation.md)
- 2027-01-05 [A standing ticket outlived its expired token (X84)](security/a-standing-ticket-outlived-an-expired-token.md)
- 2027-01-05 [Joins held up the revocation of their own token (X85)](security/joins-held-up-their-tokens-revocation.md)
- 2027-01-05 [Replayed hellos took all of a node's time (X86)](security/replayed-hellos-took-a-nodes-time.md)
- 2027-01-05 [A stranger's calls came faster than they were refused (X87)](security/calls-came-faster-than-they-were-refused.md)
- 2027-01-05 [A stranger's hellos kept members apart (X90)](security/a-strangers-hellos-kept-members-apart.md)
- 2027-01-05 [Closed connections left a debt of calls (X91)](security/closed-connections-left-a-debt-of-calls.md)
- 2027-01-05 [A tenant's calls deposed a leader (X93)](security/a-tenants-calls-deposed-a-leader.md)
- 2027-01-05 [A tenant's calls over HTTP/2 depose a leader (X100, X89)](security/calls-over-http2-depose-a-leader.md)
- 2027-01-06 [A disk of another life was taken for an old one (D40)](security/a-disk-of-another-life-was-taken-for-an-old-one.md)
- 2027-01-06 [A member that had moved still voted from its old address (S40, C100)](security/a-moved-member-voted-twice.md)
- 2027-01-06 [A second restore repeated numbers (D37)](security/a-second-restore-repeated-numbers.md)
- 2027-01-06 [D60: Numbers outran the clock, and a restore on a new machine repeated them](security/numbers-outran-the-clock.md)
- 2027-01-06 [Removed hosts were listed for ever (X94)](security/removed-hosts-were-listed-for-ever.md)
- 2027-01-06 [What a restore had undone could not be revoked (X95)](security/what-a-restore-undid-could-not-be-revoked.md)
- 2027-01-06 [D39: An expired token stood in for the last administrator](security/an-expired-token-stood-in-for-the-last-administrator.md)
- 2027-01-06 [D41: A running agent undid a new join](security/a-running-agent-undid-a-new-join.md)
- 2027-01-06 [D35: A replaced host stayed valid](security/a-replaced-host-stayed-valid.md)
- 2027-01-06 [D44: An upgrade let removed hosts back in](security/an-upgrade-let-removed-hosts-back-in.md)
- 2027-01-06 [D95: A copy of a member's disk answered for that member](security/a-copy-of-a-disk-answered-for-its-member.md)
- 2027-01-06 [D120: A host that had left the cluster kept its pooled connections](security/a-host-that-had-left-kept-its-pools.md)
- 2027-01-06 [D102: A configured copy of a member's disk answered for that member](security/a-configured-copy-answered-for-its-member.md)
- 2027-01-06 [D123: A rotation voided what agents kept in memory](security/a-rotation-voided-what-agents-kept-in-memory.md)
- 2027-01-06 [D125: A member that had moved kept a certificate for its old address](security/a-moved-member-kept-its-old-certificate.md)
- 2027-01-09 [A host that joined anew lost its edits, with encrypt_payload (O3)](security/joining-anew-dropped-a-hosts-edits.md)
- 2027-01-09 [`init --from` kept another cluster's tokens](security/init-kept-another-clusters-tokens.md)
- 2027-01-09 [`certs admin-token` left a token that nobody held](security/an-admin-token-that-nobody-held.md)
- 2027-01-09 [A new tenant read a removed namesake's usage (GA2)](security/a-new-tenant-read-a-namesakes-usage.md)
- 2027-01-09 [A revoked token's wait was handed a ticket (GA8)](security/a-wait-outlasted-its-token.md)
- 2027-01-09 [A hung issuer held up the others' JWTs (GA6)](security/a-hung-issuer-held-up-the-others.md)
- 2027-01-09 [A claim passed by `encrypt_payload` (E2)](security/a-claim-passed-by-encrypt-payload.md)
- 2027-01-09 [A join that failed after its commit could not be repeated (RA7)](security/a-failed-join-could-not-be-repeated.md)
- 2027-01-09 [A removed host took streams (GA13)](security/a-removed-host-took-streams.md)
- 2027-01-09 [An oversized request was told to try again (GA12)](security/an-oversized-request-was-told-to-retry.md)
- 2027-01-09 [GA1: A token that was too long was tried for ever](security/a-long-token-was-tried-for-ever.md)
- 2027-01-09 [GA7: Unknown tokens hid a stored quota](security/unknown-tokens-hid-a-stored-quota.md)
- 2027-01-09 [A stranger on the agent's port was sent tokens (U22)](security/a-stranger-on-the-agents-port.md)
- 2027-01-09 [A member that waits went by old tokens (RA2)](security/a-waiting-member-goes-by-old-tokens.md)
- 2027-01-09 [An exchange that was not admitted went in clear (EB1)](security/an-unadmitted-exchange-went-in-clear.md)
- 2027-01-09 [A claimed connection stayed clear when its host traded `in_place` for encryption (EB4)](security/a-claim-outlived-in-place-and-stayed-clear.md)
- 2027-01-09 [A wildcard address skips the check of the agent's port (GB9)](security/wildcard-address-skips-the-port-check.md)
- 2027-01-09 [Joining anew turned `encrypt_payload` off (OC1)](security/joining-anew-turned-encryption-off.md)
- 2027-01-09 [Joining anew as root left a key that the agent could not read (OC2)](security/joining-anew-as-root-locked-the-agent-out.md)
- 2027-01-09 [A block's connection stayed clear when its host began to encrypt (QC2)](security/a-blocks-connection-stayed-clear.md)
- 2027-01-09 [Valid calls deposed a leader on a slow machine (X93, X100, U29)](security/valid-calls-deposed-a-leader-on-a-slow-machine.md)
- 2027-01-09 [X100: A leader stepped down with its followers' answers unread](security/a-leader-stepped-down-with-answers-unread.md)
- 2027-01-09 [A namesake from before `upgrade finish` kept a removed tenant's usage (OB3)](security/a-namesake-before-the-upgrade-was-finished.md)
- 2027-01-09 [A ticket that a revocation had voided delivered a flow (GA10)](security/a-void-ticket-delivered-a-flow.md)
- 2027-01-09 [A stranger's hellos kept all agents from dialling in (X92)](security/hellos-kept-agents-from-a-coordinator.md)
- 2027-01-09 [OC11: A removed issuer's JWT kept its quota](security/a-removed-issuers-quota-lived-on.md)
- 2027-01-09 [OC9: `certs trust` needed a last newline in `ca.pem`](security/certs-trust-needed-a-last-newline.md)
- 2027-01-09 [U26: A JWT's standing ticket outlived its issuer](security/a-jwts-standing-ticket-outlived-its-issuer.md)
- 2027-01-09 [U27: A second host at an address stopped the tunnels to it](security/a-second-host-stopped-a-machines-tunnels.md)
- 2027-01-09 [VD6: In an outage, a greeting gave a good JWT a void ticket](security/hello-gave-a-void-ticket.md)
- 2027-01-09 [VD5, GF2: After a restore, a JWT's standing ticket outlived its issuer](security/a-restore-rewound-a-jwts-stand-in.md)
- 2027-01-09 [OC12: `join` asked only a host's old coordinators](security/join-asked-only-the-old-coordinators.md)
- 2027-01-09 [An expired token ended other jobs' coflows (GC1)](security/an-expired-token-ended-others-coflows.md)
- 2027-01-09 [OG5: A semicolon began a formula in `usage --csv`](security/a-semicolon-began-a-formula.md)

## Scheduling

- 2027-01-10 [A crowd's probes ran up a debt that starved another team (ZG3)](scheduling/probes-ran-up-a-debt.md)
- 2027-01-10 [A reader's late answer passed for a nap](scheduling/a-late-answer-passed-for-a-nap.md)
- 2027-01-05 [G1: A change of policy crashed busy agents](scheduling/a-change-of-policy-crashed-agents.md)
- 2027-01-05 [G2: A frozen receiver kept its part of the slice](scheduling/a-frozen-receiver-kept-its-share.md)
- 2027-01-05 [G3: A share that came and went was written off](scheduling/a-share-between-bursts-was-written-off.md)
- 2027-01-05 [G4: A changed weight did not reach some flows](scheduling/a-changed-weight-missed-some-flows.md)
- 2027-01-05 [G5: A reader that woke began its coflow's wait afresh](scheduling/a-waking-reader-began-the-wait-afresh.md)
- 2027-01-05 [G6: A crowded host probed too late for a slow path](scheduling/a-crowded-host-probed-too-late.md)
- 2027-01-05 [G7: A healthy path of 10 ms was graded faulty](scheduling/a-healthy-path-was-graded-faulty.md)
- 2027-01-05 [G8: Naps and short flows cost a tenant its share](scheduling/naps-and-short-flows-cost-a-share.md)
- 2027-01-05 [G25: One short nap cost a tenant its share](scheduling/one-short-nap-cost-a-share.md)
- 2027-01-05 [G9: A resting coflow kept the old policy's threshold](scheduling/a-resting-coflow-kept-an-old-threshold.md)
- 2027-01-05 [A45: A thousand handshakes kept each other from ending](scheduling/a-thousand-handshakes-kept-each-other-from-ending.md)
- 2027-01-06 [Slow handshakes multiplied (A89, in part)](scheduling/slow-handshakes-multiplied.md)
- 2027-01-05 [G30: A late retry waited for ever for a frozen agent](scheduling/a-late-retry-waited-for-a-frozen-agent.md)
- 2027-01-05 [G31: A slow host took its own queue for a long path](scheduling/a-slow-host-took-its-queue-for-a-path.md)
- 2027-01-05 [G32: Credit that a slow sender used late overfilled a port](scheduling/late-credit-overfilled-a-port.md)
- 2027-01-05 [G33: Brief stops diluted a slice that fitted twice](scheduling/brief-stops-diluted-a-slice-that-fitted-twice.md)
- 2027-01-05 [G36: Probes did not fit a slow port](scheduling/probes-did-not-fit-a-slow-port.md)
- 2027-01-05 [G37: Coflows stalled while they opened again](scheduling/coflows-stalled-while-they-opened-again.md)
- 2027-01-05 [G50: A reservation was never told](scheduling/a-reservation-was-never-told.md)
- 2027-01-05 [G51: A share that had collapsed was paid late](scheduling/a-collapsed-share-was-paid-late.md)
- 2027-01-05 [G61: A flow that could not move passed the meter](scheduling/a-flow-that-could-not-move-passed-the-meter.md)
- 2027-01-05 [G62: A reservation came before its reader](scheduling/a-reservation-came-before-its-reader.md)
- 2027-01-05 [G63, open: Brief stops among noisy hosts](scheduling/brief-stops-among-noisy-hosts.md)
- 2027-01-05 [G64: Naps diluted a wide slice at the floor](scheduling/naps-diluted-a-wide-slice-at-the-floor.md)
- 2027-01-05 [G66: A few flows kept a tenant waiting](scheduling/a-few-flows-kept-a-tenant-waiting.md)
- 2027-01-06 [C67: An observing host hung up on a paused reader](scheduling/an-observing-host-hung-up-on-a-paused-reader.md)
- 2027-01-06 [N124: Senders that came in turn overfilled an observing host](scheduling/senders-that-came-in-turn-overfilled-an-observing-host.md)
- 2027-01-08 [A silent member held up a restarted agent](scheduling/a-silent-member-held-up-a-restarted-agent.md)
- 2027-01-08 [A real-time thread waited for Go's monitor](scheduling/a-real-time-thread-waited-for-the-monitor.md)
- 2027-01-09 [Too many handshakes hid small coflows, and slow ones timed out](scheduling/handshakes-hid-small-coflows-and-timed-out.md)
- 2027-01-09 [G110. A silent peer lessens the share of one that is short of processor time](scheduling/G110-a-silent-peer-dilutes-a-starved-one.md)
- 2027-01-09 [OC8: `explain` blamed the sender for a cut path](scheduling/explain-blamed-a-sender-for-a-cut.md)
- 2027-01-09 [OE2: In place, `explain` blamed the network for a slow reader](scheduling/explain-blamed-the-network-for-a-slow-reader.md)
- 2027-01-09 [Coflows stall on crowded cores (V2)](scheduling/coflows-stall-on-crowded-cores.md)
- 2027-01-09 [A starved flow waits just over 10 s (RG6, open)](scheduling/a-starved-flow-waits-just-over-10-s.md)
- 2027-01-10 [New flows stopped a slow path's clock (RY2, open)](scheduling/new-flows-stopped-a-slow-paths-clock.md)
- 2027-01-10 [With no lease, minimums shrink although they fit (ZD2, open)](scheduling/minimums-shrink-at-the-floor.md)
- 2027-01-10 [A department's cap eats a team's minimum (ZW16, open)](scheduling/a-departments-cap-eats-a-minimum.md)
- 2027-01-10 [A minimum is missed when tenants read from a store (ZW21, open)](scheduling/a-minimum-is-missed-at-a-store.md)

## Counts and endings of coflows

- 2027-01-10 [XJ1 to XJ5: Late counts and failovers in the history (open)](counts/late-counts-and-failovers.md)
- 2027-01-10 [A late report was billed twice](counts/a-late-report-was-billed-twice.md) (ZC1)
- 2027-01-10 [A stream that resumed was billed twice](counts/a-resumed-stream-was-billed-twice.md) (ZC13)
- 2027-01-10 [A removed tenant's last bytes were lost](counts/a-removed-tenants-last-bytes-were-lost.md) (ZC12, ZO20, ZO26)
- 2027-01-10 [A removed host's loss passed for exact](counts/a-removed-hosts-loss-passed-for-exact.md) (ZO3, ZO29, ZG5)
- 2027-01-10 [An upgrade from protocol 13 billed twice, or lost bytes unseen](counts/an-upgrade-from-protocol-13-misbilled.md) (ZO18, ZO19)
- 2027-01-10 [A coflow was forgotten before its record](counts/a-coflow-was-forgotten-before-its-record.md) (ZC4, ZO4, ZO5)
- 2027-01-10 [A large coflow was summed as empty](counts/a-large-coflow-was-summed-as-empty.md) (ZC5, ZO28, ZR10)
- 2027-01-10 [A record kept its ticket's name](counts/a-record-kept-its-tickets-name.md) (ZC11)
- 2027-01-10 [A history whose disk hung was not failing](counts/a-hung-history-was-not-failing.md) (YO5)
- 2027-01-05 [Counts stayed short after reboots](counts/counts-stayed-short-after-reboots.md) (N2, A10), and the design that replaced them
- 2027-01-05 [A wide shuffle overloaded the leader](counts/a-wide-shuffle-overloaded-the-leader.md) (N31)
- 2027-01-05 [A final count lacked a tunnel](counts/a-final-count-lacked-a-tunnel.md) (N34)
- 2027-01-05 [A crowded entrance counted only one way](counts/a-crowded-entrance-counted-one-way.md) (N70)
- 2027-01-05 [Marks were never synced](counts/marks-were-never-synced.md) (N32, in part)
- 2027-01-05 [A sender kept a delivery to itself](counts/a-sender-kept-a-delivery-to-itself.md) (A73, in part)
- 2027-01-05 [One tenant could flood the leader with marks](counts/one-tenant-could-flood-the-leader-with-marks.md) (N71), and what was tried for N33
- 2027-01-05 [A final count lacked marks that waited for their rate](counts/a-final-count-lacked-marks-that-waited.md) (N72)
- 2027-01-05 [A final count lacked marks that did not fit a report](counts/a-final-count-lacked-marks-that-did-not-fit.md) (N96)
- 2027-01-05 [A lost disk took what memory could have kept](counts/a-lost-disk-took-what-memory-could-keep.md) (A73 and N30, in part)
- 2027-01-06 [One tenant's coflows made all counts late](counts/one-tenants-coflows-make-all-counts-late.md) (N73; N111 is left)
- 2027-01-06 [An unproved size passed for an empty flow](counts/an-unproved-size-passed-for-an-empty-flow.md) (N95)
- 2027-01-06 [A final count did not wait for its only witness](counts/a-final-count-did-not-wait-for-its-only-witness.md) (N74; N110 is left)
- 2027-01-05 [A complete coflow showed less than its flows had](counts/a-complete-coflow-showed-less-than-its-flows-had.md) (N5)
- 2027-01-05 [An attempt that started again counted twice](counts/an-attempt-that-started-again-counted-twice.md) (A14)
- 2027-01-05 [A starved count in place waited for grants](counts/a-starved-count-in-place-waited-for-grants.md) (T55)
- 2027-01-05 [N1: One frozen agent kept a coflow active for ever](counts/a-frozen-agent-kept-a-coflow-active.md)
- 2027-01-05 [N6: A busy tenant's hung job was never abandoned](counts/a-busy-tenants-hung-job-was-never-abandoned.md)
- 2027-01-05 [N8: Attempts that differed by 256 failed their coflow](counts/attempts-256-apart-were-confused.md)
- 2027-01-05 [N3: One kill failed a coflow whose flows had all succeeded](counts/a-kill-lost-a-flows-success.md)
- 2027-01-05 [N7: A speculative reader that left during a restart failed its coflow](counts/a-reader-that-left-in-a-restart-failed-its-coflow.md)
- 2027-01-05 [N9: Renewing a key voided saved acknowledgements](counts/a-renewal-voided-saved-acknowledgements.md)
- 2027-01-05 [N11: Each failover restarted the idle time-out](counts/each-failover-restarted-the-idle-time-out.md)
- 2027-01-05 [N12: A slow reader's coflow was abandoned while it read](counts/a-slow-reader-was-abandoned.md)
- 2027-01-05 [N13: A slow sync let a success go unsaved](counts/a-slow-sync-let-a-success-go-unsaved.md)
- 2027-01-05 [N14: A silent exit hid a lost tunnel](counts/a-silent-exit-hid-a-lost-tunnel.md)
- 2027-01-05 [N15: A connection that ran at the floor was abandoned](counts/a-connection-at-the-floor-was-abandoned.md)
- 2027-01-05 [G60: Full reports put off a sender's acknowledgement](counts/full-reports-put-off-a-senders-acknowledgement.md)
- 2027-01-06 [C60: Agents forgot marks that no leader had saved](counts/agents-forgot-marks-that-no-leader-had-saved.md)
- 2027-01-06 [C62: A new idle time-out missed running coflows](counts/a-new-idle-time-out-missed-running-coflows.md)
- 2027-01-06 [C63: A later attempt with two receivers passed](counts/a-later-attempt-with-two-receivers-passed.md)
- 2027-01-06 [N125: Repeated flows counted twice towards a limit](counts/repeated-flows-counted-twice-towards-a-limit.md)
- 2027-01-06 [S43: Full disks abandoned a finished job](counts/full-disks-abandoned-a-finished-job.md)
- 2027-01-06 [C110, C131: The flows of a void provisional ticket went on](counts/a-void-tickets-flows-went-on.md)
- 2027-01-06 [C111, C112: A new leader showed counts that were many seconds old](counts/a-new-leader-showed-old-counts.md)
- 2027-01-06 [C113: A completion that the log had refused ignored a retry](counts/a-refused-completion-ignored-a-retry.md)
- 2027-01-06 [C114: Restarts of the coordinators suspended the queue's limit](counts/restarts-suspended-the-queues-limit.md)
- 2027-01-06 [S44: A retired authority left no standing ticket](counts/a-retired-authority-left-no-standing-ticket.md)
- 2027-01-06 [C116: A million retries failed a coflow, with a false reason](counts/a-million-retries-failed-a-coflow.md)
- 2027-01-06 [C117: Two sentences of the API's guide said too much](counts/two-sentences-of-the-api-said-too-much.md)
- 2027-01-06 [D124: A renewal voided a resting reader's receipt](counts/a-renewal-voided-a-resting-readers-receipt.md)
- 2027-01-06 [C117a: A retry was refused although its coflow was kept](counts/a-retry-was-refused-though-its-coflow-was-kept.md)
- 2027-01-06 [C135: A ticket that was redeemed late showed no count at first](counts/a-late-redemption-showed-no-count.md)
- 2027-01-08 [T346: Two reboots lost the count of the last bytes in place](counts/two-reboots-lost-the-last-bytes-in-place.md)
- 2027-01-10 [LT2: An outage took both records](counts/an-outage-took-both-records.md)
- 2027-01-09 [`usage` left out coflows from before an upgrade (O4)](counts/usage-left-out-coflows-from-before-an-upgrade.md)
- 2027-01-09 [K61: A seal left out an entrance that its job had not named](counts/an-unlisted-entrance-was-left-out.md)
- 2027-01-09 [D121: After a restore, silence passed for no connection](counts/a-restore-took-silence-for-no-entrance.md)
- 2027-01-09 [C113: A coflow completed during a retry of which no leader had heard](counts/a-coflow-completed-during-an-unheard-retry.md)
- 2027-01-09 [AB5: An unlisted entrance was still left out around an upgrade](counts/an-unlisted-entrance-outlasted-the-upgrade.md)
- 2027-01-09 [A73: A success was told before it was synced](counts/a-success-was-told-before-its-sync.md)
- 2027-01-09 [C132, U8: A new leader showed an old count while a host was late](counts/a-new-leader-gave-up-on-late-hosts.md)
- 2027-01-09 [U12: A failover lost the usage of unclaimed traffic](counts/a-failover-lost-unclaimed-usage.md)
- 2027-01-09 [N30, N32, T346, U9, N110, N111: Counts that stay short or late](counts/counts-that-stay-short.md)
- 2027-01-09 [C132, VF3: A leader that did not know gave up after 10 s](counts/a-leader-that-did-not-know-gave-up.md)
- 2027-01-09 [OG1, OG2, OJ3, OJ4: Silent hosts held up jobs that needed no count](counts/silent-hosts-held-up-jobs.md)
- 2027-01-09 [A continuation inherits too little (RK1)](counts/a-continuation-inherits-too-little.md)
- 2027-01-09 [A young ticket from an outage completed with no count](counts/a-young-ticket-completed-with-no-count.md)
- 2027-01-09 [RG1: A retry after the completion is in no count](counts/a-late-retry-is-in-no-count.md)
- 2027-01-09 [RG5, RG4: Finished coflows of streams keep their slots in an outage](counts/finished-streams-keep-their-slots.md)
- 2027-01-09 [N110: A returning host's bytes were ignored](counts/a-returning-hosts-bytes-were-ignored.md)
- 2027-01-09 [N113: A coflow whose hosts were cut off throughout is in no bill](counts/a-cut-off-coflow-is-in-no-bill.md)
- 2027-01-09 [N111: A leader vouched for counts that still waited on their hosts](counts/a-leader-vouched-for-counts-that-waited.md)
- 2027-01-09 [U29: Several wide tenants overloaded the leader for good](counts/wide-tenants-overloaded-the-leader-for-good.md)
- 2027-01-09 [U12: An agent's restart lost the usage of unclaimed traffic](counts/a-restart-lost-unclaimed-usage.md)
- 2027-01-10 [LB2: An unanswered claim left bytes unbilled](counts/an-unanswered-claim-left-bytes-unbilled.md)
- 2027-01-10 [MB1: An aborted claim had two ends, and a settled coflow's bytes went unseen](counts/an-aborted-claim-had-two-ends.md)
- 2027-01-10 [ZR4: Bytes after a release went to the released claim](counts/bytes-after-a-release-went-to-the-claim.md)
- 2027-01-10 [ZR2, ZK11: A released claim took all later downloads while the server's agent was away](counts/a-released-claim-took-later-downloads.md)
- 2027-01-10 [ZK1: After 2 GB, a coflow's bytes went to the one before it](counts/gigabytes-went-to-the-earlier-claim.md)
- 2027-01-10 [ZR9: A cancelled claim's download was billed to another tenant](counts/a-cancelled-promise-was-billed-to-another.md)
- 2027-01-10 [ZG1: A download was billed twice or never if only one host listed its port](counts/hosts-that-differed-billed-twice-or-never.md)
- 2027-01-10 [A kill took a finished claim's count](counts/a-kill-took-a-finished-claims-count.md)
- 2027-01-10 [An empty batch made a kernel's book look old](counts/an-empty-batch-made-a-book-look-old.md)
- 2027-01-09 [VF9: Usage was counted twice across an upgrade](counts/usage-was-counted-twice-across-an-upgrade.md)
- 2027-01-09 [U9: A download was counted only once its sender had named it](counts/a-download-waited-for-its-name.md)
- 2027-01-09 [OE3: A full disk hung streams under an older leader](counts/a-full-disk-hung-streams-under-an-older-leader.md)
- 2027-01-09 [U10: A pool that closed unconfirmed failed its coflow](endings/a-closed-pool-failed-without-a-loss.md)
- 2027-01-09 [S47: A log that stopped just before a time-out abandoned the coflow](counts/a-late-stop-of-the-log-abandoned-a-coflow.md)
- 2027-01-09 [C116: Retries counted against the bound on blocks of flows](counts/retries-counted-as-blocks-of-flows.md)
- 2027-01-09 [VB2: An adopted block depended on every host](counts/an-adopted-block-asked-every-host.md)
- 2027-01-09 [VB6: A coflow that was queued at the backup completed after a loss](counts/a-queued-coflow-escaped-the-restores-doubt.md)
- 2027-01-09 [VB4: A listener opened a retry that nobody had accepted](streams/a-listener-opened-a-retry-unasked.md)
- 2027-01-09 [VB1: A failed attempt ends the wait for a lower one](counts/a-failed-attempt-ended-a-lower-one.md)
- 2027-01-09 [RC3: A retry that had been given up ran on](counts/a-written-off-retry-ran-on.md)
- 2027-01-09 [VC1: A speculative reader on a dead host failed its coflow](counts/a-dead-speculation-failed-its-coflow.md)
- 2027-01-09 [VC3: A second writer freed a retry](counts/a-second-writer-freed-a-retry.md)
- 2027-01-09 [C160: No retry begins in an outage](streams/no-retry-begins-in-an-outage.md)
- 2027-01-09 [A stream waits for a peer that it never met (U16)](streams/a-stream-waits-for-a-peer-that-it-never-met.md)
- 2027-01-09 [Slow senders overfill a stopped client (U18)](streams/slow-senders-overfill-a-stopped-client.md)
- 2027-01-09 [VB7: An entrance that has answered the seal still takes connections](endings/an-answer-fences-nothing.md)
- 2027-01-09 [RC2: A clone answered the seal for its original](endings/a-clone-answered-the-seal.md)
- 2027-01-09 [RC4: A seal before the redemption asked every host](endings/a-seal-before-the-redemption-asked-every-host.md)
- 2027-01-09 [VB3: A host that has added itself waits for a caller who does not exist](endings/an-added-entrance-waits-for-no-caller.md)
- 2027-01-09 [Complete while a first attempt still delivered (C161)](endings/complete-while-a-first-attempt-delivered.md)
- 2027-01-09 [A restart loses the cancel of a job that names its tenant (GC5)](endings/a-restart-lost-a-cancel-that-named-its-tenant.md)
- 2027-01-09 [A received coflow waits for a connection to a lost host (E8)](endings/a-received-coflow-waits-for-a-lost-server.md)
- 2027-01-09 [D230: A restore can leave a sound coflow of streams unverified](counts/a-restore-leaves-streams-unverified.md)
- 2027-01-09 [OE1: Finishing an upgrade failed or hung open blocks](counts/finishing-an-upgrade-failed-open-blocks.md)
- 2027-01-09 [VC6: A coflow of streams that was queued at a backup ended unverified](counts/a-restored-queued-coflow-was-unverified.md)
- 2027-01-09 [A repeated seal could conflict with itself](counts/a-repeated-seal-conflicted-with-itself.md)
- 2027-01-09 [VF4: After an upgrade, a leader believed an older one's record of a failure](counts/finish-brought-back-an-old-failure.md)
- 2027-01-09 [VF5: Finishing an upgrade ended the wait for a cut-off host](counts/finish-forgot-a-cut-off-host.md)
- 2027-01-09 [AB6: Other hosts' faults hold up or fail coflows in an upgrade](counts/others-faults-fail-coflows-in-an-upgrade.md)
- 2027-01-09 [OG4: A removal lost a drained host's usage](counts/a-removal-lost-a-drained-hosts-usage.md)
- 2027-01-09 [OG8: A deposed leader answered `usage`](counts/a-deposed-leader-answered-usage.md)
- 2027-01-09 [OU2: A cancel in place dropped the last bytes from the count](counts/a-cancel-in-place-dropped-the-last-bytes.md)
- 2027-01-10 [An outage dropped a coflow's second seal (ZC2)](endings/an-outage-dropped-the-second-seal.md)
- 2027-01-10 [An upgrade dropped the calls that agents held (ZO1)](endings/an-upgrade-dropped-what-agents-held.md)
- 2027-01-10 [ZW3: Two hosts took each other for a store](counts/two-hosts-took-each-other-for-a-store.md)
- 2027-01-10 [ZW4: A coordinator's callers were external](counts/a-coordinators-callers-were-external.md)
- 2027-01-10 [ZW20: A rerouted connection went unbilled](counts/a-rerouted-connection-went-unbilled.md)
- 2027-01-10 [YR2: The bytes in a SYN to an external server were not billed](counts/the-bytes-in-a-syn-were-not-billed.md)
- 2027-01-10 [XD5: A translated connection's FIN was billed as a byte](counts/a-translated-connections-fin-was-billed.md)
- 2027-01-10 [XD1: A store on a host's second address was neither held nor billed](counts/a-store-on-a-hosts-second-address-was-free.md)
- 2027-01-10 [ZK3, ZO25, ZW12: A guess at an owner was billed](counts/a-guess-at-an-owner-was-billed.md)
- 2027-01-10 [ZW5: A removed cgroup lost its tenant](counts/a-removed-cgroup-lost-its-tenant.md)
- 2027-01-10 [ZO2, ZW6: A user with two spellings had either tenant](counts/a-user-had-two-spellings.md)
- 2027-01-10 [ZW7: A user who was made after the policy was never found](counts/a-later-user-was-never-found.md)
- 2027-01-10 [ZO27: A cut-off host's download counted twice](counts/a-cut-off-hosts-download-counted-twice.md)
- 2027-01-10 [ZO13: A search of an expired time gave no warning](counts/an-expired-time-gave-no-warning.md)
- 2027-01-10 [ZO17: An emptied file of records was not copied again](counts/an-emptied-file-was-not-copied-again.md)
- 2027-01-10 [A stream's success was on one disk (A73)](counts/a-success-was-on-one-disk.md)
- 2027-01-10 [A block was told delivered while only its host's memory had the seal (K202)](endings/delivered-was-said-of-a-seal-in-memory.md)

## Tests

- 2027-01-10 [TestPromises failed after an election that nobody had injected](tests/an-election-that-nobody-injected.md)
- 2027-01-05 [S0: A test took good bytes for wrong ones](tests/a-test-took-good-bytes-for-wrong.md)
- 2027-01-05 [R20: A limit on slow hosts was a coin toss](tests/a-limit-on-slow-hosts-was-a-coin-toss.md)
- 2027-01-05 [A30: The audit excused more than the promises do](tests/the-audit-excused-more-than-the-promises.md)
- 2027-01-05 [A60: The audit looked away at changes of settings](tests/the-audit-looked-away-at-changes-and-tunnels.md)
- 2027-01-05 [A61: The audit gave tunnels a second](tests/the-audit-gave-tunnels-a-second.md)
- 2027-01-05 [A62: The audit took a host's word for its slice](tests/the-audit-took-a-hosts-word-for-its-slice.md)
- 2027-01-05 [A63: A pause excused a lost record for too long](tests/a-pause-excused-a-lost-record-for-too-long.md)
- 2027-01-05 [A80: A handover was on the record before it had happened](tests/a-handover-was-on-the-record-too-early.md)
- 2027-01-05 [A81: The simulator's registrations bore no clocks](tests/simulated-registrations-bore-no-clocks.md)
- 2027-01-05 [A82: The audit counted an idle time from a late answer](tests/the-audit-counted-an-idle-time-from-a-late-answer.md)
- 2027-01-05 [G80: A test of a reservation had lost its full port](tests/a-test-of-a-reservation-had-lost-its-full-port.md)
- 2027-01-05 [A49: The audit's server never read a request](tests/the-audits-server-never-read-a-request.md)
- 2027-01-05 [A74: The outside audit overlooked a connection that delivered nothing](tests/the-audit-overlooked-a-connection-that-delivered-nothing.md)
- 2027-01-05 [A test's stall seldom stalled the agent (X88)](tests/a-tests-stall-seldom-stalled.md)
- 2027-01-05 [A100: A test lost the pipe that its agent waited on](tests/a-test-lost-the-pipe-that-its-agent-waited-on.md)
- 2027-01-05 [A101: A test counted acknowledgements by their bytes](tests/a-test-counted-acknowledgements-by-their-bytes.md)
- 2027-01-06 [A130: Tests ran ahead of their cuts](tests/tests-ran-ahead-of-their-cuts.md)
- 2027-01-06 [A92: Readers read a backlog at once, and no port was overfilled](tests/readers-read-a-backlog-at-once.md)
- 2027-01-06 [A160: Another process tidied a test's ledger away](tests/another-process-tidied-a-tests-ledger-away.md)
- 2027-01-06 [A161: A test's script was still open in another test's child](tests/a-tests-script-was-busy.md)
- 2027-01-06 [A190: A seed of the torture met the margin for drifting clocks](tests/a-coflow-within-the-drift-of-a-reboot.md)
- 2027-01-06 [T253: A test gave a reset three seconds that takes over one](tests/a-test-gave-a-reset-three-seconds.md)
- 2027-01-06 [T254: A test waited for ever for a dial that had gone](tests/a-test-waited-for-a-dial-that-had-gone.md)
- 2027-01-06 [T251: A pool's failed dial dropped a server's bytes](tests/a-failed-dial-dropped-a-servers-bytes.md)
- 2027-01-06 [T250: Another connection hid a handshake](tests/another-connection-hid-a-handshake.md)
- 2027-01-06 [T252: A short user time-out met a full intake](tests/a-short-user-timeout-met-a-full-intake.md)
- 2027-01-06 [A191: A first tunnel to a new host was reset once, for no known reason](tests/a-first-tunnel-to-a-new-host-was-reset.md)
- 2027-01-06 [A192: A test's client knew only a leader that had been deposed](tests/a-tests-client-knew-only-a-deposed-leader.md)
- 2027-01-06 [A193: A test's silent connections timed out before they had reached the bound](tests/silent-connections-timed-out-before-the-bound.md)
- 2027-01-09 [Two tests timed the machine, and not the scheduler](tests/two-tests-timed-the-machine.md)
- 2027-01-09 [A test's search for a dial outlasted the dial](tests/a-search-for-a-dial-outlasted-the-dial.md)
- 2027-01-09 [Two tests in place timed their own process](tests/two-tests-in-place-timed-their-own-process.md)
- 2027-01-09 [T341, T360: Overloaded benchmarks broke `complete_after_ack`](tests/overloaded-benchmarks-broke-complete-after-ack.md)
- 2027-01-09 [A test of `report` needed a quiet machine](tests/a-report-repeated-a-late-job.md)
- 2027-01-09 [A test's stops fell into step with TCP's timer](tests/stops-in-step-with-tcps-timer.md)
- 2027-01-09 [The audit took its own gaps for lost bytes](tests/the-audit-took-its-own-gaps-for-lost-bytes.md)
- 2027-01-09 [Three failures that a crowded machine explains](tests/three-failures-that-a-crowded-machine-explains.md)
- 2027-01-10 [A test took its own process's stall for a flow's](tests/a-writer-that-overslept.md)
- 2027-01-10 [The weights ended a test's cause](tests/weights-ended-a-tests-cause.md)
- 2027-01-10 [The audit's search was timed by the wall clock](tests/a-search-was-timed-by-the-wall-clock.md)
- 2027-01-10 [Stages of CI under stolen time](tests/stages-under-stolen-time.md)
- 2027-01-10 [Tests in place on stolen cores](tests/tests-on-stolen-cores.md)
- 2027-01-10 [A test's dials overlapped, and one got a cookie](tests/a-tests-dials-overlapped-and-got-a-cookie.md)
- 2027-01-10 [A test's first registration kept its slot](tests/a-tests-first-registration-kept-its-slot.md)
- 2027-01-10 [A test's flood was too slow to reach the bound](tests/a-tests-flood-was-too-slow.md)
- 2027-01-10 [A second election undid a test's failover](tests/a-second-election-undid-a-tests-failover.md)
- 2027-01-10 [A test released its claim before the answer had come](tests/a-test-released-before-its-answer-had-come.md)
- 2027-01-10 [A test measured its ports before the connection was held](tests/a-test-measured-before-its-connection-was-held.md)
- 2027-01-10 [The load dropped an answer that came just before a hang-up](tests/the-load-dropped-an-answer-that-came-before-a-hang-up.md)
- 2027-01-10 [A test's polling earned its home a larger quota](tests/a-tests-polling-earned-a-larger-quota.md)

## The operator's tools

- 2027-01-10 [ZO10: An export did not lead back](tools/an-export-did-not-lead-back.md)
- 2027-01-10 [ZO6: A listed rack kept its hosts](tools/a-rack-kept-its-hosts.md)
- 2027-01-10 [ZO24: Pruning kept a department's cap](tools/prune-kept-a-departments-cap.md)
- 2027-01-10 [ZO12: Apply ended hosts' own modes unsaid](tools/apply-changed-modes-unsaid.md)
- 2027-01-10 [ZO9: A slow host blocked every file](tools/a-slow-host-blocked-every-file.md)
- 2027-01-10 [ZO14: Diff passed a file that apply refused](tools/diff-passed-what-apply-refused.md)
- 2027-01-10 [ZO11: An empty file with a byte order mark pruned every tenant](tools/an-empty-file-pruned-every-tenant.md)
- 2027-01-10 [ZG9: An export was too long to apply](tools/an-export-was-too-long-to-apply.md)
- 2027-01-10 [ZG8: A name of digits hit another tenant's coflow](tools/a-number-hit-another-tenant.md)
- 2027-01-10 [ZG12: A name reordered a terminal's line](tools/a-name-reordered-a-line.md)
- 2027-01-10 [YO10: An edit of one issuer voided the provisional tickets of another's JWTs](security/another-issuers-edit-voided-tickets.md)
- 2027-01-10 [YO4: A standing ticket outlived its JWT by 14 days](security/a-ticket-outlived-its-jwt.md)
- 2027-01-10 [YO3: Removing one of two Kubernetes issuers voided none of its tickets](security/twin-issuers-shared-their-tickets.md)
- 2027-01-10 [YO2: Under systemd, a daemon that crashed was never restarted](tools/a-crashed-daemon-stayed-down.md)
- 2027-01-10 [YO7: After the way back from an upgrade, no agent started](tools/the-way-back-left-no-agent.md)
- 2027-01-10 [YO6: The chart wrote a file that no node could read](tools/helm-wrote-a-float.md)
- 2027-01-10 [YO1: `helm upgrade` to a higher protocol never finished](tools/helm-upgrade-stalled.md)
- 2027-01-10 [YO11: Doctor passed an upgrade that had missed a host](tools/doctor-passed-a-missed-host.md)
- 2027-01-10 [YO12: Without a file, doctor vouched for coordinators that it had not probed](tools/doctor-skipped-the-members.md)
- 2027-01-10 [YO9: After lost credentials, `join` as root locked the agent out](tools/join-locked-the-agent-out.md)
- 2027-01-10 [Restore took the backup of another cluster of the same name](tools/restore-took-a-strangers-backup.md)
- 2027-01-10 [ZO15: Doctor blamed a host for a tenant's cap](tools/doctor-blamed-a-host-for-a-cap.md)
- 2027-01-10 [ZO7: `report` ignored caps and minimums](tools/report-ignored-caps.md)
- 2027-01-10 [ZB1: After Back, the dashboard's search box named another query](tools/the-search-box-kept-a-stale-name.md)
- 2027-01-10 [ZB2: A capped department showed no bytes, and its team was marked as capped](tools/a-departments-row-was-empty.md)
- 2027-01-10 [ZB3: The dashboard blamed another tenant for a cap](tools/a-tile-blamed-a-tenant-for-a-cap.md)
- 2027-01-10 [XA6, XA7: The laws of a policy file had gaps](tools/the-laws-had-gaps.md)
- 2027-01-10 [XE1: The upgrade doubled a crowded host's uploads](counts/the-upgrade-doubled-crowded-uploads.md)
- 2027-01-10 [XE3: A lost client's host took an upload that its server had read](counts/a-lost-client-took-its-upload.md)
- 2027-01-10 [XE2, XE4: The upgrade dropped a download, and passed for exact](counts/the-upgrade-dropped-a-download.md)
- 2027-01-10 [XG1: Delivered overruled a break that a host knew of](endings/delivered-overruled-a-known-break.md)
- 2027-01-10 [XG2: A custodian got the job's encrypted token](security/a-custodian-got-the-token.md)
- 2027-01-10 [XG3: A stream's success outran its provisional registration](endings/a-success-outran-its-registration.md)
- 2027-01-10 [XG4: An expired standing ticket failed a Flink job](security/an-expired-standing-ticket-failed-flink.md)
- 2027-01-10 [ZC6, ZO8, ZO22: A deposed leader vouched for the time of its pause](counts/a-deposed-leader-vouched-for-its-pause.md)
- 2027-01-10 [ZO21: A restore took an empty cluster's past for its own](counts/a-restore-took-an-empty-past-for-its-own.md)
- 2027-01-10 [ZR8: A remade record passed for final](counts/a-remade-record-passed-for-final.md)
- 2027-01-10 [ZC7: A search lacked runs that shared a sum](counts/a-search-lacked-runs-that-shared-a-sum.md)
- 2027-01-10 [ZO16, ZW14, ZO23, ZW10: Records lacked a wait, uploads and a name](counts/records-lacked-waits-uploads-and-names.md)
- 2027-01-10 [ZG6, ZG10: One tenant's records and searches spoilt another's](counts/one-tenants-searches-emptied-anothers.md)
- 2027-01-10 [ZG11: One tenant's records pushed out all others'](counts/one-tenants-records-pushed-out-all.md)
- 2027-01-10 [K202, XG1: A delivered coflow ended unverified, and a new agent spoke for its predecessor](endings/a-delivered-coflow-ended-unverified.md)
- 2027-01-10 [XG5: A witness completed connections that it had never seen](endings/a-witness-spoke-for-other-hosts.md)
- 2027-01-10 [SD1: A reboot and a lost disk lost a segment](counts/a-reboot-and-a-lost-disk-lost-a-segment.md)
- 2027-01-10 [SD2: A crowd stalled after its receiver's agent restarted](in-place/a-crowd-stalled-after-a-restart.md)
- 2027-01-10 [SD3: A port with no lease passed its floor by 0.3%](in-place/a-port-with-no-lease-passed-its-floor.md)
- 2027-01-10 [SD4: A claim stalled where signals are dropped](in-place/a-claim-stalled-where-signals-are-dropped.md)
- 2027-01-10 [SD5: Two grades of one path stopped the slice](scheduling/two-grades-of-one-path-stopped-the-slice.md)
- 2027-01-10 [PE1: A first claim's bytes can arrive in clear during a restart](security/a-first-claim-arrived-in-clear.md)
