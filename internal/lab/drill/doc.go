// Package drill has only tests: what an operator, and an attacker, do to a running cluster of real processes.
package drill
