# A test took good bytes for wrong ones (S0)

2027-01-05

**Found by.** A run of the tests.

**How it showed.** `TestTenantThatSpoilsItsBytesHarmsOnlyItsOwnFlow` failed in about one run of ten on a crowded core, with "the reader got wrong bytes".

**Cause.** The test was wrong. It wrote zeros, but compared what arrived with other content. A receiver may probe a flow at any time, and the probe's 32 good bytes then counted as wrong.
The spoilt byte, at offset 20,000, never arrived.

**Fix.** The test was replaced. The new one sends the true content, and one of its cases always lets 32 bytes pass first. It demands a correct prefix, an abort, no broken link and an exact count.
An independent reader found it at least as strict. It passed 1,600 runs of 1,600 under load, and caught each of four planted bugs: no check at the receiver, a fresh checksum at the sender,
a damaged frame that is passed on, and damage that breaks the link.

**Test.** `TestASpoiltByteNeverArrivesAndCostsOnlyItsFlow` in `internal/agent`.
