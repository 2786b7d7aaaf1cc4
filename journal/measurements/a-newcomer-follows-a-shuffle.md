# A newcomer follows a shuffle, and adds a flag

2027-01-10

A model that had not seen the project started from the manual at `e609bcdd`. It had read a review of the design of `9e688bcb`, but not the journal.
It ran the README's commands, followed one Spark shuffle through the code, and added `cancel --prefix`. The machine was crowded throughout, so no time here is a measurement.

## What stopped it

| where | what happened | mend |
| --- | --- | --- |
| `demo` | It worked, also without root. On one busy core every bar of both charts was full, so they showed no difference. The row "the slowest, while there was no leader" was the p99 of the whole run. | The first bar sets the scale, and the row is named for what it is. |
| `make test` | It passed, in 11 minutes. Nothing said that it skips the tests in place without root. | CONTRIBUTING.md says so. |
| the architecture | Its picture and steps were those of streams, which no engine uses. The three transports were nowhere side by side. | A table of the three, and steps that hold for all. |
| the plugin to the kernel | The manual linked the ranks and the ending, but not the five packages between. A claim is served by package `tunnel`, which only a search showed. | [A table of the steps](../../docs/architecture.md#one-spark-shuffle-step-by-step). |
| package `inplace` | Its comments use *judge*, *slot* and *note*, which are defined deep in other files. | The package's comment and the glossary define them. |
| a refusal's way back | The hosts matched its words, which a long host name could cut off. | [A real bug](../bugs/in-place/a-long-name-cut-a-refusals-cause-off.md), now mended. Testing that turned up [another](../bugs/in-place/a-boots-first-agent-left-no-floor.md). |
| adding a flag | The only recipe was for a policy. A test then refused a side effect in the header of an `if`, a rule that no document stated. | A recipe for commands, and the rule. |
| the journal's index | Over 50 decisions were filed under testing and measurements, and nothing said where to begin. | It is regrouped, and starts with ten questions. |
| the known issues | "Some have no test", but two rows said so, of 19 IDs that have none. | Those have a †, and a test compares the list with the marks. |
| the other pages | Sentences had been shortened until they were riddles, and *escape*, *probe*, *signal*, *source* and *off switch* were missing from the glossary. | Over 100 passages are reworded. The manual grew by about 2,000 words for that and the tables above. |

The first transfer, `forward` and the README's `init` ran as written. Each name in code type in the guides was looked up in the sources, and two statements were out of date: released claims no longer keep their slots for only 5 s, and only pods still get half the floor with no living agent.
Spark itself was not run, and most numbers in the reference were not checked.

## The feature

The manual twice told operators to cancel a dead driver's coflows, and `cancel` took one at a time. `--prefix` lists the queued and active ones, and cancels them in turn: 300 took 2.5 s.

- `--app`, as in `list`, was rejected. It matches any of a name's first three parts, which is too loose for a command that destroys.
- An administrator's prefix that matches two tenants cancels nothing.
- A call that cancels many in one commit would be quicker, but needs a new entry of the log.

## Five words

The glossary gives *fence*, *doubt*, *quota*, *witness* and *claim* one meaning each. In the files added since `9e688bcb`, two uses of *doubt* had another, and are reworded.
Older names were not changed, such as `budget.Claim` and package `host/quota`. The glossary lists them. `NeedsWitness` is a key of a stored note, so it stays too.

## Needless code

| search | found | done |
| --- | --- | --- |
| `deadcode -test` | `client.RunOf` and `client.WithUrgency`, which are public and had no test | They have one. |
| declarations that nothing uses, and fields that nothing reads, by `go/types` | three methods, one variable and six fields. `deadcode` takes a method for live if reflection could reach it. | Deleted. One was a clock's reading for each batch of reports. |
| runs of six equal lines, outside tests and generated code | six pairs, of which three are a BPF function's first lines | Left. None is the same logic twice. |
| code for old programs | Readers of stored data, and fields that 0.3.0's connectors still send | Left, since both are promised. |
| files that have outgrown one job since `9e688bcb` | None. The largest new one is `history/store.go`, with 539 lines. | |
