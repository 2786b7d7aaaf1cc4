# A block failed if it outlived its server's socket (RC1)

2027-01-09

**Found by** an independent tester.

**How it showed.** A job read a whole answer, worked on for 100 s and returned. It failed with "it was reset".

**Cause.** A block withholds its FIN until it ends. The server's kernel forgets a closed socket after `tcp_fin_timeout`, so a keep-alive drew a reset, and any reset before our FIN counted as a loss.

**Fix.** A reset from a server that has ended its stream, and acknowledged all of ours, is none. Each host still checks that its program has read every byte. A reset that the job's own library makes still breaks the connection.

**Test.** `TestABlockOutlivesItsServersSocket`.
