# K220: Spark broadcast in clear under encrypt_payload

2027-01-10

**Found by.** It was known, and a tester of reboots and cuts showed it: 97 of 100 samples of a broadcast were readable on the wire.

**Cause.** A broadcast went direct once its stage had waited 2 s for admission, or if no agent could carry it. So did any fetch with `whenUnavailable=direct`. None asked whether a host encrypts.

**Fix.** No fetch goes direct while any host of the application has `encrypt_payload`, unless Spark's own encryption is on. Either end may ask for encryption, so each executor tells the driver at its start, and a fetch asks the driver before it goes direct. A broadcast cannot simply wait for admission, since its task holds a lock that admitted stages need. It takes a tunnel in the tenant's standing coflow. One whose server no tunnel can reach cancels its stage, and says what to do.

**Tests.** `aBroadcastThatMustBeEncryptedTakesTheStandingCoflow` and `nothingThatMustBeEncryptedGoesDirect`.

**Cost.** One question to the driver for each direct fetch. Under `encrypt_payload`, a driver outside the cluster needs Spark's own encryption for large broadcasts.
