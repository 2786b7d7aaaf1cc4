// Package outside is our black-box audit, which uses shufflefair as a customer would. It knows only the documents, the
// binary's commands and the public client. It runs a cluster of real processes, loads it, breaks it, records what the
// clients sent and got back, and checks that record against the promises. See docs/black-box-audit.md.
//
//	go test ./test/outside                    # the short form
//	go test ./test/outside -v -long -seed 7   # with windows of 60 s, and 70 s without coordinators
package outside
