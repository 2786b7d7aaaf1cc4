# Another user could fail a coflow (T40)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader connected as another user to a port with `once`, just behind its owner. The owner's bytes all arrived, and the coflow failed. Go's and Python's clients use such ports.

**Cause.** Since [a broken connection fails its coflow](a-lost-upload-made-a-complete-coflow.md), whatever was left in a closing port's backlog counted as lost, whoever had made it.

**Fix.** The port accepts what is left and checks each user. Only a connection that is or may be the owner's is a loss.

**Cost.** None.

**Tests.** `TestAnotherUserFailsNoCoflow` and `TestASecondConnectionToAPortForOneFailsItsCoflow` in `internal/agent/tunnel`.
