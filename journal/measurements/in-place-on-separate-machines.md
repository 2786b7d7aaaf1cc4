# Connections in place on separate machines

2027-01-08

Status: current

## The question

Asks and credit now travel [as segments that BPF makes](../decisions/in-band.md), with TCP option 253. In every run so far one kernel made them and the same kernel took them.
A veth pair hands the packet over whole, so no checksum was verified, and both ends had one clock.

Do connections in place work between separate kernels, over a network that is not veth? And do they keep the promises through power loss, partitions, loss, duplication and reordering?

Nine small virtual machines can answer that: three coordinators and six hosts. They cannot say whether the tail stays flat up to 1,000 hosts.
