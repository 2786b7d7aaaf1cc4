# Fourteen places where the documents disagreed

2027-01-09

Status: current

An independent reader listed these at `70aa5d5f`. We kept the stronger promise wherever the code could be made to keep it, and otherwise corrected the sentence that was wrong.

| one document | another | outcome |
| --- | --- | --- |
| `wait` exits 0 only for `complete`. | It does so for an accepted `unverified` too. | The second. Scripts that pass `--accept-broken` rely on it. |
| A reboot alone fails no coflow. | A home's reboot fails a delivered one. | The first: `delivered` waits for the commit. |
| A count never falls. | It can roll back by over a second. | Both are about different things: a count that was shown never falls, and one that was not yet saved could be lost. That is the bug C132. |
| A restart needs no drain. | Tunnels and blocks break. | The second. An agent holds their sockets or their ends. |
| A job's death resets its block. | A killed program can end cleanly. | The first. T322 is about other programs. |
| No byte moves without a grant. | Connections can escape. | The first. Each escape is a known issue. |
| The kernel's floor is 17% at most. | Two thirds of the widest slice is 27%. | The first. The code counts at most a slice of 25%. |
| Only `forward`, blocks and Spark get their hosts asked. | Every entrance is. | The second. |
| Wall clocks hardly matter. | A restore needs the time, and a jump expires tickets. | The first. Those are the bugs D60 and N82. An independent reader refused D60 as a new assumption. |
| `delivered` means that no retry runs. | C113 allowed one. | The first. |
| Only nameless coflows are provisional. | Named ones can be. | Only those that ask, and nameless blocks. |
| `Close` holds the end back. | It can end at once. | `Scope.Connect` and `Scope.DialContext` differ, and each says how. |
| Skip no release. | 0.1.0 can go to 0.3.0. | Only by a backup, as the guide now says. |
| Splitting gains nothing. | It slows a neighbour 1.6 times. | The second, which meets the target of 2. |
