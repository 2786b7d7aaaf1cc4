# The laws of a policy file had gaps (XA6, XA7)

2027-01-10

**Found by** the second reader of [those laws](../../decisions/the-laws-of-a-policy-file.md), with cases that their generators did not draw.

| how it showed | cause | fix |
| --- | --- | --- |
| An owner whose tenant is named `0s` was not applied. | The list of changes dropped every such value as an unset duration, and no change means no commit. | Owners' values are kept. The laws' generator now draws that name. |
| With a slow host, an export was refused once its minimum had been dropped. | The export brought back a misfit. | A whole policy need fit only the fastest host. `TestAnExportLeadsBackPastASlowHost` shows it. |
| `show` printed a job's name with U+202E in it. | Only coflows' names were checked. | The name is made printable. `TestANumberNeverStandsForAnotherTenantsCoflow` shows it. |

A rack with no `hosts` keeps its hosts under `--prune`, which the reader counted against the second law. We tried emptying it, and undid that: the manual promises it, for hosts that choose their racks with `join --rack`.
