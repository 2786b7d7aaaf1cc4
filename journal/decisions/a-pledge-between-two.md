# Two of three coordinators pledge to do without the third

2027-01-10

Status: current

## The problem

Of three members, C is dead. B crashes and restarts. A cannot tell whether B and C committed something without it, just before B's disk went back, so both waited for C or an operator (C10).
[No rule that acts after the crash](../bugs/log/one-dead-and-one-crashed.md) can settle that. One that acts before it can: A must know that B had stopped working with C.

Any such rule has a price. If A may vouch for B, then B may not go on with a returning C while A is silent, since A may only be cut off.

## Options

| option | verdict |
| --- | --- |
| A and B demote C to a learner, and then vouch for each other. | Loses an entry in a model: B and C can still elect while B has stored the demotion but not applied it. |
| That, with a fence after the demotion, and no promotion after the fence. | Safe in that model, which has no delayed messages (1.1 million states). We did not build it. If A is then lost for good, B and C never go on without `recover`. Each absence would change the members twice, and with them the snapshot, the agents' links, and what `member list` shows. |
| A record in memory of how far the disk had come. | [Built, and undone.](../bugs/log/a-crash-record-lost-entries.md) |
| **A and B each pledge to ignore C, for as long as they renew that.** | Chosen. The members stay the same, and majorities only get fewer, so Raft itself is untouched. The price ends by itself. |

So the model that we extended to delayed messages is of the last rule, and not of the demotion.

## The rule

1. When C has long been silent, the leader binds itself: it drops C's messages of Raft. Once its disk names the holder, it sends that one a pledge, with its term and the end of its log at the binding. The holder does the same in return.
2. Each renews its pledge every second. The holder keeps it in memory, for 5 minutes from its own last answer. The member is bound for an eighth longer, from when it got that answer.
3. A member that hears C withdraws its pledge, and is free once the holder has answered that. The holder then withdraws too.
4. A run whose holder repeats the pledge has a horizon: the higher of the pledge's and the holder's terms, and the later of their logs. That run is bound as well.

"Long" is 30 s if C's port refuses connections, and otherwise 5 minutes.

## Why it is safe

**While A would repeat B's pledge, every run of B that takes part is bound.** The run that gave it is bound before it leaves, and until A has dropped it or it has expired.
A pledge cites how many runs and withdrawals of B the holder has seen, so one that arrives after either is not taken.
A later run passes the guard in one of four ways. Proofs 1 and 2 hear every other member of three, and so A. A bound member takes no witness but A for a shutdown notice. With `--trust-disk`, the disk names A, so the run waits for A's answer or the expiry. The fourth is this rule.
In each, A's answer has the pledge, and binds the run. A change of members needs A, which then drops the pledge.

**So A's answer is a horizon.** Whatever B voted for or acknowledged before the binding, the pledge bounds. After it, B's votes and acknowledgements went only to A, whose term and log had their cause before B saw it.
As a candidate or leader, B counted only A's, so A has those too. The answer is to an inquiry of the new run, and so is later than all of this.

It assumes what the guard already does: clocks whose speeds differ by under 10%, one process for each member, and no machine that is resumed from an image with its memory.
A holder that is resumed so could repeat a pledge that was withdrawn. The member's own wall clock catches that only once the pledge is 5.6 minutes old.

## Evidence

[The model](a-pledge-between-two.go.txt) runs with `go run`, once it is copied to a `.go` file. Its messages may be late, lost or overtaken. It has no clocks and no shutdown notices, and takes an expiry for a withdrawal.

| model | left out | states | result |
| --- | --- | --- | --- |
| the handshake: two runs, two withdrawals, six messages that may each arrive again | nothing | 67,618 | safe |
| | the count of runs, the count of withdrawals, the binding of the next run, or the date of the answer | 160 to 407 | each breaks it |
| Raft: two terms, two entries, two messages in flight, one empty disk | nothing | 3,176,286 | safe |
| | the ignoring of C, or the pledge's log and term | 58,387 and 50,979 | each breaks it |

The first Raft model found a loss that the code does not have: a vote that an earlier run had asked for counted for the next. With pledges both ways and two lost disks, the model outgrew 10 GB, and we stopped it with no fault found.

On the production core in virtual time, 300 random schedules of faults around pledges lose nothing, on a network that loses, repeats and reorders messages. With a holder that misses withdrawals, the 25th schedule loses an entry.
We also took nine parts of the rule out of the code, one at a time, and a scripted test failed for each.

On real processes under a light `peak`, c0 was dead for 56 s. From its 34th second the other two were killed four times in turn, once with the loss of the disk. All 41 coflows finished, and no promise broke.
That was `bench run --scale 2500` of `workload peak --hosts 6 --length 8s --stretch 8`, with `--faults kill-member:0@2s+56s,kill-member:1@36s+1s,kill-member:2@41s+1s,wipe-member:1@46s+1s,kill-member:2@51s+1s`.

Two mistakes that the scripted tests found cost no entry, but minutes. A follower pledged 2 s later than it should have. And a returning C looked healthy while the follower still ignored it, so that the leader's loss in that moment left nobody to free the follower. The leader is now freed last.

## The price, and what still waits

- If C was only cut off for over 5 minutes, and A is lost before C is heard, B and C wait up to 5.6 minutes. They used to go on at once. That is why silence counts so late.
- If C's process had ended, it had to hear both others anyway. Only `--trust-disk` is then delayed, by as long.
- B must return within 5 minutes.
- A crash before the pledges still waits, so C10 and RA5 stay open for that time, and their tests still fail. Pledging at C's first refusal would close most of it. But every ordinary restart would then delay `--trust-disk` after a second fault, and `TestAMemberThatCrashesAndReturnsWithAnOldDiskWaits` demands the wait.
- Five members give no pledges. They bear one dead and one crashed already, and the Helm chart now has five.
