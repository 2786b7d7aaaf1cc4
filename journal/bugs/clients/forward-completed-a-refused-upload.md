# YE3: Forward completed a refused upload

2027-01-10

**Found by.** A tester of the clients and connectors.

**How it showed.** The command of `forward` changed its user, wrote a short message and exited 0. The agent refused that connection. `forward` printed the refusal, and still gave the word.

**Cause.** Another user's connection is taken for a stranger's, who must not be able to fail a coflow.

**Fix.** `forward` gives no word if the port has refused connections and accepted none. A stranger can then fail only a coflow that has carried nothing.

**Still open.** A command that connects as two users looks just like a sound one beside a stranger. Telling them apart needs the refused socket's process, which has usually gone. The agent's BPF program could note that process's ancestors at the connect. That was not tried.

**Tests.** `TestAForwardWhoseCommandWasRefusedGivesNoWord`. `TestAForwardGivesNoWordIfSomeOfItsCommandsConnectionsWereRefused` is expected to fail.
