// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Showing other hosts that these programs are still here while their agent is not.
//
// A peer holds its connections to this host at the floor for as long as the agent is away, but must let them go if the operator
// has removed the programs too. So it knocks at the agent's probe port. An agent accepts, these programs keep silent,
// and only a host with neither refuses. A host that is down or cut off keeps silent as well, which is the safe answer.

#pragma once

#include "segment.h"

// refuses_knock reports whether a segment that leaves is the reset with which TCP answers a SYN to the closed probe port.
static __always_inline bool refuses_knock(struct agent *agent, struct segment *s)
{
	return s->tcp.flags == (RST | ACK) && !s->tcp.seq && bpf_ntohs(s->tuple.local_port) == agent->probe_port;
}
