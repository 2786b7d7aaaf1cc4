# Hidden programs hold a host at the floor (W3)

2027-01-09

**Found by.** An independent tester.

**How it shows.** After a second mount of the BPF file system and a restart, a host moves 3 to 6% of its port.

**Cause,** by reading. The new agent finds no pins and loads a second set. The first stays attached, with no agent.

**Still open;** no fix has been tried. The agent can see them in each interface's list of programs.

**Test.** `TestAnAgentDetachesProgramsWhosePinsAreHidden` is expected to fail.
