# A head start gains too little for the room that it takes

2027-01-10. Status: current. The head start was not adopted. [The patch](a-head-start.patch) measures its upper bound, and keeps no accounts.

## The problem

A flow's first byte waits for credit, and so for a round trip and for the other host's agent. Both ports could lend room in advance, so that a short flow passes at once.
Two earlier prototypes did that, and broke `port_capacity` at 1.056 to 1.07. One of them took `crowded`'s small p99 from 13 to 9, but it also skipped the claim, which [is now answered locally](a-claim-is-a-label.md).

## The roofline

A receiver cannot know when its senders will use what it has lent, so all may use it in the same 100 ms. It must therefore keep room for the sum at all times. That is why the prototypes broke the promise: they charged the bytes only afterwards.

A full port has 4% to spare in a window. Credit that is under way, standing grants and messages already take that. So each further 1% that is lent comes off the large coflows.
At 1 Gbps, 1% is 125 kB. That is 8 kB for each of 15 senders, and less than a segment for each of 100. One initial window for each of 15 senders costs about 2% of a busy port.

It saves one trip of the kernels and one step of the other agent, which is about 0.3 ms or a tenth of a unit of slowdown. It saves that only for a coflow whose every flow fits.

## Measured

The patch gives every claim 32 KB with no credit, no room and no charge. No sound design could do better with that size. It ran in turn with the plain label, twice, on five shared cores.

| | plain label | head start |
| --- | --- | --- |
| a lone shuffle of 20 flows of 20 kB: mean, ms | 10.2; 9.8 | 10.1; 10.0 |
| its p99, ms | 18.0; 17.1 | 18.3; 16.8 |
| one host's part of `crowded`, on two hosts: small p50 | 2.35; 2.04 | 2.34; 2.40 |
| its small p99 | 7.9; 8.5 | 7.6; 7.9 |

One run on 16 hosts lost a fifth of its time to the hypervisor, and is void.

Every flow of the lone shuffle fits into the head start, and it still gains nothing. Its time goes to the processors: the agents spend about 2 ms on each flow, of which prompting TCP and signalling are a ninth.

## Sound designs, not built

| | keeps the promise because | against |
| --- | --- | --- |
| room by sending host, repaid by the next credit | the receiver keeps room for the sum | It costs the 2% above, and does not reach large clusters. |
| credit that stays on a pooled connection | the same | A host has hundreds of those. |
| the receiver's kernel gives first credit to a new label, from its budget | it is an ordinary grant | It saves the other agent's step, but not the trip. Bytes that no flow ever takes up need an account of their own. |

Try the last again if a flow's cost to the agents falls below about 0.2 ms.
