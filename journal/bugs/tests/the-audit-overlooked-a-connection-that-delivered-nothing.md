# The outside audit overlooked a connection that delivered nothing (A74)

2027-01-05

**Found by.** An independent reader.

**How it showed.** By reading, in a review of the mend of A19.

**Cause.** `complete_after_ack` looked only at connections whose first byte had been read before the seal. So it could not see a coflow that completed although a program had written, left with no error, and its peer had got nothing.
That is the loss of [T22](../endings/a-lost-disk-hid-a-lost-connection.md). The job gives such a peer up, so no hang showed it either.

**Fix.** Such a connection is now a violation, if its writer had left before the seal and no later attempt has arrived. The kept records of the runs 608 to 610 have none, and nor has any run since.

**Cost.** None.

**Tests.** The planted defect "complete though a connection delivered nothing", in every random run.
