// Package blackbox is our black-box audit, which uses shufflefair as a customer would. It knows only the documents, the
// binary's commands and the public client, and shares no code with `shufflefair audit`.
//
// A run starts a cluster of real processes (cluster_test.go) whose connections pass through proxies (network_test.go).
// It loads the cluster (load_test.go, stream_test.go), injects faults (faults_test.go), and records what the clients sent
// and got back (record_test.go). The check_*_test.go files then hold that record against each promise.
//
//	go test ./test/blackbox                    # the short form, which `make test` runs
//	go test ./test/blackbox -v -long -seed 7   # with windows of 60 s, and 70 s without coordinators
//	make test-stress                           # -long -strain: also adversarial workloads and slow hosts
package blackbox
