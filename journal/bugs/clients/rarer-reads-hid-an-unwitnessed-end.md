# Rarer reads hid an unwitnessed end (QF7)

2027-01-09

**Found by.** An independent tester of [T322's last fix](../tunnels/a-blind-agent-vouched-for-an-end.md).

**How it showed.** A killed server's block completed behind an agent with no capability, if the Python job read with `recvmsg`, `recvfrom` or `MSG_WAITALL`.

**Cause.** Only an empty `recv` counted as reading the end.

**Fix.** Those count too. The clients of 0.3.0 still ignore `unwitnessed`, and must be replaced.

**Test.** `TestAnAgentThatSeesNoDeathsVouchesForNoEnd`.
