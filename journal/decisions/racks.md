# Racks: large coflows yield to delay

2027-01-08

Status: current

## The problem

We had assumed that the network between hosts never blocks. A real rack's uplink is oversubscribed, and its queue knows no priority.
The simulator and the shaped links now have racks. Simulated, on 48 hosts in three racks at 4:1 and 90% load, the small coflows' p99 slowdown was 11.9 by streams and 84 in place.

## The slice of an uplink

A tenth of each host's port is 40% of a 4:1 uplink, and all of a 10:1 uplink. So hosts report how many flows each tenant has had backlogged across the uplink for 500 ms.
The leader adds those up by rack, and tells each host twice what one such flow can be due. A gate deals the flow no more than that.

The counts leave out young flows, and those of silent or stalling peers, so they err towards a larger share. The factor of two pays for the half second that it takes a host to hear that a share has grown.
A bound that is 600 ms old is dropped, so without a leader flows get their shares of the hosts' ports.
