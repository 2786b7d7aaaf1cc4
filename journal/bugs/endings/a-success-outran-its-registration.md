# XG3: A stream's success outran its provisional registration

2027-01-10

**Found by** the second reader of the saved answers.

**How it showed.** A host that reached two others, and no coordinator, gave a provisional ticket, and both ends of a stream succeeded. That host alone was then lost with its disk. The coflow was not found, in 4 of 4 runs. Release 0.4.0 loses it too.

**Cause, by reading.** The acknowledgement goes to a custodian, but nothing waits for the registration's copy. At the start of an outage that copy sleeps for a second of its own, while successes turn to a custodian as soon as the lease has expired.

**What we first thought.** That a success must wait for the registration, which takes a new message.

**Closed.** `TestASuccessOutlastsTheHomeOfItsProvisionalCoflow` in `agent/homes` stages the race, by taking the registration's copy from the custodians. The leader adopts the ticket from their acknowledgement, and a seal completes the coflow.
That needed no change, so the reader's runs probably looked the coflow up by its name, or before the adoption. We no longer have their script. The name is lost, as in K201. A ticket with no success anywhere [now fails with a reason](../../decisions/the-quota-is-the-tickets-record.md).
