# No end is held back, and none is guessed

2027-01-09

Status: current

## The problem

A program that fails closes its sockets with the same calls as one that has finished. We tried to tell them apart from outside, and each mechanism left a wrong answer and added a hang or a needless failure.

| mechanism | still wrong | newly broken |
| --- | --- | --- |
| After a close, the agent waited up to 2 s for its process to fail, or 20 ms if that had threads. | A server that lingers, or is out of sight (GB1, QF1, QF10). The test for Go passed on one reset in 50 tries. | A failure after a whole answer (QG4). A reused connection (QJ2). Every block against a server with threads took 20 ms more. |
| Blocks held a closed connection's end until the job returned, and asked the far agent what its server was doing. | A Go job's only upload, given up (U2). | Servers with few workers (QD3, QD5, VD2, QG3). |
| Blocks searched the call stack for crypto/tls, net/http, contextlib and urllib3. | | TLS to a server that hangs up (QH2). Any rename in those libraries. |
| `send` searched `/proc` for the writers of its pipe. | One that had died before (U2), and all before Linux 6.15. | A shell's loop (QH5). |

## What nobody can know

**Whether a server that has closed had finished.** Take two servers that write the same bytes and close at time 0. One lives on. The other is unwinding from an error, and exits with it at time T. Until T their kernels show the same, and the second may even catch the error and never exit.
An observer that ends the stream at time W must treat both alike whenever T > W. If it never ends it, the sound server's client waits for ever. So for any W some truncated stream ends cleanly, or some whole one does not end. Only a reader that knows what a whole answer looks like can tell, and that is the job.
The same holds for a killed program if no tracepoint watches (T322): its kernel sends the FIN that a close sends.

**Whether a job that only closes had finished.** One job writes n bytes, which are all that it has, closes and returns nil. Another writes the first n of 2n, meets an error in its source, closes, and returns nil because it has handled that error. The client's library sees the same calls with the same arguments. One of the two is judged wrongly unless the first makes a call that the second does not.
A pipe is the same case: its reader gets an end of file from a writer that has finished and from one that was killed, and only the writer's parent is told which.

**Whether a server wanted TLS's closing message (U14, QD4).** One server reads a request, answers, and closes with the client's last record unread, because that is the closing message. Another does the same because it refuses that record, which is data. In TLS 1.3 both records have the same type, and two bytes of data have the alert's length. Both kernels send the same reset. So the break is a fact, and only the job can say that it cost nothing.

In each case the true answer is "not known", which is what `unverified` says.

## The rule

1. **A stream ends cleanly only by the program's own call, and at once. Anything else is a reset, at once.** The call is `CloseWrite` in Go, `write_eof` in asyncio, and `shutdown` or a close with no exception in sight for a Python socket.
2. **A job that has read a server's end has no word to give until it says so.** Its block seals without `received`, and fails with the remedy.
3. **A command's success is the word** for `forward --` and `send --`. Plain `forward` gives none, and `send` refuses a pipe.

The tracepoint for a program that dies with its socket open stays, since it needs no wait. The doubts of an agent that lacks it are gone with `SHUFFLEFAIR_TRUST_ENDS`: no agent's sight completes anything now.

## The choices within it

**A Go library's connections.** It never calls `CloseWrite`.

| option | result |
| --- | --- |
| Know net/http's idle closes by the call stack. | The first prototype. It keeps the private names, and fails every other library. |
| A plain TCP close. | Not built. A job that swallows a failed upload's error would complete. |
| **Clean if it is idle: nothing has failed, and something was read after the last request.** | Chosen. TLS's handshake and closing message count as no request, nor does a write of up to 128 bytes on TLS or HTTP/2. A first version bounded their sum, and failed a slow reader of HTTP/2, whose window updates follow its last read. |

That looks at bytes, which [lost data before](an-end-needs-a-word-or-no-reader.md). The difference is that it only takes away from a plain close, and that `DialContext` asks for a protocol that marks its ends. A library that gives up after part of an answer, or after TLS's tickets, still closes as in TCP. If its job hides that error, the agents have seen every written byte read, and in clear text the coflow completes.

net/http reads a server's end when an idle connection times out, and also when only that end marks a body. Failing the block would break sound jobs at random, and trusting it would complete a truncated download. So the block succeeds, and its coflow is unverified. The same goes for a break after the closing message alone, which HTTPS without keep-alives meets often.

**TLS earns no word.** A Go block first followed the records' headers, and gave the word unless one looked like an alert. It also took up to 128 discarded bytes of TLS or HTTP/2 for a goodbye. Both were guesses: an alert can be padded, and "no room" is shorter than that. A Python job with `wrap_bio` read to the closing message unseen. Tests showed each of those blocks complete. Now a discarded byte, or a handshake above the socket, leaves the block a success and its coflow unverified. That costs every Go job with HTTPS a call of `ConfirmReceived`. A handshake through Python's bare descriptor still went unseen (RL2), which the next rule mends.

**No answer earns the word (RL2, 2027-01-10).** The block looked for a hello at the start of each write. Four new cases hid it, and each ended complete on a download that its server had cut short: a hello in pieces, and one through the bare descriptor, in Go and in Python.

| option | result |
| --- | --- |
| Carry the search across calls, and count bytes against the kernel's to find unseen reads. | Not built. It searches every byte, mistakes a captured handshake in a file for TLS, and still misses any other protocol whose failing server closes in band, as SSH's does. |
| Look for a closing message in the last bytes read. | Not built. An alert can be padded, so it keeps 16 KB of each read, and has the same gap. |
| **A block gives the word by itself only if no server has sent its job a byte.** | Chosen. Both searches are deleted. |

The block does know that every byte which the job wrote and ended was read. Of an answer it knows nothing. A job that reads one still succeeds, and needs one call for `complete`. Without that, its end waits for the hosts' next reports, and for a leader. Where Python's descriptor is out of sight, the kernel's count of received bytes decides, so a child's upload keeps the word. Go has no such case to keep, and doubts any call of `Control`.

**urllib3's full pool** closes a spare connection while it handles `queue.Full`. Without the stack, that looks like a job whose own queue is full. It is reset, and if it had its answer the block succeeds unverified.

**Reads that Python cannot see.** The prototype doubted every socket whose descriptor had been asked for, but urllib3 asks before each reuse. The kernel keeps the peer's FIN in the receive queue until a read takes it, and `SO_MEMINFO` shows that, so the block asks. A read that takes the last bytes also takes an end that has come with them. We first took that for proof that nobody else had read it, which would have completed a bare read of a missing body. Two failures in 20 crowded runs of a test in place led us there. Such a block now succeeds unverified.
asyncio reads every end at once, so there the block watches the program's `StreamReader` instead.

**A Python socket that is closed while a child has it.** Ending it could cut the child short, and waiting is a held end. It is reset, and the error names `shutdown`. That fails a job which forks a pool while a socket is open, until it adds that call.

**`AcceptBroken` and a stream that was not ended.** The plan was that it excuses the reset. An old job that accepts breaks, writes and closes would then lose each upload and succeed. So it excuses only a connection that has had an answer since its last write.

**An answer that a Go job leaves open and unread.** The block discards it, as the manual's example needs against a server that acknowledges. If the job has begun on that answer it has given it up, and the block now fails. Otherwise it succeeds unverified: it first gave the word, which [a second reader](../measurements/a-second-reader-of-the-agents-and-clients.md) found wrong.

**`forward --`** must outwait its command's connections, since netcat exits 0 with its upload still in the kernel. The agent's events stopped a second after the port was shut, so a request can now `linger`.

**Blocks of the last release** would give the word after any server's end, so the agent refuses them.

## What it costs

- Go and asyncio jobs that only close, jobs that read to a server's end, and pipes into `send` must change. Each gets an error that names the remedy.
- A failing job's server sees a clean end in three more cases, as on plain TCP: after TLS's closing message, a library's close of an answered connection, and a bare `close` on an `ExitStack` whose other callback has failed. A crashing server's client does too.

It saves the wait. Blocks that fetch 20 KB in place took these median milliseconds, in three rounds of 40 on four cores of a busy machine. Only the gap within a row means anything, since the load differed.

| | a server with one thread | one with threads |
| --- | --- | --- |
| before | 34.5, 41.9, 47.5 | 65.6, 62.3, 69.3 |
| after | 13.5, 13.8, 13.3 | 13.7, 14.8, 13.1 |

Before answers lost the word, requests and urllib3 2.7 completed when they reused connections, met `Connection: close`, or found idle ones dropped. With 30 threads on a pool of 10 they succeeded unverified.

## Dask's forgotten coflow (QJ3)

A scheduler that was cut off took a forgotten coflow for timed out if ten minutes had passed, and went on. It may have been cancelled instead, and no clock tells which. So a coflow that is forgotten before its ending was heard stops its shuffle, also at the barrier. A cut that outlasts both the idle time-out and the coordinators' memory now fails the job.
