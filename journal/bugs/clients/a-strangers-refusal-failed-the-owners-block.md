# A stranger's refusal failed the owner's block (K97)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** Another user connected to each new port of the host, and was refused. Every Python block and every `Coflow` in Go failed with `wrong_user`.

**Cause.** Both clients took the next event for the verdict on their own connection.

**Fix.** They pass over a refusal of any other address. And refusals may fill only half of a port's queue of events, so that they cannot crowd that verdict out.

**Cost.** None.

**Test.** `TestAStrangerAtItsPortFailsNoBlock` in `internal/agent/tunnel`.
