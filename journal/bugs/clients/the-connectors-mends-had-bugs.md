# The connectors' mends had bugs of their own (XB1, XB3, XB4)

2027-01-10

**Found by** the second reader of those mends, on real Dask and the real `forward`. 0.4.0 has none of the three.

| ID | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| XB3 | In an outage, a job of tiny shuffles stopped at about its fiftieth. | Seals had moved to threads of their own, where a first try queued behind the repeats of all earlier ones. Registrations overtook them, and found no free slot. | Only the repeats use those threads. | `test_a_first_seal_does_not_wait_for_the_repeats_of_others` |
| XB1 | With a bad token a job failed after 46 s, where the manual says 15. | Sends asked for the ticket in turn, and each began the wait again. | Those that waited share the error, and the scheduler keeps it for the other workers. | `test_sends_share_a_failed_question` |
| XB4 | `forward` failed a command that connected, sent nothing and reset. | That refusal counted as another user's. | It does not count. | `TestAProbeThatSentNothingFailsNoForward` |

## Still open

- **XB2.** With adaptive execution, Spark runs a DataFrame's early shuffles before the RDD exists in which the plugin finds the session's tenant. The driver's tenant pays for those.
- **XB5,** which 0.4.0 has too. An agent gives a provisional ticket only to a name that it has never seen. So a shuffle that once finds the slots full waits for the outage's end, even if one is freed. `TestANameThatFoundTheSlotsFullGetsOneThatIsFreed` is expected to fail.
