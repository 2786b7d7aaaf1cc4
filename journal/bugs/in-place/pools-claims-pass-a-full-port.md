# Pools' claims pass a full port (ZG4, open)

2027-01-10

**Found by.** A tester of the guards.

**How it shows.** A port with 86 coflows refused more, yet four clients' pools got over 100 claims in. All 86 then stood still for 1 to 3 s.

**Cause.** The server takes every promised claim, and a client stops promising only once the first answer is back.

**Still open;** no fix was built. Refusing a promised claim would reset its program's connection, so clients must hear of the crowd beforehand.

**Test.** `TestAPortRefusesAPoolsCoflowsThatItCannotKeepMoving` is expected to fail. It shows that the claims pass, and does not time the stall.
