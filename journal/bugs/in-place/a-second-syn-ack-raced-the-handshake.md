# A second SYN-ACK raced the handshake (RF3)

2027-01-09

**Found by** an independent tester of [GC2's fix](lost-syn-acks-freed-a-connection.md), which caused it.

**How it showed.** Under SYN cookies, about one connection in 700 to a second address counted as an escape, and `doctor` blamed another tool.

**Cause.** The plain SYN-ACK replaced the slot while another core was taking the named one.

**Fix.** A SYN-ACK that repeats one of the last 100 ms keeps its slot.

**Test.** `TestANamedSynAckAndItsPlainTwinTakeOneSlot`.
