# A rerouted connection went unbilled (ZW20)

2027-01-10

**Found by.** A tester of the outside world.

**How it showed.** A host translated a virtual address to a listed store's, and the virtual address's own route was by another interface. 30 MB left with no bill, and no escape was counted.

**Cause.** The egress program passes over a packet that leaves by another interface than its socket's route, so as not to hold it at a VLAN's parent. Netfilter routes a translated packet anew, and the socket keeps its old route.

**Fix.** A packet whose addresses are not its socket's is taken wherever it leaves. It cannot be held, so to see it twice does no harm.

**What is left.** A packet that only a firewall's mark sends by another interface looks just like one at a VLAN's parent, and is still passed over.

**Test.** `TestATranslatedConnectionIsBilledWhateverItsRoute` in `internal/agent/inplace/external`.
