# A last word before a planned reboot (N62, open)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

A reboot takes [the ledger](a-lost-disk-hid-a-lost-connection.md) with it, and so fails the strict coflows that depend on the host, even if its agent was stopped gracefully. This is a design for that case. It is not built.

**The idea.** An agent that stops closes its ports, and writes its ledger to disk with a random word. The leader commits the word. A successor that shows the same word, which the log confirms as the host's latest, has lost nothing.

**That alone is unsound,** for as long as a rebooted host takes connections without a leader.

1. Agent A stops, and the log has its word. The disk is copied. The host reboots.
2. Agent B reaches no leader. A program writes to one of its ports and leaves, and no exit hears of that.
3. The host reboots again, and comes back with the copy. Agent C shows the word, and the coflow completes without those bytes.

C and the log are just as they would be if B had never run, so no rule can pass the one history and fail the other. B can void the word nowhere: its memory is lost, its disk is put back, and it reaches nobody.
Nor is it enough that the word's holders wait for a leader. B may have had a still older disk, and know of no word.

**What would be sound.** Every agent that cannot rule out a word must void it in the log before its first connection.

- The log keeps a number for each host. An agent that finds no whole ledger in memory, or one that ends in a word, takes no connection for a registered coflow until a leader has committed a raise of that number. It keeps the number in its ledger.
- A word bears that number, and the log takes it only while the number is current. So a word that commits late cannot undo a raise.
- The word is in the ledger before it is sent, and follows the last connection and the survivor's findings. It covers the hash of the copy on disk.
- The raise that presents the current word inherits how far back the old ledger went. Any other begins anew, as all do today. Either spends the word.
- A restored backup, or a cluster that is formed anew, drops all words, since it may have forgotten a raise.

Each connection after a word then follows a committed raise, and after a raise the word is worth nothing.

**What it would cost.** After every reboot, planned or not, a host would refuse tunnels and claims of registered coflows until it had reached a leader, as only a blank one does today.
So would any agent that follows a word, so only a shutdown of the machine should leave one, and not a restart of the agent. No promise forbids that wait, so this is an open bug and not a limit.

**A second look.** An agent that is told to stop cannot tell a reboot from a restart. If it leaves a word, a successor in the same boot must wait for a leader, and a restart during an outage would stop tunnels. If it leaves none, the reboot fails coflows.
So the word needs a signal of its own, and a drain is the natural one. That also gives a simpler design, with nothing on disk:

- A drained agent with no port, pool or claim notes in its ledger that it is at rest, and reports that. It and its successors then take no connection until a lease says otherwise.
- Once all of its tallies are in the log, the leader marks the host as [a new one is marked](a-failover-forgot-that-a-host-was-new.md), with how far back its ledger went.
- The next ledger inherits that from the commit which removes the mark. Every agent without a whole ledger starts blank.

It was left out all the same. The last point stops tunnels after every crash of a host during an outage, and after every restart of an agent that has no tmpfs.
And the mark must follow every checkpoint with one of the host's tallies, also those of coflows that are not yet admitted. A mistake there completes a coflow that has lost bytes, which is far worse than the failure that it would spare.

**What it would not mend.** A loss of power, or a stop while no leader answers, leaves no word. That stays A18.

**Test.** `TestAPlannedRebootFailsNoCoflow` in `internal/agent/tunnel` is expected to fail.
