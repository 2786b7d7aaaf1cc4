# Nodes speak one protocol, and an upgrade stops the coordinators once

2027-01-09

Status: current

Running beside release 0.3.0 took branches in 41 files, and gave five known bugs (AB5, AB6, VB3, O5, GC6), one of them a false `complete`. Protocol 14 changes how coflows end again, so the next rolling upgrade would have needed a second set of such rules.

| option | outcome |
| --- | --- |
| Speak 13 and 14, as [rolling upgrades](upgrades.md) ask. | Not built. The hosts' proofs would have had to stay beside the job's word. |
| Speak 14 alone, everywhere, as [0.3.0 did](one-protocol-a-release.md). | Not built. A host could get its new agent only once its Spark applications had ended. |
| Speak 14 alone, but let the agent's HTTP API accept 13. | Chosen. That API only grows. |
| Accept Go clients of 13 too. | Not built. They wait for a word that no agent now sends before a retry, and would take a withheld count for a number. |

**Old logs.** `Setup.Protocol` was the higher of the stored protocol and the build's oldest, so raising the latter would have replayed old entries under new rules. Now only a `Configure` raises it, and each leader proposes one first if it is behind.
That leaves `upgrade finish` nothing to do. The command stays, for scripts. A snapshot always bears the build's protocol, since a follower may write one with new fields before the raise.

**How we know.** The binaries of protocols 12 and 13 each wrote a snapshot, a log with every kind of command, agents' disks and a backup. This build replays each log to the very bytes of that backup's state.
Getting a real snapshot took 12 MB of repeated entries, which compress to under 100 kB. The first logs lacked two kinds of command, which the test showed.
A log of protocol 11 differs from its backup in one way: its ended counts are flagged as lower bounds. The line that does so was there in protocol 13, so we left that log out of this test. Its disks still open whole.

`make test-upgrade` replaces the coordinators and then each agent in the middle of a sort of 200,000 rows. In place, both connections survived, and no fetch waited for an agent. With tunnels, two broke, and fetches waited 3.9 s in all.

**Cost.** There is no rolling upgrade across protocols, and no way back but the backup. Hosts are at the floor from the coordinators' restart until their own.
GC6 is closed only for upgrades from protocol 13. Coming from 12, such a host needs a reboot.
