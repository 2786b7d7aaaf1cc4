# A leader stepped down with its followers' answers unread (X100)

2027-01-09

**Found by.** `TestATenantsValidCallsOverHTTP2DeposeNoLeader`, on crowded cores. Three copies shared three cores with other tests and a linter, and 4 of 39 runs failed.

**How it showed.** As the flood began, the leader stood still for 131 ms. Both followers then heard it, and 100 ms later it stepped down for their silence.

**Cause,** from those times. Their answers lay behind 500 readable sockets of the tenant's. The leader took its own delay for theirs.

**Fix.** A leader that has not heard a follower for half a time-out asks the kernel whether that one's socket has unread bytes, and if so counts it as heard. That acknowledges no entry and confirms no read.

**What is left.** After the fix 1 of 16 runs still failed, beside three other sets of tests on three cores. That one was not traced. In an earlier run the leader did not run at all for 382 ms, and its followers rightly elected another. The systemd unit gives coordinators a priority, which the test's do not have.

We later tried to repeat that failure, and could not in 126 runs. Up to four copies shared three cores with other floods and simulations, and eight runs shared one core with six busy loops. Nothing was changed.
`TestPollingKeepsThePromises`, which had also failed rarely, passed its 12 runs beside them.

**Test.** `TestALeaderBlamesNoFollowerWhoseAnswersItHasLeftUnread` in `consensus`. The first test is unchanged.
