# XG3: A stream's success outran its provisional registration

2027-01-10

**Found by** the second reader of the saved answers.

**How it showed.** A host that reached two others, and no coordinator, gave a provisional ticket, and both ends of a stream succeeded. That host alone was then lost with its disk. The coflow was not found, in 4 of 4 runs. Release 0.4.0 loses it too.

**Cause, by reading.** The acknowledgement goes to a custodian, but nothing waits for the registration's copy. At the start of an outage that copy sleeps for a second of its own, while successes turn to a custodian as soon as the lease has expired.

**Still open,** with no test. Waking the copy sooner would only narrow the race. A success must wait for the registration, also where the home is neither end of the stream, and that takes a new message.
