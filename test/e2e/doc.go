// Package e2e has the end-to-end tests of what an operator, and an attacker, do to a running cluster. Each test starts
// a cluster of real processes with package cluster, and drives it through the commands and the public client.
// documents_test.go runs the shell blocks of the guides in docs/, so that they stay true.
package e2e
