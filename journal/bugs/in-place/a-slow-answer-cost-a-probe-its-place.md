# A slow answer cost a probe its place (T151)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** On crowded cores `TestTheTurnsOfManyCoflowsKeepToThePort` failed with stalls of up to 4 s. The longest were [T90](large-probes-starved-other-tenants.md)'s fixed order. Some of just over a second remained.

**Cause.** A sender that is late gives a probe's credit back, and asks again. The probe kept its place only for 50 ms after its grant, and so waited for all other coflows a second time.

**Fix.** The 50 ms count from the sender's answer, for a coflow's first probe. Doing so for its further ones too let those gather at the head of the queue, and brought [T92](the-slice-starved-large-probes.md) back under load.

**Cost.** A sender that keeps giving its probes back keeps one for each coflow at the head of its tenant's queue.

**Test.** `TestALargeProbeKeepsItsPlaceHoweverLateItComesBack` in `internal/sched/host`.
