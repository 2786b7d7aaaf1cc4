# The laws of a policy file

2027-01-10

Status: current

## The problem

Testers found eight faults in `apply`, `diff` and `export` within an hour. Each step had kept its own rule, and no test asked what the steps came to together. So four laws are now checked on random clusters and files, in `declared/laws_test.go`:

1. An export, applied with `--prune`, leads back from any later state.
2. With `--prune`, a file gives the same policy on any cluster.
3. The lines are just what changes, and a dry run refuses just what the log would.
4. A file is refused only for what it changes.

They held for 10,000 cases each.

## The options

| question | options | choice |
| --- | --- | --- |
| How does an export lead back? | Export the defaults too; or let `--prune` reset what is left out. | Both. The first alone fails law 2, and every export that 0.4.0 has written. The second alone fails a user who applies an export without `--prune`. |
| To what does `--prune` reset? | The defaults; or the values in the leader's configuration file. | The defaults. Members' files may differ, so the result would depend on who leads. |
| Is a host's own mode policy? | A new table in the file; or a host's setting, like its capacity. | A host's setting. A file in version control would otherwise end each trial of one host. |
| What if a named host has left? | Refuse; or pass over it. | Without `--prune`, refuse, since it is most likely a typing error. With it, pass over it and say so, or law 1 would fail after any removal. |
| When is a misfit refused? | If any bound changes; or if some minimum fits less than before. | The latter. The former refuses the very change that makes a misfit smaller. |

## What it costs

A file that is applied with `--prune`, and that relied on settings being left alone, now resets them. `diff` shows that, and the changelog says so.

## Tests that changed

`TestAFileChangesWhatItSaysAndOnlyOnce` now expects that reset. `TestTheCoflowCommands` tries a name of 15 digits where it tried 42.
