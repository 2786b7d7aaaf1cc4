# An interrupted pipeline ended its flow cleanly (K41)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** After Ctrl-C on `producer | shufflefair send`, `recv` kept a part as the whole and exited 0. That happened once in 110 tries.

**Cause.** The signal also killed the producer, and the end of the input overtook the signal on its way through Go's runtime.

**Fix.** At the end of an input that is no regular file, `send` waits until each of its other threads has slept and the runtime's queue of signals is empty. It aborts the flow if an interrupt has come. Without Linux's `/proc`, it can wait only for the queue. A producer that dies alone still ends the input cleanly, as in any pipeline.

**Cost.** A look at each thread, once for each such `send`.

**Tests.** `TestAnInterruptedPipelineEndsNoFlowCleanly` in `test/streams`.
