# A long host name cut the cause off a refusal

2027-01-10

**Found by** a reader who was listing the places that branch on an error's text. It was also in `9e688bcb`.

**Cause.** A host refuses a claim by aborting its flow, with a text. The other host searched that text for the words of its own errors, such as "which has encrypt_payload" or "its socket is gone".
But the core cuts an abort's text to 150 bytes: a sender's always, and a receiver's when its meter is short of room. 57 of those bytes are prefixes, and the words that matter came after the host's name.

| the refusal says | it lost that with a name longer than | the other host then |
| --- | --- | --- |
| the host has `encrypt_payload` | 38 letters | let the connection go on in clear, and did not reset it |
| the host has lost track of its claim | 46 | did not learn that the claim's judge had forgotten it |
| the host has lost its bytes, and its socket is gone | 12 | could let a half-open connection run free |

Clouds give names of over 40 letters. All our tests name their hosts `h0` and `h1`, so none saw it.

**How it showed.** Only the first row was run. With every abort cut to 105 bytes, which is what a name of 47 letters does to 150, `TestAPromisedUploadNeverLeavesForAHostThatHasComeToEncrypt` failed in both cases of both runs: "the server has read clear text". `TestALateRefusalResetsTheServerToo` failed too.

| option | verdict |
| --- | --- |
| Move the words in front of the name. | The next reworded error would break it again. |
| A field for the cause in the abort's frame. | The core would have to know package inplace's errors, and every abort's frame would change. |
| A set of codes at the start of the text. | Chosen. It is 100 lines in `inplace/refusals.go`, and the core does not change. |

**Fix.** The sender finds the codes with `errors.Is`, and the receiver looks only at those. With the same cut, both tests pass.

The risk was a match that the old search had made by accident. Reading found two: `wire.Overloaded` and `wire.CoflowEnded` matched because their words lie within two of the core's errors. Each pair now shares a code.
To find others, the package's tests ran once with both rules side by side. They agreed in 366,000 questions, of which 51,000 were matches. They differed in 31, on purpose: the new `ErrUnread` stands only for this host's own loss.
That run failed twice: by [another bug](a-boots-first-agent-left-no-floor.md), and because our flag `-skip` kept one marked test from running its child.

**Test.** `TestARefusalKeepsItsCausesBehindTheLongestHostName`, `TestARefusalsWordsDecideNothing` and `TestRefusalsCodesArePinned`. No test of real processes has long names.

**What still reads a text.** These are in package tunnel, and were left, since no cut makes them unsafe.

- `WithCode` looks for a code at the start of a far agent's reason, and for the words of `host.ErrCoflowEnded`. Without a match it says `peer_unreachable`.
- `serverSilent` ends a pool's refusal. If it is cut off, the entrance raises a doubt that it could have spared.
- `Event.CoflowWasCutShort` reads the end of a message from its own agent, which is never cut.
